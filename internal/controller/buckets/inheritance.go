package buckets

import (
	"bytes"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/objectstate"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
	"github.com/rangestore/rangestore/internal/systemstate"
)

// maxPredecessorCount bounds the queries that a gateway adds to a write during an inheritance.
const maxPredecessorCount = 4

// prepareSuccessor runs before a bucket that takes the name of a deleted one is published. Below cluster version 6 no gateway
// asks the predecessor, so all tokens are copied first. It fails only because the term has ended.
func (c *Coordinator) prepareSuccessor(predecessorID uint64, bucket *pb.Bucket) error {
	if len(bucket.PredecessorIds) == 0 && !c.copyTokens(predecessorID, bucket, func() bool { return true }) {
		return c.term.GetContext().Err()
	}
	if err := c.inheritSequence(predecessorID, bucket); err != nil {
		return err
	}
	c.waitForUnusedDate(bucket)
	return nil
}

// StartInheritance copies the tokens of the predecessors of a published bucket in the background, and then clears its
// predecessor_ids. If the bucket is deleted first, its successor takes them over.
func (c *Coordinator) StartInheritance(bucket *pb.Bucket) {
	if len(bucket.PredecessorIds) == 0 {
		return
	} else if _, isRunning := c.inheritingIDs.LoadOrStore(bucket.Id, true); isRunning {
		return
	}
	isInheriting := func() bool {
		published, err := c.readHeader(bucket.Name)
		return c.term.GetContext().Err() == nil && (err != nil || published.GetId() == bucket.Id && len(published.PredecessorIds) > 0)
	}
	c.term.StartTask(func() {
		defer c.inheritingIDs.Delete(bucket.Id)
		for isArchived := false; !isArchived; {
			recoveryEpoch := c.term.GetState().Recovery.GetEpoch()
			// A copy replaces no record, so that of the newest predecessor prevails.
			for _, predecessorID := range bucket.PredecessorIds {
				if !c.copyTokens(predecessorID, bucket, isInheriting) {
					return
				}
			}
			isArchived = c.archiveTokens(bucket, recoveryEpoch, isInheriting)
		}
		for isInheriting() {
			operation := &pb.SystemCommand_EndInheritance{EndInheritance: &pb.Bucket{Name: bucket.Name, Id: bucket.Id}}
			if _, err := c.term.ProposeCommand(&pb.SystemCommand{RequiredVersion: clusterversion.Version6, Operation: operation}); err != nil {
				c.term.SleepFor(bucketRetryDelay)
			}
		}
	})
}

// archiveTokens waits until the archive has the copied tokens, which can be older than the time until which a recovery is complete.
// It returns false if isNeeded has ended the wait, or if a recovery after recoveryEpoch may have lost a part of the copy.
func (c *Coordinator) archiveTokens(bucket *pb.Bucket, recoveryEpoch uint64, isNeeded func() bool) (isArchived bool) {
	for span := keys.GetBucketSpan(bucket.Id); isNeeded(); {
		var wasRecovered atomic.Bool
		err := c.visitor.VisitRanges(span, func(ctx context.Context, remaining keys.Span) (keys.RangeKey, error) {
			endKey, err := c.archiveRange(ctx, remaining.Start)
			if err != nil {
				return nil, err
			}
			inspection, err := c.visitor.InspectRange(ctx, remaining.Start, &pb.InspectRange{})
			if inspection.GetRecovery().GetEpoch() > recoveryEpoch {
				wasRecovered.Store(true)
			}
			return endKey, err
		})
		if err == nil && !wasRecovered.Load() {
			return true
		}
		if c.term.SleepFor(bucketRetryDelay); wasRecovered.Load() {
			break
		}
	}
	return false
}

// waitForFewPredecessors precedes the deletion of a bucket, whose successor would have one predecessor more.
func (c *Coordinator) waitForFewPredecessors(ctx context.Context, name string) {
	for {
		if bucket, _ := c.readHeader(name); len(bucket.GetPredecessorIds()) < maxPredecessorCount || clock.WaitForDuration(ctx, bucketRetryDelay) != nil {
			return
		}
	}
}

// readHeader returns nil if no published bucket has name.
func (c *Coordinator) readHeader(name string) (bucket *pb.Bucket, err error) {
	err = c.term.ReadView(func(view statemachine.View) (err error) {
		bucket, err = systemstate.ReadBucketHeader(view, name)
		return err
	})
	return bucket, err
}

