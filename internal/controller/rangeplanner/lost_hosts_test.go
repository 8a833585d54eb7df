package rangeplanner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
)

func TestLostHostsOfSurvivingRangesCanBeDecommissioned(t *testing.T) {
	for _, delay := range []time.Duration{10 * time.Second, 2 * maxReplacementDelay} {
		for _, nodeCount := range []int{7, 8} {
			// Every range has a voter on the first lost node, and 4 nodes are live.
			s := newSimulation(t, 3, 3, 20)
			s.addNodes(nodeCount - 3)
			lostNodes := append([]*pb.NodeStatus{s.nodes[0]}, s.nodes[5:]...)
			for _, node := range lostNodes {
				node.IsLive = false
			}
			s.runFor(delay)
			for _, node := range lostNodes {
				require.NoError(t, s.getTopology().CheckDecommission(node.Report.Name))
				node.State = pb.NodeState_NODE_STATE_DECOMMISSIONING
				s.runUntilIdle()
				require.Zero(t, s.getTotals(node))
			}
			s.requireFullReplication(3)
		}
	}
}
