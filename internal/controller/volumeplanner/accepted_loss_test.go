package volumeplanner

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/controller/referencescan"
	"github.com/rangestore/rangestore/internal/pb"
)

func TestAcceptanceOfARepairedLossCoversNoLaterLoss(t *testing.T) {
	runAtBothVersions(t, 6, func(s *simulator) {
		id := s.addSealedVolume(1, 0, 1, 2)
		s.addLastCopy(id)
		s.decommissionStoppedNode(0)
		s.restartNode(1)
		s.restartNode(2)
		s.startPlanner()
		advanceTime(simulatedDelay + time.Minute)
		_, lostCount, err := s.planner.AcceptLoss("storage-0", 0)
		require.NoError(s.t, err)
		require.EqualValues(s.t, 1, lostCount)
		advanceTime(time.Second)
		require.NoError(s.t, s.planner.CheckRemoval("storage-0"))

		s.changeNode(0, func(n *simulatedNode) { n.state = pb.NodeState_NODE_STATE_ACTIVE })
		s.restartNode(0)
		advanceTime(simulatedDelay + time.Minute)
		s.requireFullRedundancy()
		s.requireShardCount(id, 2)

		s.changeNode(0, func(*simulatedNode) { s.addLastCopy(id) })
		s.stopNode(0)
		for index := 1; index < 6; index++ {
			s.restartNode(index)
		}
		s.decommissionStoppedNode(0)
		advanceTime(simulatedDelay + time.Minute)
		require.ErrorContains(s.t, s.planner.CheckRemoval("storage-0"), "--accept-loss")
	})
}

func TestAcceptanceOfDeletedVersionsCoversNoLaterLoss(t *testing.T) {
	runAtBothVersions(t, 6, func(s *simulator) {
		id := s.addSealedVolume(1, 0, 1, 2)
		s.referencedCounts[id] += 2
		s.decommissionStoppedNode(0)
		s.restartNode(1)
		s.restartNode(2)
		s.startPlanner()
		advanceTime(simulatedDelay + time.Minute)
		_, lostCount, err := s.planner.AcceptLoss("storage-0", 0)
		require.NoError(s.t, err)
		require.EqualValues(s.t, 2, lostCount)

		s.changeNode(1, func(*simulatedNode) { s.referencedCounts[id]-- })
		advanceTime(simulatedDelay)
		require.NoError(s.t, s.planner.CheckRemoval("storage-0"), "the remaining lost chunk was accepted")

		s.changeNode(1, func(*simulatedNode) { s.referencedCounts[id]++ })
		advanceTime(simulatedDelay)
		require.ErrorContains(s.t, s.planner.CheckRemoval("storage-0"), "lacks 2 referenced chunks")
	})
}

func TestAcceptanceEndsWhenAScannedMemberIsLost(t *testing.T) {
	runAtBothVersions(t, 6, func(s *simulator) {
		id := s.addSealedVolume(1, 0, 1, 2)
		s.addLastCopy(id)
		s.decommissionStoppedNode(0)
		s.restartNode(1)
		s.restartNode(2)
		s.startPlanner()
		advanceTime(simulatedDelay + time.Minute)
		for index := 1; index < 6; index++ {
			s.stopNode(index)
		}
		advanceTime(time.Second)
		_, lostCount, err := s.planner.AcceptLoss("storage-0", 0)
		require.NoError(s.t, err)
		require.EqualValues(s.t, 1, lostCount, "the last scan preceded the stops")
		advanceTime(time.Second)
		record, err := s.GetVolume(s.t.Context(), id)
		require.NoError(s.t, err)
		isLeavingDisk := func(member *pb.VolumeMember) bool { return member.Address == "storage-0" }
		require.True(s.t, slices.ContainsFunc(slices.Concat(record.Members, record.FormerMembers), isLeavingDisk), "%v", record)
	})
}

func TestAcceptanceCoversNoOtherChunksOfTheSameCount(t *testing.T) {
	for _, lostCount := range []uint64{2, 2 * referencescan.MaxLostChunkCount} {
		runAtBothVersions(t, 6, func(s *simulator) {
			id := s.addSealedVolume(1, 0, 1, 2)
			s.referencedCounts[id] += lostCount
			s.decommissionStoppedNode(0)
			s.restartNode(1)
			s.restartNode(2)
			s.startPlanner()
			advanceTime(simulatedDelay + time.Minute)
			_, acceptedCount, err := s.planner.AcceptLoss("storage-0", 0)
			require.NoError(s.t, err)
			require.Equal(s.t, lostCount, acceptedCount)
			advanceTime(simulatedDelay)
			require.NoError(s.t, s.planner.CheckRemoval("storage-0"), "later scans found the accepted chunks")

			s.changeNode(1, func(*simulatedNode) { s.lostIndexOffset++ })
			advanceTime(simulatedDelay)
			require.ErrorContains(s.t, s.planner.CheckRemoval("storage-0"), "--accept-loss")
		})
	}
}
