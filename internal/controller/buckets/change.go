package buckets

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/clustertime"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
	"github.com/rangestore/rangestore/internal/systemstate"
)

const (
	// maxParallelRanges is the number of ranges of one bucket that are configured at once. A range counts for at most
	// rangeSlotTimeout, or fenceSlotTimeout for a fenced bucket, so that the unavailable ones do not hold up the others.
	maxParallelRanges = 64
	rangeSlotTimeout  = time.Second
	fenceSlotTimeout  = 20 * time.Millisecond
	// A configuration of minLargeConfigSize bytes or more also counts, for at most rangeSlotTimeout, toward maxLargeConfigsSize,
	// which all buckets share.
	minLargeConfigSize  = 16 << 10
	maxLargeConfigsSize = 8 << 20
	bucketRetryDelay    = 200 * time.Millisecond
	// ArchiveTimeout bounds the wait for the archive of the system range.
	ArchiveTimeout = 5 * time.Second
)

// runBucketChange runs in the queue of the bucket, and returns the outcome of change. It stops before the change has begun if ctx ends.
func (c *Coordinator) runBucketChange(ctx context.Context, change *pb.BucketChange, requester *pb.BucketRequester) (*pb.Bucket, error) {
	if change.GetDelete() {
		c.waitForFewPredecessors(ctx, change.Name)
		// The next bucket of this name inherits no dates, so those that a stop may repeat must have passed.
		_ = clock.WaitForDuration(ctx, clustertime.GetRemainingOverlap(c.timeline.GetPresent()))
	}
	if rules := change.GetChangeNotifications().GetSetRules(); rules != nil {
		if err := c.prepareRuleChange(ctx, change.Name, rules.Rules); err != nil {
			return nil, err
		}
	}
	owner := admission.GetOwner(ctx)
	size, release, err := c.reserveChangeMemory(owner, change)
	if err != nil {
		return nil, err
	}
	defer release()
	var deliveryErr error
	// A change is audited as soon as it has begun, because it then takes effect even if ctx or the term ends.
	for hasBegun := false; ctx.Err() == nil; {
		result, rejection := c.beginBucketChange(ctx, change, requester, size)
		if hasBegun && errors.Is(rejection, object.BucketNotEmpty) {
			rejection = cmp.Or(deliveryErr, rejection)
		}
		if rejection != nil {
			return nil, rejection
		}
		if result.PendingChange == nil {
			if !hasBegun {
				c.auditBucketChange(change, result.Buckets[0])
			}
			return result.Buckets[0], nil
		}
		if hasBegun = bytes.Equal(result.PendingChange.RequestId, change.RequestId); hasBegun {
			c.auditBucketChange(change, result.PendingChange.Target)
		}
		deliveryErr = c.finishPendingChange(owner, result.PendingChange)
	}
	return nil, ctx.Err()
}

// reserveChangeMemory returns the size of change and of the lifecycle rules, which each of its steps copies.
func (c *Coordinator) reserveChangeMemory(owner admission.Owner, change *pb.BucketChange) (size int, release func(), err error) {
	if systemstate.IsFence(change) {
		return 0, func() {}, nil
	}
	var lifecycleSize int
	if err := c.term.ReadViewForOwner(owner, func(view statemachine.View) (err error) {
		lifecycleSize, err = systemstate.ReadLifecycleSize(view, change.GetName())
		return err
	}); err != nil {
		return 0, nil, err
	}
	size = lifecycleSize + change.SizeVT()
	release, err = c.term.ReserveMemory(owner, size)
	return size, release, err
}

// auditBucketChange logs an operator's change, whose result is bucket. Gateways audit the changes that come from S3 requests.
func (c *Coordinator) auditBucketChange(change *pb.BucketChange, bucket *pb.Bucket) {
	if maximum := change.GetSetMaxRetention(); maximum != nil {
		c.term.LogAudit("maximum retention changed", "bucket", change.Name, "is_default", maximum.SizeVT() == 0,
			"max_retention", object.FormatPeriod(object.GetMaxRetention(bucket.Config)))
	}
	if quota := bucket.Config.GetQuota(); IsQuotaChange(change) {
		c.term.LogAudit("quota changed", "bucket", change.Name, "quota_bytes", quota.GetMaxBytes(), "is_exceeded", quota.GetIsExceeded())
	}
	if IsFeedChange(change) {
		notifications := change.GetChangeNotifications()
		c.term.LogAudit("feed changed", "bucket", change.Name, "is_enabled", bucket.Config.FeedId != 0,
			"added_webhook", notifications.GetAddWebhook().GetName(), "removed_webhook", notifications.GetRemoveWebhook())
	}
	if minimum := change.GetSetMinRetention(); minimum != nil {
		c.term.LogAudit("minimum retention changed", "bucket", change.Name, "min_retention", object.FormatPeriod(minimum))
	}
	if accountID := change.GetSetAccountId(); accountID != "" {
		c.term.LogAudit("bucket account set", "bucket", change.Name, "account", accountID)
	}
	if IsTenantChange(change) {
		c.term.LogAudit("tenant changed", "bucket", change.Name, "tenant", object.GetTenantName(bucket))
	}
}

