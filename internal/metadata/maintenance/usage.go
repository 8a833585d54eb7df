package maintenance

import (
	"context"
	"time"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/objectstate"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
)

const backfillConcurrency = 2

func (w *Worker) makeBackfillJob() job {
	return job{
		name: "usage backfill",
		getWriteCount: func(state *pb.ObjectRangeState) uint64 {
			if objectstate.NeedsUsageBackfill(state) {
				return 1 + state.UsageEpoch
			}
			return 0
		},
		getInterval: func(*pb.Settings) time.Duration { return pollInterval },
		runPass:     w.runBackfillPass,
		slots:       make(chan struct{}, backfillConcurrency),
	}
}

func (w *Worker) runBackfillPass(ctx context.Context, startKey keys.RangeKey) (passResult, error) {
	return passResult{dueUptime: noDueUptime}, w.runSteps(ctx, startKey, nil, func(view statemachine.View, _ []byte) (objectstate.Step, error) {
		state, err := objectstate.DecodeState(view.State)
		if err != nil || !objectstate.NeedsUsageBackfill(state) {
			return objectstate.Step{}, err
		}
		command := &pb.Command{Operation: &pb.Command_BackfillUsage{BackfillUsage: &pb.Empty{}}}
		// The range state holds the cursor.
		return objectstate.Step{Key: startKey, Command: command, NextCursor: startKey}, nil
	})
}
