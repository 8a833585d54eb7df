package volumeplanner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

func TestNodeWithAFormerMemberIsNotRemovedWhileItsVolumeLacksSources(t *testing.T) {
	runSimulation(t, 4, 1, func(s *simulator) {
		s.addSealedVolume(1, 0, 1, 2)
		s.startPlanner()
		s.stopNode(0)
		advanceTime(simulatedDelay + time.Minute)
		s.changeNode(0, func(n *simulatedNode) { n.state = pb.NodeState_NODE_STATE_DECOMMISSIONING })
		s.stopNode(1)
		advanceTime(time.Minute)
		require.NoError(t, s.planner.CheckRemoval("storage-0"), "two complete copies are online")

		for index := 1; index < 4; index++ {
			s.wipeNode(index)
		}
		advanceTime(time.Minute)
		require.ErrorContains(t, s.planner.CheckRemoval("storage-0"), "volume 1 lacks 1 referenced chunks")

		s.wipeNode(0)
		advanceTime(time.Minute)
		require.NoError(t, s.planner.CheckRemoval("storage-0"))
	})
}

func TestFailedRepairTargetOfAVolumeWithoutAnyDiskIsRemoved(t *testing.T) {
	runSimulation(t, 3, 1, func(s *simulator) {
		s.addSealedVolume(1, 0, 1, 2)
		s.startPlanner()
		s.addNode(1)
		s.changeNode(3, func(n *simulatedNode) {
			n.openErr = object.NewError(object.InternalError, "the disk refuses members")
			n.repairErrs = map[uint64]error{4: n.openErr}
		})
		s.stopNode(0)
		advanceTime(simulatedDelay + time.Minute)
		for index := range 3 {
			s.wipeNode(index)
		}
		s.changeNode(3, func(n *simulatedNode) { n.state = pb.NodeState_NODE_STATE_DECOMMISSIONING })
		advanceTime(time.Minute)
		require.NoError(t, s.planner.CheckRemoval("storage-3"))
	})
}

func TestUninspectedDiskIsKeptWhileAVolumeLacksSources(t *testing.T) {
	for name, test := range map[string]struct{ isFailed, hasFailover bool }{
		"failed disk":                  {true, false},
		"failed disk after a failover": {true, true},
		"silent node after a failover": {false, true},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, 4, 1, func(s *simulator) {
				s.addSealedVolume(1, 0, 1, 2)
				s.startPlanner()
				s.changeNode(0, func(n *simulatedNode) {
					n.isLive, n.disks[firstDiskID].isFailed, n.isUnreportedInTerm = test.isFailed, test.isFailed, true
				})
				s.setDrainingDisks(firstDiskID)
				advanceTime(simulatedDelay + time.Minute)
				if test.hasFailover {
					s.startPlanner()
				}
				assertRemovable := func(expected bool) {
					advanceTime(time.Minute)
					err := s.planner.CheckRemoval("storage-0")
					assert.Equal(t, expected, err == nil, "CheckRemoval: %v", err)
					if test.isFailed {
						assert.Equal(t, expected, s.getDrain().IsDrained, "drain: %v", s.getDrain())
					}
				}
				s.stopNode(1)
				assertRemovable(true)

				s.stopNode(2)
				s.stopNode(3)
				assertRemovable(false)

				for index := 1; index < 4; index++ {
					s.restartNode(index)
				}
				assertRemovable(true)

				for index := 1; index < 4; index++ {
					s.wipeNode(index)
				}
				assertRemovable(false)

				s.wipeNode(0)
				s.changeNode(0, func(n *simulatedNode) { n.state = pb.NodeState_NODE_STATE_DECOMMISSIONING })
				advanceTime(time.Minute)
				require.NoError(t, s.planner.CheckRemoval("storage-0"))
			})
		})
	}
}

func TestFailedDiskIsKeptUntilEveryMemberIsVerifiedAndNamesTheOfflineNode(t *testing.T) {
	runSimulation(t, 6, 1, func(s *simulator) {
		s.addSealedVolume(1, 0, 1, 2)
		s.changeNode(0, func(n *simulatedNode) { n.disks[firstDiskID].isFailed = true })
		s.changeNode(1, func(n *simulatedNode) { n.isLive, n.isUnreportedInTerm = false, true })
		s.restartNode(2)
		s.startPlanner()
		s.setDrainingDisks(firstDiskID)
		advanceTime(simulatedDelay / 2)
		require.False(t, s.getDrain().IsDrained)
		require.Contains(t, s.getDrain().BlockingCause, "start storage node storage-1")

		s.restartNode(1)
		advanceTime(time.Minute)
		require.True(t, s.getDrain().IsDrained, "drain: %v", s.getDrain())
	})
}