// IsFeedChange reports whether change is an operator's change of the feed or the webhooks of a bucket.
func IsFeedChange(change *pb.BucketChange) bool {
	_, setsFeed := change.GetChange().(*pb.BucketChange_SetFeed)
	return setsFeed || change.GetChangeNotifications() != nil && change.GetChangeNotifications().GetSetRules() == nil
}

// IsAccessChange reports whether change sets the access settings, the minimum retention or the account of a bucket.
func IsAccessChange(change *pb.BucketChange) bool {
	switch change.GetChange().(type) {
	case *pb.BucketChange_SetPolicy, *pb.BucketChange_SetCors, *pb.BucketChange_SetMinRetention, *pb.BucketChange_SetAccountId,
		*pb.BucketChange_SetFeatureRemoval:
		return true
	default:
		return false
	}
}

// IsTenantChange reports whether change sets the tenant of a bucket.
func IsTenantChange(change *pb.BucketChange) bool {
	_, isTenantChange := change.GetChange().(*pb.BucketChange_SetTenant)
	return isTenantChange
}

// beginBucketChange runs in the queue of the bucket.
func (c *Coordinator) beginBucketChange(ctx context.Context, change *pb.BucketChange, requester *pb.BucketRequester, size int) (*pb.SystemResult, error) {
	if change.GetCreate() != nil || change.GetSetObjectLock() != nil {
		if err := c.waitForArchiveIfRequired(change); err != nil {
			return nil, err
		}
	}
	release, err := c.term.AdmitCommand(ctx, admission.GetOwner(ctx), size)
	if err != nil {
		return nil, err
	}
	defer release()
	begin := &pb.BeginBucketChange{
		Change: change, NewBucketId: object.NewRandomID(), Requester: cmp.Or(requester, &pb.BucketRequester{}),
	}
	begin.Time = c.timeline.GetCommandTime()
	begin.Time.SignedAtUs = change.GetSignedAtUs()
	return c.proposeBucketChange(begin)
}

func (c *Coordinator) waitForArchiveIfRequired(change *pb.BucketChange) error {
	var isRequired bool
	var bucket *pb.Bucket
	err := c.term.ReadView(func(view statemachine.View) (err error) {
		if isRequired, err = systemstate.RequiresArchivedState(view, change); err == nil && isRequired && change.GetSetObjectLock() != nil {
			bucket, err = systemstate.ReadBucketHeader(view, change.Name)
		}
		return err
	})
	if err != nil || !isRequired {
		return err
	}
	if bucket != nil {
		// Otherwise a rebuilt range could be unversioned again, and let a write remove a null version that is locked later.
		err := c.visitor.VisitRanges(keys.GetBucketSpan(bucket.Id), func(ctx context.Context, remaining keys.Span) (keys.RangeKey, error) {
			return c.archiveRange(ctx, remaining.Start)
		})
		if err != nil {
			return object.NewError(object.ServiceUnavailable, "the versioning of bucket %q is not archived yet: %v", change.Name, err)
		}
	}
	ctx, cancel := context.WithTimeout(c.term.GetContext(), ArchiveTimeout)
	defer cancel()
	span := keys.SpaceSystem.GetSpan()
	return c.waitUntilArchived(ctx, &pb.RangeDescriptor{StartKey: span.Start, EndKey: span.End})
}