// copyTokens copies the outcomes of request tokens from a deleted bucket to one that has taken its name, so that a retry is not
// executed again there. A deleted bucket records no new outcome, so the copy is complete unless the term or isNeeded has ended it.
func (c *Coordinator) copyTokens(predecessorID uint64, bucket *pb.Bucket, isNeeded func() bool) (isComplete bool) {
	for page := (&pb.TokenPage{NextKey: keys.GetBucketSpan(predecessorID).Start}); len(page.NextKey) > 0; {
		if c.term.GetContext().Err() != nil || !isNeeded() {
			return false
		}
		query := &pb.Query{Operation: &pb.Query_ScanTokens{ScanTokens: &pb.ScanTokens{StartSuffix: page.NextSuffix}}}
		result, err := c.queryObject(c.term.GetContext(), page.NextKey, query)
		if err == nil {
			err = c.storeTokens(bucket.Id, result.TokenPage.GetRecords())
		}
		if err != nil {
			c.waitForBucketRetry(c.term.GetContext(), bucket, page.NextKey, err)
			continue
		}
		page = result.TokenPage
	}
	return true
}

// inheritSequence keeps the version IDs of a deleted bucket from naming versions of the bucket that takes its name.
func (c *Coordinator) inheritSequence(predecessorID uint64, bucket *pb.Bucket) error {
	// A query could see an older range state, so a command reads the sequence.
	sequence, err := c.raiseSequence(bucket, keys.GetBucketSpan(predecessorID), 0)
	if err == nil {
		_, err = c.raiseSequence(bucket, keys.GetBucketSpan(bucket.Id), sequence)
	}
	return err
}

// skipLostSequences is inheritSequence for a predecessor that no record names, because a recovery has lost its creation.
func (c *Coordinator) skipLostSequences(bucket *pb.Bucket) error {
	epoch := c.term.GetState().Recovery.GetSystemEpoch()
	if epoch == 0 {
		return nil
	}
	_, err := c.raiseSequence(bucket, keys.GetBucketSpan(bucket.Id), objectstate.GetRecoverySequence(epoch))
	return err
}

// raiseSequence returns the highest sequence among the ranges of span, each of which then has at least minSequence.
func (c *Coordinator) raiseSequence(bucket *pb.Bucket, span keys.Span, minSequence uint64) (highestSequence uint64, _ error) {
	for key := span.Start; bytes.Compare(key, span.End) < 0; {
		if err := c.term.GetContext().Err(); err != nil {
			return 0, err
		}
		outcome, err := c.proposeObject(c.term.GetContext(), key, &pb.Command{
			Time:      c.timeline.GetCommandTime(),
			Operation: &pb.Command_RaiseSequence{RaiseSequence: minSequence},
		})
		if err != nil {
			c.waitForBucketRetry(c.term.GetContext(), bucket, key, err)
			continue
		}
		key, highestSequence = outcome.RangeEndKey, max(highestSequence, outcome.Sequence)
	}
	return highestSequence, nil
}

// storeTokens continues at the end key that each range had when it applied the command.
func (c *Coordinator) storeTokens(bucketID uint64, records []*pb.TokenRecord) error {
	for len(records) > 0 {
		outcome, err := c.proposeObject(c.term.GetContext(), keys.MakeObjectKey(bucketID, records[0].ObjectKey), &pb.Command{
			Time:      c.timeline.GetCommandTime(),
			Operation: &pb.Command_InheritTokens{InheritTokens: &pb.TokenRecords{Records: records}},
		})
		if err != nil {
			return err
		}
		records = slices.DeleteFunc(records, func(record *pb.TokenRecord) bool {
			return bytes.Compare(keys.MakeObjectKey(bucketID, record.ObjectKey), outcome.RangeEndKey) < 0
		})
	}
	return nil
}

// waitForUnusedDate waits for the second after the creation of a bucket whose name is reused. It inherits no dates, so its
// versions must not get one that the former bucket's had.
func (c *Coordinator) waitForUnusedDate(bucket *pb.Bucket) {
	now := c.timeline.GetCommandTime()
	nextSecond := time.UnixMicro(bucket.CreatedAtUs).Truncate(time.Second).Add(time.Second)
	c.term.SleepFor(min(time.Second, nextSecond.Sub(time.UnixMicro(now.WallUs+now.ElapsedUs))))
}
