package volumeplanner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/knownissue"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// Metadata nodes of the previous release exit on a record with that field.
func TestSealSetsTracksUncomparedDisksOnlyAfterFinalization(t *testing.T) {
	for _, isUpgrading := range []bool{true, false} {
		runSimulation(t, 3, 1, func(s *simulator) {
			s.isUpgrading = isUpgrading
			s.startPlanner()
			s.getVolumes(0)
			s.restartNode(0)
			advanceTime(time.Minute)
			sealed := s.listRecords((*pb.Volume).GetIsSealed)
			require.NotEmpty(t, sealed)
			for _, record := range sealed {
				require.Equal(t, !isUpgrading, record.TracksUncomparedDisks)
			}
		})
	}
}

// startDrainOfRebuiltDisk drains the failed disk of storage-0. A volume was rebuilt without it and without the absent storage-1.
func (s *simulator) startDrainOfRebuiltDisk(uncomparedDiskIDs ...uint64) {
	record := s.records[s.addSealedVolume(1, 2, 3, 4)]
	record.UncomparedDiskIds = uncomparedDiskIDs
	record.FormerMembers = []*pb.VolumeMember{{DiskId: firstDiskID + 1, Address: "storage-1"}}
	s.changeNode(1, func(n *simulatedNode) { n.isLive, n.isUnreportedInTerm = false, true })
	s.changeNode(0, func(n *simulatedNode) { n.disks[firstDiskID].isFailed = true })
	s.startPlanner()
	s.setDrainingDisks(firstDiskID)
	advanceTime(time.Minute)
}

func TestFailedDiskIsKeptIfComparisonsOmittedItAndAnotherDisk(t *testing.T) {
	const unknownDiskID = 1000
	for _, failedDiskID := range []uint64{firstDiskID, unknownDiskID} {
		runSimulation(t, 6, 1, func(s *simulator) {
			s.startDrainOfRebuiltDisk(failedDiskID, firstDiskID+1)
			require.False(s.t, s.getDrain().IsDrained)
			require.Contains(s.t, s.getDrain().BlockingCause, "start storage node storage-1")
			require.NoError(s.t, s.planner.CheckRemoval("storage-1"))

			s.changeNode(1, func(n *simulatedNode) { n.state = pb.NodeState_NODE_STATE_DECOMMISSIONED })
			advanceTime(time.Minute)
			s.requireFullRedundancy()
			require.False(s.t, s.getDrain().IsDrained)
			require.ErrorContains(s.t, s.planner.CheckRemoval("storage-0"), "old disk images")

			s.wipeNode(0)
			s.changeNode(0, func(n *simulatedNode) { n.state = pb.NodeState_NODE_STATE_DECOMMISSIONING })
			advanceTime(time.Minute)
			require.NoError(s.t, s.planner.CheckRemoval("storage-0"))
		})
	}
}

func TestFailedDiskAndAbsentNodeAreKeptAfterARebuildBeforeFinalization(t *testing.T) {
	runSimulation(t, 6, 1, func(s *simulator) {
		s.isUpgrading = true
		s.startDrainOfRebuiltDisk()
		require.False(s.t, s.getDrain().IsDrained)
		s.changeNode(1, func(n *simulatedNode) { n.state = pb.NodeState_NODE_STATE_DECOMMISSIONING })
		advanceTime(simulatedDelay)
		require.False(s.t, s.getDrain().IsDrained)
		require.Contains(s.t, s.getDrain().BlockingCause, "start storage node storage-1")
		require.ErrorContains(s.t, s.planner.CheckRemoval("storage-0"), "an unread disk of storage-0")
		require.ErrorContains(s.t, s.planner.CheckRemoval("storage-1"), "an unread disk of storage-0")

		s.wipeNode(0)
		s.changeNode(0, func(n *simulatedNode) { n.state = pb.NodeState_NODE_STATE_DECOMMISSIONING })
		advanceTime(time.Minute)
		require.NoError(s.t, s.planner.CheckRemoval("storage-0"))
		require.NoError(s.t, s.planner.CheckRemoval("storage-1"))
	})
}

