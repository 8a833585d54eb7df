package volumeplanner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/knownissue"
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
		require.ErrorContains(t, s.planner.CheckRemoval("storage-0"), "members remain")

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

// Restarted members that agree with each other may all be old disk images.
func TestFailedDiskIsKeptBesideProvisionalMembersAndNamesTheOfflineNode(t *testing.T) {
	runSimulation(t, 6, 1, func(s *simulator) {
		s.reportsUnreachableSlots = true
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

func TestKnownIssueStoppedDecommissionedNodeKeepsAFormerMemberUnused(t *testing.T) {
	var isUnused bool
	runSimulation(t, 4, 1, func(s *simulator) {
		id := s.addSealedVolume(1, 0, 1, 2)
		s.changeNode(0, func(n *simulatedNode) { n.disks[firstDiskID].members[id].ShardCount = 1 })
		hasFormerMember := func(record *pb.Volume) bool { return record.Id == id && getAddresses(record)["storage-0"] }
		s.startPlanner()
		s.stopNode(0)
		advanceTime(simulatedDelay + time.Minute)
		for index := 1; index < 4; index++ {
			s.wipeNode(index)
		}
		s.addNode(1)
		s.changeNode(3, func(n *simulatedNode) { n.state = pb.NodeState_NODE_STATE_DECOMMISSIONING })
		advanceTime(time.Minute)
		require.NoError(t, s.planner.CheckRemoval("storage-3"))
		s.stopDecommissionedNode(3)
		s.startPlanner()
		s.restartNode(0)
		advanceTime(simulatedDelay + time.Minute)
		isUnused = len(s.listRecords(hasFormerMember)) == 0
		require.Error(t, s.planner.CheckRemoval("storage-0"), "the former member has the last copy")

		s.restartNode(3)
		advanceTime(time.Minute)
		require.NotEmpty(t, s.listRecords(hasFormerMember))
	})
	knownissue.RequireSymptom(t, isUnused, "an online former member with the last copy is not put back into the record")
}
