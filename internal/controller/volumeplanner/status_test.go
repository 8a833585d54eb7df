package volumeplanner

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// requireWriteFailure checks the status before any gateway has asked for a volume, and then that a gateway agrees with it.
func (s *simulator) requireWriteFailure(expected string) {
	s.t.Helper()
	advanceTime(2 * suspensionTime)
	if actual := s.planner.GetStatus().WriteFailure; expected == "" {
		require.Empty(s.t, actual)
	} else {
		require.Contains(s.t, actual, expected)
	}
	volumes, _ := s.requestVolumes(&pb.GetOpenVolumes{NodeName: "gateway"})
	require.Equal(s.t, expected == "", len(volumes.GetReplicated()) > 0)
}

func TestStatusGivesTheCauseOfFailingWrites(t *testing.T) {
	runSimulation(t, 4, 1, func(s *simulator) {
		s.startPlanner()
		s.requireWriteFailure("")
		s.stopNode(0)
		s.stopNode(1)
		s.requireWriteFailure("")
		s.stopNode(2)
		s.requireWriteFailure("too few storage nodes are live (1, and a write needs 2)")
		s.changeNode(2, func(n *simulatedNode) { n.isLive, n.disks = true, nil })
		s.requireWriteFailure("too few storage nodes have a usable disk")

		s.changeNode(2, func(n *simulatedNode) { s.replaceDisks(n, 1) })
		s.restartNode(0)
		s.restartNode(1)
		s.setUsedBytes(fullUsedBytes, 0, 1)
		s.requireWriteFailure("the storage disks are full (2 of 4 nodes have space)")

		for index := range s.nodes {
			s.changeNode(index, func(n *simulatedNode) { n.openErr = object.NewError(object.InternalError, "too many open files") })
		}
		s.setUsedBytes(0, 0, 1)
		s.requireWriteFailure("too many open files")
		for index := range s.nodes {
			s.changeNode(index, func(n *simulatedNode) { n.openErr = nil })
		}
		advanceTime(time.Second)
		s.requireWriteFailure("")
	})
}

func TestStatusGivesTheToleratedFailuresAndTheBytesAtRisk(t *testing.T) {
	// No node is left to repair onto.
	runSimulation(t, 3, 1, func(s *simulator) {
		s.addSealedVolume(1000, 0, 1, 2)
		s.addSealedVolume(500, 2, 1, 0)
		s.startPlanner()
		requireRedundancy := func(toleratedFailureCount uint32, degradedBytes int64) {
			t.Helper()
			advanceTime(2 * suspensionTime)
			actual := s.planner.GetStatus().Redundancy
			require.Equal(t, toleratedFailureCount, actual.GetToleratedFailureCount())
			require.Equal(t, degradedBytes, actual.GetDegradedBytes())
		}
		requireRedundancy(2, 0)
		s.stopNode(0)
		requireRedundancy(1, 1500)
		s.stopNode(1)
		requireRedundancy(0, 1500)
		s.restartNode(0)
		s.restartNode(1)
		requireRedundancy(2, 0)
	})
}

func TestVolumeWithoutAnyDiskIsNamedAndBlocksNoStop(t *testing.T) {
	runSimulation(t, 6, 1, func(s *simulator) {
		s.addSealedVolume(1, 0, 1, 2)
		s.stopNode(2)
		s.wipeNode(0)
		s.wipeNode(1)
		s.startPlanner()
		advanceTime(time.Minute)
		require.ErrorContains(t, s.planner.CheckStop("storage-0"), "volume 1 would have 0 of 3 members", "the third disk may return")

		s.wipeNode(2)
		advanceTime(time.Minute)
		for _, n := range s.nodes {
			require.NoError(t, s.planner.CheckStop(n.address))
		}
		status := s.planner.GetStatus()
		require.Contains(t, status.UnavailableCause, "volume 1 has lost all of its disks")
		require.Contains(t, status.BlockingCause, "volume 1 lacks 1 referenced chunks")
		require.EqualValues(t, 1, status.UnavailableCount)
	})
}

func TestUnreferencedVolumeWithoutAnyDiskIsRebuilt(t *testing.T) {
	for _, removeDisk := range []func(*simulator, int){(*simulator).wipeNode, (*simulator).decommissionStoppedNode} {
		runSimulation(t, 6, 1, func(s *simulator) {
			s.addSealedVolume(0, 0, 1, 2)
			for index := range 3 {
				removeDisk(s, index)
			}
			s.changeNode(0, func(n *simulatedNode) { n.state = pb.NodeState_NODE_STATE_DECOMMISSIONING })
			s.startPlanner()
			advanceTime(time.Minute)
			s.requireFullRedundancy()
			require.NoError(t, s.planner.CheckRemoval("storage-0"))
		})
	}
}

func TestDiskOfAnUnregisteredNodeDoesNotCountAsLost(t *testing.T) {
	runSimulation(t, 6, 1, func(s *simulator) {
		s.addSealedVolume(1, 0, 1, 2)
		s.wipeNode(0)
		s.wipeNode(1)
		s.stopNode(2)
		s.nodes = slices.Delete(s.nodes, 2, 3)
		s.startPlanner()
		advanceTime(time.Minute)
		status := s.planner.GetStatus()
		require.Empty(t, status.UnavailableCause)
		require.Contains(t, status.BlockingCause, "storage-2")
	})
}

