package volumeplanner

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// The target that fails is the only node in the failure domain of the dead one, so its placement is the best.
func TestRepairLeavesATargetThatReachesNoSource(t *testing.T) {
	runSimulation(t, 5, 1, func(s *simulator) {
		for index, domain := range []string{"a", "b", "c", "c", "a"} {
			s.changeNode(index, func(n *simulatedNode) { n.domain = domain })
		}
		for range 20 {
			s.addSealedVolume(1, 0, 1, 2)
		}
		s.changeNode(3, func(n *simulatedNode) {
			n.repairErrs = map[uint64]error{4: object.NewError(object.ServiceUnavailable, "none of the members answers")}
		})
		s.startPlanner()
		s.stopNode(2)
		advanceTime(simulatedDelay + time.Minute)
		s.requireFullRedundancy()
	})
}

func TestMemberThatItsDiskCannotCompleteMovesWithinItsNode(t *testing.T) {
	runSimulation(t, 3, 2, func(s *simulator) {
		s.addSealedVolume(1, 0, 1, 2)
		s.startPlanner()
		s.changeNode(0, func(n *simulatedNode) {
			n.repairErrs = map[uint64]error{firstDiskID: object.NewError(object.StorageFull, "the disk is full")}
		})
		s.restartNode(0)
		advanceTime(time.Minute)
		s.requireFullRedundancy()
	})
}

func TestRepairDoesNotConflictWithTheRecordOfAFailedDrop(t *testing.T) {
	runSimulation(t, 4, 1, func(s *simulator) {
		id := s.addSealedVolume(1, 0, 1, 2)
		s.changeNode(3, func(n *simulatedNode) {
			n.dropErr = object.NewError(object.ShardDamaged, "a recorded member lacks a chunk")
			for _, d := range n.disks {
				d.members[id] = &pb.MemberInfo{VolumeId: id, IsSealed: true, ShardCount: 1}
			}
		})
		s.startPlanner()
		advanceTime(failedDropDelay / 2)
		record, err := s.GetVolume(t.Context(), id)
		require.NoError(t, err)
		require.Greater(t, record.Generation, uint64(1), "the drop has changed the record")
		s.restartNode(0)
		advanceTime(time.Minute)
		isOtherVolume := func(request *pb.RepairMemberRequest) bool { return request.Target.VolumeId != id }
		require.Len(t, slices.DeleteFunc(s.takeRepairs(), isOtherVolume), 1)
	})
}

func TestNodeWithAVolumeWithoutAnyDiskIsRemovedOnceItsLossIsAccepted(t *testing.T) {
	runSimulation(t, 6, 1, func(s *simulator) {
		s.addSealedVolume(1, 0, 1, 2)
		s.startPlanner()
		for index := range 3 {
			s.stopNode(index)
			s.changeNode(index, func(n *simulatedNode) { n.state = pb.NodeState_NODE_STATE_DECOMMISSIONING })
		}
		s.wipeNode(0)
		s.wipeNode(1)
		advanceTime(simulatedDelay + time.Minute)
		for _, address := range []string{"storage-0", "storage-2"} {
			require.ErrorContains(t, s.planner.CheckRemoval(address), "members remain")
		}

		s.wipeNode(2)
		advanceTime(time.Minute)
		for _, n := range s.nodes[:3] {
			require.ErrorContains(t, s.planner.CheckRemoval(n.address), "--accept-loss")
			s.requireRemovalAfterAcceptedLoss(n.address)
		}
		require.EqualValues(t, 1, s.planner.GetStatus().UnavailableCount)
	})
}