// The first node may be replaced before or after its decommission, but the volume then has a spare member again.
func TestDecommissionOfADeadNodeAwaitsNoRepairDelayOfAnother(t *testing.T) {
	for _, pause := range []time.Duration{0, simulatedDelay / 4} {
		for index := range 2 {
			runSimulation(t, 6, 1, func(s *simulator) {
				s.addSealedVolume(1, 0, 1, 2)
				s.startPlanner()
				advanceTime(time.Minute)
				s.stopNode(0)
				s.stopNode(1)
				advanceTime(pause)
				s.setState(pb.NodeState_NODE_STATE_DECOMMISSIONING, index)
				advanceTime(simulatedDelay / 2)
				require.NoError(t, s.planner.CheckRemoval(s.nodes[index].address), "pause %v", pause)
			})
		}
	}
}

func TestFormerMemberIsUsedBesideAStoppedDecommissionedNode(t *testing.T) {
	runSimulation(t, 5, 1, func(s *simulator) {
		id := s.addSealedVolume(1, 1, 2, 3)
		s.nodes[0].disks[firstDiskID].members[id] = &pb.MemberInfo{VolumeId: id, IsSealed: true, ShardCount: 1}
		s.stopNode(0)
		for index := 1; index < 4; index++ {
			s.wipeNode(index)
		}
		s.stopDecommissionedNode(3)
		s.startPlanner()
		advanceTime(time.Minute)
		s.restartNode(0)
		advanceTime(3 * staleMemberDelay / 2)
		require.Error(t, s.planner.CheckStop("storage-0"), "the former member has the last copy")
		advanceTime(simulatedDelay + time.Minute)
		s.requireFullRedundancy()
		s.requireShardCount(id, 1)
	})
}

func (s *simulator) getRecord(id uint64) *pb.Volume {
	record, err := s.GetVolume(s.t.Context(), id)
	require.NoError(s.t, err)
	return record
}

func (s *simulator) requireShardCount(id, expected uint64) {
	s.t.Helper()
	record := s.getRecord(id)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for slot := range record.Members {
		require.Equal(s.t, expected, s.findMember(record, slot).GetShardCount(), "slot %d", slot)
	}
}

// addLastCopy references another chunk of a volume, which only the member on storage-0 has.
func (s *simulator) addLastCopy(id uint64) {
	s.referencedCounts[id]++
	s.nodes[0].disks[firstDiskID].members[id] = &pb.MemberInfo{VolumeId: id, IsSealed: true, ShardCount: s.referencedCounts[id]}
}

func (s *simulator) setDiskFailed(index int, isFailed bool) {
	s.changeNode(index, func(n *simulatedNode) {
		d := n.disks[firstDiskID+uint64(index)]
		d.isFailed, d.bootID = isFailed, d.bootID+n.bootID+1
	})
}

func (s *simulator) decommissionStoppedNode(index int) {
	s.changeNode(index, func(n *simulatedNode) {
		n.isLive, n.isUnreportedInTerm, n.state = false, true, pb.NodeState_NODE_STATE_DECOMMISSIONING
	})
}

// runAtBothVersions runs a simulation before and after the finalization of cluster version 5.
func runAtBothVersions(t *testing.T, nodeCount int, run func(*simulator)) {
	for name, isUpgrading := range map[string]bool{"version 4": true, "version 5": false} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, nodeCount, 1, func(s *simulator) {
				s.isUpgrading = isUpgrading
				run(s)
			})
		})
	}
}

// Metadata nodes of the previous release exit on a record with that field.
func TestRecordsTrackFormerMembersOnlyAfterFinalization(t *testing.T) {
	runAtBothVersions(t, 4, func(s *simulator) {
		s.records[s.addSealedVolume(1, 0, 1, 2)].TracksFormerMembers = false
		s.startPlanner()
		s.getVolumes(0)
		s.wipeNode(0)
		advanceTime(time.Minute)
		s.requireFullRedundancy()
		sealed := s.listRecords((*pb.Volume).GetIsSealed)
		require.Greater(s.t, len(sealed), 1)
		for _, record := range sealed {
			require.Equal(s.t, !s.isUpgrading, record.TracksFormerMembers)
			require.Empty(s.t, record.FormerMembers)
		}
	})
}

