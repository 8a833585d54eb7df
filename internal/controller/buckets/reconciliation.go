package buckets

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
	"github.com/rangestore/rangestore/internal/systemstate"
)

const maxParallelBuckets = 256

// Copies summarizes the copies of one bucket's configuration in the object ranges.
type Copies struct {
	// spans are the ranges that have a copy.
	spans            []keys.Span
	lowestGeneration uint64
	// newest is nil if every copy is a tombstone.
	newest            *pb.BucketConfig
	deletedGeneration uint64
}

// AddCopy adds the configuration that the range of span holds.
func (c *Copies) AddCopy(span keys.Span, config *pb.BucketConfig) {
	c.spans, c.lowestGeneration = append(c.spans, span), min(cmp.Or(c.lowestGeneration, config.Generation), config.Generation)
	if config.State == pb.BucketState_BUCKET_STATE_DELETED {
		c.deletedGeneration = max(c.deletedGeneration, config.Generation)
	} else if config.Generation > c.newest.GetGeneration() {
		c.newest = config
	}
}

// matchesBucket reports whether every range of bucket has its generation. c may be nil.
func (c *Copies) matchesBucket(bucket *pb.Bucket) bool {
	generation := bucket.Config.Generation
	if c == nil || c.lowestGeneration != generation || max(c.newest.GetGeneration(), c.deletedGeneration) != generation {
		return false
	}
	slices.SortFunc(c.spans, func(left, right keys.Span) int { return bytes.Compare(left.Start, right.Start) })
	uncovered := keys.GetBucketSpan(bucket.Id)
	for _, span := range c.spans {
		if span.Contains(uncovered.Start) {
			uncovered.Start = span.End
		}
	}
	return bytes.Compare(uncovered.Start, uncovered.End) >= 0
}

// ReconcileBuckets returns once the records and the copies of all buckets agree. After a recovery of the system range it
// rewrites every bucket, so that a delayed command of the lost controller has a superseded generation.
func (c *Coordinator) ReconcileBuckets(copiesByID map[uint64]*Copies, recovery *pb.ClusterRecovery) error {
	var published []*pb.Bucket
	var pendingChanges []*pb.PendingBucketChange
	err := c.term.ReadView(func(view statemachine.View) error {
		var bucketsErr, changesErr error
		published, bucketsErr = systemstate.ReadBuckets(view)
		pendingChanges, changesErr = systemstate.ReadPendingChanges(view)
		return errors.Join(bucketsErr, changesErr)
	})
	if err != nil {
		return err
	}
	namesByID := map[uint64]string{}
	for id, copies := range copiesByID {
		if copies.newest != nil {
			namesByID[id] = systemstate.GetRecoveredName(id)
		}
	}
	for _, bucket := range published {
		needsFence := recovery.GetAreBucketsUnreconciled() && bucket.Config.Generation < recovery.SystemEpoch
		if namesByID[bucket.Id] = bucket.Name; !needsFence && copiesByID[bucket.Id].matchesBucket(bucket) {
			delete(namesByID, bucket.Id)
		}
	}
	for _, pending := range pendingChanges {
		namesByID[pending.Target.Id] = pending.Target.Name
	}
	var group errgroup.Group
	group.SetLimit(maxParallelBuckets)
	for id, name := range namesByID {
		group.Go(func() error {
			var bucketErr error
			done := make(chan struct{})
			c.enqueueBucketChange(name, func() {
				defer close(done)
				bucketErr = c.reconcileBucket(name, id)
			})
			if err := c.term.WaitForEvent(c.term.GetContext(), done); err != nil {
				return err
			}
			return bucketErr
		})
	}
	return group.Wait()
}

// reconcileBucket runs in the queue of the bucket, where the copies that it reads cannot change.
func (c *Coordinator) reconcileBucket(name string, id uint64) error {
	var mutex sync.Mutex
	var copies Copies
	err := c.visitor.VisitRanges(keys.GetBucketSpan(id), func(ctx context.Context, remaining keys.Span) (keys.RangeKey, error) {
		page, err := c.visitor.InspectRange(ctx, remaining.Start, &pb.InspectRange{IncludesLifecycle: true})
		if listed := page.GetCopies(); len(listed) > 0 && listed[0].BucketId == id {
			mutex.Lock()
			defer mutex.Unlock()
			copies.AddCopy(remaining, listed[0].Config)
		}
		return page.GetNextKey(), err
	})
	if err != nil {
		return err
	}
	request := &pb.ReconcileBucket{Name: name, BucketId: id, Config: copies.newest, DeletedGeneration: copies.deletedGeneration}
	result, err := c.term.ProposeCommand(&pb.SystemCommand{
		Operation: &pb.SystemCommand_ReconcileBucket{ReconcileBucket: request},
	})
	if err != nil {
		return err
	}
	_ = c.finishPendingChange(admission.Owner{}, result.PendingChange) // No request waits for the cause.
	return c.term.GetContext().Err()
}
