package volumeplanner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// addQuarantinedChunk gives an unreferenced chunk to the members of volumeID on the listed nodes.
func (s *simulator) addQuarantinedChunk(volumeID uint64, nodeIndexes ...int) {
	for _, index := range nodeIndexes {
		s.changeNode(index, func(n *simulatedNode) {
			for _, d := range n.disks {
				d.members[volumeID].ShardCount++
			}
		})
	}
}

// listShardCounts returns the number of shards of each current member of volumeID, which is 0 if it does not answer.
func (s *simulator) listShardCounts(volumeID uint64) (shardCounts []uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for slot := range s.records[volumeID].Members {
		shardCounts = append(shardCounts, s.findMember(s.records[volumeID], slot).GetShardCount())
	}
	return shardCounts
}

// reconnectNode ends the absence of a node without a new boot, as the end of a partition does.
func (s *simulator) reconnectNode(index int) {
	s.changeNode(index, func(n *simulatedNode) { n.isLive, n.isUnreportedInTerm = true, false })
}

// An adoption has found one member, and has stored no initial member count.
func TestOnlyDiskOfARecoveredVolumeIsKeptAfterAFailover(t *testing.T) {
	runAtBothVersions(t, 6, func(s *simulator) {
		s.records[s.addQuarantinedVolume(0)].InitialMemberCount = 0
		s.recovery = &pb.ClusterRecovery{Epoch: 1, VolumeEpoch: 1, ReconciledVolumeEpoch: 1}
		s.decommissionStoppedNode(0)
		for term := range 2 {
			s.startPlanner()
			advanceTime(time.Minute)
			require.ErrorContains(s.t, s.planner.CheckRemoval("storage-0"), "quarantined chunk", "term %d", term)
		}
		s.changeNode(0, func(*simulatedNode) { s.lastQuarantinedVolumeID = 0 })
		advanceTime(time.Minute)
		require.NoError(s.t, s.planner.CheckRemoval("storage-0"))
	})
}

// The term changes between the rebuild and the scan, so the second one has only the record.
func TestQuarantineKeepsASingleDeadNodeOnlyAfterARecovery(t *testing.T) {
	for name, recovery := range map[string]*pb.ClusterRecovery{"power loss": nil, "recovery": {Epoch: 1, VolumeEpoch: 1, ReconciledVolumeEpoch: 1}} {
		t.Run(name, func(t *testing.T) {
			runAtBothVersions(t, 6, func(s *simulator) {
				id := s.addQuarantinedVolume(0, 1, 2)
				s.addQuarantinedChunk(id, 0, 1)
				s.recovery = recovery
				s.decommissionStoppedNode(0)
				s.extraScanTime.Store(int64(time.Hour))
				s.startPlanner()
				advanceTime(time.Minute)
				require.Len(s.t, s.getRecord(id).FormerMembers, 1)
				s.extraScanTime.Store(0)
				s.startPlanner()
				advanceTime(time.Minute)
				if err := s.planner.CheckRemoval("storage-0"); recovery != nil {
					require.ErrorContains(s.t, err, "quarantined chunk", "the other members may be old images")
				} else {
					require.NoError(s.t, err)
					require.Equal(s.t, []uint64{1, 1, 1}, s.listShardCounts(id))
				}
			})
		})
	}
}

func TestMemberWithAFullHistoryReleasesADeadNodeAfterARecovery(t *testing.T) {
	runAtBothVersions(t, 6, func(s *simulator) {
		id := s.addQuarantinedVolume(0, 1, 2)
		s.nodes[1].disks[firstDiskID+1].members[id].HasFullHistory = true
		s.recovery = &pb.ClusterRecovery{Epoch: 1}
		s.decommissionStoppedNode(0)
		s.startPlanner()
		advanceTime(time.Minute)
		require.NoError(s.t, s.planner.CheckRemoval("storage-0"))
	})
}

// An empty member would later pass for a copy, whichever disks return, fill a slot or fail again, and in whichever term.
func TestQuarantinedVolumeGetsNoMemberWithoutASource(t *testing.T) {
	for name, nodeIndexes := range map[string][]int{"a vacant slot": {0, 1}, "no vacant slot": {0, 1, 2}} {
		t.Run(name, func(t *testing.T) {
			runAtBothVersions(t, 6, func(s *simulator) {
				id := s.addQuarantinedVolume(nodeIndexes...)
				s.addQuarantinedChunk(id, nodeIndexes...)
				for _, index := range nodeIndexes {
					s.decommissionStoppedNode(index)
				}
				generation := s.getRecord(id).Generation
				for range 2 {
					s.startPlanner()
					advanceTime(time.Minute)
					require.Equal(s.t, generation, s.getRecord(id).Generation)
					for _, index := range nodeIndexes {
						require.ErrorContains(s.t, s.planner.CheckRemoval(s.nodes[index].address), "quarantined chunk")
					}
				}
				s.reconnectNode(0)
				advanceTime(time.Minute)
				require.Equal(s.t, []uint64{1, 1, 1}, s.listShardCounts(id))
				require.Empty(s.t, s.getRecord(id).FormerMembers)
				s.requireFullRedundancy()
			})
		})
	}
}

