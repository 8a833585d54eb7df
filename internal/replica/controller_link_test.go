package replica

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
)

const controllerDetectionTicks = silenceTicks + controllerPartitionTicks + 4

// runTicksWithoutLink drops the batches between two nodes.
func (s *simulation) runTicksWithoutLink(tickCount, first, second int) {
	for range tickCount {
		for _, node := range s.nodes {
			node.runTick()
			node.hasHistoryChanged = true
			node.runUntilIdle()
		}
		for len(s.inFlight) > 0 {
			s.inFlight = slices.DeleteFunc(s.inFlight, func(next simulatedBatch) bool {
				return next.from == first && next.to == second || next.from == second && next.to == first
			})
			s.deliverSome(1, false, s.listAll()...)
		}
	}
}

// runWithController puts the system range on the first 3 nodes, with node 0 as its leader, and 30 object ranges on the last 3.
func runWithController(t *testing.T, nodeCount int, script func(*simulation)) {
	s := newSimulation(1, nodeCount)
	require.Nil(t, s.runScript(func() {
		plan, span := makeTestPlan(s.getStores()[nodeCount-3:], 30, 100), keys.SpaceSystem.GetSpan()
		plan.Ranges = slices.Insert(plan.Ranges, 0,
			&pb.RangeDescriptor{RangeId: 31, Generation: 1, StartKey: span.Start, EndKey: span.End, Replicas: makeVoters(s.getStores()[:3]...)})
		for _, node := range s.nodes {
			require.NoError(t, node.BootstrapRanges(plan))
		}
		s.runTicks(2*quiesceTicks, s.listAll()...)
		s.moveLeader(keys.MakeSystemKey(), 0)
		s.runTicks(2*quiesceTicks, s.listAll()...)
		script(s)
	}))
}

// With 4 nodes, the partitioned store shares no range with the controller.
func TestStoreThatCannotReachTheControllerTransfersLeadership(t *testing.T) {
	for _, nodeCount := range []int{3, 4} {
		runWithController(t, nodeCount, func(s *simulation) {
			partitioned := s.nodes[nodeCount-1]
			s.runTicks(controllerDetectionTicks, s.listAll()...)
			require.NotZero(t, partitioned.countLeaderships())
			for range 5 {
				s.runTicksWithoutLink(controllerDetectionTicks, 0, partitioned.index)
				require.Zero(t, partitioned.countLeaderships(), "%d nodes", nodeCount)
				leaderCount := 0
				for _, node := range s.nodes {
					leaderCount += node.countLeaderships()
				}
				require.Equal(t, 31, leaderCount)
				require.True(t, s.nodes[0].isLeaderOf(keys.MakeSystemKey()))
			}
			s.runTicks(4, s.listAll()...)
			require.Nil(t, partitioned.GetIsolation())
		})
	}
}

func TestControllerFailureIsolatesNoStore(t *testing.T) {
	runWithController(t, 4, func(s *simulation) {
		for range 2 * controllerDetectionTicks {
			s.runTicks(1, 1, 2, 3)
			for _, node := range s.nodes[1:] {
				require.Nil(t, node.GetIsolation())
			}
		}
	})
}

// With 6 nodes, no store of the object ranges shares a range with a store of the system range.
func TestDisjointGroupOfStoresMonitorsASuggestedController(t *testing.T) {
	runWithController(t, 6, func(s *simulation) {
		for _, node := range s.nodes {
			node.SuggestController(makeVoters(s.getStores()[0])[0])
		}
		partitioned := s.nodes[5]
		s.runTicks(controllerDetectionTicks, s.listAll()...)
		require.NotZero(t, partitioned.countLeaderships())
		s.runTicksWithoutLink(controllerDetectionTicks, 0, partitioned.index)
		require.Zero(t, partitioned.countLeaderships())
		s.runTicks(4, s.listAll()...)

		// The suggestion outlives its controller.
		for range 2 * controllerDetectionTicks {
			s.runTicks(1, 1, 2, 3, 4, 5)
			for _, node := range s.nodes[1:] {
				require.Nil(t, node.GetIsolation())
			}
		}
	})
}

// A store that restarts behind the partition gets neither the cluster version nor the time, so it can change no version.
func TestStoreWithoutAClusterVersionTransfersLeadershipIfItCannotReachTheController(t *testing.T) {
	runWithController(t, 3, func(s *simulation) {
		partitioned := s.nodes[2]
		partitioned.SetClusterVersion(0)
		s.runTicks(controllerDetectionTicks, s.listAll()...)
		require.NotZero(t, partitioned.countLeaderships())
		s.runTicksWithoutLink(controllerDetectionTicks, 0, partitioned.index)
		require.Zero(t, partitioned.countLeaderships())
	})
}
