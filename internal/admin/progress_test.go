package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/knownissue"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/rpc/rpctest"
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

// storage-0 has restarted at its address under another name during its decommission.
func TestKnownIssueRenamedNodeCountsAsDecommissioned(t *testing.T) {
	renamed := &pb.NodeStatus{State: pb.NodeState_NODE_STATE_ACTIVE,
		Report: &pb.NodeReport{Name: "renamed", Address: "storage-0:1", Role: pb.NodeRole_NODE_ROLE_STORAGE}}
	endpoint := rpctest.Start(t, "", nil)
	rpc.ExecuteRange.HandleAsync(endpoint.Server, func(_ *pb.RangeRequest, _ buffer.Slice, reply rpc.Reply[*pb.RangeResponse]) {
		body, err := (&pb.ControlResponse{Status: &pb.ClusterStatus{Nodes: []*pb.NodeStatus{renamed}}}).MarshalVT()
		reply.Send(&pb.RangeResponse{Body: body}, err)
	})
	client, err := NewClient([]byte(rpctest.Secret), []string{endpoint.Address}, nil)
	require.NoError(t, err)
	defer client.Close()
	progress, isFinished, err := client.GetNodeProgress(t.Context(), "storage-0")
	knownissue.RequireSymptom(t, err == nil && isFinished && progress.State == "decommissioned", "the decommission of an active node succeeds")
}
