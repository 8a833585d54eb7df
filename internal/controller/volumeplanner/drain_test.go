package volumeplanner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
)

// The first disk of the first node has this ID, and holds that node's sealed members.
const firstDiskID = 1

func (s *simulator) setDrainingDisks(ids ...uint64) {
	s.changeNode(0, func(n *simulatedNode) { n.drainingDiskIDs = ids })
}

func (s *simulator) getDrain() *pb.DiskDrain { return s.planner.GetStatus().DiskDrains[0] }

func TestDrainedDiskHoldsNothingAndRedundancyStaysFull(t *testing.T) {
	for name, shape := range map[string]struct{ nodeCount, diskCount int }{"same node": {3, 2}, "other nodes": {4, 1}, "coded": {9, 2}} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, shape.nodeCount, shape.diskCount, func(s *simulator) {
				s.addRandomVolumes(60, 1<<30)
				s.startPlanner()
				require.NoError(t, s.planner.CheckDiskDrain("storage-0", firstDiskID))
				s.setDrainingDisks(firstDiskID)
				require.Positive(t, s.getDrain().RemainingMemberCount)
				advanceTime(3 * tickInterval)
				s.startPlanner()
				for tickCount := 0; !s.getDrain().IsDrained; tickCount++ {
					require.Less(t, tickCount, 1000, s.getDrain())
					advanceTime(tickInterval)
					s.requireFullRedundancy()
				}
				countMembers := func() (count int) {
					s.changeNode(0, func(n *simulatedNode) { count = len(n.disks[firstDiskID].members) })
					return count
				}
				require.Zero(t, countMembers())
				advanceTime(time.Minute)
				require.Zero(t, countMembers(), "neither new volumes nor rebalancing use the disk")

				s.setDrainingDisks()
				advanceTime(time.Minute)
				require.Empty(t, s.planner.GetStatus().DiskDrains)
				require.Positive(t, countMembers())
			})
		})
	}
}

func TestInfeasibleDrainIsRefusedOrBlocked(t *testing.T) {
	runSimulation(t, 3, 2, func(s *simulator) {
		s.addRandomVolumes(10, 1<<30)
		s.changeNode(0, func(n *simulatedNode) { n.disks[firstDiskID+1].usedBytes = simulatedCapacity/100*95 - 5<<30 })
		s.startPlanner()
		require.ErrorContains(t, s.planner.CheckDiskDrain("storage-0", firstDiskID), "no other disk has the space")

		s.changeNode(0, func(n *simulatedNode) { n.disks[firstDiskID+1].usedBytes = 0 })
		require.NoError(t, s.planner.CheckDiskDrain("storage-0", firstDiskID))
		s.setDrainingDisks(firstDiskID)
		require.Error(t, s.planner.CheckDiskDrain("storage-0", firstDiskID+1), "the first drain needs that disk")

		s.changeNode(0, func(n *simulatedNode) { n.disks[firstDiskID+1].usedBytes = simulatedCapacity })
		advanceTime(time.Minute)
		require.False(t, s.getDrain().IsDrained)
		require.Contains(t, s.getDrain().BlockingCause, "free space")
	})
}

func TestDiskWithANewBootIsCompared(t *testing.T) {
	runSimulation(t, 3, 2, func(s *simulator) {
		s.addRandomVolumes(10, 1)
		s.startPlanner()
		s.takeRepairs()
		s.changeNode(0, func(n *simulatedNode) { n.disks[firstDiskID].bootID = 77 })
		require.GreaterOrEqual(t, s.planner.GetStatus().DegradedCount, uint64(10))
		advanceTime(time.Minute)
		repairs := s.takeRepairs()
		require.GreaterOrEqual(t, len(repairs), 10)
		for _, request := range repairs {
			require.EqualValues(t, firstDiskID, request.Target.DiskId)
		}
		s.requireFullRedundancy()
	})
}

func TestWritesKeepTheirCopiesBesideADrainedDiskAndADeadNode(t *testing.T) {
	runSimulation(t, 4, 1, func(s *simulator) {
		s.startPlanner()
		s.setDrainingDisks(firstDiskID)
		advanceTime(time.Minute)
		s.stopNode(3)
		advanceTime(time.Second)
		volumes := s.getVolumes(1)
		require.False(t, volumes.IsFull)
		require.Equal(t, map[string]bool{"storage-0": true, "storage-1": true, "storage-2": true}, getAddresses(volumes.Replicated[0]))
		advanceTime(time.Minute)
		require.Equal(t, volumes.Replicated[0].Id, s.getVolumes(1).Replicated[0].Id, "the volume stays open")
		require.False(t, s.getDrain().IsDrained)

		s.restartNode(3)
		advanceTime(time.Minute)
		require.True(t, s.getDrain().IsDrained)
		s.requireFullRedundancy()
	})
}

func TestUnopenedDirectoryIsDrainedOnlyOnceItsMembersAreRebuilt(t *testing.T) {
	const placeholderID = 1000
	runSimulation(t, 4, 1, func(s *simulator) {
		s.addSealedVolume(1, 0, 1, 2)
		s.startPlanner()
		s.stopNode(1)
		s.stopNode(2)
		s.changeNode(0, func(n *simulatedNode) {
			n.bootID, n.disks = n.bootID+1, map[uint64]*simulatedDisk{placeholderID: {isFailed: true}}
		})
		s.setDrainingDisks(placeholderID)
		for range 2 {
			advanceTime(time.Minute)
			require.False(t, s.getDrain().IsDrained)
			require.Positive(t, s.getDrain().RemainingMemberCount)
			s.startPlanner()
		}

		s.restartNode(1)
		s.restartNode(2)
		advanceTime(simulatedDelay + time.Minute)
		require.True(t, s.getDrain().IsDrained, s.getDrain())
	})
}
