package controller

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
	"github.com/rangestore/rangestore/internal/systemstate"
)

const (
	// maxParallelRanges is the number of ranges of one bucket that are configured at once.
	maxParallelRanges = 64
	bucketRetryDelay  = 200 * time.Millisecond
	archiveTimeout    = 5 * time.Second
)

// runBucketChange runs in the queue of the bucket, and returns the outcome of change. It stops before the change has begun if ctx ends.
func (t *term) runBucketChange(ctx context.Context, change *pb.BucketChange, requester *pb.BucketRequester) (*pb.Bucket, error) {
	// A change is audited as soon as it has begun, because it then takes effect even if ctx or the term ends.
	for hasBegun := false; ctx.Err() == nil; {
		result, rejection := t.beginBucketChange(change, requester)
		if rejection != nil {
			return nil, rejection
		}
		if result.PendingChange == nil {
			if !hasBegun {
				t.auditBucketChange(change, result.Buckets[0])
			}
			return result.Buckets[0], nil
		}
		if hasBegun = bytes.Equal(result.PendingChange.RequestId, change.RequestId); hasBegun {
			t.auditBucketChange(change, result.PendingChange.Target)
		}
		t.finishPendingChange(result.PendingChange)
	}
	return nil, ctx.Err()
}

// auditBucketChange logs an operator's change, whose result is bucket. Gateways audit the changes that come from S3 requests.
func (t *term) auditBucketChange(change *pb.BucketChange, bucket *pb.Bucket) {
	if maximum := change.GetSetMaxRetention(); maximum != nil {
		t.logAudit("maximum retention changed", "bucket", change.Name, "is_default", maximum.SizeVT() == 0,
			"max_retention", object.FormatPeriod(object.GetMaxRetention(bucket.Config)))
	}
	if quota := bucket.Config.GetQuota(); isQuotaChange(change) {
		t.logAudit("quota changed", "bucket", change.Name, "quota_bytes", quota.GetMaxBytes(), "is_exceeded", quota.GetIsExceeded())
	}
	if isTenantChange(change) {
		t.logAudit("tenant changed", "bucket", change.Name, "tenant", object.GetTenantName(bucket))
	}
}

func isTenantChange(change *pb.BucketChange) bool {
	_, isTenantChange := change.GetChange().(*pb.BucketChange_SetTenant)
	return isTenantChange
}

// beginBucketChange proposes change in the form that the cluster version allows. It runs in the queue of the bucket.
func (t *term) beginBucketChange(change *pb.BucketChange, requester *pb.BucketRequester) (*pb.SystemResult, error) {
	begin := &pb.BeginBucketChange{Change: change, NewBucketId: object.NewRandomID()}
	command := &pb.SystemCommand{Operation: &pb.SystemCommand_BeginBucketChange{BeginBucketChange: begin}}
	err := t.checkUnboundGrant(change, requester)
	switch {
	case err != nil:
	case t.confirmed.Load().config.GetClusterVersion() >= clusterversion.Version3:
		command.RequiredVersion, begin.Requester = clusterversion.Version3, cmp.Or(requester, &pb.BucketRequester{})
		if change.GetCreate() != nil || change.GetSetObjectLock() != nil {
			err = t.waitForArchiveIfRequired(change)
		}
	case isTenantChange(change):
		err = t.requireThirdVersion(command, "a tenant")
	case change.GetSetEncryption() != nil:
		err = t.requireThirdVersion(command, "an encryption configuration")
	case isQuotaChange(change):
		err = t.requireThirdVersion(command, "a quota")
	case change.GetCreate() != nil:
		err = t.revokeForeignGrants(change, requester.GetAccessKeyId())
	}
	if err != nil {
		return nil, err
	}
	begin.Time = t.getTime(t.confirmed.Load().sample)
	begin.Time.SignedAtUs = change.GetSignedAtUs()
	return t.proposeCommand(command)
}

