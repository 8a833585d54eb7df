package volumeplanner

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/knownissue"
	"github.com/rangestore/rangestore/internal/pb"
)

func TestKnownIssueAbsentNodeBlocksADrainAfterAClusterRestart(t *testing.T) {
	for _, hasRestarted := range []bool{false, true} {
		runSimulation(t, 6, 1, func(s *simulator) {
			s.reportsUnreachableSlots = true
			s.addSealedVolume(1, 1, 2, 3)
			s.addSealedVolume(1, 0, 2, 3)
			s.changeNode(1, func(n *simulatedNode) { n.isLive, n.isUnreportedInTerm = false, true })
			s.changeNode(0, func(n *simulatedNode) { n.disks[firstDiskID].isFailed = true })
			if hasRestarted {
				for _, index := range []int{0, 2, 3, 4, 5} {
					s.restartNode(index)
				}
			}
			s.startPlanner()
			s.setDrainingDisks(firstDiskID)
			advanceTime(simulatedDelay / 2)
			if drain := s.getDrain(); hasRestarted {
				isBlocked := !drain.IsDrained && strings.Contains(drain.BlockingCause, "an unread disk of storage-0")
				knownissue.RequireSymptom(s.t, isBlocked, "the drain waits for storage-1, and its blocking cause names storage-0")
				s.restartNode(1)
				advanceTime(time.Minute)
			}
			require.True(s.t, s.getDrain().IsDrained, "hasRestarted=%t, drain: %v", hasRestarted, s.getDrain())
		})
	}
}

func TestKnownIssueLostVolumeBlocksStopsAfterItsNodeIsUnregistered(t *testing.T) {
	runSimulation(t, 6, 1, func(s *simulator) {
		s.addSealedVolume(1, 0, 1, 2)
		for index := range 3 {
			s.wipeNode(index)
		}
		s.stopDecommissionedNode(2)
		s.changeNode(0, func(n *simulatedNode) { n.state = pb.NodeState_NODE_STATE_DECOMMISSIONING })
		s.startPlanner()
		advanceTime(time.Minute)
		require.NoError(t, s.planner.CheckStop("storage-0"))
		require.NoError(t, s.planner.CheckRemoval("storage-0"))

		s.mutex.Lock()
		s.nodes = slices.Delete(s.nodes, 2, 3)
		s.mutex.Unlock()
		s.startPlanner()
		advanceTime(simulatedDelay + time.Minute)
		err := s.planner.CheckStop("storage-0")
		isBlocked := err != nil && strings.Contains(err.Error(), "volume 1 would have 0 of 3 members")
		knownissue.RequireSymptom(t, isBlocked && s.planner.CheckRemoval("storage-0") != nil,
			"a volume without any disk blocks the stop and the removal of storage-0")
	})
}
