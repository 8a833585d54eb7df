package rangeplanner

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
)

func fillDisk(node *pb.NodeStatus) {
	node.Report.Disks = []*pb.DiskReport{{CapacityBytes: 100 << 30, AvailableBytes: 4 << 30}}
}

func TestStoreThatIsBehindIsRarelyOfferedLeadership(t *testing.T) {
	s := newSimulation(t, 1, 6, 600)
	s.runUntilIdle()
	slow := s.nodes[1]
	slow.State = pb.NodeState_NODE_STATE_DRAINING
	s.runUntilIdle()
	slow.State, s.slowStoreID = pb.NodeState_NODE_STATE_ACTIVE, slow.Report.StoreId
	s.runFor(2 * time.Minute)

	s.refusedTransferCount = 0
	s.runFor(10 * time.Minute)
	require.LessOrEqual(t, s.refusedTransferCount, 10*maxTransfersPerStore, "one round of transfers per minute")

	s.slowStoreID = 0
	s.runFor(time.Minute)
	s.runUntilIdle()
	s.requireEvenCounts()
}

func TestFullStoreGivesUpLeadershipAndGetsNoReplica(t *testing.T) {
	s := newSimulation(t, 2, 4, 120)
	s.runUntilIdle()
	replicaCount := s.getTotals(s.nodes[0]).replicaCount
	fillDisk(s.nodes[0])
	s.runUntilIdle()
	require.Zero(t, s.getTotals(s.nodes[0]).leaderCount)
	require.LessOrEqual(t, s.getTotals(s.nodes[0]).replicaCount, replicaCount)

	s.nodes[0].Report.Disks = nil
	s.runUntilIdle()
	s.requireEvenCounts()
}

func TestAddedNodesTakeReplicasFromFullStores(t *testing.T) {
	s := newSimulation(t, 3, 3, 120)
	s.runUntilIdle()
	for _, node := range s.nodes {
		fillDisk(node)
	}
	require.Zero(t, s.runUntilIdle(), "no store can take over")
	s.addNodes(3)
	s.runWithSmallDisks(s.nodes[:3]...)
	s.runUntilIdle()
	s.requireFullReplication(3)
	s.requireEven(func(totals nodeTotals) float64 { return totals.replicaCount })
}

func TestExcludedStoreIsOfferedNoLeadership(t *testing.T) {
	s := newSimulation(t, 4, 7, 210)
	s.runUntilIdle()
	excluded := s.nodes[1]
	excluded.State = pb.NodeState_NODE_STATE_DRAINING
	s.runUntilIdle()
	excluded.State, excluded.Exclusions = pb.NodeState_NODE_STATE_ACTIVE, []*pb.Exclusion{{Address: excluded.Report.Address}}
	s.nodes[2].State = pb.NodeState_NODE_STATE_DRAINING
	s.runFor(time.Minute)
	require.Zero(t, s.getTotals(excluded).leaderCount)
	require.Zero(t, s.getTotals(s.nodes[2]).leaderCount)

	excluded.Exclusions, s.nodes[2].State = nil, pb.NodeState_NODE_STATE_ACTIVE
	s.runFor(time.Minute)
	s.runUntilIdle()
	s.requireEvenCounts()
}

// A store keeps the previous controller's exclusions until the new controller publishes its own.
func TestDrainWaitsWhileTheTargetReportsItsOwnExclusion(t *testing.T) {
	s := newSimulation(t, 2, 3, 30)
	s.runUntilIdle()
	s.nodes[0].Report.Latency = &pb.LatencyReport{OwnExclusions: []*pb.Exclusion{{Address: s.nodes[0].Report.Address}}}
	s.nodes[1].State, s.nodes[2].State = pb.NodeState_NODE_STATE_DRAINING, pb.NodeState_NODE_STATE_DRAINING
	require.Zero(t, s.runUntilIdle())
	progress := &pb.NodeProgress{}
	s.planner.FillProgress(s.getTopology(), s.nodes[1], progress)
	require.Contains(t, progress.BlockingCause, "avoided after a restart")

	s.nodes[0].Report.Latency = nil
	s.runUntilIdle()
	require.EqualValues(t, len(s.ranges), s.getTotals(s.nodes[0]).leaderCount)
}

func TestDrainingStoreKeepsLeadershipWhileTheOthersArePartiallyIsolated(t *testing.T) {
	s := newSimulation(t, 2, 3, 30)
	s.runUntilIdle()
	s.nodes[0].State = pb.NodeState_NODE_STATE_DRAINING
	for _, node := range s.nodes[1:] {
		node.Report.Latency = &pb.LatencyReport{Isolation: &pb.Isolation{IsPartial: true}}
	}
	require.Zero(t, s.runUntilIdle())

	s.nodes[1].Report.Latency = nil
	s.runUntilIdle()
	require.Zero(t, s.getTotals(s.nodes[0]).leaderCount)
}

func TestThrottledStoreLeadsOnlyTheSystemRange(t *testing.T) {
	s := newSimulation(t, 4, 7, 210)
	s.runUntilIdle()
	setStolenPercents := func(percents ...uint32) {
		for index, node := range s.nodes {
			node.Report.Latency = &pb.LatencyReport{StolenPercent: percents[index]}
		}
		s.runFor(2 * time.Second)
	}
	setStolenPercents(29, 0, 0, 0, 0, 0, 0)
	s.requireEvenCounts()
	setStolenPercents(60, 55, 40, 40, 0, 0, 0)
	s.requireEvenCounts()

	controllerID := s.ranges[0].Location.LeaderStoreId
	controller := slices.IndexFunc(s.nodes, func(node *pb.NodeStatus) bool { return node.Report.StoreId == controllerID })
	other, percents := (controller+1)%len(s.nodes), slices.Repeat([]uint32{10}, len(s.nodes))
	replicaCount := s.getTotals(s.nodes[other]).replicaCount
	percents[controller], percents[other] = 50, 30
	setStolenPercents(percents...)
	for range 2 {
		require.Equal(t, controllerID, s.ranges[0].Location.LeaderStoreId)
		require.EqualValues(t, 1, s.getTotals(s.nodes[controller]).leaderCount)
		require.Zero(t, s.getTotals(s.nodes[other]).leaderCount)
		require.Equal(t, replicaCount, s.getTotals(s.nodes[other]).replicaCount)
		s.runUntilIdle()
	}

	setStolenPercents(make([]uint32, len(s.nodes))...)
	s.runUntilIdle()
	s.requireEvenCounts()
}
