package buckets

import (
	"context"
	"crypto/rand"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/metadataclient"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
	"github.com/rangestore/rangestore/internal/systemstate"
)

const (
	// QuotaInterval is part of the documented bound on the overshoot of a quota.
	QuotaInterval = 2 * time.Second
	// An unavailable range delays both the next reading and its result by quotaUsageTimeout. The documented delay is their sum.
	quotaUsageTimeout = 5 * time.Second
	// The allowance for small writes with If-Match is this, or 1% of a larger quota. It must exceed the overshoot.
	minAllowanceSize = 1 << 30
)

// RunQuotaMonitor compares the usage of buckets with their quotas, and writes each change of the result to their ranges.
func (c *Coordinator) RunQuotaMonitor(buckets []*pb.Bucket) {
	// changingNames has the buckets with a running change, which an unavailable range can hold up.
	var changingNames sync.Map
	for c.term.SleepFor(QuotaInterval) {
		if c.haveQuotasChanged.Swap(false) {
			var err error
			if buckets, err = c.listQuotaBuckets(); err != nil {
				c.haveQuotasChanged.Store(true)
				c.logQuotaFailure(err)
			}
		}
		for name, state := range c.findQuotaChanges(buckets) {
			if _, isChanging := changingNames.LoadOrStore(name, true); !isChanging {
				c.term.StartTask(func() {
					defer changingNames.Delete(name)
					change := &pb.BucketChange_SetQuotaState{SetQuotaState: state}
					_, err := c.ChangeBucket(c.term.GetContext(), &pb.BucketChange{Name: name, RequestId: []byte(rand.Text()), Change: change}, nil)
					c.logQuotaFailure(err)
				})
			}
		}
	}
}

func (c *Coordinator) logQuotaFailure(err error) {
	if err != nil && c.term.GetContext().Err() == nil {
		c.logger.Warn("quota check failed and will be retried", "error", err)
	}
}

func (c *Coordinator) listQuotaBuckets() ([]*pb.Bucket, error) {
	var buckets []*pb.Bucket
	if err := c.term.ReadView(func(view statemachine.View) (err error) {
		buckets, err = systemstate.ReadBuckets(view)
		return err
	}); err != nil {
		return nil, err
	}
	return KeepQuotaBuckets(buckets), nil
}

// KeepQuotaBuckets removes the buckets that have no quota, in place.
func KeepQuotaBuckets(buckets []*pb.Bucket) []*pb.Bucket {
	return slices.DeleteFunc(buckets, func(bucket *pb.Bucket) bool { return bucket.Config.Quota == nil })
}

// UsedBytes is the measured usage of one or more buckets.
type UsedBytes struct {
	Count int64
	// IsLowerBound means that a range has not answered, or is still counting.
	IsLowerBound bool
}

// AssessQuota returns the next state of quota. It keeps what the measurement cannot decide.
func (u UsedBytes) AssessQuota(quota *pb.Quota, version clusterversion.Version) *pb.Quota {
	next := &pb.Quota{MaxBytes: quota.MaxBytes, IsExceeded: u.Count >= quota.MaxBytes || u.IsLowerBound && quota.IsExceeded}
	isAllowanceUsed := u.Count-quota.MaxBytes >= max(minAllowanceSize, quota.MaxBytes/100) || u.IsLowerBound && quota.IsExceeded && !quota.HasAllowance
	next.HasAllowance = next.IsExceeded && !isAllowanceUsed && version >= clusterversion.Version5
	return next
}

// MeasureBuckets queries each range that has one of the buckets once. It sorts bucketIDs.
func (c *Coordinator) MeasureBuckets(ctx context.Context, bucketIDs []uint64) map[uint64]UsedBytes {
	if len(bucketIDs) == 0 {
		return nil
	}
	slices.Sort(bucketIDs)
	spans := slices.DeleteFunc(c.directory.SplitSpan(keys.SpaceObject.GetSpan()), func(span keys.Span) bool {
		index := sort.Search(len(bucketIDs), func(index int) bool { return string(keys.GetBucketSpan(bucketIDs[index]).End) > string(span.Start) })
		return index == len(bucketIDs) || !span.Overlaps(keys.GetBucketSpan(bucketIDs[index]))
	})
	ctx, cancel := context.WithTimeout(ctx, quotaUsageTimeout)
	defer cancel()
	sums, err := metadataclient.SumUsage(ctx, c.queryObject, spans)
	c.logQuotaFailure(err)
	measured := make(map[uint64]UsedBytes, len(bucketIDs))
	for _, id := range bucketIDs {
		if overlapsBucket := keys.GetBucketSpan(id).Overlaps; slices.ContainsFunc(sums.FailedSpans, overlapsBucket) {
			measured[id] = UsedBytes{IsLowerBound: true}
		} else {
			measured[id] = UsedBytes{object.GetUsedBytes(sums.Buckets[id]), slices.ContainsFunc(sums.IncompleteSpans, overlapsBucket)}
		}
	}
	return measured
}

func (c *Coordinator) findQuotaChanges(buckets []*pb.Bucket) map[string]*pb.QuotaState {
	var bucketIDs []uint64
	for _, bucket := range buckets {
		bucketIDs = append(bucketIDs, bucket.Id)
	}
	measured, changes := c.MeasureBuckets(c.term.GetContext(), bucketIDs), map[string]*pb.QuotaState{}
	for _, bucket := range buckets {
		if next := measured[bucket.Id].AssessQuota(bucket.Config.Quota, c.term.GetClusterVersion()); !next.EqualVT(bucket.Config.Quota) {
			changes[bucket.Name] = &pb.QuotaState{BucketId: bucket.Id, Quota: next}
		}
	}
	return changes
}

// IsQuotaChange reports whether change sets a quota or its state.
func IsQuotaChange(change *pb.BucketChange) bool {
	_, isQuotaChange := change.GetChange().(*pb.BucketChange_SetQuotaBytes)
	return isQuotaChange || change.GetSetQuotaState() != nil
}
