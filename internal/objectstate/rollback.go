package objectstate

import (
	"bytes"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
)

// rollBackKeys only adds versions. A duplicate of the command adds none, because each of its keys has a later version or its trace.
func (t *transaction) rollBackKeys(request *pb.RollBackKeys) *pb.Outcome {
	bucket := t.getBucket()
	if err := t.checkRollbackAllowed(bucket); err != nil {
		return makeRejection(err)
	}
	bucketID, _, _ := t.key.ParseObjectKey()
	outcome := &pb.Outcome{Rollback: &pb.RollbackOutcome{}}
	for _, action := range request.GetActions() {
		switch key := keys.MakeObjectKey(bucketID, action.ObjectKey); {
		case !t.span.Contains(key) || !t.rollBackKey(bucket, key, action, outcome):
		case action.SourceSequence == 0:
			outcome.Rollback.DeletedCount++
		default:
			outcome.Rollback.RestoredCount++
		}
	}
	return outcome
}

// rollBackKey reports whether the key is in the state that action asks for afterward. It adds its effect to outcome.
func (t *transaction) rollBackKey(bucket *pb.BucketConfig, key keys.RangeKey, action *pb.RollbackAction, outcome *pb.Outcome) bool {
	h := t.getHead(key)
	addVersion := func(v *version) (isAdded bool) {
		if isAdded = t.addVersion(bucket, &h, v, false) == nil; isAdded {
			outcome.RollbackEffects = append(outcome.RollbackEffects, &pb.RollbackEffect{ObjectKey: action.ObjectKey, Version: v.describeOutcome()})
		}
		return isAdded
	}
	isUnchanged := h.current.sequence == action.CurrentSequence && !t.hasTraceAfter(key, action.PlanSequence)
	if action.SourceSequence == 0 {
		if !h.hasObject() || !isUnchanged {
			return !h.hasObject()
		}
		return addVersion(&version{summary: summary{isDeleteMarker: true}})
	}
	v := t.getVersion(key, action.SourceSequence)
	if v == nil || v.isDeleteMarker {
		return false
	}
	if !isUnchanged {
		current := t.getVersion(key, h.current.sequence)
		return current != nil && bytes.Equal(current.getContentID(), v.getContentID())
	}
	// The source keeps its lock, and the new version gets that of any other new version.
	v.details = &pb.VersionDetails{Checksum: v.details.Checksum, IsRestored: true, Attributes: &pb.ObjectAttributes{
		Headers: v.details.Attributes.GetHeaders(), Tags: v.details.Attributes.GetTags(),
		CustomerKeyVerifier: v.details.Attributes.GetCustomerKeyVerifier(), StorageClass: v.details.Attributes.GetStorageClass(),
	}}
	applyDefaultRetention(bucket, v.details, t.now)
	if !addVersion(v) {
		return false
	}
	t.retainContent(key, v.contentID)
	return true
}
