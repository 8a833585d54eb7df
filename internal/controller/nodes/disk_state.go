package nodes

import (
	"errors"
	"slices"

	"github.com/rangestore/rangestore/internal/controller/term"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// setDiskState drains or activates one disk of node. The caller holds the mutex.
func (m *StateManager) setDiskState(node *pb.NodeStatus, change *pb.SetNodeState, requestID []byte) error {
	switch {
	case node.Report.Role != pb.NodeRole_NODE_ROLE_STORAGE || !hasDisk(node.Report.Disks, change.DiskId):
		return object.NewError(object.NotFound, "node %q has no storage disk %s", change.Name, term.FormatID(change.DiskId))
	case change.State == pb.NodeState_NODE_STATE_ACTIVE:
	case change.State != pb.NodeState_NODE_STATE_DRAINING:
		return object.NewError(object.InvalidArgument, "disk state is %v, expected active or draining", change.State)
	case slices.Contains(node.DrainingDiskIds, change.DiskId):
		return nil
	default:
		if name := m.nodes.FindAwaitedNode(node.Report.Role); name != "" {
			return object.NewError(object.ServiceUnavailable, "node %q has not reported to the new controller", name)
		}
		if err := m.volumes.CheckDiskDrain(node.Report.Address, change.DiskId); errors.Is(err, object.ServiceUnavailable) {
			return err
		} else if err != nil {
			return object.NewError(object.InvalidRequest, "cannot drain disk %s of node %q: %s",
				term.FormatID(change.DiskId), change.Name, object.EncodeError(err).Message)
		}
	}
	return m.storeNodeState(node, change, requestID)
}
