package admin

import (
	"cmp"
	"net"
	"slices"
	"sort"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// Forecast describes how new large chunks are stored, and how many fit.
type Forecast struct {
	// With one data shard, chunks are stored as copies. They survive the loss of any ParityCount storage nodes.
	DataCount          uint32 `json:"data_count"`
	ParityCount        uint32 `json:"parity_count"`
	SurvivesDomainLoss bool   `json:"survives_domain_loss"`
	// UsableBytes is the size of the objects that fit until writes are refused, with each shard of a chunk on another node.
	UsableBytes int64 `json:"usable_bytes"`
	// DaysUntilFull extrapolates the growth of up to 7 days. It is nil on the first day, and if the data does not grow.
	DaysUntilFull *float64 `json:"days_until_full,omitempty"`
}

// makeForecast returns nil if the controller runs an earlier release, or has not loaded the volumes.
func makeForecast(cluster *pb.ClusterStatus) *Forecast {
	code := cluster.Volumes.GetNewChunkCode()
	if code == nil || !cluster.Volumes.IsLoaded {
		return nil
	}
	forecast := &Forecast{DataCount: code.DataCount, ParityCount: code.ParityCount, SurvivesDomainLoss: cluster.Volumes.IsDomainLossTolerated}
	shardCount := int64(code.DataCount + code.ParityCount)
	domainLimit := shardCount
	if forecast.SurvivesDomainLoss {
		domainLimit = int64(code.ParityCount)
	}
	slotSize := computeSlotSize(listWritableBytes(cluster.Nodes, pb.NodeState_NODE_STATE_ACTIVE), shardCount, domainLimit)
	if slotSize == 0 && code.DataCount == 1 {
		// Copies also go to nodes that are not active, if the others are too few.
		slotSize = computeSlotSize(listWritableBytes(cluster.Nodes,
			pb.NodeState_NODE_STATE_ACTIVE, pb.NodeState_NODE_STATE_DRAINING, pb.NodeState_NODE_STATE_DECOMMISSIONING), shardCount, domainLimit)
	}
	forecast.UsableBytes = slotSize * int64(code.DataCount)
	if growth := cluster.GetDailyGrowthBytes(); growth > 0 {
		forecast.DaysUntilFull = new(float64(slotSize*shardCount) / float64(growth))
	}
	return forecast
}

// listWritableBytes returns what clients can still write to each live node in states, by failure domain. Disks that share a file
// system get equal parts of it.
func listWritableBytes(nodes []*pb.NodeStatus, states ...pb.NodeState) map[string][]int64 {
	getFileSystem := func(node *pb.NodeStatus, disk *pb.DiskReport) fileSystem {
		host, _, _ := net.SplitHostPort(node.Report.Address) // A node advertises only a valid address.
		return fileSystem{host, disk.Device}
	}
	var active []*pb.NodeStatus
	sharerCounts := map[fileSystem]int64{}
	for _, node := range nodes {
		if node.Report.Role == pb.NodeRole_NODE_ROLE_STORAGE && slices.Contains(states, node.State) && node.IsLive &&
			node.Reachability.GetState() != pb.Reachability_STATE_UNREACHABLE {
			active = append(active, node)
			for _, disk := range node.Report.Disks {
				if disk.Device != 0 && !disk.IsFailed {
					sharerCounts[getFileSystem(node, disk)]++
				}
			}
		}
	}
	sizes := map[string][]int64{}
	for _, node := range active {
		size := int64(0)
		for _, disk := range node.Report.Disks {
			if !disk.IsFailed {
				reservedSize := disk.CapacityBytes / 100 * (100 - object.FullDiskPercent)
				size += max(0, disk.AvailableBytes-reservedSize) / max(1, sharerCounts[getFileSystem(node, disk)])
			}
		}
		domain := cmp.Or(node.Report.FailureDomain, node.Report.Address)
		sizes[domain] = append(sizes[domain], size)
	}
	return sizes
}

// computeSlotSize returns the most bytes that each of shardCount slots can get, if a node holds at most one slot of a volume,
// and a domain at most domainLimit.
func computeSlotSize(sizesByDomain map[string][]int64, shardCount, domainLimit int64) int64 {
	const maxSlotSize = 1 << 57 // Its product with a shard count fits.
	isTooLarge := func(slotSize int64) bool {
		placedSize := int64(0)
		for _, sizes := range sizesByDomain {
			domainSize := int64(0)
			for _, size := range sizes {
				domainSize += min(size, slotSize)
			}
			placedSize += min(domainSize, domainLimit*slotSize)
		}
		return placedSize < shardCount*slotSize
	}
	return int64(sort.Search(maxSlotSize, func(size int) bool { return isTooLarge(int64(size) + 1) }))
}
