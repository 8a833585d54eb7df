package controller

import (
	"context"
	"time"

	"github.com/rangestore/rangestore/internal/controller/directory"
	"github.com/rangestore/rangestore/internal/controller/rangeplanner"
	"github.com/rangestore/rangestore/internal/controller/term"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/wakeup"
)

const (
	planInterval = 500 * time.Millisecond
	// A finished change starts the next pass early, but planning pauses for planIdleFactor times as
	// long as it ran, which bounds its share of a core.
	minPlanInterval = 20 * time.Millisecond
	planIdleFactor  = 9
)

func (t *controllerTerm) getTopology() *rangeplanner.Topology {
	return rangeplanner.NewTopology(t.nodes.ListNodes(pb.NodeRole_NODE_ROLE_METADATA), t.directory.ListAll(), t.term.GetSettings())
}

// runRangePlanner carries out the changes that the range planner asks for.
func (t *controllerTerm) runRangePlanner() {
	changeFinished := make(chan struct{}, 1)
	for t.term.GetContext().Err() == nil {
		startedAt, now := time.Now(), t.clock.GetMonotonic()
		statuses, topology := t.nodes.ListNodes(), t.getTopology()
		t.timeline.ObserveCluster(statuses, topology, now)
		t.health.ObserveArchive(statuses, topology, now)
		for _, change := range t.ranges.PlanChanges(topology, t.clock.GetMonotonic(), len(directory.FindGaps(topology.Ranges)) == 0) {
			t.term.StartTask(func() {
				t.runRangeChange(change)
				wakeup.NotifyWaiter(changeFinished)
			})
		}
		t.term.SleepFor(max(minPlanInterval, min(planIdleFactor*time.Since(startedAt), 4*planInterval)))
		select {
		case <-changeFinished:
		case <-time.After(planInterval - time.Since(startedAt)):
		case <-t.term.GetContext().Done():
		}
	}
}

func (t *controllerTerm) runRangeChange(change *rangeplanner.Change) {
	ctx, cancel := context.WithTimeout(t.term.GetContext(), change.Timeout)
	defer cancel()
	go func() {
		select {
		case <-change.Abandoned:
			cancel()
		case <-ctx.Done():
		}
	}()
	startedAt := time.Now()
	change.Request.TimeoutUs = change.Timeout.Microseconds()
	err := t.changeRange(ctx, change.LeaderAddress, change.Request)
	t.ranges.FinishChange(change, err, t.clock.GetMonotonic())
	if t.term.GetContext().Err() == nil {
		t.logger.Info("range change ended", "range_id", term.FormatID(change.Request.RangeId), "reason", change.Reason,
			"change", change.Description, "duration", time.Since(startedAt).Round(time.Millisecond), "error", err)
	}
}
