package admin

import "github.com/rangestore/rangestore/internal/pb"

// Capacity describes the disks of the storage nodes, including the space that redundancy takes.
type Capacity struct {
	// UsedBytes is the size of all object shards, and ArchiveBytes that of the metadata archive.
	UsedBytes    int64 `json:"used_bytes"`
	ArchiveBytes int64 `json:"archive_bytes"`
	// FreeBytes is available on the working disks of the nodes that are live and are not being removed.
	FreeBytes int64 `json:"free_bytes"`
}

func sumCapacity(nodes []*pb.NodeStatus) (capacity Capacity) {
	for _, node := range nodes {
		if node.Report.Role != pb.NodeRole_NODE_ROLE_STORAGE || node.State == pb.NodeState_NODE_STATE_DECOMMISSIONED {
			continue
		}
		for _, disk := range node.Report.Disks {
			capacity.UsedBytes += disk.StoredBytes
			capacity.ArchiveBytes += disk.ArchiveBytes
			if node.IsLive && node.State != pb.NodeState_NODE_STATE_DECOMMISSIONING && !disk.IsFailed {
				capacity.FreeBytes += disk.AvailableBytes
			}
		}
	}
	return capacity
}
