package buckets

import (
	"cmp"
	"context"
	"crypto/rand"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/metadataclient"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
	"github.com/rangestore/rangestore/internal/systemstate"
)

const (
	// quotaInterval is part of the documented bound on the overshoot of a quota.
	quotaInterval = 2 * time.Second
	// An unavailable range delays both the next reading and its result by quotaUsageTimeout. The documented delay is their sum.
	quotaUsageTimeout = 5 * time.Second
)

// RunQuotaMonitor compares the usage of buckets with their quotas, and writes each change of the result to their ranges.
func (c *Coordinator) RunQuotaMonitor(buckets []*pb.Bucket) {
	// changingNames has the buckets with a running change, which an unavailable range can hold up.
	var changingNames sync.Map
	for c.term.SleepFor(quotaInterval) {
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
		buckets, err = ReadQuotaBuckets(view)
		return err
	}); err != nil {
		return nil, err
	}
	return buckets, nil
}

// ReadQuotaBuckets returns the buckets that have a quota, in key order.
func ReadQuotaBuckets(view statemachine.View) ([]*pb.Bucket, error) {
	buckets, err := systemstate.ReadBuckets(view)
	buckets = slices.DeleteFunc(buckets, func(bucket *pb.Bucket) bool { return bucket.Config.Quota == nil })
	slices.SortFunc(buckets, func(left, right *pb.Bucket) int { return cmp.Compare(left.Id, right.Id) })
	return buckets, err
}

// findQuotaChanges queries each range that has one of buckets once. It skips the buckets with a range that does not answer.
func (c *Coordinator) findQuotaChanges(buckets []*pb.Bucket) map[string]*pb.QuotaState {
	if len(buckets) == 0 {
		return nil
	}
	spans := slices.DeleteFunc(c.directory.SplitSpan(keys.SpaceObject.GetSpan()), func(span keys.Span) bool {
		index := sort.Search(len(buckets), func(index int) bool { return string(keys.GetBucketSpan(buckets[index].Id).End) > string(span.Start) })
		return index == len(buckets) || !span.Overlaps(keys.GetBucketSpan(buckets[index].Id))
	})
	ctx, cancel := context.WithTimeout(c.term.GetContext(), quotaUsageTimeout)
	defer cancel()
	sums, err := metadataclient.SumUsage(ctx, c.queryObject, spans)
	c.logQuotaFailure(err)
	changes := map[string]*pb.QuotaState{}
	for _, bucket := range buckets {
		quota := bucket.Config.Quota
		isExceeded := object.GetUsedBytes(sums.Buckets[bucket.Id]) >= quota.MaxBytes
		overlapsBucket := keys.GetBucketSpan(bucket.Id).Overlaps
		isUnknown := slices.ContainsFunc(sums.FailedSpans, overlapsBucket) ||
			!isExceeded && slices.ContainsFunc(sums.IncompleteSpans, overlapsBucket)
		if isExceeded != quota.IsExceeded && !isUnknown {
			changes[bucket.Name] = &pb.QuotaState{BucketId: bucket.Id, Quota: &pb.Quota{MaxBytes: quota.MaxBytes, IsExceeded: isExceeded}}
		}
	}
	return changes
}

// IsQuotaChange reports whether change sets a quota or its state.
func IsQuotaChange(change *pb.BucketChange) bool {
	_, isQuotaChange := change.GetChange().(*pb.BucketChange_SetQuotaBytes)
	return isQuotaChange || change.GetSetQuotaState() != nil
}
