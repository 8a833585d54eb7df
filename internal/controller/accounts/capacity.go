package accounts

import (
	"context"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// GetCapacity measures the quota of bucket, or else that of its account. Without either, it measures the bucket, and the total is 0.
func (m *Manager) GetCapacity(ctx context.Context, bucket *pb.Bucket) (*pb.Capacity, error) {
	capacity, scope := &pb.Capacity{TotalBytes: bucket.GetConfig().GetQuota().GetMaxBytes()}, &entry{bucketIDs: []uint64{bucket.GetId()}}
	if capacity.TotalBytes == 0 && bucket.GetAccountId() != "" {
		owners, err := m.index.listEntries(func(e *entry) bool { return e.account.Id == bucket.AccountId && e.account.Settings.GetQuotaBytes() > 0 })
		if err != nil {
			return nil, err
		}
		if len(owners) > 0 {
			capacity.TotalBytes, scope = owners[0].account.Settings.GetQuotaBytes(), owners[0]
		}
	}
	used := scope.sumUsedBytes(m.options.Buckets.MeasureBuckets(ctx, listBucketIDs([]*entry{scope})))
	if capacity.UsedBytes = used.Count; used.IsLowerBound {
		return nil, object.NewError(object.ServiceUnavailable, "a range of bucket %q or of its account has not reported its usage", bucket.GetName())
	}
	return capacity, nil
}
