package volumeplanner

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

func TestFormerMemberIsUsedAfterFilesAreDeletedFromRunningNodes(t *testing.T) {
	for _, deletedCount := range []int{0, 2, 3} {
		runSimulation(t, 4, 1, func(s *simulator) {
			volumeID := s.addSealedVolume(1, 0, 1, 2)
			s.startPlanner()
			s.stopNode(0)
			advanceTime(simulatedDelay + time.Minute)
			s.requireFullRedundancy()
			s.takeRepairs()
			isFormerMemberUsed := func() bool {
				return slices.ContainsFunc(s.takeRepairs(), func(request *pb.RepairMemberRequest) bool { return request.Target.DiskId == firstDiskID })
			}

			for index := 1; index < 4; index++ {
				s.changeNode(index, func(n *simulatedNode) {
					for diskID, d := range n.disks {
						if index <= deletedCount {
							delete(d.members, volumeID)
						}
						d.damagedVolumeIDs = []uint64{volumeID}
						// A repair without an answering member fails.
						n.repairErrs = map[uint64]error{diskID: object.ServiceUnavailable}
					}
				})
			}
			s.restartNode(0)
			advanceTime(10 * time.Second)
			require.Equal(s.t, deletedCount == 3, isFormerMemberUsed(), "deletedCount=%d", deletedCount)
		})
	}
}

func TestFurtherDamageOfAMemberWithKeptUnreadBlocksCountsAtOnce(t *testing.T) {
	runSimulation(t, 3, 1, func(s *simulator) {
		volumeID := s.addSealedVolume(1, 0, 1, 2)
		reportDamage := func(unreadOnlyVolumeIDs ...uint64) {
			s.changeNode(0, func(n *simulatedNode) {
				for _, d := range n.disks {
					d.damagedVolumeIDs, d.unreadOnlyVolumeIDs = []uint64{volumeID}, unreadOnlyVolumeIDs
				}
			})
		}
		s.startPlanner()
		advanceTime(time.Minute)
		s.takeRepairs()
		reportDamage(volumeID)
		advanceTime(10 * time.Second)
		require.Len(s.t, s.takeRepairs(), 1)
		require.NoError(s.t, s.planner.CheckStop("storage-1"))

		s.stallRepairs(func(*pb.RepairMemberRequest) bool { return true })
		reportDamage()
		advanceTime(3 * time.Second)
		require.Len(s.t, s.takeRepairs(), 1)
		require.EqualValues(s.t, 1, s.planner.GetStatus().DegradedCount)
		require.Error(s.t, s.planner.CheckStop("storage-1"))
	})
}
