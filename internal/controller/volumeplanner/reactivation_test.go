package volumeplanner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
)

func TestDecommissionedNodeThatReturnsWithoutARestartDropsItsReplacedMembers(t *testing.T) {
	runSimulation(t, 5, 1, func(s *simulator) {
		volumeID := s.addSealedVolume(1, 0, 1, 2)
		s.startPlanner()
		advanceTime(time.Minute)
		hasMember := func() (isFound bool) {
			s.changeNode(0, func(n *simulatedNode) { _, isFound = n.disks[firstDiskID].members[volumeID] })
			return isFound
		}
		s.changeNode(0, func(n *simulatedNode) { n.isLive, n.state = false, pb.NodeState_NODE_STATE_DECOMMISSIONING })
		advanceTime(simulatedDelay + time.Minute)
		require.NoError(t, s.planner.CheckRemoval(s.nodes[0].address))
		s.changeNode(0, func(n *simulatedNode) { n.state = pb.NodeState_NODE_STATE_DECOMMISSIONED })
		advanceTime(time.Minute)
		require.True(t, hasMember())

		s.changeNode(0, func(n *simulatedNode) { n.isLive, n.state = true, pb.NodeState_NODE_STATE_ACTIVE })
		advanceTime(time.Minute)
		require.False(t, hasMember())
	})
}
