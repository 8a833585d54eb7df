package volumeplanner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
)

// Each move during a reference scan would make the removal wait for a further scan.
func TestRebalancingDoesNotDelayTheDecommissionOfADeadNode(t *testing.T) {
	const scanTime = time.Minute
	for name, isUpgrading := range map[string]bool{"latest cluster version": false, "cluster version 4": true} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, 5, 1, func(s *simulator) {
				s.isUpgrading = isUpgrading
				for index := range 100 {
					s.addSealedVolume(1<<30, index%5, (index+1)%5, (index+2)%5)
				}
				s.startPlanner()
				s.extraScanTime.Store(int64(scanTime))
				s.decommissionStoppedNode(0)
				advanceTime(scanTime / 2)
				s.addNode(1)
				advanceTime(scanTime * 2)
				require.NoError(t, s.planner.CheckRemoval("storage-0"))
				if isUpgrading {
					require.Zero(t, s.listStoredBytes()[5], "a move to a node of cluster version 4 would need a further scan")
				}
				s.setState(pb.NodeState_NODE_STATE_DECOMMISSIONED, 0)
				advanceTime(5 * scanTime)
				require.Greater(t, s.listStoredBytes()[5], int64(50<<30), "the new node has its share")
			})
		})
	}
}

func TestRebalancingDoesNotDelayReencodingAndTheFourthCopy(t *testing.T) {
	runSimulation(t, 7, 1, func(s *simulator) {
		for index := range 70 {
			s.addSealedVolume(1<<30, index%7, (index+1)%7, (index+2)%7)
		}
		id := s.addSealedVolume(1<<20, 0, 1, 2)
		s.records[id].HasLargeCopies, s.copiedBytes[id] = true, 1<<20
		s.startPlanner()
		s.stallRepairs(func(request *pb.RepairMemberRequest) bool {
			return request.Slot < baseCopyCount && request.Target.VolumeId != id
		})
		advanceTime(time.Minute)
		// The copies of a gateway postpone re-encoding until the moves have begun.
		s.addNode(1)
		for range 2 * rebalanceInterval / time.Second {
			_, err := s.requestVolumes(&pb.GetOpenVolumes{NodeName: "gateway", CopiedVolumeIds: []uint64{id}})
			require.NoError(t, err)
			advanceTime(time.Second)
		}
		advanceTime(time.Minute)
		status := s.planner.GetStatus()
		require.Positive(t, status.RunningRepairCount)
		require.Positive(t, status.ReencodedBytes)
		require.Len(t, s.getRecord(id).Members, 4)
	})
}

func TestReturnOfANodeThatTheControllerHasNotSeenStartsNoMoves(t *testing.T) {
	runSimulation(t, 4, 1, func(s *simulator) {
		for index := range 40 {
			s.addSealedVolume(1<<20, 0, 1, 2+index%2)
		}
		growing := s.addSealedVolume(1<<20, 0, 1, 2)
		s.changeNode(3, func(n *simulatedNode) { n.isLive, n.isUnreportedInTerm = false, true })
		s.startPlanner()
		for second := range 30 {
			s.changeNode(3, func(n *simulatedNode) { n.isLive = second >= 15 })
			s.changeNode(0, func(n *simulatedNode) {
				for _, d := range n.disks {
					d.members[growing].StoredBytes += 1 << 20
				}
			})
			advanceTime(time.Second)
		}
		require.Empty(t, s.takeRepairs())
	})
}
