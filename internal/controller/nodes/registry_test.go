package nodes

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
)

func TestNameOfADecommissionedStorageNodeIsFreeForANewProcess(t *testing.T) {
	report := &pb.NodeReport{Name: "storage", Role: pb.NodeRole_NODE_ROLE_STORAGE, Address: "storage:1", BootId: 1}
	holder := &node{report: report, state: pb.NodeState_NODE_STATE_DECOMMISSIONING}
	nodes := &Registry{byName: map[string]*node{report.Name: holder}}
	successor := &pb.NodeReport{Name: report.Name, Role: report.Role, Address: "other:1", BootId: 2}
	require.ErrorContains(t, nodes.CheckNameTakeover(successor), "under a new name")
	holder.state = pb.NodeState_NODE_STATE_DECOMMISSIONED
	require.ErrorContains(t, nodes.CheckNameTakeover(successor), "under a new name")
	successor.BootId++
	require.NoError(t, nodes.CheckNameTakeover(successor))
}