// finishPendingChange returns when the change is published or the term has ended. deliveryErr, unless nil, has kept a bucket from being deleted.
func (c *Coordinator) finishPendingChange(owner admission.Owner, pending *pb.PendingBucketChange) (deliveryErr error) {
	defer c.haveQuotasChanged.Store(true)
	defer c.onAccountChange(pending.GetTarget().GetAccountId())
	for pending != nil && c.term.GetContext().Err() == nil {
		target := pending.Target
		err := c.configureRanges(owner, target)
		if err == nil && target.Config.Generation == 1 {
			err = c.skipLostSequences(target)
		}
		if err == nil && pending.PredecessorId != 0 {
			err = c.prepareSuccessor(pending.PredecessorId, target)
		}
		if err == nil && target.Config.State == pb.BucketState_BUCKET_STATE_FROZEN && pending.NonemptyFinding == "" {
			err = c.drainWebhooks(target)
			deliveryErr = err
		}
		if err != nil && !errors.Is(err, object.BucketNotEmpty) {
			return nil
		}
		result, _ := c.proposeForOwner(owner, pending.SizeVT(), &pb.SystemCommand{Operation: &pb.SystemCommand_AdvanceBucketChange{
			AdvanceBucketChange: &pb.AdvanceBucketChange{
				Name: target.Name, BucketId: target.Id, Generation: target.Config.Generation, IsNotEmpty: err != nil,
			},
		}})
		if result == nil {
			c.term.SleepFor(bucketRetryDelay)
			continue
		}
		if pending = result.PendingChange; pending == nil {
			c.StartInheritance(target)
		}
	}
	return deliveryErr
}

// configureRanges writes the configuration to every range of the bucket. It fails only with
// BucketNotEmpty, or because the term has ended.
func (c *Coordinator) configureRanges(owner admission.Owner, bucket *pb.Bucket) error {
	group, ctx := errgroup.WithContext(c.term.GetContext())
	slots, slotTimeout := make(chan struct{}, maxParallelRanges), rangeSlotTimeout
	if object.IsFenced(bucket.Config.Link) {
		slotTimeout = fenceSlotTimeout
	}
	for _, span := range c.directory.SplitSpan(keys.GetBucketSpan(bucket.Id)) {
		slots <- struct{}{}
		group.Go(func() error {
			releaseSlot := sync.OnceFunc(func() { <-slots })
			defer releaseSlot()
			defer time.AfterFunc(slotTimeout, releaseSlot).Stop()
			return c.configureSpan(ctx, owner, bucket, span)
		})
	}
	return group.Wait()
}

// configureSpan continues at the end key that each range had when it applied the command, so no
// range is skipped during splits.
func (c *Coordinator) configureSpan(ctx context.Context, owner admission.Owner, bucket *pb.Bucket, span keys.Span) error {
	for key := span.Start; bytes.Compare(key, span.End) < 0; {
		if err := ctx.Err(); err != nil {
			return err
		}
		outcome, err := c.proposeConfig(ctx, owner, key, bucket.Config)
		switch {
		case err == nil && bytes.Compare(outcome.RangeEndKey, key) > 0:
			key = outcome.RangeEndKey
		case errors.Is(err, object.BucketNotEmpty) && bucket.Config.State != pb.BucketState_BUCKET_STATE_ACTIVE:
			// After the freeze, only a recovery brings versions back. Reconciliation then gives them a bucket.
			return err
		case errors.Is(err, object.Conflict) && c.isSuperseded(bucket):
			return nil // The system range ignores the report, and returns the present step.
		default:
			c.waitForBucketRetry(ctx, bucket, key, err)
		}
	}
	return nil
}

func (c *Coordinator) proposeConfig(ctx context.Context, owner admission.Owner, key keys.RangeKey, config *pb.BucketConfig) (*pb.Outcome, error) {
	if size := int64(min(config.SizeVT(), maxLargeConfigsSize)); size >= minLargeConfigSize && !object.IsFenced(config.Link) {
		if err := c.largeConfigs.AcquireForOwner(ctx, owner, size); err != nil {
			return nil, err
		}
		release := sync.OnceFunc(func() { c.largeConfigs.Release(size) })
		defer release()
		defer time.AfterFunc(rangeSlotTimeout, release).Stop()
	}
	return c.proposeObject(ctx, key, &pb.Command{Time: c.timeline.GetCommandTime(), Operation: &pb.Command_ConfigureBucket{ConfigureBucket: config}})
}

// waitForBucketRetry logs that a request for key failed with err and sleeps, unless ctx has ended.
func (c *Coordinator) waitForBucketRetry(ctx context.Context, bucket *pb.Bucket, key keys.RangeKey, err error) {
	if ctx.Err() == nil {
		c.logger.Warn("bucket change will be retried", "bucket", bucket.Name, "key", key, "error", err)
		c.term.SleepFor(bucketRetryDelay)
	}
}
