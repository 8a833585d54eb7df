package rangeplanner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
)

// runWithSmallDisks gives nodes disks that their current replicas fill to 96%, and reports their fill for 5 minutes.
func (s *simulation) runWithSmallDisks(nodes ...*pb.NodeStatus) {
	var replicaSizes []float64
	for _, node := range nodes {
		fillDisk(node)
		replicaSizes = append(replicaSizes, (96<<30)/s.getTotals(node).replicaCount)
	}
	for range 3000 {
		for index, node := range nodes {
			node.Report.Disks[0].AvailableBytes = 100<<30 - int64(replicaSizes[index]*s.getTotals(node).replicaCount)
		}
		s.runFor(100 * time.Millisecond)
	}
}

func TestFullStoreGivesUpReplicasUntilItHasSpace(t *testing.T) {
	s := newSimulation(t, 2, 4, 120)
	s.runUntilIdle()
	s.runWithSmallDisks(s.nodes[0])
	require.InDelta(t, 13<<30, s.nodes[0].Report.Disks[0].AvailableBytes, 7<<30)
	require.Zero(t, s.runUntilIdle(), "balancing moves no replica back")
	s.requireFullReplication(3)
}

func TestFillingStoreGetsNoReplicaOfAFullOne(t *testing.T) {
	s := newSimulation(t, 2, 3, 120)
	s.runUntilIdle()
	s.addNodes(1)
	fillDisk(s.nodes[0])
	s.nodes[3].Report.Disks = []*pb.DiskReport{{CapacityBytes: 100 << 30, AvailableBytes: 10 << 30}}
	s.runUntilIdle()
	require.Zero(t, s.getTotals(s.nodes[3]).replicaCount)
}

func TestSystemRangeLeavesFullStores(t *testing.T) {
	s := newSimulation(t, 2, 3, 14)
	s.runUntilIdle()
	controllerID := s.ranges[0].Location.LeaderStoreId
	fillDisk(s.getTopology().byStoreID[controllerID])
	s.runUntilIdle()
	require.Equal(t, controllerID, s.ranges[0].Location.LeaderStoreId, "no store can take the replica")

	for _, node := range s.nodes {
		fillDisk(node)
	}
	s.addNodes(3)
	s.runUntilIdle()
	for _, node := range s.nodes[:3] {
		require.Nil(t, findReplica(s.ranges[0].Location.Range.Replicas, node.Report.StoreId))
	}
	s.requireFullReplication(3)
}

func TestPartiallyIsolatedStoresRelieveFullOnes(t *testing.T) {
	s := newSimulation(t, 2, 3, 14)
	s.runUntilIdle()
	s.addNodes(3)
	for index, node := range s.nodes[:3] {
		fillDisk(node)
		s.nodes[3+index].Report.Latency = &pb.LatencyReport{Isolation: &pb.Isolation{IsPartial: true}}
	}
	s.runUntilIdle()
	for _, node := range s.nodes[:3] {
		require.Zero(t, s.getTotals(node).replicaCount)
	}
}

func TestFullStoreGivesUpLeadershipWhileAReplicaIsDown(t *testing.T) {
	for _, silence := range []time.Duration{0, maxReplacementDelay} {
		s := newSimulation(t, 2, 3, 30)
		s.updateRange(0, func(report *pb.RangeReport) { report.Location.LeaderStoreId = s.nodes[2].Report.StoreId })
		s.runUntilIdle()
		fillDisk(s.nodes[0])
		s.nodes[1].IsLive, s.nodes[1].SilenceUs = false, silence.Microseconds()
		s.runFor(5 * time.Second)
		require.Zero(t, s.getTotals(s.nodes[0]).leaderCount, "silence %v", silence)
	}
}

func TestFullStoresExchangeNoLeadershipWhileTheOtherReplicaLags(t *testing.T) {
	s := newSimulation(t, 2, 3, 30)
	s.runUntilIdle()
	for index := range s.ranges {
		s.updateRange(index, func(report *pb.RangeReport) { report.LaggingStoreIds = []uint64{s.nodes[2].Report.StoreId} })
	}
	s.runFor(time.Second)
	fillDisk(s.nodes[0])
	fillDisk(s.nodes[1])
	require.Zero(t, s.runUntilIdle())
}

func TestRepairLeavesFullStoresTheirReserve(t *testing.T) {
	const initialAvailableSize = 2100 << 20
	s := newSimulation(t, 2, 4, 120)
	s.runUntilIdle()
	getStoredSize := func(node *pb.NodeStatus) (size int64) {
		for _, report := range s.ranges {
			if findReplica(report.Location.Range.Replicas, node.Report.StoreId) != nil {
				size += report.Size
			}
		}
		return size
	}
	var initialSizes []int64
	for _, node := range s.nodes {
		fillDisk(node)
		initialSizes = append(initialSizes, getStoredSize(node))
	}
	s.nodes[3].IsLive, s.nodes[3].SilenceUs, s.moveCount = false, maxReplacementDelay.Microseconds(), 0
	for range 60 {
		for index, node := range s.nodes {
			disk := node.Report.Disks[0]
			disk.AvailableBytes = initialAvailableSize + initialSizes[index] - getStoredSize(node)
			require.Greater(t, disk.AvailableBytes, int64(2<<30))
		}
		s.runFor(time.Second)
	}
	require.Positive(t, s.moveCount, "the replicas that fit are repaired")

	s.addNodes(1)
	s.runUntilIdle()
	s.requireFullReplication(3)
}

