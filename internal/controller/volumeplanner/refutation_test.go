package volumeplanner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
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

// startScanOfOneFalseMember returns a volume whose slot 1 passes for complete and lacks a chunk. Only slot 0, which was
// compared while the others were offline, is a reason for a scan. That scan is running, and takes a minute.
func (s *simulator) startScanOfOneFalseMember() (id uint64) {
	id = s.addSealedVolume(1, 0, 1, 2)
	s.nodes[1].disks[firstDiskID+1].members[id].ShardCount = 0
	s.nodes[1].repairErrs = map[uint64]error{firstDiskID + 1: rpc.ErrUnreachable}
	s.extraScanTime.Store(int64(time.Minute))
	s.startPlanner()
	s.planner.runLocked(func() {
		v := s.planner.volumes.getVolume(id)
		v.invalidateMembers(0b001)
		v.getEvidence().RecordComparedMembers(0b001)
		v.disks[0].withdrawComparison()
		s.planner.scheduler.evaluateVolume(v)
	})
	s.changeNode(0, func(n *simulatedNode) { n.disks[firstDiskID].comparedBoot = 0 })
	advanceTime(10 * time.Second)
	require.Equal(s.t, 1, s.scannedCount)
	return id
}

func TestRefutationIsStoredDuringAnotherTaskOfTheVolume(t *testing.T) {
	runSimulation(t, 3, 1, func(s *simulator) {
		id := s.startScanOfOneFalseMember()
		s.planner.runLocked(func() { s.planner.volumes.getVolume(id).isBusy = true })
		advanceTime(time.Minute)
		require.NotZero(t, s.planner.GetStatus().DegradedCount)
		s.startPlanner()
		for range 600 {
			advanceTime(tickInterval)
			require.NotZero(t, s.planner.GetStatus().DegradedCount)
		}
	})
}

func TestScanWithAnUnstoredRefutationProvesNoMember(t *testing.T) {
	runSimulation(t, 3, 1, func(s *simulator) {
		id := s.startScanOfOneFalseMember()
		s.changeNode(0, func(*simulatedNode) { s.recordWriteErr = rpc.ErrUnreachable })
		advanceTime(time.Minute)
		s.planner.runLocked(func() {
			require.EqualValues(t, 0b100, s.planner.volumes.getVolume(id).assessState().Usable)
		})
		s.changeNode(0, func(n *simulatedNode) {
			require.Zero(t, n.disks[firstDiskID].comparedBoot, "the next term would not examine the volume")
			s.recordWriteErr = nil
		})
		advanceTime(10 * time.Minute)
		require.EqualValues(t, 0b010, s.getRecord(id).RefutedSlots)
	})
}

func TestLossWithAnUnstoredRefutationCannotBeAccepted(t *testing.T) {
	runSimulation(t, 4, 1, func(s *simulator) {
		id := s.addSealedVolume(1, 1, 2, 3)
		s.records[id].TracksFormerMembers = false
		s.referencedCounts[id]++
		s.recordWriteErr = rpc.ErrUnreachable
		s.decommissionStoppedNode(0)
		s.startPlanner()
		advanceTime(time.Minute)
		_, lostCount, err := s.planner.AcceptLoss("storage-0", 0)
		require.NoError(t, err)
		require.Zero(t, lostCount)
		require.Error(t, s.planner.CheckRemoval("storage-0"))

		s.changeNode(0, func(*simulatedNode) { s.recordWriteErr = nil })
		advanceTime(10 * time.Minute)
		s.requireRemovalAfterAcceptedLoss("storage-0")
	})
}

// No record can name the refuted slots, and the members' nodes have recorded their comparisons.
func TestRefutedMembersStayDegradedAfterAFailoverBeforeFinalization(t *testing.T) {
	runSimulation(t, 4, 1, func(s *simulator) {
		for index := range 4 {
			s.restartNode(index) // The first simulated boot ID equals repair.WithdrawnBootID.
		}
		s.isUpgrading = true
		s.referencedCounts[s.addSealedVolume(1, 1, 2, 3)]++
		for index := 1; index < 4; index++ {
			s.nodes[index].repairErrs = map[uint64]error{firstDiskID + uint64(index): rpc.ErrUnreachable}
		}
		s.decommissionStoppedNode(0)
		s.startPlanner()
		advanceTime(time.Minute)
		require.NotZero(t, s.planner.GetStatus().DegradedCount)
		for index := range 4 {
			s.changeNode(index, func(n *simulatedNode) { n.state, n.repairErrs = s.nodes[1].state, nil })
		}
		s.reconnectNode(0)
		s.startPlanner()
		for range 600 {
			advanceTime(tickInterval)
			require.NotZero(t, s.planner.GetStatus().DegradedCount)
		}
	})
}