func TestExistingVolumeIsScannedOnceAfterFinalization(t *testing.T) {
	runAtBothVersions(t, 3, func(s *simulator) {
		s.records[s.addSealedVolume(1, 0, 1, 2)].TracksFormerMembers = false
		for range 2 {
			s.startPlanner()
			s.requireFullRedundancy()
			advanceTime(time.Minute)
		}
		require.Equal(s.t, convertBool(!s.isUpgrading), s.scannedCount)
	})
}

func TestOldImagesOfAllMembersAreDegraded(t *testing.T) {
	runAtBothVersions(t, 3, func(s *simulator) {
		id := s.addSealedVolume(1, 0, 1, 2)
		s.referencedCounts[id]++
		for index := range 3 {
			s.restartNode(index)
		}
		for range 2 {
			s.startPlanner()
			for range 600 {
				advanceTime(tickInterval)
				require.NotZero(s.t, s.planner.GetStatus().DegradedCount)
			}
			require.Contains(s.t, s.planner.GetStatus().BlockingCause, `volume 1 lacks 1 referenced chunks, such as one of key "backup"`)
		}
		s.changeNode(0, func(*simulatedNode) { s.referencedCounts[id]-- })
		advanceTime(time.Minute)
		s.requireFullRedundancy()
	})
}

func TestScanIsVoidForAMemberThatRestartsDuringIt(t *testing.T) {
	runSimulation(t, 3, 1, func(s *simulator) {
		id := s.addSealedVolume(1, 0, 1, 2)
		for index := range 3 {
			s.restartNode(index)
		}
		s.extraScanTime.Store(int64(time.Minute))
		s.startPlanner()
		advanceTime(time.Minute / 2)
		require.Equal(t, "the reference scan is running", s.planner.GetStatus().BlockingCause)
		for index := range 3 {
			s.changeNode(index, func(n *simulatedNode) { n.disks[firstDiskID+uint64(index)].members[id].ShardCount = 0 })
			s.restartNode(index)
		}
		advanceTime(time.Minute)
		require.ErrorContains(t, s.planner.CheckStop("storage-0"), "volume 1 would have 0 of 3 members")
	})
}

// An earlier release has rebuilt the volume from an old disk image, and its record does not name the failed disk.
func TestFailedDiskWithTheLastCopyOfAnExistingVolumeIsKept(t *testing.T) {
	runAtBothVersions(t, 6, func(s *simulator) {
		id := s.addSealedVolume(1, 2, 3, 4)
		s.records[id].TracksFormerMembers = false
		s.addLastCopy(id)
		s.setDiskFailed(0, true)
		s.setDrainingDisks(firstDiskID)
		s.extraScanTime.Store(int64(10 * time.Second))
		s.startPlanner()
		for range 60 {
			require.False(s.t, s.getDrain().IsDrained)
			advanceTime(time.Second)
		}
		require.Contains(s.t, s.getDrain().BlockingCause, "--accept-loss")

		s.setDiskFailed(0, false)
		advanceTime(time.Minute)
		require.True(s.t, s.getDrain().IsDrained, "drain: %v", s.getDrain())
		s.requireFullRedundancy()
		s.requireShardCount(id, 2)
	})
}

// storage-0 stops without a report of its failed disk, as a node does whose only disk fails.
func TestSilentNodeWithTheLastCopyIsKeptUntilItsLossIsAccepted(t *testing.T) {
	runAtBothVersions(t, 6, func(s *simulator) {
		id := s.addSealedVolume(1, 0, 1, 2)
		s.addLastCopy(id)
		s.decommissionStoppedNode(0)
		s.wipeNode(1)
		s.restartNode(2)
		for range 2 {
			s.startPlanner()
			advanceTime(simulatedDelay + time.Minute)
			require.ErrorContains(s.t, s.planner.CheckRemoval("storage-0"), "--accept-loss")
			require.True(s.t, namesDisk(s.getRecord(id).FormerMembers, firstDiskID))
		}

		lost, lostCount, err := s.planner.AcceptLoss("storage-0", 0)
		require.NoError(s.t, err)
		require.EqualValues(s.t, 1, lostCount)
		require.Equal(s.t, "backup", lost[0].Key)
		advanceTime(time.Second)
		require.NoError(s.t, s.planner.CheckRemoval("storage-0"))
		require.NotZero(s.t, s.planner.GetStatus().DegradedCount)

		s.changeNode(1, func(*simulatedNode) { s.referencedCounts[id]++ })
		advanceTime(time.Minute)
		require.ErrorContains(s.t, s.planner.CheckRemoval("storage-0"), "lacks 2 referenced chunks", "only one was accepted")
	})
}

