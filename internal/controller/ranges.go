package controller

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/controller/rangeplanner"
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

func (t *term) getTopology() *rangeplanner.Topology {
	return rangeplanner.NewTopology(t.nodes.listNodes(pb.NodeRole_NODE_ROLE_METADATA), t.directory.listAll(), t.GetSettings())
}

// ServesAllRanges reports whether every range has a leader that serves.
func ServesAllRanges(status *pb.ClusterStatus) bool {
	return !slices.ContainsFunc(status.Checks, func(check *pb.HealthCheck) bool {
		return strings.HasPrefix(check.Code, "ranges_") && check.Code != checkRangesUnderReplicated && check.Code != checkRangesMisplaced
	})
}

// runRangePlanner carries out the changes that the range planner asks for.
func (t *term) runRangePlanner() {
	changeFinished := make(chan struct{}, 1)
	for t.ctx.Err() == nil {
		startedAt, now := time.Now(), t.clock.GetMonotonic()
		nodes, topology := t.nodes.listNodes(), t.getTopology()
		t.settlement.observeCluster(nodes, topology, now)
		if t.confirmed.Load().config.GetClusterVersion() >= clusterversion.Version3 {
			t.archive.observeCluster(nodes, topology, now)
		}
		for _, change := range t.ranges.PlanChanges(topology, t.clock.GetMonotonic(), len(findGaps(topology.Ranges)) == 0) {
			t.startTask(func() {
				t.runRangeChange(change)
				wakeup.NotifyWaiter(changeFinished)
			})
		}
		t.sleepFor(max(minPlanInterval, min(planIdleFactor*time.Since(startedAt), 4*planInterval)))
		select {
		case <-changeFinished:
		case <-time.After(planInterval - time.Since(startedAt)):
		case <-t.ctx.Done():
		}
	}
}

func (t *term) runRangeChange(change *rangeplanner.Change) {
	ctx, cancel := context.WithTimeout(t.ctx, change.Timeout)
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
	if t.ctx.Err() == nil {
		t.logger.Info("range change ended", "range_id", formatID(change.Request.RangeId), "reason", change.Reason,
			"change", change.Description, "duration", time.Since(startedAt).Round(time.Millisecond), "error", err)
	}
}