func TestUncheckedMemberFromAfterFinalizationKeepsNoOtherDisk(t *testing.T) {
	runSimulation(t, 6, 1, func(s *simulator) {
		s.startDrainOfRebuiltDisk(firstDiskID + 1)
		require.True(s.t, s.getDrain().IsDrained)
		require.NoError(s.t, s.planner.CheckRemoval("storage-1"))
	})
}

func TestFailedDiskIsDrainedIfComparisonsOmittedNoOtherDisk(t *testing.T) {
	runSimulation(t, 6, 1, func(s *simulator) {
		s.records[s.addSealedVolume(1, 2, 3, 4)].UncomparedDiskIds = []uint64{firstDiskID}
		s.changeNode(0, func(n *simulatedNode) { n.disks[firstDiskID].isFailed = true })
		s.startPlanner()
		s.setDrainingDisks(firstDiskID)
		advanceTime(time.Minute)
		require.True(s.t, s.getDrain().IsDrained)
	})
}

func TestUncomparedFormerMemberIsSearchedBesideAnOfflineMember(t *testing.T) {
	runSimulation(t, 6, 1, func(s *simulator) {
		id := s.addSealedVolume(1, 1, 2, 3)
		s.records[id].UncomparedDiskIds = []uint64{firstDiskID}
		s.changeNode(1, func(n *simulatedNode) { n.isLive, n.isUnreportedInTerm = false, true })
		s.changeNode(0, func(n *simulatedNode) {
			n.disks[firstDiskID].members[id] = &pb.MemberInfo{VolumeId: id, IsSealed: true, ShardCount: 1}
			n.dropErr = object.ServiceUnavailable
		})
		s.startPlanner()
		advanceTime(time.Minute)
		record, err := s.GetVolume(s.t.Context(), id)
		require.NoError(s.t, err)
		require.Greater(s.t, record.Generation, uint64(1), "DropStaleMember changes the record")
	})
}

func TestDecommissionOfAStoppedNodeKeepsOnlyAFailedUncomparedDisk(t *testing.T) {
	const unknownDiskID = 1000
	for name, test := range map[string]struct {
		uncomparedDiskIDs []uint64
		isFailed, isKept  bool
	}{
		"failed disk":         {[]uint64{firstDiskID, firstDiskID + 1}, true, true},
		"unopened directory":  {[]uint64{unknownDiskID, firstDiskID + 1}, true, true},
		"one uncompared disk": {[]uint64{firstDiskID}, true, false},
		"no failed disk":      {[]uint64{firstDiskID, firstDiskID + 1}, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, 6, 1, func(s *simulator) {
				s.records[s.addSealedVolume(1, 2, 3, 4)].UncomparedDiskIds = test.uncomparedDiskIDs
				s.changeNode(0, func(n *simulatedNode) { n.disks[firstDiskID].isFailed = test.isFailed })
				s.startPlanner()
				s.changeNode(0, func(n *simulatedNode) {
					n.isLive, n.isUnreportedInTerm, n.state = false, true, pb.NodeState_NODE_STATE_DECOMMISSIONING
				})
				for termIndex := range 2 {
					advanceTime(simulatedDelay + time.Minute)
					if err := s.planner.CheckRemoval("storage-0"); test.isKept {
						require.ErrorContains(s.t, err, "old disk images", "term %d", termIndex)
					} else {
						require.NoError(s.t, err, "term %d", termIndex)
					}
					s.startPlanner()
				}

				s.wipeNode(0)
				advanceTime(time.Minute)
				require.NoError(s.t, s.planner.CheckRemoval("storage-0"))
			})
		})
	}
}

func TestKnownIssueReplacedDiskBlocksALaterDrain(t *testing.T) {
	const replacedDiskID = 1000
	runSimulation(t, 6, 1, func(s *simulator) {
		s.records[s.addSealedVolume(1, 2, 3, 4)].UncomparedDiskIds = []uint64{replacedDiskID, firstDiskID}
		s.changeNode(0, func(n *simulatedNode) { n.disks[firstDiskID].isFailed = true })
		s.startPlanner()
		s.setDrainingDisks(firstDiskID)
		advanceTime(time.Minute)
		s.requireFullRedundancy()
		knownissue.RequireSymptom(s.t, !s.getDrain().IsDrained, "the drain of the only failed disk waits in a fully redundant cluster")
	})
}
