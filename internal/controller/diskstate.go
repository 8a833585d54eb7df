package controller

import (
	"errors"
	"slices"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// setDiskState drains or activates one disk of node. The caller holds nodeStateMutex.
func (t *term) setDiskState(node *pb.NodeStatus, change *pb.SetNodeState, requestID []byte) error {
	hasDisk := slices.ContainsFunc(node.Report.Disks, func(disk *pb.DiskReport) bool { return disk.DiskId == change.DiskId })
	switch {
	case node.Report.Role != pb.NodeRole_NODE_ROLE_STORAGE || !hasDisk:
		return object.NewError(object.NotFound, "node %q has no storage disk %s", change.Name, formatID(change.DiskId))
	case change.State == pb.NodeState_NODE_STATE_ACTIVE:
	case change.State != pb.NodeState_NODE_STATE_DRAINING:
		return object.NewError(object.InvalidArgument, "disk state is %v, expected active or draining", change.State)
	case slices.Contains(node.DrainingDiskIds, change.DiskId):
		return nil
	default:
		if name := t.findAwaitedNode(node.Report.Role); name != "" {
			return object.NewError(object.ServiceUnavailable, "node %q has not reported to the new controller", name)
		}
		if err := t.volumes.CheckDiskDrain(node.Report.Address, change.DiskId); errors.Is(err, object.ServiceUnavailable) {
			return err
		} else if err != nil {
			return object.NewError(object.InvalidRequest, "cannot drain disk %s of node %q: %s",
				formatID(change.DiskId), change.Name, object.EncodeError(err).Message)
		}
	}
	return t.storeNodeState(change, requestID)
}

func (l *checkList) checkDiskDrains(volumes *pb.VolumeStatus) {
	for _, drain := range volumes.GetDiskDrains() {
		if drain.BlockingCause != "" {
			l.addFinding(checkNodeRemovalBlocked, 1, "disk %s: %s", formatID(drain.DiskId), drain.BlockingCause)
		}
	}
}