func TestNodeWithAnUnknownDirectoryIsKeptWhileAVolumeLacksChunks(t *testing.T) {
	runAtBothVersions(t, 4, func(s *simulator) {
		id := s.addSealedVolume(1, 1, 2, 3)
		s.records[id].TracksFormerMembers = false
		s.referencedCounts[id]++
		s.changeNode(0, func(n *simulatedNode) {
			n.disks[0], n.state = &simulatedDisk{isFailed: true}, pb.NodeState_NODE_STATE_DECOMMISSIONING
		})
		s.startPlanner()
		advanceTime(time.Minute)
		require.ErrorContains(s.t, s.planner.CheckRemoval("storage-0"), "--accept-loss")
		s.requireRemovalAfterAcceptedLoss("storage-0")
	})
}

func TestNothingIsReleasedWhileDeletionsAreHeld(t *testing.T) {
	runSimulation(t, 4, 1, func(s *simulator) {
		id := s.addSealedVolume(1, 0, 1, 2)
		s.areDeletionsHeld = true
		s.setDrainingDisks(firstDiskID)
		s.startPlanner()
		advanceTime(time.Minute)
		s.requireFullRedundancy()
		require.True(t, namesDisk(s.getRecord(id).FormerMembers, firstDiskID))
		require.False(t, s.getDrain().IsDrained)
		require.Contains(t, s.getDrain().BlockingCause, "resume-deletions")

		s.changeNode(0, func(*simulatedNode) { s.areDeletionsHeld = false })
		advanceTime(time.Minute)
		require.True(t, s.getDrain().IsDrained, "drain: %v", s.getDrain())
	})
}

func TestFailedDiskIsDrainedBesideAnAbsentNodeAfterAClusterRestart(t *testing.T) {
	runAtBothVersions(t, 6, func(s *simulator) {
		s.addSealedVolume(1, 1, 2, 3)
		s.addSealedVolume(1, 0, 2, 3)
		s.changeNode(1, func(n *simulatedNode) { n.isLive, n.isUnreportedInTerm = false, true })
		s.setDiskFailed(0, true)
		for _, index := range []int{0, 2, 3, 4, 5} {
			s.restartNode(index)
		}
		s.startPlanner()
		s.setDrainingDisks(firstDiskID)
		advanceTime(time.Minute)
		require.True(s.t, s.getDrain().IsDrained, "drain: %v", s.getDrain())
	})
}

func TestUnrelatedFailedDiskBlocksNoDecommission(t *testing.T) {
	runAtBothVersions(t, 6, func(s *simulator) {
		record := s.records[s.addSealedVolume(1, 2, 3, 4)]
		record.FormerMembers = []*pb.VolumeMember{{DiskId: firstDiskID + 1, Address: "storage-1"}}
		s.decommissionStoppedNode(1)
		s.setDiskFailed(5, true)
		s.startPlanner()
		advanceTime(time.Minute)
		require.NoError(s.t, s.planner.CheckRemoval("storage-1"))
	})
}

func TestUncomparedDisksOfAnEarlierReleaseBlockNoDrain(t *testing.T) {
	const replacedDiskID = 1000
	runAtBothVersions(t, 6, func(s *simulator) {
		record := s.records[s.addSealedVolume(1, 2, 3, 4)]
		record.UncomparedDiskIds, record.TracksFormerMembers = []uint64{replacedDiskID, firstDiskID}, false
		s.setDiskFailed(0, true)
		s.startPlanner()
		s.setDrainingDisks(firstDiskID)
		advanceTime(time.Minute)
		s.requireFullRedundancy()
		require.True(s.t, s.getDrain().IsDrained, "drain: %v", s.getDrain())
	})
}

func TestFormerMemberIsSearchedBesideAnOfflineMember(t *testing.T) {
	runSimulation(t, 6, 1, func(s *simulator) {
		id := s.addSealedVolume(1, 1, 2, 3)
		s.addLastCopy(id)
		s.changeNode(1, func(n *simulatedNode) { n.isLive, n.isUnreportedInTerm = false, true })
		s.restartNode(2)
		s.restartNode(3)
		s.startPlanner()
		advanceTime(time.Minute)
		require.True(t, namesDisk(s.getRecord(id).FormerMembers, firstDiskID), "a member is not verified")
		s.changeNode(2, func(n *simulatedNode) { require.EqualValues(t, 2, n.disks[firstDiskID+2].members[id].ShardCount) })
	})
}
