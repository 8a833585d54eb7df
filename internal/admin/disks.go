package admin

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// DiskState is the state of a data directory of a storage node.
type DiskState string

// The states of a disk. A drained disk can be removed without a loss of redundancy.
const (
	DiskActive   DiskState = "active"
	DiskDraining DiskState = "draining"
	DiskDrained  DiskState = "drained"
	DiskFailed   DiskState = "failed"
	DiskOffline  DiskState = "offline"
)

// DiskStatus is one entry of `rangestore disk list --json`.
type DiskStatus struct {
	Node               string    `json:"node"`
	Directory          string    `json:"directory"`
	ID                 string    `json:"id"`
	State              DiskState `json:"state"`
	CapacityBytes      int64     `json:"capacity_bytes"`
	AvailableBytes     int64     `json:"available_bytes"`
	StoredBytes        int64     `json:"stored_bytes"`
	DamagedMemberCount int       `json:"damaged_member_count"`
	// These describe a drain.
	RemainingMemberCount uint64 `json:"remaining_member_count"`
	BlockingCause        string `json:"blocking_cause,omitempty"`

	diskID uint64
}

// ListDisks returns the disks of all storage nodes. Only the controller knows them, so a partial status has none.
func (s *Status) ListDisks() []DiskStatus {
	disks, drains := []DiskStatus{}, map[uint64]*pb.DiskDrain{}
	for _, drain := range s.Cluster.GetVolumes().GetDiskDrains() {
		drains[drain.DiskId] = drain
	}
	for _, node := range s.Cluster.GetNodes() {
		if node.Report.Role != pb.NodeRole_NODE_ROLE_STORAGE {
			continue
		}
		for _, report := range node.Report.Disks {
			drain := drains[report.DiskId]
			disk := DiskStatus{Node: node.Report.Name, Directory: report.Path, ID: fmt.Sprintf("%016x", report.DiskId), State: DiskActive,
				CapacityBytes: report.CapacityBytes, AvailableBytes: report.AvailableBytes, StoredBytes: report.StoredBytes,
				DamagedMemberCount: len(report.DamagedVolumeIds), RemainingMemberCount: drain.GetRemainingMemberCount(),
				BlockingCause: drain.GetBlockingCause(), diskID: report.DiskId}
			switch {
			case drain.GetIsDrained():
				disk.State = DiskDrained
			case slices.Contains(node.DrainingDiskIds, report.DiskId):
				disk.State = DiskDraining
			case report.IsFailed:
				disk.State = DiskFailed
			case !node.IsLive, node.Reachability.GetState() == pb.Reachability_STATE_UNREACHABLE:
				disk.State = DiskOffline
			}
			disks = append(disks, disk)
		}
	}
	return disks
}

// GetDisk returns the disk of a node that has the given data directory or ID.
func (c *Client) GetDisk(ctx context.Context, nodeName, directoryOrID string) (DiskStatus, error) {
	status, err := GetStatus(ctx, c.Metadata)
	if err != nil {
		return DiskStatus{}, err
	}
	for _, disk := range status.ListDisks() {
		if disk.Node == nodeName && (disk.ID == directoryOrID || filepath.Clean(disk.Directory) == filepath.Clean(directoryOrID)) {
			return disk, nil
		}
	}
	return DiskStatus{}, object.NewError(object.NotFound, "no storage node %q has disk %q; see `rangestore disk list`", nodeName, directoryOrID)
}

// SetDiskState drains or reactivates a disk that GetDisk has returned.
func (c *Client) SetDiskState(ctx context.Context, disk DiskStatus, state pb.NodeState) error {
	if disk.diskID == 0 {
		return object.NewError(object.InvalidRequest, "node %q cannot open %s, and the cluster knows no disk of that directory; "+
			"it can be detached once `rangestore status` says Healthy", disk.Node, disk.Directory)
	}
	if state == pb.NodeState_NODE_STATE_DRAINING {
		if err := c.checkRelease(ctx, disk.Node, disk.diskID); err != nil {
			return err
		}
	}
	change := &pb.SetNodeState{Name: disk.Node, State: state, DiskId: disk.diskID}
	_, err := c.sendChange(ctx, &pb.ControlRequest{Operation: &pb.ControlRequest_SetNodeState{SetNodeState: change}})
	return err
}
