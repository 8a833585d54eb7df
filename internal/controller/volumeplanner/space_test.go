package volumeplanner

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

func (s *simulator) countRecords() int {
	return len(s.listRecords(func(*pb.Volume) bool { return true }))
}

// Sweeps and moves free a little space on a full disk, which the next writes take again.
func TestDiskAtTheFillLimitDoesNotMultiplyVolumes(t *testing.T) {
	runSimulation(t, 12, 1, func(s *simulator) {
		s.setUsedBytes(fullUsedBytes, 0)
		s.startPlanner()
		initialCount := s.countRecords()
		for round := range int64(100) {
			s.setUsedBytes(simulatedCapacity*(949+round%2*2)/1000, 0)
			advanceTime(time.Second)
		}
		require.Equal(t, initialCount, s.countRecords())
		s.setUsedBytes(simulatedCapacity*93/100, 0)
		advanceTime(time.Second)
		require.True(t, slices.ContainsFunc(s.listOpenRecords(), func(record *pb.Volume) bool { return getAddresses(record)["storage-0"] }))
	})
}

// A disk refuses writes before its heartbeat shows that it is full.
func TestRefusingDiskGetsNoFurtherVolumes(t *testing.T) {
	runSimulation(t, 12, 1, func(s *simulator) {
		s.startPlanner()
		initialCount, closedCount := s.countRecords(), 0
		for range 50 {
			request := &pb.GetOpenVolumes{NodeName: "gateway"}
			for _, record := range s.listOpenRecords() {
				if getAddresses(record)["storage-0"] {
					request.ClosedVolumeIds = append(request.ClosedVolumeIds, record.Id)
					request.FullDiskIds = []uint64{firstDiskID}
				}
			}
			_, err := s.requestVolumes(request)
			require.NoError(t, err)
			closedCount = max(closedCount, len(request.ClosedVolumeIds))
			advanceTime(20 * time.Millisecond)
		}
		require.LessOrEqual(t, s.countRecords(), initialCount+closedCount)
	})
}

func TestNearlyFullDisksGetNoCopiesOfLargeChunks(t *testing.T) {
	runSimulation(t, 10, 1, func(s *simulator) {
		s.startPlanner()
		request := &pb.GetOpenVolumes{NodeName: "gateway"}
		for _, record := range s.listOpenRecords() {
			if record.Code.DataCount > 1 {
				request.ClosedVolumeIds = append(request.ClosedVolumeIds, record.Id)
			}
		}
		volumes, err := s.requestVolumes(request)
		require.NoError(t, err)
		require.True(t, len(volumes.Coded) == 0 && volumes.IsCodedOpening && !volumes.ForbidsCopies)

		s.setUsedBytes(simulatedCapacity*90/100, 5, 6, 7, 8, 9)
		s.setUsedBytes(fullUsedBytes, 0, 1, 2, 3, 4)
		advanceTime(time.Second)
		volumes = s.getVolumes(9)
		require.True(t, volumes.ForbidsCopies)
		require.EqualValues(t, 2, volumes.Coded[0].Code.DataCount)
		require.Empty(t, s.planner.GetStatus().WriteFailure)

		s.planner.runLocked(func() {
			s.planner.suspendDisk(s.planner.nodes["storage-5"].disks[0])
			for _, open := range slices.Clone(s.planner.allocator.pools[poolCoded]) {
				s.planner.allocator.closeVolume(open.id, 0)
			}
		})
		volumes = s.getVolumes(9)
		require.True(t, volumes.ForbidsCopies && len(volumes.Coded) == 0 && volumes.IsCodedOpening, "a needed disk is suspended")

		s.setUsedBytes(fullUsedBytes, 5)
		advanceTime(time.Second)
		volumes = s.getVolumes(9)
		require.True(t, volumes.ForbidsCopies && len(volumes.Coded) == 0 && !volumes.IsCodedOpening && len(volumes.Replicated) > 0)
		require.Contains(t, s.planner.GetStatus().WriteFailure, "the storage disks are full")

		s.setUsedBytes(0, 6, 7, 8, 9)
		advanceTime(time.Second)
		require.True(t, s.getVolumes(9).ForbidsCopies, "a disk has just filled")
		advanceTime(scarcityTime)
		require.False(t, s.getVolumes(9).ForbidsCopies, "four nodes have ample space")
	})
}

// A suspension alone would leave the code too wide for the remaining disks, and gateways with copies.
func TestDiskThatRefusesARepairNarrowsTheCode(t *testing.T) {
	runSimulation(t, 8, 1, func(s *simulator) {
		s.setUsedBytes(fullUsedBytes, 0)
		s.startPlanner()
		s.planner.runLocked(func() {
			target := s.planner.nodes["storage-1"].disks[0]
			s.planner.scheduler.handleRepairError(target.volumes[0], action{kind: actionReplace, target: target}, object.StorageFull)
		})
		advanceTime(time.Second)
		require.EqualValues(t, 3, s.getVolumes(7).Coded[0].Code.DataCount)
	})
}

func TestSlowNodeDoesNotAllowCopiesOnNearlyFullDisks(t *testing.T) {
	runSimulation(t, 8, 1, func(s *simulator) {
		s.setUsedBytes(simulatedCapacity*88/100, 1, 2, 3, 4, 5, 6, 7)
		s.setUsedBytes(fullUsedBytes, 0)
		s.startPlanner()
		addresses := []string{"storage-1"}
		volumes, err := s.requestVolumes(&pb.GetOpenVolumes{NodeName: "gateway", AvoidedAddresses: addresses, SlowAddresses: addresses})
		require.NoError(t, err)
		require.True(t, volumes.ForbidsCopies && volumes.IsCodedOpening, "a large chunk waits for the node")
	})
}

func TestDiskThatRefusesANewMemberDoesNotAllowCopies(t *testing.T) {
	runSimulation(t, 8, 1, func(s *simulator) {
		s.setUsedBytes(simulatedCapacity*90/100, 0, 1, 2, 3, 4, 5, 6, 7)
		s.startPlanner()
		for index := range 4 {
			s.changeNode(index, func(n *simulatedNode) { n.openErr = object.StorageFull })
		}
		s.planner.runLocked(func() {
			for _, open := range slices.Clone(s.planner.allocator.pools[poolCoded]) {
				s.planner.allocator.closeVolume(open.id, 0)
			}
		})
		advanceTime(time.Second)
		require.True(t, s.getVolumes(7).ForbidsCopies)
	})
}
