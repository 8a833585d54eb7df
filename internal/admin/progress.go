package admin

import (
	"context"
	"fmt"
	"slices"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// FindNode returns the node that has name now. GetNodeProgress follows it, whatever name it has later.
func (c *Client) FindNode(ctx context.Context, name string) (*pb.NodeStatus, error) {
	status, err := GetStatus(ctx, c.Metadata)
	if err != nil {
		return nil, err
	}
	for _, node := range status.Cluster.Nodes {
		if node.Report.Name == name {
			return node, nil
		}
	}
	return nil, object.NewError(object.NotFound, "no node is named %q", name)
}

// CheckState fails if another command has replaced the requested state of the node.
func (p NodeProgress) CheckState(requested pb.NodeState) error {
	isDecommissioned := requested == pb.NodeState_NODE_STATE_DECOMMISSIONING &&
		p.State == FormatEnum(pb.NodeState_NODE_STATE_DECOMMISSIONED)
	if p.State != FormatEnum(requested) && !isDecommissioned {
		return fmt.Errorf("the change was canceled: %s is %s, expected %s", p.Name, p.State, FormatEnum(requested))
	}
	return nil
}

// NodeReplacedError means that a node has left the list without a decommission.
type NodeReplacedError struct{ Name string }

func (e *NodeReplacedError) Error() string {
	return fmt.Sprintf("%s is no longer listed, and was not decommissioned: another node has taken its name or its "+
		"address, or a recovery has lost it; see `rangestore node list`, and keep its disks until the cluster is healthy", e.Name)
}

// GetNodeProgress reports whether the cluster has finished acting on the state of a node that FindNode has returned.
func (c *Client) GetNodeProgress(ctx context.Context, target *pb.NodeStatus) (_ NodeProgress, isFinished bool, _ error) {
	status, err := GetStatus(ctx, c.Metadata)
	if err != nil {
		return NodeProgress{}, false, err
	}
	index := slices.IndexFunc(status.Cluster.Nodes, func(node *pb.NodeStatus) bool {
		if target.NodeId != 0 {
			return node.NodeId == target.NodeId
		}
		return node.Report.Name == target.Report.Name && node.Report.Address == target.Report.Address
	})
	if index < 0 {
		return c.getUnlistedProgress(ctx, target, status.Cluster.Nodes)
	}
	node := status.Cluster.Nodes[index]
	if err := status.checkRelease(node.Report.Name, 0); err != nil && node.State == pb.NodeState_NODE_STATE_DECOMMISSIONING {
		return NodeProgress{}, false, err
	}
	for _, progress := range status.Progress {
		if progress.Name == node.Report.Name {
			return progress, node.State == pb.NodeState_NODE_STATE_DRAINING && progress.RemainingLeaderCount == 0, nil
		}
	}
	progress := NodeProgress{Name: node.Report.Name, State: FormatEnum(node.State)}
	return progress, node.State != pb.NodeState_NODE_STATE_DECOMMISSIONING, nil
}

// getUnlistedProgress requires the tombstone of a node with data. A cluster below version 5 has none, but it removes a
// node only after its decommission, or for a node with its name or address.
func (c *Client) getUnlistedProgress(
	ctx context.Context, target *pb.NodeStatus, listed []*pb.NodeStatus,
) (_ NodeProgress, isFinished bool, _ error) {
	report := target.Report
	decommissioned := NodeProgress{Name: report.Name, State: FormatEnum(pb.NodeState_NODE_STATE_DECOMMISSIONED)}
	switch {
	case report.Role == pb.NodeRole_NODE_ROLE_GATEWAY:
		return decommissioned, true, nil
	case target.NodeId == 0:
		if !slices.ContainsFunc(listed, func(node *pb.NodeStatus) bool {
			return node.Report.Name == report.Name || node.Report.Address == report.Address
		}) {
			return decommissioned, true, nil
		}
	default:
		request := &pb.ControlRequest{Operation: &pb.ControlRequest_GetNodeTombstone{GetNodeTombstone: target.NodeId}}
		response, err := c.Metadata.CallController(ctx, request)
		if err != nil {
			return NodeProgress{}, false, err
		}
		if response.NodeTombstone.GetState() == pb.NodeState_NODE_STATE_DECOMMISSIONED {
			return decommissioned, true, nil
		}
	}
	return NodeProgress{}, false, &NodeReplacedError{Name: report.Name}
}