// rebuildWithoutSource runs a term that ignores the quarantine in its rebuilds, as the release of cluster version 5 does.
// It ends before the scan that would release the former members.
func (s *simulator) rebuildWithoutSource(volumeID uint64, formerCount int) {
	s.changeNode(0, func(*simulatedNode) { s.lastQuarantinedVolumeID = 0 })
	s.extraScanTime.Store(int64(10 * time.Second))
	s.startPlanner()
	for deadline := time.Now().Add(time.Minute); len(s.getRecord(volumeID).FormerMembers) < formerCount; advanceTime(100 * time.Millisecond) {
		require.True(s.t, time.Now().Before(deadline), "fewer than %d members were replaced", formerCount)
	}
	s.extraScanTime.Store(0)
	s.changeNode(0, func(*simulatedNode) { s.lastQuarantinedVolumeID = volumeID })
	s.startPlanner()
	advanceTime(time.Minute)
	require.Len(s.t, s.getRecord(volumeID).FormerMembers, formerCount)
	require.Equal(s.t, []uint64{0, 0, 0}, s.listShardCounts(volumeID))
}

func TestFormerMemberThatFailsBeforeItsComparisonIsKept(t *testing.T) {
	runAtBothVersions(t, 6, func(s *simulator) {
		id := s.addQuarantinedVolume(0, 1, 2)
		s.addQuarantinedChunk(id, 0, 1, 2)
		for index := range 3 {
			s.decommissionStoppedNode(index)
		}
		s.rebuildWithoutSource(id, 3)

		s.changeNode(0, func(n *simulatedNode) { n.dropErr = object.ServiceUnavailable })
		s.reconnectNode(0)
		advanceTime(time.Minute)
		require.Error(s.t, s.planner.CheckRemoval("storage-1"))
		s.stopNode(0)
		advanceTime(time.Minute)
		require.Len(s.t, s.getRecord(id).FormerMembers, 3)
		require.ErrorContains(s.t, s.planner.CheckRemoval("storage-0"), "quarantined chunk")

		s.changeNode(0, func(n *simulatedNode) { n.dropErr = nil })
		s.reconnectNode(0)
		advanceTime(time.Minute)
		require.Equal(s.t, []uint64{1, 1, 1}, s.listShardCounts(id))
		require.Empty(s.t, s.getRecord(id).FormerMembers)
	})
}

// Only two slots can be rebuilt, and stay empty. The third member returns in the same boot, so it still counts as complete.
func TestEmptyMembersAreComparedWithAReturnedOneBeforeARelease(t *testing.T) {
	for name, isTermChanged := range map[string]bool{"same term": false, "next term": true} {
		t.Run(name, func(t *testing.T) {
			runAtBothVersions(t, 5, func(s *simulator) {
				id := s.addQuarantinedVolume(0, 1, 2)
				s.addQuarantinedChunk(id, 0, 1, 2)
				for index := range 3 {
					s.decommissionStoppedNode(index)
				}
				s.rebuildWithoutSource(id, 2)

				record := s.getRecord(id)
				for index := range 3 {
					if getAddresses(record)[s.nodes[index].address] {
						s.changeNode(index, func(n *simulatedNode) { n.state = s.nodes[3].state })
						s.reconnectNode(index)
					}
				}
				if isTermChanged {
					s.startPlanner()
				}
				advanceTime(time.Minute)
				require.Equal(s.t, []uint64{1, 1, 1}, s.listShardCounts(id))
				require.Empty(s.t, s.getRecord(id).FormerMembers)
			})
		})
	}
}

// removeMemberFiles makes the listed nodes old images from before volumeID was opened.
func (s *simulator) removeMemberFiles(volumeID uint64, nodeIndexes ...int) {
	for _, index := range nodeIndexes {
		for _, d := range s.nodes[index].disks {
			delete(d.members, volumeID)
			d.comparedBoot = 0
		}
	}
}

func TestQuarantinedVolumeWithoutMemberFilesIsRebuiltEmpty(t *testing.T) {
	runAtBothVersions(t, 6, func(s *simulator) {
		id := s.addQuarantinedVolume(0, 1, 2)
		s.removeMemberFiles(id, 0, 1, 2)
		s.startPlanner()
		advanceTime(2 * time.Minute)
		s.requireFullRedundancy()
	})
}

func TestAcceptedLossReleasesTheOnlyMemberFileOfAQuarantinedVolume(t *testing.T) {
	runAtBothVersions(t, 6, func(s *simulator) {
		id := s.addQuarantinedVolume(0, 1, 2)
		s.addQuarantinedChunk(id, 0)
		s.removeMemberFiles(id, 1, 2)
		s.decommissionStoppedNode(0)
		s.startPlanner()
		advanceTime(2 * time.Minute)
		require.ErrorContains(s.t, s.planner.CheckRemoval("storage-0"), "quarantined chunk")
		_, _, err := s.planner.AcceptLoss("storage-0", 0)
		require.NoError(s.t, err)
		advanceTime(time.Minute)
		require.NoError(s.t, s.planner.CheckRemoval("storage-0"))
		s.requireFullRedundancy()
	})
}