func TestDrainingStoreLeadsInsteadOfAFullOne(t *testing.T) {
	for name, impairNode := range map[string]func(*pb.NodeStatus){
		"dead": func(node *pb.NodeStatus) { node.IsLive = false },
		"slow": func(node *pb.NodeStatus) { node.Report.Latency = &pb.LatencyReport{Isolation: &pb.Isolation{}} },
	} {
		s := newSimulation(t, 2, 3, 30)
		s.runUntilIdle()
		s.updateRange(0, func(report *pb.RangeReport) { report.Location.LeaderStoreId = s.nodes[1].Report.StoreId })
		fillDisk(s.nodes[0])
		s.nodes[1].State = pb.NodeState_NODE_STATE_DRAINING
		impairNode(s.nodes[2])
		s.runFor(5 * time.Second)
		require.Zero(t, s.getTotals(s.nodes[0]).leaderCount, name)
		require.Zero(t, s.runUntilIdle(), name)
	}
}

func TestDrainGivesAFullStoreOnlyRangesThatRefuseNewDataAnyway(t *testing.T) {
	s := newSimulation(t, 2, 3, 30)
	s.runUntilIdle()
	fillDisk(s.nodes[0])
	s.runUntilIdle()
	s.nodes[1].State = pb.NodeState_NODE_STATE_DRAINING
	s.nodes[2].Report.Latency = &pb.LatencyReport{Isolation: &pb.Isolation{IsPartial: true}}
	require.Zero(t, s.runUntilIdle())

	s.nodes[0].Report.RefusesNewData = true
	s.runUntilIdle()
	require.Zero(t, s.getTotals(s.nodes[1]).leaderCount)
}

func TestDecommissionReportsThatNoDiskHasSpace(t *testing.T) {
	s := newSimulation(t, 2, 4, 30)
	s.runUntilIdle()
	s.nodes[3].State = pb.NodeState_NODE_STATE_DECOMMISSIONING
	progress := &pb.NodeProgress{}
	s.planner.FillProgress(s.getTopology(), s.nodes[3], progress)
	require.Empty(t, progress.BlockingCause)
	for _, node := range s.nodes[:3] {
		node.Report.Disks = []*pb.DiskReport{{CapacityBytes: 100 << 30, AvailableBytes: 1 << 30}}
	}
	s.planner.FillProgress(s.getTopology(), s.nodes[3], progress)
	require.Contains(t, progress.BlockingCause, "disk space")
	require.ErrorContains(t, s.getTopology().CheckDecommission(s.nodes[3].Report.Name), "disk space")
}

func TestFullStoreLeadsInsteadOfAPartiallyIsolatedDrainingOne(t *testing.T) {
	s := newSimulation(t, 2, 3, 30)
	s.runUntilIdle()
	s.updateRange(0, func(report *pb.RangeReport) { report.Location.LeaderStoreId = s.nodes[1].Report.StoreId })
	fillDisk(s.nodes[0])
	s.nodes[1].State = pb.NodeState_NODE_STATE_DRAINING
	s.nodes[1].Report.Latency = &pb.LatencyReport{Isolation: &pb.Isolation{IsPartial: true}}
	s.nodes[2].IsLive = false
	s.runFor(5 * time.Second)
	require.Zero(t, s.getTotals(s.nodes[1]).leaderCount)
	require.Zero(t, s.runUntilIdle())

	s.nodes[0].Report.Latency = s.nodes[1].Report.Latency
	s.runUntilIdle()
	require.EqualValues(t, 1, s.getTotals(s.nodes[0]).leaderCount, "an equally isolated full store keeps only the system range")
}

func TestMoveInProgressDoesNotLackSpace(t *testing.T) {
	s := newSimulation(t, 2, 3, 1)
	s.runUntilIdle()
	s.addNodes(2)
	s.nodes[4].Report.Disks = []*pb.DiskReport{{CapacityBytes: 100 << 30, AvailableBytes: 1 << 30}}
	s.updateRange(0, func(report *pb.RangeReport) {
		learner := &pb.ReplicaDescriptor{StoreId: s.nodes[3].Report.StoreId, Role: pb.ReplicaRole_REPLICA_ROLE_LEARNER}
		report.Location.Range.Replicas = append(report.Location.Range.Replicas, learner)
	})
	require.NoError(t, s.getTopology().CheckDecommission(s.nodes[0].Report.Name))
}