func (s *simulator) requireRemovalAfterAcceptedLoss(address string) {
	s.t.Helper()
	_, lostCount, err := s.planner.AcceptLoss(address, 0)
	require.NoError(s.t, err)
	require.EqualValues(s.t, 1, lostCount)
	advanceTime(time.Minute)
	require.NoError(s.t, s.planner.CheckRemoval(address))
}

// requireLossWithAbsentDisk requires a status that names volume 1 as unavailable. The disk of the node at address may still exist.
func (s *simulator) requireLossWithAbsentDisk(address string) {
	s.t.Helper()
	status := s.planner.GetStatus()
	require.EqualValues(s.t, 1, status.UnavailableCount)
	require.Empty(s.t, status.UnavailableCause)
	require.Regexp(s.t, "volume 1 lacks 1 referenced chunks.*their last copy may be on an absent disk of .*"+address, status.BlockingCause)
}

// stopDecommissionedNode leaves the node at index as a later controller finds it: decommissioned, and without a heartbeat.
func (s *simulator) stopDecommissionedNode(index int) {
	s.changeNode(index, func(n *simulatedNode) {
		n.state, n.isLive, n.isUnreportedInTerm = pb.NodeState_NODE_STATE_DECOMMISSIONED, false, true
	})
}

func TestVolumeWithoutAnyDiskBlocksNoStopAfterADecommissionAndAFailover(t *testing.T) {
	runSimulation(t, 6, 1, func(s *simulator) {
		s.addSealedVolume(1, 0, 1, 2)
		for index := range 3 {
			s.wipeNode(index)
		}
		s.changeNode(2, func(n *simulatedNode) {
			n.state, n.isLive, n.isUnreportedInTerm = pb.NodeState_NODE_STATE_DECOMMISSIONING, false, true
		})
		s.startPlanner()
		advanceTime(time.Minute)
		require.ErrorContains(t, s.planner.CheckStop("storage-0"), "volume 1 would have 0 of 3 members", "the third disk may return")

		s.stopDecommissionedNode(2)
		s.changeNode(0, func(n *simulatedNode) { n.state = pb.NodeState_NODE_STATE_DECOMMISSIONING })
		s.startPlanner()
		for _, duration := range []time.Duration{time.Minute, simulatedDelay} {
			advanceTime(duration)
			require.NoError(t, s.planner.CheckStop("storage-0"))
			require.ErrorContains(t, s.planner.CheckRemoval("storage-0"), "--accept-loss")
			s.requireLossWithAbsentDisk("storage-2")
		}
		s.requireRemovalAfterAcceptedLoss("storage-0")
	})
}

func TestVolumeWithoutAnyDiskBlocksNoStopAfterANodeIsUnregistered(t *testing.T) {
	runSimulation(t, 6, 1, func(s *simulator) {
		s.addSealedVolume(1, 0, 1, 2)
		s.wipeNode(0)
		s.changeNode(0, func(n *simulatedNode) { n.state = pb.NodeState_NODE_STATE_DECOMMISSIONING })
		s.changeNode(1, func(n *simulatedNode) { n.isLive, n.isUnreportedInTerm = false, true })
		s.stopDecommissionedNode(2)
		s.nodes = slices.Delete(s.nodes, 2, 3)
		s.startPlanner()
		advanceTime(simulatedDelay + time.Minute)
		require.ErrorContains(t, s.planner.CheckStop("storage-0"), "volume 1 would have 0 of 3 members", "the disk of storage-1 may return")
		require.ErrorContains(t, s.planner.CheckRemoval("storage-0"), "1 volume members remain")

		s.wipeNode(1)
		s.startPlanner()
		for _, duration := range []time.Duration{time.Minute, simulatedDelay} {
			advanceTime(duration)
			require.NoError(t, s.planner.CheckStop("storage-0"))
			require.ErrorContains(t, s.planner.CheckRemoval("storage-0"), "--accept-loss")
			s.requireLossWithAbsentDisk("storage-2")
		}
		s.requireRemovalAfterAcceptedLoss("storage-0")
	})
}

func TestStatusNamesTheScanBesideAnAbsentNode(t *testing.T) {
	runSimulation(t, 6, 1, func(s *simulator) {
		s.addSealedVolume(1, 0, 1, 2)
		s.addSealedVolume(1, 3, 4, 5)
		s.extraScanTime.Store(int64(20 * time.Second))
		for index := range s.nodes {
			s.restartNode(index)
		}
		s.stopNode(5)
		s.startPlanner()
		advanceTime(15 * time.Second)
		status := s.planner.GetStatus()
		require.Contains(t, status.BlockingCause, "storage-5 is offline")
		require.Equal(t, "the reference scan is running", status.ScanProgress)
		require.EqualValues(t, 2, status.ScanWaitingCount)
		advanceTime(time.Minute)
		require.Zero(t, s.planner.GetStatus().ScanWaitingCount)
	})
}

func TestRemovalBlamesNoUnrelatedNodeForTheScan(t *testing.T) {
	runSimulation(t, 8, 1, func(s *simulator) {
		s.setCode(1, 2)
		s.addSealedVolume(1, 0, 1, 2)
		s.addSealedVolume(1, 5, 6, 7)
		s.changeNode(7, func(n *simulatedNode) { n.isLive, n.isUnreportedInTerm = false, true })
		s.setState(pb.NodeState_NODE_STATE_DECOMMISSIONING, 0)
		s.extraScanTime.Store(int64(time.Hour))
		s.startPlanner()
		advanceTime(2 * slowScanTime)
		err := s.planner.CheckRemoval("storage-0")
		require.ErrorContains(t, err, "the reference scan is running")
		require.NotContains(t, err.Error(), "storage-7")
	})
}
