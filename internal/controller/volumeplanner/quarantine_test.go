package volumeplanner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
)

// The volume has no references, so it could be rebuilt without a source. Only its own disks can have its quarantined chunks.
func TestDeadNodeIsKeptWhileItMayHaveTheLastCopyOfAQuarantinedChunk(t *testing.T) {
	for name, applyRemedy := range map[string]func(*simulator){
		"the quarantine ends": func(s *simulator) { s.changeNode(0, func(*simulatedNode) { s.lastQuarantinedVolumeID = 0 }) },
		"the node returns": func(s *simulator) {
			s.changeNode(0, func(n *simulatedNode) { n.isUnreportedInTerm = false })
			s.restartNode(0)
		},
		"the loss is accepted": func(s *simulator) {
			_, _, err := s.planner.AcceptLoss("storage-0", 0)
			require.NoError(s.t, err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, 6, 1, func(s *simulator) {
				s.lastQuarantinedVolumeID = s.addSealedVolume(0, 0, 1, 2)
				s.wipeNode(1)
				s.wipeNode(2)
				s.decommissionStoppedNode(0)
				// The second term has only the record, and the empty volume is due for its retirement.
				for _, duration := range []time.Duration{time.Minute, retirementAge + time.Minute} {
					s.startPlanner()
					advanceTime(duration)
					require.ErrorContains(t, s.planner.CheckRemoval("storage-0"), "quarantined chunk")
				}
				applyRemedy(s)
				advanceTime(time.Minute)
				s.requireFullRedundancy()
				require.NoError(t, s.planner.CheckRemoval("storage-0"))
			})
		})
	}
}

func TestQuarantineKeepsNoNodeWithinTheParityCountOrOfALaterVolume(t *testing.T) {
	for deadCount, lastQuarantinedVolumeID := range map[int]uint64{2: 1, 3: 0} {
		runSimulation(t, 6, 1, func(s *simulator) {
			s.addSealedVolume(0, 0, 1, 2)
			s.lastQuarantinedVolumeID = lastQuarantinedVolumeID
			for index := range deadCount {
				s.decommissionStoppedNode(index)
			}
			s.startPlanner()
			advanceTime(time.Minute)
			require.NoError(t, s.planner.CheckRemoval("storage-0"), "%d nodes are dead", deadCount)
		})
	}
}

// The last scan precedes the end of the quarantine, and no other is due until the decommission.
func TestDecommissionFindsThatAQuarantineHasEnded(t *testing.T) {
	runSimulation(t, 6, 1, func(s *simulator) {
		id := s.addSealedVolume(0, 0, 1, 2)
		s.lastQuarantinedVolumeID = id
		for index := range 3 {
			s.wipeNode(index)
		}
		s.startPlanner()
		advanceTime(time.Minute)
		require.Len(t, s.getRecord(id).FormerMembers, 3)
		s.changeNode(0, func(n *simulatedNode) {
			s.lastQuarantinedVolumeID, n.state = 0, pb.NodeState_NODE_STATE_DECOMMISSIONING
		})
		advanceTime(time.Minute)
		require.NoError(t, s.planner.CheckRemoval("storage-0"))
	})
}
