package volumeplanner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
