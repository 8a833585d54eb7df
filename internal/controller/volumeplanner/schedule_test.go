package volumeplanner

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// addRandomVolumes stores volumeCount replicated volumes on the nodes that exist.
func (s *simulator) addRandomVolumes(volumeCount int, memberSize int64) {
	random := rand.New(rand.NewPCG(1, 2))
	for range volumeCount {
		s.addSealedVolume(memberSize, random.Perm(len(s.nodes))[:baseCopyCount]...)
	}
}

func (s *simulator) listStoredBytes() (sizes []int64) {
	for _, status := range s.ListStorageNodes() {
		sizes = append(sizes, status.Report.Disks[0].StoredBytes)
	}
	return sizes
}

func TestOfflineNodeIsRepairedAfterTheDelayAndItsCopiesAreDropped(t *testing.T) {
	runSimulation(t, 6, 1, func(s *simulator) {
		s.addRandomVolumes(20, 1)
		s.startPlanner()
		s.stopNode(0)
		advanceTime(simulatedDelay - time.Second)
		require.Empty(t, s.takeRepairs())
		status := s.planner.GetStatus()
		require.Equal(t, status.MemberCounts["storage-0"], status.DegradedCount)
		require.Contains(t, status.BlockingCause, "storage-0 is offline")
		require.ErrorIs(t, s.planner.CheckStop("storage-1"), object.Conflict)
		require.NoError(t, s.planner.CheckStop("storage-0"))

		advanceTime(5 * time.Second)
		s.requireFullRedundancy()
		require.NoError(t, s.planner.CheckStop("storage-1"))
		s.restartNode(0)
		advanceTime(5 * time.Second)
		require.Zero(t, s.listStoredBytes()[0])
	})
}

func TestVolumeOneFailureFromLossIsRepairedAtOnce(t *testing.T) {
	runSimulation(t, 6, 1, func(s *simulator) {
		endangered := s.addSealedVolume(1, 0, 1, 2)
		degraded := s.addSealedVolume(1, 0, 2, 3)
		s.startPlanner()
		s.stopNode(0)
		s.stopNode(1)
		advanceTime(5 * time.Second)
		counts := map[uint64]int{}
		for _, request := range s.takeRepairs() {
			counts[request.Target.VolumeId]++
		}
		require.Equal(t, 1, counts[endangered])
		require.Zero(t, counts[degraded])
	})
}

func TestWipedDisksAreRepairedAtOnceMostEndangeredFirst(t *testing.T) {
	runSimulation(t, 4, 1, func(s *simulator) {
		for range 100 {
			s.addSealedVolume(1, 0, 2, 3)
		}
		for range 4 {
			s.addSealedVolume(1, 0, 1, 2)
		}
		s.startPlanner()
		s.wipeNode(0)
		s.wipeNode(1)
		require.GreaterOrEqual(t, s.planner.GetStatus().DegradedCount, uint64(104), "the status must not lag behind the heartbeats")
		advanceTime(tickInterval + simulatedRepairTime/2)
		firstWave := s.takeRepairs()
		require.Greater(t, len(firstWave), 4)
		for id := uint64(101); id <= 104; id++ {
			require.True(t, slices.ContainsFunc(firstWave, func(request *pb.RepairMemberRequest) bool { return request.Target.VolumeId == id }))
		}
		advanceTime(10 * time.Second)
		s.requireFullRedundancy()
	})
}

func TestRestartedNodeCountsOnlyAfterComparisonWhichFailoverDoesNotRepeat(t *testing.T) {
	runSimulation(t, 4, 1, func(s *simulator) {
		s.addRandomVolumes(200, 1)
		s.startPlanner()
		memberCount := s.planner.GetStatus().MemberCounts["storage-0"]
		s.restartNode(0)
		require.Equal(t, memberCount, s.planner.GetStatus().DegradedCount)
		advanceTime(10 * time.Second)
		s.requireFullRedundancy()
		require.Len(t, s.takeRepairs(), int(memberCount))

		s.startPlanner()
		s.requireFullRedundancy()
		require.Empty(t, s.takeRepairs())

		// A restart between two terms is noticed too.
		s.stop()
		s.restartNode(1)
		s.startPlanner()
		advanceTime(10 * time.Second)
		s.requireFullRedundancy()
		require.Greater(t, len(s.takeRepairs()), 100)
	})
}

func TestRepairWithoutATargetNamesTheCauseAndResumes(t *testing.T) {
	runSimulation(t, 3, 1, func(s *simulator) {
		s.startPlanner()
		s.stopNode(2)
		advanceTime(simulatedDelay + time.Minute)
		require.Contains(t, s.planner.GetStatus().BlockingCause, "needs an active storage node")
		s.addNode(1)
		advanceTime(time.Second)
		s.requireFullRedundancy()
	})
}

func TestFillEvensOutAfterGrowthAndThenNothingMoves(t *testing.T) {
	runSimulation(t, 6, 1, func(s *simulator) {
		s.settings.ErasureCode.ParityCount = baseCopyCount - 1 // Growth adds no copies.
		s.addRandomVolumes(300, 1<<30)
		s.startPlanner()
		for range 3 {
			s.addNode(1)
		}
		for range 120 {
			advanceTime(time.Second)
			s.requireFullRedundancy()
		}
		for _, size := range s.listStoredBytes() {
			require.InEpsilon(t, 300*baseCopyCount<<30/9, size, 0.15)
		}
		require.Less(t, len(s.takeRepairs()), 330, "300 moves give a perfect balance")
		advanceTime(time.Minute)
		require.Empty(t, s.takeRepairs())
	})
}

