package admin

import (
	"net"

	"github.com/rangestore/rangestore/internal/pb"
)

// Capacity describes the working disks of the live storage nodes, including the space that redundancy takes.
type Capacity struct {
	// UsedBytes is the size of all object shards, and ArchiveBytes that of the metadata archive.
	UsedBytes    int64 `json:"used_bytes"`
	ArchiveBytes int64 `json:"archive_bytes"`
	// FreeBytes omits the nodes that are being removed, and counts a file system once.
	FreeBytes int64 `json:"free_bytes"`
}

type fileSystem struct {
	host   string
	device uint64
}

func sumCapacity(nodes []*pb.NodeStatus) (capacity Capacity) {
	isCounted := map[fileSystem]bool{}
	for _, node := range nodes {
		if node.Report.Role != pb.NodeRole_NODE_ROLE_STORAGE || node.State == pb.NodeState_NODE_STATE_DECOMMISSIONED || !node.IsLive {
			continue
		}
		host, _, _ := net.SplitHostPort(node.Report.Address) // A node advertises only a valid address.
		for _, disk := range node.Report.Disks {
			capacity.UsedBytes += disk.StoredBytes
			capacity.ArchiveBytes += disk.ArchiveBytes
			if id := (fileSystem{host, disk.Device}); node.State != pb.NodeState_NODE_STATE_DECOMMISSIONING && !disk.IsFailed && !isCounted[id] {
				capacity.FreeBytes, isCounted[id] = capacity.FreeBytes+disk.AvailableBytes, disk.Device != 0
			}
		}
	}
	return capacity
}
