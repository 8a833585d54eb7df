package admin

import (
	"context"
	"strings"

	"github.com/rangestore/rangestore/internal/metadataclient"
	"github.com/rangestore/rangestore/internal/pb"
)

// Status is the output of `rangestore status --json`.
type Status struct {
	// Healthy means full redundancy everywhere.
	Healthy    bool         `json:"healthy"`
	Severity   string       `json:"severity"`
	Checks     []Check      `json:"checks"`
	RangeCount uint64       `json:"range_count"`
	Nodes      []NodeStatus `json:"nodes"`
	// Cluster is everything that the controller reported.
	Cluster *pb.ClusterStatus `json:"-"`
}

// Check is a health check that does not pass.
type Check struct {
	Code     string   `json:"code"`
	Severity string   `json:"severity"`
	Summary  string   `json:"summary"`
	Remedy   string   `json:"remedy"`
	Details  []string `json:"details,omitempty"`
}

// NodeStatus describes one node.
type NodeStatus struct {
	Name         string `json:"name"`
	Role         string `json:"role"`
	State        string `json:"state"`
	Address      string `json:"address"`
	AdminURL     string `json:"admin_url"`
	Live         bool   `json:"live"`
	ReplicaCount uint32 `json:"replica_count"`
	LeaderCount  uint32 `json:"leader_count"`
	// StoredBytes is the size of a storage node's shards. MetadataBytes is a metadata node's disk usage.
	StoredBytes   int64 `json:"stored_bytes"`
	MetadataBytes int64 `json:"metadata_bytes"`
}

// formatEnum turns NODE_ROLE_STORAGE into "storage".
func formatEnum(value interface{ String() string }) string {
	name := value.String()
	return strings.ToLower(name[strings.LastIndexByte(name, '_')+1:])
}

// GetStatus asks the controller for the state of the cluster.
func GetStatus(ctx context.Context, metadata *metadataclient.Client) (*Status, error) {
	response, err := metadata.Control(ctx, &pb.ControlRequest{Operation: &pb.ControlRequest_GetStatus{GetStatus: &pb.Empty{}}})
	if err != nil {
		return nil, err
	}
	cluster := response.Status
	status := &Status{Healthy: cluster.IsHealthy, Severity: formatEnum(cluster.Severity), Checks: []Check{}, RangeCount: cluster.RangeCount, Cluster: cluster}
	for _, check := range cluster.Checks {
		status.Checks = append(status.Checks, Check{check.Code, formatEnum(check.Severity), check.Summary, check.Remedy, check.Details})
	}
	for _, node := range cluster.Nodes {
		report := node.Report
		entry := NodeStatus{Name: report.Name, Role: formatEnum(report.Role), State: formatEnum(node.State), Address: report.Address, AdminURL: report.AdminUrl,
			Live: node.IsLive, ReplicaCount: report.ReplicaCount, LeaderCount: report.LeaderCount, MetadataBytes: report.StoreBytes}
		for _, disk := range report.Disks {
			entry.StoredBytes += disk.StoredBytes
		}
		status.Nodes = append(status.Nodes, entry)
	}
	return status, nil
}
