package volumeplanner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
)

// startWithRefutedMembers returns a volume whose members passed for complete until a scan found that all lack a chunk.
// That scan has released no former member, and the loss of the only one is accepted, so no other scan is due.
func (s *simulator) startWithRefutedMembers() (id uint64) {
	id = s.addSealedVolume(1, 1, 2, 3)
	s.records[id].FormerMembers = []*pb.VolumeMember{{DiskId: firstDiskID, Address: "storage-0"}}
	s.referencedCounts[id]++
	s.decommissionStoppedNode(0)
	s.startPlanner()
	advanceTime(time.Minute)
	s.requireRemovalAfterAcceptedLoss("storage-0")
	require.NotZero(s.t, s.planner.GetStatus().DegradedCount)
	return id
}

func TestRefutedMembersStayDegradedAfterAFailover(t *testing.T) {
	runSimulation(t, 4, 1, func(s *simulator) {
		id := s.startWithRefutedMembers()
		// The comparison of a member with a full history withdraws no recorded one.
		for index := 1; index < 4; index++ {
			s.changeNode(index, func(n *simulatedNode) { n.disks[firstDiskID+uint64(index)].comparedBoot = n.bootID })
		}
		s.startPlanner()
		for range 600 {
			advanceTime(tickInterval)
			require.NotZero(t, s.planner.GetStatus().DegradedCount)
		}
		require.ErrorContains(t, s.planner.CheckStop("storage-1"), "would have 0 of 3 members")

		s.changeNode(1, func(*simulatedNode) { s.referencedCounts[id]-- })
		advanceTime(time.Minute)
		s.requireFullRedundancy()
		require.Zero(t, s.getRecord(id).RefutedSlots)
	})
}

// Metadata nodes of the previous release exit on a record with that field.
func TestRefutedSlotsAreStoredOnlyAfterFinalization(t *testing.T) {
	runSimulation(t, 4, 1, func(s *simulator) {
		s.isUpgrading = true
		id := s.startWithRefutedMembers()
		require.Zero(t, s.getRecord(id).RefutedSlots)

		s.changeNode(1, func(*simulatedNode) { s.isUpgrading = false })
		advanceTime(time.Minute)
		require.EqualValues(t, 0b111, s.getRecord(id).RefutedSlots)
	})
}
