package maintenance

import (
	"context"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/objectstate"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/replica"
	"github.com/rangestore/rangestore/internal/statemachine"
)

const (
	lifecyclePassesPerDay   = 4
	lifecycleConcurrency    = 4
	maxExpiryInterval       = 10 * time.Minute
	expiryPassesPerFloorLag = 2
	expiryConcurrency       = 2
	traceExpiryInterval     = 12 * time.Hour
)

func (w *Worker) makeLifecycleJob() job {
	return job{
		name:          "lifecycle",
		getWriteCount: (*pb.ObjectRangeState).GetLifecycleWriteCount,
		getInterval: func(settings *pb.Settings) time.Duration {
			return clock.ConvertMicroseconds(settings.LifecycleDayUs) / lifecyclePassesPerDay
		},
		runPass:     w.runLifecyclePass,
		isStaggered: true,
		slots:       make(chan struct{}, lifecycleConcurrency),
	}
}

// runLifecyclePass is due again after every interval, because versions age without any write.
func (w *Worker) runLifecyclePass(ctx context.Context, startKey keys.RangeKey) (passResult, error) {
	filter, pacer := &replicationFilter{Worker: w}, &feedPacer{Worker: w, startKey: startKey}
	filterStep := func(ctx context.Context, step *objectstate.Step) {
		filter.filterStep(ctx, step)
		pacer.paceStep(ctx, step)
	}
	return passResult{}, w.runSteps(ctx, startKey, filterStep, func(view statemachine.View, cursor []byte) (objectstate.Step, error) {
		now := w.options.Cluster.GetReconciledTime()
		if now == nil {
			return objectstate.Step{}, errTimeUnreconciled
		} else if w.options.Store.GetSpaceLevel(startKey) >= replica.SpaceLow {
			return objectstate.Step{}, errSpaceLow
		}
		step, err := objectstate.ScanLifecycle(view, cursor, now, w.options.Cluster.GetSettings().LifecycleDayUs)
		if step.Command != nil {
			step.Command.RequiredVersion = w.options.Cluster.GetClusterVersion()
			object.AssignVersionTag(step.Command)
		}
		return step, err
	})
}

func (w *Worker) makeExpiryJob() job {
	return job{
		name:          "expiry",
		getWriteCount: (*pb.ObjectRangeState).GetTokenWriteCount,
		getInterval: func(settings *pb.Settings) time.Duration {
			return min(maxExpiryInterval, clock.ConvertMicroseconds(settings.CommitFloorUs)/expiryPassesPerFloorLag)
		},
		runPass:     w.makeExpiryPass(objectstate.ScanExpiredRecords),
		isStaggered: true,
		slots:       make(chan struct{}, expiryConcurrency),
	}
}

func (w *Worker) makeTraceExpiryJob() job {
	return job{
		name:          "trace expiry",
		getWriteCount: (*pb.ObjectRangeState).GetTraceWriteCount,
		getInterval:   func(*pb.Settings) time.Duration { return traceExpiryInterval },
		runPass:       w.makeExpiryPass(objectstate.ScanExpiredTraces),
		isStaggered:   true,
		slots:         make(chan struct{}, expiryConcurrency),
	}
}

type expiryScan func(view statemachine.View, cursor []byte, now *pb.CommandTime, floorLag int64) (objectstate.Step, int64, error)

func (w *Worker) makeExpiryPass(scan expiryScan) func(context.Context, keys.RangeKey) (passResult, error) {
	return func(ctx context.Context, startKey keys.RangeKey) (passResult, error) {
		result := passResult{dueUptime: noDueUptime}
		err := w.runSteps(ctx, startKey, nil, func(view statemachine.View, cursor []byte) (objectstate.Step, error) {
			now := w.options.Cluster.GetReconciledTime()
			if now == nil {
				return objectstate.Step{}, errTimeUnreconciled
			}
			step, dueUptime, err := scan(view, cursor, now, w.options.Cluster.GetSettings().CommitFloorUs)
			result.dueUptime = min(result.dueUptime, dueUptime)
			return step, err
		})
		return result, err
	}
}

// runSteps scans a range in bounded steps, each on a fresh view, and proposes their commands in turn. filter, unless nil,
// may reduce a step after its view is closed.
func (w *Worker) runSteps(ctx context.Context, startKey keys.RangeKey, filter func(context.Context, *objectstate.Step),
	scan func(view statemachine.View, cursor []byte) (objectstate.Step, error),
) error {
	var step objectstate.Step
	for ctx.Err() == nil {
		err := w.readRange(startKey, func(view statemachine.View) (err error) {
			step, err = scan(view, step.NextCursor)
			return err
		})
		if err == nil && step.Command != nil && filter != nil {
			filter(ctx, &step)
		}
		if err == nil && step.Command != nil {
			err = w.proposeCommand(ctx, step.Key, step.Command, step.PlannedEffects...)
		}
		if err != nil || step.NextCursor == nil {
			return err
		}
	}
	return ctx.Err()
}
