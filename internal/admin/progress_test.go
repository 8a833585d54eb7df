package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
)

func TestReplacedNodeStateIsNoSuccess(t *testing.T) {
	for requested, acceptedStates := range map[pb.NodeState][]string{
		pb.NodeState_NODE_STATE_ACTIVE:          {"active"},
		pb.NodeState_NODE_STATE_DRAINING:        {"draining"},
		pb.NodeState_NODE_STATE_DECOMMISSIONING: {"decommissioning", "decommissioned"},
	} {
		var actualStates []string
		for _, state := range []string{"active", "draining", "decommissioning", "decommissioned"} {
			if (NodeProgress{State: state}).CheckState(requested) == nil {
				actualStates = append(actualStates, state)
			}
		}
		require.Equal(t, acceptedStates, actualStates)
	}
}
