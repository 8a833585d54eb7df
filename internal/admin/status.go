package admin

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// Status is the output of `rangestore status --json`.
type Status struct {
	// Healthy means full redundancy everywhere.
	Healthy  bool   `json:"healthy"`
	Severity string `json:"severity"`
	// Description states the overall health in words.
	Description string `json:"description"`
	// ReadFailures and WriteFailures are the causes for which some or all such requests fail.
	ReadFailures   []string     `json:"read_failures"`
	WriteFailures  []string     `json:"write_failures"`
	Checks         []Check      `json:"checks"`
	RangeCount     uint64       `json:"range_count"`
	Nodes          []NodeStatus `json:"nodes"`
	Controller     string       `json:"controller"`
	ClusterVersion uint32       `json:"cluster_version"`
	Volumes        VolumeStatus `json:"volumes"`
	Capacity       Capacity     `json:"capacity"`
	// Forecast is nil while the controller starts, or runs an earlier release.
	Forecast *Forecast `json:"forecast,omitempty"`
	// VolumeCountsByCode has keys such as "4+3", and omits copies. Conversion is nil unless one is ordered.
	VolumeCountsByCode map[string]uint64 `json:"volume_counts_by_code"`
	Conversion         *ConversionStatus `json:"conversion,omitempty"`
	// Archive is nil while the data awaits its migration.
	Archive *ArchiveStatus `json:"archive,omitempty"`
	// ClusterTime is what the Date header reports. It is at most UnverifiedOffset ahead of the true time.
	ClusterTime      time.Time `json:"cluster_time,omitzero"`
	UnverifiedOffset float64   `json:"unverified_clock_offset_seconds"`
	// Progress has an entry for each node that is being drained or decommissioned.
	Progress []NodeProgress `json:"progress"`
	// Sites has an entry for each peer that shares a bucket.
	Sites []SiteSummary `json:"sites,omitempty"`
	// Imports has those that have not ended.
	Imports []ImportOutput `json:"imports,omitempty"`
	// Cluster is everything that the controller reported.
	Cluster *pb.ClusterStatus `json:"-"`
}

// Check is a health check that does not pass.
type Check struct {
	Code     string `json:"code"`
	Severity string `json:"severity"`
	Summary  string `json:"summary"`
	// Count is the number of affected ranges, volumes, nodes, disks or records.
	Count   uint64   `json:"count"`
	Remedy  string   `json:"remedy"`
	Details []string `json:"details,omitempty"`
}

// NodeStatus describes one node.
type NodeStatus struct {
	// ID is empty below cluster version 5.
	ID           string `json:"id,omitempty"`
	Name         string `json:"name"`
	Role         string `json:"role"`
	State        string `json:"state"`
	Address      string `json:"address"`
	AdminURL     string `json:"admin_url"`
	Live         bool   `json:"live"`
	ReplicaCount uint32 `json:"replica_count"`
	LeaderCount  uint32 `json:"leader_count"`
	// RecoveringCount counts the replicas in restart recovery.
	RecoveringCount uint32 `json:"recovering_count"`
	// StoredBytes is the size of a storage node's object shards, and ArchiveBytes that of its part of the metadata archive.
	// MetadataBytes is a metadata node's disk usage.
	StoredBytes   int64 `json:"stored_bytes"`
	ArchiveBytes  int64 `json:"archive_bytes"`
	MetadataBytes int64 `json:"metadata_bytes"`
	// DiskFill is the used fraction of the node's fullest disk.
	DiskFill          float64 `json:"disk_fill"`
	FailureDomain     string  `json:"failure_domain,omitempty"`
	Version           string  `json:"version"`
	MaxClusterVersion uint32  `json:"max_cluster_version"`
}

// VolumeStatus describes the redundancy of object bytes.
type VolumeStatus struct {
	Count              uint64 `json:"count"`
	DegradedCount      uint64 `json:"degraded_count"`
	UnavailableCount   uint64 `json:"unavailable_count"`
	RunningRepairCount uint64 `json:"running_repair_count"`
	RepairedBytes      int64  `json:"repaired_bytes"`
	BlockingCause      string `json:"blocking_cause,omitempty"`
	// QuarantinedBytes is the size of the unreferenced chunks that are kept because a restart interrupted their writes.
	QuarantinedBytes int64 `json:"quarantined_bytes"`
	// ReencodingCount counts the volumes with large chunks that are stored as copies and await the erasure code.
	ReencodingCount uint64 `json:"reencoding_count"`
	ReencodedBytes  int64  `json:"reencoded_bytes"`
}

// ArchiveStatus describes the copy of the metadata on the storage nodes.
type ArchiveStatus struct {
	// Lag is the age from which every acknowledged write is archived, unless its range is incomplete.
	Lag float64 `json:"lag_seconds"`
	// IncompleteRangeCount counts the ranges that await a snapshot, and UnreportedRangeCount those that no leader reports on.
	// A span whose ranges the controller does not know counts as one.
	IncompleteRangeCount uint64 `json:"incomplete_range_count"`
	UnreportedRangeCount uint64 `json:"unreported_range_count"`
}

