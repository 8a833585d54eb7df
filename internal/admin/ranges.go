package admin

import (
	"bytes"
	"cmp"
	"context"
	"fmt"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/metadataclient"
	"github.com/rangestore/rangestore/internal/pb"
)

const bucketPageSize = 1000

// Range is one entry of `rangestore range list --json`.
type Range struct {
	RangeID  string `json:"range_id"`
	StartKey string `json:"start_key"`
	EndKey   string `json:"end_key"`
	// Bucket is the bucket in which the range starts, if any.
	Bucket            string   `json:"bucket"`
	Leader            string   `json:"leader"`
	Replicas          []string `json:"replicas"`
	Size              int64    `json:"size"`
	RequestsPerSecond uint32   `json:"requests_per_second"`
}

// ListRanges describes the ranges that overlap span.
func ListRanges(ctx context.Context, metadata *metadataclient.Client, span keys.Span) ([]Range, error) {
	status, err := GetStatus(ctx, metadata)
	if err != nil {
		return nil, err
	}
	nodeNames := map[uint64]string{}
	for _, node := range status.Cluster.Nodes {
		if node.Report.StoreId != 0 {
			nodeNames[node.Report.StoreId] = node.Report.Name
		}
	}
	bucketNames, err := listBucketNames(ctx, metadata)
	if err != nil {
		return nil, err
	}
	reports, err := listRangeReports(ctx, metadata, span)
	ranges := make([]Range, 0, len(reports))
	for _, report := range reports {
		descriptor := report.Location.Range
		bucketID, _, _ := keys.RangeKey(descriptor.StartKey).ParseObjectKey()
		entry := Range{RangeID: fmt.Sprintf("%016x", descriptor.RangeId), StartKey: keys.RangeKey(descriptor.StartKey).String(),
			EndKey: keys.RangeKey(descriptor.EndKey).String(), Bucket: bucketNames[bucketID], Leader: nodeNames[report.Location.LeaderStoreId],
			Size: report.Size, RequestsPerSecond: report.RequestsPerSecond}
		for _, replica := range descriptor.Replicas {
			entry.Replicas = append(entry.Replicas, cmp.Or(nodeNames[replica.StoreId], "lost store at "+replica.Address))
		}
		ranges = append(ranges, entry)
	}
	return ranges, err
}

func listRangeReports(ctx context.Context, metadata *metadataclient.Client, span keys.Span) (reports []*pb.RangeReport, err error) {
	for key := span.Start; len(key) > 0 && bytes.Compare(key, span.End) < 0; {
		response, err := metadata.Control(ctx, &pb.ControlRequest{Operation: &pb.ControlRequest_ListRanges{ListRanges: &pb.ListRanges{Key: key}}})
		if err != nil {
			return nil, err
		}
		for _, report := range response.RangeReports {
			if bytes.Compare(report.Location.Range.StartKey, span.End) < 0 {
				reports = append(reports, report)
			}
		}
		key = response.NextKey
	}
	return reports, nil
}

func listBucketNames(ctx context.Context, metadata *metadataclient.Client) (map[uint64]string, error) {
	names := map[uint64]string{}
	for page := (&pb.ListBuckets{Limit: bucketPageSize}); ; {
		result, err := metadata.QuerySystem(ctx, keys.MakeSystemKey(), &pb.SystemQuery{Operation: &pb.SystemQuery_ListBuckets{ListBuckets: page}})
		if err != nil || len(result.Buckets) == 0 {
			return names, err
		}
		for _, bucket := range result.Buckets {
			names[bucket.Id], page.AfterName = bucket.Name, bucket.Name
		}
	}
}
