package rangeplanner

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
)

// setRacks puts the node at each index into the rack with the number at that index.
func (s *simulation) setRacks(rackNumbers ...int) {
	for index, number := range rackNumbers {
		s.nodes[index].Report.FailureDomain = fmt.Sprint("rack-", number)
	}
}

// countExposedRanges counts the ranges that have no quorum without some rack, and checks FindExposure against that.
func (s *simulation) countExposedRanges(expectsMisplaced bool) (exposedCount int) {
	s.t.Helper()
	topology := s.getTopology()
	for _, report := range s.ranges {
		counts, isExposed := map[string]int{}, false
		for _, replica := range report.Location.Range.Replicas {
			domain := topology.byStoreID[replica.StoreId].Report.FailureDomain
			counts[domain]++
			isExposed = isExposed || 2*counts[domain] >= len(report.Location.Range.Replicas)
		}
		exposure := topology.FindExposure(report.Location.Range)
		require.Equal(s.t, isExposed, exposure != nil, "range %v", report)
		if isExposed {
			exposedCount++
			require.Equal(s.t, expectsMisplaced, exposure.IsMisplaced)
		}
	}
	return exposedCount
}

func TestExposedRangesAreMisplacedOnceAThirdRackJoins(t *testing.T) {
	for _, state := range []pb.NodeState{pb.NodeState_NODE_STATE_ACTIVE, pb.NodeState_NODE_STATE_DRAINING} {
		s := newSimulation(t, 1, 4, 50)
		s.setRacks(0, 0, 1, 1)
		s.runUntilIdle()
		require.Equal(t, 50, s.countExposedRanges(false))
		s.addNodes(1)
		s.setRacks(0, 0, 1, 1, 2)
		s.nodes[4].State = state
		require.Equal(t, 50, s.countExposedRanges(true))
		s.runUntilIdle()
		require.Zero(t, s.countExposedRanges(true))
	}
}

func TestDecommissionKeepsTheQuorumWithoutARack(t *testing.T) {
	s := newSimulation(t, 2, 8, 50)
	s.setRacks(0, 0, 0, 0, 0, 1, 1, 2)
	s.runUntilIdle()
	require.Zero(t, s.countExposedRanges(true))
	require.ErrorContains(t, s.getTopology().CheckDecommission("metadata-5"), `add a metadata node to domain "rack-1"`)

	s.addNodes(1)
	s.setRacks(0, 0, 0, 0, 0, 1, 1, 2, 1)
	require.NoError(t, s.getTopology().CheckDecommission("metadata-5"))
	s.nodes[5].State = pb.NodeState_NODE_STATE_DECOMMISSIONING
	s.nodes[8].State, s.nodes[8].IsLive = pb.NodeState_NODE_STATE_DRAINING, false
	s.runFor(time.Minute)
	require.Zero(t, s.countExposedRanges(true), "the replicas wait for the node that restarts")
	s.nodes[8].IsLive = true
	s.runUntilIdle()
	require.Zero(t, s.getTotals(s.nodes[5]))
	require.Zero(t, s.countExposedRanges(true))
}
