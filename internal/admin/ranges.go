package admin

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/controller/directory"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	bucketPageSize      = 1000
	maxNamedBucketCount = 3
	rangeReportTimeout  = 5 * time.Second
)

// Range is one entry of `rangestore range list --json`.
type Range struct {
	RangeID  string `json:"range_id"`
	StartKey string `json:"start_key"`
	EndKey   string `json:"end_key"`
	// Bucket is the bucket in which the range starts, if any.
	Bucket string `json:"bucket"`
	// Buckets are all those that the range overlaps.
	Buckets []string `json:"buckets"`
	// Content names what the range holds, for people.
	Content string `json:"content"`
	// Leader is empty if the range has no live leader.
	Leader            string   `json:"leader"`
	Replicas          []string `json:"replicas"`
	Size              int64    `json:"size"`
	RequestsPerSecond uint32   `json:"requests_per_second"`
}

// ListRanges describes the ranges that overlap span. It fails unless they cover span within rangeReportTimeout.
func ListRanges(ctx context.Context, metadata Reader, span keys.Span) ([]Range, error) {
	reports, err := waitForRangeReports(ctx, metadata, span)
	if err != nil {
		return nil, err
	}
	status, err := GetStatus(ctx, metadata)
	if err != nil {
		return nil, err
	}
	nodeNames, liveNodeNames := map[uint64]string{}, map[uint64]string{}
	for _, node := range status.Cluster.Nodes {
		if node.Report.StoreId != 0 {
			nodeNames[node.Report.StoreId] = node.Report.Name
			if node.IsLive {
				liveNodeNames[node.Report.StoreId] = node.Report.Name
			}
		}
	}
	buckets, err := ListBuckets(ctx, metadata)
	if err != nil {
		return nil, err
	}
	ranges := make([]Range, 0, len(reports))
	for _, report := range reports {
		descriptor := report.Location.Range
		entry := Range{RangeID: fmt.Sprintf("%016x", descriptor.RangeId), StartKey: keys.RangeKey(descriptor.StartKey).String(),
			EndKey: keys.RangeKey(descriptor.EndKey).String(), Leader: liveNodeNames[report.Location.LeaderStoreId],
			Buckets: ListBucketNames(descriptor, buckets), Size: report.Size, RequestsPerSecond: report.RequestsPerSecond}
		if index, isFound := findBucket(buckets, descriptor.StartKey); isFound {
			entry.Bucket = buckets[index].Name
		}
		entry.Content = entry.describeContent(descriptor.StartKey)
		for _, replica := range descriptor.Replicas {
			entry.Replicas = append(entry.Replicas, cmp.Or(nodeNames[replica.StoreId], "lost store at "+replica.Address))
		}
		ranges = append(ranges, entry)
	}
	return ranges, nil
}

// waitForRangeReports waits for a new controller, which learns of the ranges from the next heartbeats.
func waitForRangeReports(ctx context.Context, metadata Reader, span keys.Span) ([]*pb.RangeReport, error) {
	for deadline := time.Now().Add(rangeReportTimeout); ; {
		reports, err := listRangeReports(ctx, metadata, span)
		if err != nil {
			return nil, err
		}
		gaps := directory.FindGaps(reports)
		index := slices.IndexFunc(gaps, span.Overlaps)
		if index < 0 {
			return reports, nil
		}
		if time.Now().After(deadline) || clock.WaitForDuration(ctx, ReconnectInterval) != nil {
			return nil, object.NewError(object.ServiceUnavailable,
				"no metadata node has reported the range of key %v to the controller; `rangestore status` names the cause",
				slices.MaxFunc([]keys.RangeKey{gaps[index].Start, span.Start}, func(a, b keys.RangeKey) int { return bytes.Compare(a, b) }))
		}
	}
}

// listRangeReports omits the ranges that the controller does not know.
func listRangeReports(ctx context.Context, metadata Reader, span keys.Span) (reports []*pb.RangeReport, err error) {
	for key := span.Start; len(key) > 0 && bytes.Compare(key, span.End) < 0; {
		response, err := metadata.CallController(ctx, &pb.ControlRequest{Operation: &pb.ControlRequest_ListRanges{ListRanges: &pb.ListRanges{Key: key}}})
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

// ListBuckets returns all buckets in key order.
func ListBuckets(ctx context.Context, metadata Reader) ([]*pb.Bucket, error) {
	return CollectBuckets(func(page *pb.ListBuckets) (*pb.SystemResult, error) {
		return metadata.QuerySystem(ctx, keys.MakeSystemKey(), &pb.SystemQuery{Operation: &pb.SystemQuery_ListBuckets{ListBuckets: page}})
	})
}

// CollectBuckets returns the buckets of all pages in key order.
func CollectBuckets(readPage func(*pb.ListBuckets) (*pb.SystemResult, error)) (buckets []*pb.Bucket, err error) {
	for page := (&pb.ListBuckets{Limit: bucketPageSize}); ; page.AfterName = buckets[len(buckets)-1].Name {
		result, err := readPage(page)
		if err != nil || len(result.Buckets) == 0 {
			slices.SortFunc(buckets, func(left, right *pb.Bucket) int { return cmp.Compare(left.Id, right.Id) })
			return buckets, err
		}
		buckets = append(buckets, result.Buckets...)
	}
}

// findBucket returns the index of the bucket that contains key, or else of the next one.
func findBucket(buckets []*pb.Bucket, key keys.RangeKey) (index int, isFound bool) {
	bucketID, _, _ := key.ParseObjectKey()
	return slices.BinarySearchFunc(buckets, bucketID, func(bucket *pb.Bucket, id uint64) int { return cmp.Compare(bucket.Id, id) })
}

// ListBucketNames returns those of buckets, which are in key order, that overlap the range.
func ListBucketNames(descriptor *pb.RangeDescriptor, buckets []*pb.Bucket) []string {
	names := []string{}
	if keys.RangeKey(descriptor.StartKey).GetSpace() != keys.SpaceObject {
		return names
	}
	firstIndex, _ := findBucket(buckets, descriptor.StartKey)
	for _, bucket := range buckets[firstIndex:] {
		if bytes.Compare(keys.MakeObjectKey(bucket.Id, ""), descriptor.EndKey) >= 0 {
			break
		}
		names = append(names, bucket.Name)
	}
	return names
}

// describeContent requires Bucket and Buckets.
func (r *Range) describeContent(start keys.RangeKey) string {
	switch start.GetSpace() {
	case keys.SpaceSystem:
		return "(system records)"
	case keys.SpaceVolume:
		return "(volume records)"
	}
	names := slices.Clone(r.Buckets[:min(len(r.Buckets), maxNamedBucketCount)])
	if len(r.Buckets) > maxNamedBucketCount {
		names = append(names, "...")
	}
	if _, objectKey, _ := start.ParseObjectKey(); r.Bucket != "" && len(objectKey) > 0 {
		names[0] += fmt.Sprintf(" from %q", objectKey)
	}
	return cmp.Or(strings.Join(names, ", "), "(no bucket)")
}
