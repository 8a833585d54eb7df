package rangeplanner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
)

func TestRepairAvoidsATargetThatFails(t *testing.T) {
	s := newSimulation(t, 1, 4, 40)
	s.runUntilIdle()
	s.addNodes(1)
	dead, unreachable := s.nodes[3], s.nodes[4]
	s.unreachableStoreID, s.settings.RepairDelayUs, dead.IsLive = unreachable.Report.StoreId, 0, false
	s.runFor(30 * time.Second)
	require.Zero(t, s.getTotals(dead).replicaCount)
	s.runFor(time.Minute)
	require.Len(t, s.planner.ListFailures(unreachable.Report), 1)

	s.unreachableStoreID = 0
	s.runFor(maxTargetDelay)
	s.runUntilIdle()
	s.requireEvenCounts()
	require.Empty(t, s.planner.ListFailures(unreachable.Report))
}

func TestRepairChoosesASlowStoreLast(t *testing.T) {
	s := newSimulation(t, 1, 4, 40)
	s.runUntilIdle()
	s.addNodes(1)
	dead, slow := s.nodes[3], s.nodes[4]
	s.settings.RepairDelayUs, dead.IsLive, slow.Exclusions = 0, false, []*pb.Exclusion{{}}
	s.runUntilIdle()
	require.Zero(t, s.getTotals(dead).replicaCount+s.getTotals(slow).replicaCount)
}

func TestReplicasOfALiveNodeThatLeadersCannotUseAreReplaced(t *testing.T) {
	s := newSimulation(t, 1, 4, 40)
	s.settings.RepairDelayUs = time.Minute.Microseconds()
	failed := s.nodes[3]
	failed.State = pb.NodeState_NODE_STATE_DRAINING
	s.runUntilIdle()
	failed.State, s.unreachableStoreID = pb.NodeState_NODE_STATE_ACTIVE, failed.Report.StoreId
	runWithReports := func(duration time.Duration) {
		for range duration / simulationStep {
			for index := range s.ranges {
				s.updateRange(index, func(report *pb.RangeReport) {
					if report.FailedStoreIds = nil; findReplica(report.Location.Range.Replicas, failed.Report.StoreId) != nil {
						report.FailedStoreIds = []uint64{failed.Report.StoreId}
					}
					report.LaggingStoreIds = report.FailedStoreIds
				})
			}
			s.runFor(simulationStep)
		}
	}
	replicaCount := s.getTotals(failed).replicaCount
	runWithReports(50 * time.Second)
	require.Equal(t, replicaCount, s.getTotals(failed).replicaCount)
	require.Len(t, s.planner.ListFailures(failed.Report), 1)
	runWithReports(30 * time.Second)
	for _, report := range s.ranges {
		replica := findReplica(report.Location.Range.Replicas, failed.Report.StoreId)
		require.True(t, replica == nil || !IsVoter(replica))
	}
}
