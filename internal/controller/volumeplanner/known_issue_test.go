package volumeplanner

import (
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

func TestKnownIssueDiskRebuiltBeforeFinalizationIsDrainedUncompared(t *testing.T) {
	runSimulation(t, 6, 1, func(s *simulator) {
		s.isUpgrading = true
		s.startDrainOfRebuiltDisk()
		s.wipeNode(1)
		advanceTime(time.Minute)
		knownissue.RequireSymptom(s.t, s.getDrain().IsDrained, "the failed disk is drained after the unchecked member of its volume was erased")
	})
}

// storage-0 stops without a report of its failed disk, as a node does whose only disk fails.
func TestKnownIssueUnreportedDiskFailureReleasesAnUncomparedDisk(t *testing.T) {
	runSimulation(t, 6, 1, func(s *simulator) {
		s.records[s.addSealedVolume(1, 2, 3, 4)].UncomparedDiskIds = []uint64{firstDiskID, firstDiskID + 1}
		s.changeNode(0, func(n *simulatedNode) {
			n.isLive, n.isUnreportedInTerm, n.state = false, true, pb.NodeState_NODE_STATE_DECOMMISSIONING
		})
		s.startPlanner()
		advanceTime(simulatedDelay + time.Minute)
		knownissue.RequireSymptom(s.t, s.planner.CheckRemoval("storage-0") == nil, "the node of an uncompared disk can be removed")
	})
}

func TestKnownIssueUnrelatedFailedDiskBlocksADecommission(t *testing.T) {
	runSimulation(t, 6, 1, func(s *simulator) {
		s.isUpgrading = true
		s.records[s.addSealedVolume(0, 2, 3, 4)].FormerMembers = []*pb.VolumeMember{{DiskId: firstDiskID + 1, Address: "storage-1"}}
		s.changeNode(1, func(n *simulatedNode) {
			n.isLive, n.isUnreportedInTerm, n.state = false, true, pb.NodeState_NODE_STATE_DECOMMISSIONING
		})
		s.changeNode(5, func(n *simulatedNode) { n.disks[firstDiskID+5].isFailed = true })
		s.startPlanner()
		advanceTime(simulatedDelay + time.Minute)
		err := s.planner.CheckRemoval("storage-1")
		knownissue.RequireSymptom(s.t, err != nil && strings.Contains(err.Error(), "an unread disk of storage-5"),
			"a failed disk that never held the volume blocks the decommission of another node")
	})
}
