package admin

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/buffer"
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

func TestDecommissionSucceedsOnlyForTheNodeThatWasNamed(t *testing.T) {
	const active, decommissioning, decommissioned = pb.NodeState_NODE_STATE_ACTIVE,
		pb.NodeState_NODE_STATE_DECOMMISSIONING, pb.NodeState_NODE_STATE_DECOMMISSIONED
	makeNode := func(id uint64, name, address string, state pb.NodeState) *pb.NodeStatus {
		report := &pb.NodeReport{Name: name, Address: address, Role: pb.NodeRole_NODE_ROLE_STORAGE}
		return &pb.NodeStatus{NodeId: id, State: state, Report: report}
	}
	for name, test := range map[string]struct {
		targetID  uint64
		listed    *pb.NodeStatus
		tombstone *pb.NodeRecord
		// expectedState is empty if the command must fail.
		expectedState string
	}{
		"renamed":                  {1, makeNode(1, "renamed", "old:1", decommissioning), nil, "decommissioning"},
		"replaced":                 {1, makeNode(2, "other", "old:1", active), &pb.NodeRecord{State: decommissioning}, ""},
		"name reused":              {1, makeNode(2, "old", "other:1", active), &pb.NodeRecord{State: decommissioned}, "decommissioned"},
		"successor decommissioned": {1, makeNode(2, "old", "old:1", decommissioned), &pb.NodeRecord{State: active}, ""},
		"lost in a recovery":       {1, makeNode(2, "other", "other:1", active), nil, ""},
		"renamed at version 4":     {0, makeNode(0, "renamed", "old:1", active), nil, ""},
		"name taken at version 4":  {0, makeNode(0, "old", "other:1", decommissioned), nil, ""},
		"expired at version 4":     {0, makeNode(0, "other", "other:1", active), nil, "decommissioned"},
	} {
		endpoint := rpctest.Start(t, "", nil)
		rpc.ExecuteRange.HandleAsync(endpoint.Server, func(_ *pb.RangeRequest, _ buffer.Slice, reply rpc.Reply[*pb.RangeResponse]) {
			status := &pb.ClusterStatus{Nodes: []*pb.NodeStatus{test.listed}}
			body, err := (&pb.ControlResponse{Status: status, NodeTombstone: test.tombstone}).MarshalVT()
			reply.Send(&pb.RangeResponse{Body: body}, err)
		})
		client, err := NewClient([]byte(rpctest.Secret), []string{endpoint.Address}, nil)
		require.NoError(t, err)
		progress, isFinished, err := client.GetNodeProgress(t.Context(), makeNode(test.targetID, "old", "old:1", active))
		client.Close()
		require.Equal(t, test.expectedState, progress.State, name)
		require.Equal(t, test.expectedState == "decommissioned", isFinished, name)
		_, isReplaced := errors.AsType[*NodeReplacedError](err)
		require.Equal(t, test.expectedState == "", isReplaced, "%s: %v", name, err)
	}
}
