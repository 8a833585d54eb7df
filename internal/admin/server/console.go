package server

import (
	"cmp"
	"context"
	"embed"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/metadataclient"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/s3api"
)

const (
	// overviewTimeout bounds the wait for the controller, before the console asks the metadata nodes.
	overviewTimeout = 4 * time.Second
	// pageTimeout is below the timeout in console.js.
	pageTimeout = 11 * time.Second
)

//go:embed console
var consoleFiles embed.FS

// overview is what the console polls for.
type overview struct {
	*admin.Status
	// IsPartial means that no controller answered, so Status has only the checks and the metadata nodes.
	IsPartial bool               `json:"partial"`
	Disks     []admin.DiskStatus `json:"disks"`
	// RangeRedundancy and VolumeRedundancy are nil if they are unknown.
	RangeRedundancy  *pb.Redundancy `json:"range_redundancy"`
	VolumeRedundancy *pb.Redundancy `json:"volume_redundancy"`
	AreVolumesLoaded bool           `json:"volumes_loaded"`
	// ToleratedStorageFailureCount is how many more storage nodes may fail while the cluster serves, or nil if that is unknown.
	ToleratedStorageFailureCount *int `json:"tolerated_storage_failure_count"`
	// SlowNodes are the names of the nodes that are avoided. UnreportedNodes count as live only because the controller is new.
	SlowNodes       []string `json:"slow_nodes"`
	UnreportedNodes []string `json:"unreported_nodes"`
	// Traffic holds the counters of each live gateway, by its boot, because a restart resets them.
	Traffic        map[string]trafficSample `json:"traffic"`
	DurationBounds []float64                `json:"duration_bounds"`
	// ErrorStatuses has the HTTP status of each error code in Traffic.
	ErrorStatuses map[string]int `json:"error_statuses"`
}

type trafficSample struct {
	*pb.TrafficReport
	// WallUs is when the gateway read its counters, by its own clock.
	WallUs int64 `json:"wall_us"`
}

func addConsole(mux *http.ServeMux, client *admin.Client, member Member) {
	files := http.FileServerFS(consoleFiles)
	mux.Handle("GET /{$}", http.RedirectHandler("/console/", http.StatusFound))
	mux.HandleFunc("GET /console/", func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'")
		files.ServeHTTP(writer, request)
	})
	mux.Handle("GET /api/overview", newJSONHandler(func(ctx context.Context, _ url.Values) (any, error) {
		return getOverview(ctx, client, member), nil
	}))
	mux.Handle("GET /api/ranges", newJSONHandler(func(ctx context.Context, _ url.Values) (any, error) {
		return admin.ListRanges(ctx, client.Metadata, keys.GetFullSpan())
	}))
	histories := historyReader{client.Metadata, member}
	mux.Handle("GET /api/buckets", newJSONHandler(func(ctx context.Context, _ url.Values) (any, error) { return histories.listBucketRows(ctx) }))
	mux.Handle("GET /api/history", newJSONHandler(func(ctx context.Context, query url.Values) (any, error) {
		return histories.getHistory(ctx, query.Get("bucket"))
	}))
}

func getOverview(ctx context.Context, client *admin.Client, member Member) overview {
	statusContext, cancel := context.WithTimeout(ctx, overviewTimeout)
	defer cancel()
	status, err := admin.GetStatus(statusContext, client.Metadata)
	if err != nil {
		addresses := slices.Concat(client.JoinAddresses, metadataclient.ListAddresses(client.Metadata.GetContacts()))
		slices.Sort(addresses)
		status = client.DiagnoseNodes(ctx, slices.Compact(addresses))
		for index := range status.Checks {
			// The console has no command-line options.
			status.Checks[index].Remedy = strings.TrimPrefix(status.Checks[index].Remedy, admin.RemedyCheckOptions)
		}
		addKnownNodes(status, member.GetContacts())
		return overview{Status: status, IsPartial: true}
	}
	result := overview{Status: status, Disks: status.ListDisks(), SlowNodes: []string{}, UnreportedNodes: []string{},
		AreVolumesLoaded: status.Cluster.Volumes.GetIsLoaded(),
		RangeRedundancy:  status.Cluster.RangeRedundancy, VolumeRedundancy: status.Cluster.Volumes.GetRedundancy(),
		Traffic: map[string]trafficSample{}, DurationBounds: s3api.GetDurationBounds(), ErrorStatuses: map[string]int{}}
	result.ToleratedStorageFailureCount = countToleratedStorageFailures(status.Cluster)
	for _, node := range status.Cluster.Nodes {
		report := node.Report
		if node.IsLive && !node.HasReported {
			result.UnreportedNodes = append(result.UnreportedNodes, report.Name)
		}
		if len(node.Exclusions) > 0 {
			result.SlowNodes = append(result.SlowNodes, report.Name)
		}
		if node.IsLive && report.Traffic != nil {
			result.Traffic[fmt.Sprintf("%s/%016x", report.Name, report.BootId)] = trafficSample{report.Traffic, report.WallUs}
			for code := range report.Traffic.ErrorCounts {
				result.ErrorStatuses[code] = s3api.GetErrorStatus(code)
			}
		}
	}
	return result
}

// addKnownNodes names the metadata nodes of a diagnosis that have not answered, and adds the storage nodes, which it has not asked.
func addKnownNodes(status *admin.Status, contacts *pb.Contacts) {
	for _, known := range contacts.GetMetadataNodes() {
		if index := slices.IndexFunc(status.Nodes, func(node admin.NodeStatus) bool { return node.Address == known.Address }); index >= 0 {
			status.Nodes[index].Name = cmp.Or(status.Nodes[index].Name, known.Name)
		}
	}
	for _, known := range contacts.GetStorageNodes() {
		status.Nodes = append(status.Nodes,
			admin.NodeStatus{Name: known.Name, Address: known.Address, Role: admin.FormatEnum(pb.NodeRole_NODE_ROLE_STORAGE), State: "unknown"})
	}
}

// countToleratedStorageFailures considers the tier lease and the copies of a write, but not the stored volumes.
func countToleratedStorageFailures(cluster *pb.ClusterStatus) *int {
	const minCopyCount = 2
	if cluster.ToleratedWitnessFailureCount == nil {
		return nil
	}
	activeCount := 0
	for _, node := range cluster.Nodes {
		if node.Report.Role == pb.NodeRole_NODE_ROLE_STORAGE && node.IsLive && node.State == pb.NodeState_NODE_STATE_ACTIVE {
			activeCount++
		}
	}
	return new(max(0, min(int(*cluster.ToleratedWitnessFailureCount), activeCount-minCopyCount)))
}

func newJSONHandler(getValue func(context.Context, url.Values) (any, error)) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		ctx, cancel := context.WithTimeout(request.Context(), pageTimeout)
		defer cancel()
		value, err := getValue(ctx, request.URL.Query())
		if err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
		writer.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(writer).Encode(value)
	}
}
