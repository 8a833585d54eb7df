package admin

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/metadataclient"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// listUsageTimeout bounds the wait of a list for the ranges that do not answer.
const listUsageTimeout = 10 * time.Second

// BucketUsage is the output of `rangestore bucket usage --json`, and one entry of `rangestore bucket list --json`.
type BucketUsage struct {
	Name      string    `json:"name"`
	Tenant    string    `json:"tenant"`
	CreatedAt time.Time `json:"created_at"`
	// ObjectCount counts the keys whose current version is not a delete marker.
	ObjectCount int64 `json:"object_count"`
	// VersionCount and VersionBytes cover current and noncurrent versions, without delete markers.
	VersionCount      int64 `json:"version_count"`
	VersionBytes      int64 `json:"version_bytes"`
	DeleteMarkerCount int64 `json:"delete_marker_count"`
	// UploadCount and UploadBytes cover the open multipart uploads.
	UploadCount int64 `json:"upload_count"`
	UploadBytes int64 `json:"upload_bytes"`
	// LastWrite is when the newest object was committed, even if it has been deleted.
	LastWrite time.Time `json:"last_write,omitzero"`
	// QuotaBytes is 0 without a quota. It limits the sum of VersionBytes and UploadBytes.
	QuotaBytes      int64 `json:"quota_bytes"`
	IsQuotaExceeded bool  `json:"quota_exceeded"`
	// IsComplete is false until the cluster has version 3 and has counted the data of earlier releases.
	IsComplete bool `json:"complete"`
	// IsUnavailable means that a range of the bucket has not answered. Its counters are then 0, and IsComplete is false.
	IsUnavailable bool `json:"unavailable,omitempty"`
}

// ListBucketUsage returns the usage of every bucket in name order. It sends one query to each object range.
// A range that does not answer makes only its buckets unavailable.
func ListBucketUsage(ctx context.Context, metadata Reader) ([]BucketUsage, error) {
	return SampleBucketUsage(ctx, recallingReader{metadata})
}

// recallingReader makes the usage include the parts of delegated uploads, which lose their delegations.
type recallingReader struct{ Reader }

func (r recallingReader) Query(ctx context.Context, key keys.RangeKey, query *pb.Query) (*pb.QueryResult, error) {
	query.GetGetUsage().RecallsParts = true
	return r.Reader.Query(ctx, key, query)
}

// SampleBucketUsage is ListBucketUsage for periodic callers. It omits the parts that only their gateways have.
func SampleBucketUsage(ctx context.Context, metadata Reader) ([]BucketUsage, error) {
	buckets, err := ListBuckets(ctx, metadata)
	if err != nil || len(buckets) == 0 {
		return []BucketUsage{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, listUsageTimeout)
	defer cancel()
	usages, err := readUsage(ctx, metadata, buckets)
	if usages != nil && !errors.Is(ctx.Err(), context.Canceled) {
		err = nil
	}
	slices.SortFunc(usages, func(left, right BucketUsage) int { return cmp.Compare(left.Name, right.Name) })
	return usages, err
}

// GetBucketUsage returns the usage of one bucket.
func (i Inspector) GetBucketUsage(ctx context.Context, name string) (BucketUsage, error) {
	bucket, err := i.GetBucket(ctx, name)
	if err != nil {
		return BucketUsage{}, err
	}
	usages, err := readUsage(ctx, recallingReader{i}, []*pb.Bucket{bucket})
	if err != nil {
		return BucketUsage{}, err
	}
	return usages[0], nil
}

// divideSpan cuts span at the range boundaries that the controller knows.
func divideSpan(ctx context.Context, metadata Reader, span keys.Span) (spans []keys.Span, err error) {
	reports, err := listRangeReports(ctx, metadata, span)
	for _, report := range reports {
		if boundary := report.Location.Range.StartKey; bytes.Compare(boundary, span.Start) > 0 {
			spans, span.Start = append(spans, keys.Span{Start: span.Start, End: boundary}), boundary
		}
	}
	return append(spans, span), err
}

// readUsage requires at least one bucket, in key order. If ranges do not answer, it returns the usages with their error.
func readUsage(ctx context.Context, metadata Reader, buckets []*pb.Bucket) ([]BucketUsage, error) {
	span := keys.Span{Start: keys.GetBucketSpan(buckets[0].Id).Start, End: keys.GetBucketSpan(buckets[len(buckets)-1].Id).End}
	spans, err := divideSpan(ctx, metadata, span)
	if err != nil {
		return nil, err
	}
	sums, err := metadataclient.SumUsage(ctx, metadata.Query, spans)
	usages := make([]BucketUsage, len(buckets))
	for index, bucket := range buckets {
		overlapsBucket := keys.GetBucketSpan(bucket.Id).Overlaps
		sum, isUnavailable := sums.Buckets[bucket.Id], slices.ContainsFunc(sums.FailedSpans, overlapsBucket)
		if sum == nil || isUnavailable {
			sum = &pb.Usage{}
		}
		usages[index] = BucketUsage{
			Name: bucket.Name, Tenant: object.GetTenantName(bucket), CreatedAt: time.UnixMicro(bucket.CreatedAtUs).UTC(),
			ObjectCount: sum.ObjectCount, VersionCount: sum.VersionCount, VersionBytes: sum.VersionBytes,
			DeleteMarkerCount: sum.DeleteMarkerCount, UploadCount: sum.UploadCount, UploadBytes: sum.UploadBytes,
			QuotaBytes: bucket.Config.Quota.GetMaxBytes(), IsQuotaExceeded: bucket.Config.Quota.GetIsExceeded(),
			IsComplete: !isUnavailable && !slices.ContainsFunc(sums.IncompleteSpans, overlapsBucket), IsUnavailable: isUnavailable,
		}
		if sum.LastWriteUs != 0 {
			usages[index].LastWrite = time.UnixMicro(sum.LastWriteUs).UTC()
		}
	}
	return usages, err
}
