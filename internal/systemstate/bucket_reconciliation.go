package systemstate

import (
	"fmt"

	"github.com/rangestore/rangestore/internal/pb"
)

// reconcileBucket makes the newest of the bucket's record and its copies the pending change. A deletion starts over with
// its freeze, so a bucket that has a version or an upload in any range stays reachable.
func (t *transaction) reconcileBucket(request *pb.ReconcileBucket) *pb.SystemResult {
	pending := t.getLatestChange(request.GetName())
	isOrphan := pending.GetTarget().GetId() != request.GetBucketId()
	if isOrphan {
		pending = t.makeOrphanChange(request.GetBucketId())
	}
	target, copied := pending.Target, request.GetConfig()
	recorded := target.Config
	generation := max(recorded.Generation, copied.GetGeneration(), request.DeletedGeneration)
	isDeleted := recorded.State != pb.BucketState_BUCKET_STATE_ACTIVE
	if generation > recorded.Generation {
		// The pending change has ended in the lost commands, with an unknown outcome.
		pending.RequestId, pending.Error = nil, nil
		if isDeleted = isOrphan || generation == request.DeletedGeneration; !isDeleted {
			t.putFinding(target.Id, fmt.Sprintf("bucket %q has taken a newer configuration from its object ranges", target.Name))
		}
	}
	if copied != nil && (copied.Generation > recorded.Generation || recorded.State == pb.BucketState_BUCKET_STATE_DELETED) {
		target.Config, copied.VersionedSinceUs, copied.AppliedPage, copied.AppliedChangeCount, copied.UnconfirmedSequence = copied, 0, 0, 0, 0
	}
	target.Config.Generation, target.Config.State = max(generation, t.state.Recovery.GetSystemEpoch()), pb.BucketState_BUCKET_STATE_ACTIVE
	if isDeleted {
		target.Config.State = pb.BucketState_BUCKET_STATE_FROZEN
		if pending.NonemptyFinding == "" {
			pending.NonemptyFinding = fmt.Sprintf("the deletion of bucket %q is undone, because it has versions or uploads", target.Name)
		}
	}
	return t.putPendingStep(pending)
}

// getLatestChange returns the pending change of name, or else one whose target is the published bucket, or nil.
func (t *transaction) getLatestChange(name string) *pb.PendingBucketChange {
	if pending := (&pb.PendingBucketChange{}); t.getRecord(makeRecordKey(kindPendingChange, name), pending) {
		return pending
	}
	if published := t.getBucket(name, true); published != nil {
		return &pb.PendingBucketChange{Target: published}
	}
	return nil
}

// GetRecoveredName returns the name that a bucket without a record gets, unless it is in use.
func GetRecoveredName(bucketID uint64) string { return fmt.Sprintf("recovered-%016x", bucketID) }

// makeOrphanChange gives an unused name to a bucket ID that has no record. The root key is its creator, so no grant on
// that name covers it.
func (t *transaction) makeOrphanChange(bucketID uint64) *pb.PendingBucketChange {
	name := GetRecoveredName(bucketID)
	for index := 2; ; index++ {
		existing := t.getLatestChange(name)
		if existing == nil {
			break
		}
		if existing.Target.Id == bucketID {
			return existing
		}
		name = fmt.Sprintf("%s-%d", GetRecoveredName(bucketID), index)
	}
	t.putRecord(makeNumberedKey(kindUsedBucketID, bucketID), &pb.Empty{})
	return &pb.PendingBucketChange{
		Target: &pb.Bucket{
			Name: name, Id: bucketID, CreatedAtUs: t.state.Sample.GetWallUs(), CreatorKeyId: t.state.RootKeyId, Config: &pb.BucketConfig{},
		},
		NonemptyFinding: fmt.Sprintf("bucket %q holds the versions and uploads of a bucket whose name was lost or deleted", name),
	}
}