// NodeProgress describes a drain or a decommission.
type NodeProgress struct {
	Name                  string  `json:"name"`
	State                 string  `json:"state"`
	RemainingLeaderCount  uint64  `json:"remaining_leader_count"`
	RemainingReplicaCount uint64  `json:"remaining_replica_count"`
	RemainingMemberCount  uint64  `json:"remaining_member_count"`
	MovesPerMinute        float64 `json:"moves_per_minute"`
	BlockingCause         string  `json:"blocking_cause,omitempty"`
}

// FormatEnum turns NODE_ROLE_STORAGE into "storage".
// FormatEnum returns the name of an enum value in the output of commands.
func FormatEnum(value interface{ String() string }) string {
	name := value.String()
	return strings.ToLower(name[strings.LastIndexByte(name, '_')+1:])
}

// GetStatus asks the controller for the state of the cluster.
func GetStatus(ctx context.Context, metadata Reader) (*Status, error) {
	response, err := metadata.CallController(ctx, &pb.ControlRequest{Operation: &pb.ControlRequest_GetStatus{GetStatus: &pb.Empty{}}})
	if err != nil {
		return nil, err
	}
	cluster := response.Status
	status := &Status{Healthy: cluster.IsHealthy, Severity: FormatEnum(cluster.Severity), Checks: []Check{}, RangeCount: cluster.RangeCount, Cluster: cluster}
	status.ClusterVersion = cluster.ClusterVersion
	status.ClusterTime = time.UnixMicro(cluster.Time.GetWallUs()).UTC()
	status.UnverifiedOffset = float64(max(0, cluster.Time.GetUnverifiedOffsetUs())) / 1e6
	if archive := cluster.Archive; archive != nil {
		status.Archive = &ArchiveStatus{float64(archive.LagUs) / 1e6, archive.IncompleteRangeCount,
			cluster.RangeCount - archive.RangeCount + archive.UnknownSpanCount}
	}
	volumes := cluster.Volumes
	status.Controller, status.Progress = cluster.ControllerName, []NodeProgress{}
	status.Volumes = VolumeStatus{volumes.GetVolumeCount(), volumes.GetDegradedCount(), volumes.GetUnavailableCount(),
		volumes.GetRunningRepairCount(), volumes.GetRepairedBytes(), volumes.GetBlockingCause(), volumes.GetQuarantinedBytes(),
		volumes.GetReencodingCount(), volumes.GetReencodedBytes()}
	for _, progress := range cluster.Progress {
		status.Progress = append(status.Progress, NodeProgress{progress.Name, FormatEnum(progress.State), progress.RemainingLeaderCount,
			progress.RemainingReplicaCount, progress.RemainingMemberCount, progress.MovesPerMinute, progress.BlockingCause})
	}
	for _, check := range cluster.Checks {
		status.Checks = append(status.Checks, Check{check.Code, FormatEnum(check.Severity), check.Summary, check.Count, check.Remedy, check.Details})
	}
	status.Sites, status.Imports = describePeers(cluster.Peers), DescribeImports(cluster.Imports)
	status.summarizeChecks()
	status.describeCodes(volumes)
	status.Capacity, status.Forecast = sumCapacity(cluster.Nodes), makeForecast(cluster)
	for _, node := range cluster.Nodes {
		report := node.Report
		entry := NodeStatus{Name: report.Name, Role: FormatEnum(report.Role), State: FormatEnum(node.State), Address: report.Address, AdminURL: report.AdminUrl,
			Live: node.IsLive, ReplicaCount: report.ReplicaCount, LeaderCount: report.LeaderCount, MetadataBytes: report.StoreBytes,
			FailureDomain: report.FailureDomain, Version: report.Version, RecoveringCount: report.RecoveringCount,
			MaxClusterVersion: report.MaxClusterVersion}
		if node.NodeId != 0 {
			entry.ID = fmt.Sprintf("%016x", node.NodeId)
		}
		if !node.IsLive {
			// Its last report predates the elections that replaced it.
			entry.LeaderCount = 0
		}
		for _, disk := range report.Disks {
			entry.StoredBytes += disk.StoredBytes
			entry.ArchiveBytes += disk.ArchiveBytes
			if disk.CapacityBytes > 0 {
				entry.DiskFill = max(entry.DiskFill, 1-float64(disk.AvailableBytes)/float64(disk.CapacityBytes))
			}
		}
		if node.State == pb.NodeState_NODE_STATE_DECOMMISSIONED {
			entry.ReplicaCount, entry.StoredBytes, entry.ArchiveBytes, entry.MetadataBytes = 0, 0, 0, 0
		}
		status.Nodes = append(status.Nodes, entry)
	}
	return status, nil
}

// GetNode returns the status of the node with the given name.
func (s *Status) GetNode(name string) (NodeStatus, error) {
	for _, node := range s.Nodes {
		if node.Name == name {
			return node, nil
		}
	}
	return NodeStatus{}, object.NewError(object.NotFound, "node %q does not exist", name)
}