func TestFastGrowthPostponesMovesUnlessADiskIsNew(t *testing.T) {
	for _, hasNewDisk := range []bool{false, true} {
		runSimulation(t, 4, 1, func(s *simulator) {
			for index := range 40 {
				s.addSealedVolume(1<<20, 0, 1, 2+index%2)
			}
			growing := s.addSealedVolume(1<<20, 0, 1, 2)
			s.startPlanner()
			for second := range 15 {
				if hasNewDisk && second == 5 {
					s.addNode(1)
				}
				s.changeNode(0, func(n *simulatedNode) {
					for _, d := range n.disks {
						if member := d.members[growing]; member != nil {
							member.StoredBytes += 1 << 20
						}
					}
				})
				advanceTime(time.Second)
			}
			require.Equal(t, hasNewDisk, len(s.takeRepairs()) > 0)
			advanceTime(time.Minute)
			sizes := s.listStoredBytes()
			require.Less(t, float64(slices.Max(sizes)), 1.3*float64(slices.Min(sizes)))
		})
	}
}

// A disk that serves clients sends at a limited rate, so a round with one source would be slow.
func TestRoundOfMovesUsesManySources(t *testing.T) {
	runSimulation(t, maxMovesPerDisk, 1, func(s *simulator) {
		s.settings.ErasureCode.ParityCount = baseCopyCount - 1 // The volumes need no further copy.
		for index := range 40 * maxMovesPerDisk {
			s.addSealedVolume(1<<30, index%maxMovesPerDisk, (index+1)%maxMovesPerDisk, (index+2)%maxMovesPerDisk)
		}
		initialSizes := s.listStoredBytes()
		s.startPlanner()
		s.addNode(1)
		for s.listStoredBytes()[maxMovesPerDisk] == 0 {
			advanceTime(tickInterval)
		}
		advanceTime(rebalanceInterval - time.Second)
		for index, size := range s.listStoredBytes()[:maxMovesPerDisk] {
			require.EqualValues(t, 1<<30, initialSizes[index]-size, "bytes moved from node %d", index)
		}
	})
}

func TestDecommissionKeepsFullRedundancy(t *testing.T) {
	runSimulation(t, 4, 1, func(s *simulator) {
		s.addRandomVolumes(40, 1)
		s.startPlanner()
		require.NoError(t, s.planner.CheckDecommission("storage-0"))
		s.changeNode(0, func(n *simulatedNode) { n.state = pb.NodeState_NODE_STATE_DECOMMISSIONING })
		require.ErrorContains(t, s.planner.CheckRemoval("storage-0"), "members remain")
		for range 100 {
			advanceTime(tickInterval)
			s.requireFullRedundancy()
		}
		require.NoError(t, s.planner.CheckRemoval("storage-0"))
		require.Zero(t, s.listStoredBytes()[0])

		require.ErrorContains(t, s.planner.CheckDecommission("storage-1"), "need 3 storage nodes, and 2 would remain")
		s.changeNode(1, func(n *simulatedNode) { n.state = pb.NodeState_NODE_STATE_DECOMMISSIONING })
		advanceTime(time.Minute)
		require.ErrorContains(t, s.planner.CheckRemoval("storage-1"), "is blocked")
		require.Zero(t, s.planner.GetStatus().DegradedCount)
	})
}

func TestIdleClusterWritesNothingAndSweepsOnlyOpenVolumes(t *testing.T) {
	runSimulation(t, 4, 1, func(s *simulator) {
		s.addRandomVolumes(1000, 1)
		s.startPlanner()
		s.startPlanner()
		s.mutex.Lock()
		s.writeCount, s.sweepCount = 0, 0
		s.mutex.Unlock()
		advanceTime(10 * time.Minute)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		require.Zero(t, s.writeCount)
		require.Equal(t, 4*10, s.sweepCount, "each open volume once per commit floor")
	})
}

func TestThousandNodesRecoverFromTheLossOfTwenty(t *testing.T) {
	runSimulation(t, 1000, 1, func(s *simulator) {
		for index := range 10_000 {
			s.addSealedVolume(1, index%1000, (index+100+index/1000)%1000, (index+500+index/1000)%1000)
		}
		s.startPlanner()
		for index := range 20 {
			s.wipeNode(index * 3)
		}
		advanceTime(3 * time.Second)
		s.requireFullRedundancy()
		targets := map[uint64]bool{}
		for _, request := range s.takeRepairs() {
			targets[request.Target.DiskId] = true
		}
		require.Greater(t, len(targets), 100, "repair must spread over many nodes")
	})
}

// A repair that leaves its target incomplete withdraws the disk's comparison, which the planner must not record again before it knows.
func TestComparisonIsNotRecordedWhileTheDiskIsARepairTarget(t *testing.T) {
	runSimulation(t, 3, 1, func(s *simulator) {
		s.addSealedVolume(1<<20, 0, 1, 2)
		s.startPlanner()
		s.requireFullRedundancy()
		s.wipeNode(2)
		isRecorded, repairSampleCount := false, 0
		for range 100 {
			advanceTime(simulatedRepairTime / 10)
			s.changeNode(2, func(n *simulatedNode) {
				for _, d := range n.disks {
					isRecorded = d.comparedBoot != 0
				}
			})
			if s.planner.GetStatus().RunningRepairCount > 0 {
				repairSampleCount++
				require.False(t, isRecorded)
			}
		}
		require.Positive(t, repairSampleCount)
		require.True(t, isRecorded)
	})
}
