package admin

import (
	"context"
	"slices"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// checkRelease fails if the controller would give up an unreadable disk of the named node without a reference scan, which
// releases before cluster version 5 lack. diskID is 0 for all disks.
func (s *Status) checkRelease(nodeName string, diskID uint64) error {
	hasOldController := slices.ContainsFunc(s.Cluster.GetNodes(), func(node *pb.NodeStatus) bool {
		return node.Report.Name == s.Cluster.ControllerName && node.HasReported && node.Report.MaxClusterVersion < clusterversion.Version5
	})
	hasUnreadDisk := slices.ContainsFunc(s.Cluster.GetNodes(), func(node *pb.NodeStatus) bool {
		isFailed := func(disk *pb.DiskReport) bool { return disk.IsFailed && (diskID == 0 || disk.DiskId == diskID) }
		return node.Report.Name == nodeName && node.Report.Role == pb.NodeRole_NODE_ROLE_STORAGE &&
			node.State != pb.NodeState_NODE_STATE_DECOMMISSIONED && (!node.IsLive || slices.ContainsFunc(node.Report.Disks, isFailed))
	})
	if hasOldController && hasUnreadDisk {
		return object.NewError(object.Conflict, "node %q is down or has a failed disk, and the controller %q runs an earlier release that "+
			"cannot check whether it has the last copy of a chunk; keep its disks, upgrade the metadata nodes, and repeat the command",
			nodeName, s.Cluster.ControllerName)
	}
	return nil
}

func (c *Client) checkRelease(ctx context.Context, nodeName string, diskID uint64) error {
	status, err := GetStatus(ctx, c.Metadata)
	if err != nil {
		return err
	}
	return status.checkRelease(nodeName, diskID)
}