func (t *term) waitForArchiveIfRequired(change *pb.BucketChange) error {
	var isRequired bool
	var bucket *pb.Bucket
	err := t.readView(func(view statemachine.View) (err error) {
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
		err := t.visitRanges(keys.GetBucketSpan(bucket.Id), func(ctx context.Context, remaining keys.Span) (keys.RangeKey, error) {
			return t.archiveRange(ctx, remaining.Start)
		})
		if err != nil {
			return object.NewError(object.ServiceUnavailable, "the versioning of bucket %q is not archived yet: %v", change.Name, err)
		}
	}
	ctx, cancel := context.WithTimeout(t.ctx, archiveTimeout)
	defer cancel()
	span := keys.SpaceSystem.GetSpan()
	return t.waitUntilArchived(ctx, &pb.RangeDescriptor{StartKey: span.Start, EndKey: span.End})
}

// finishPendingChange returns when the change is published or the term has ended.
func (t *term) finishPendingChange(pending *pb.PendingBucketChange) {
	defer t.haveQuotasChanged.Store(true)
	for pending != nil && t.ctx.Err() == nil {
		target := pending.Target
		err := t.configureRanges(target)
		if err == nil && target.Config.Generation == 1 {
			err = t.skipLostSequences(target)
		}
		if err == nil && pending.PredecessorId != 0 {
			err = t.inheritTokens(pending.PredecessorId, target)
		}
		if err != nil && !errors.Is(err, object.BucketNotEmpty) {
			return
		}
		result, _ := t.proposeCommand(&pb.SystemCommand{Operation: &pb.SystemCommand_AdvanceBucketChange{
			AdvanceBucketChange: &pb.AdvanceBucketChange{
				Name: target.Name, BucketId: target.Id, Generation: target.Config.Generation, IsNotEmpty: err != nil,
			},
		}})
		if result == nil {
			t.sleepFor(bucketRetryDelay)
			continue
		}
		pending = result.PendingChange
	}
}

// configureRanges writes the configuration to every range of the bucket. It fails only with
// BucketNotEmpty, or because the term has ended.
func (t *term) configureRanges(bucket *pb.Bucket) error {
	group, ctx := errgroup.WithContext(t.ctx)
	group.SetLimit(maxParallelRanges)
	for _, span := range t.directory.splitSpan(keys.GetBucketSpan(bucket.Id)) {
		group.Go(func() error { return t.configureSpan(ctx, bucket, span) })
	}
	return group.Wait()
}

// configureSpan continues at the end key that each range had when it applied the command, so no
// range is skipped during splits.
func (t *term) configureSpan(ctx context.Context, bucket *pb.Bucket, span keys.Span) error {
	for key := span.Start; bytes.Compare(key, span.End) < 0; {
		if err := ctx.Err(); err != nil {
			return err
		}
		command := &pb.Command{
			Time:      t.getTime(t.confirmed.Load().sample),
			Operation: &pb.Command_ConfigureBucket{ConfigureBucket: bucket.Config},
		}
		if bucket.Config.Quota != nil || bucket.Config.Encryption != nil {
			command.RequiredVersion = clusterversion.Version3
		} else if bucket.Config.Generation == 1 {
			command.RequiredVersion = t.getTracingVersion()
		}
		outcome, err := t.proposeObject(ctx, key, command)
		switch {
		case err == nil && bytes.Compare(outcome.RangeEndKey, key) > 0:
			key = outcome.RangeEndKey
		case errors.Is(err, object.BucketNotEmpty) && bucket.Config.State != pb.BucketState_BUCKET_STATE_ACTIVE:
			// After the freeze, only a recovery brings versions back. Reconciliation then gives them a bucket.
			return err
		default:
			t.waitForBucketRetry(ctx, bucket, key, err)
		}
	}
	return nil
}

// waitForBucketRetry logs that a request for key failed with err and sleeps, unless ctx has ended.
func (t *term) waitForBucketRetry(ctx context.Context, bucket *pb.Bucket, key keys.RangeKey, err error) {
	if ctx.Err() == nil {
		t.logger.Warn("bucket change will be retried", "bucket", bucket.Name, "key", key, "error", err)
		t.sleepFor(bucketRetryDelay)
	}
}
