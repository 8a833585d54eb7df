package objectstate

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// A listing shows no locks and no tags, so an import reads them again once its bucket accepts writes. Until that reread has
// ended, an imported version may lack a lock that its source has. Four rules make the result independent of the order of the
// reread, its duplicates and the requests of clients; journal/decisions/import-reread.md has the model.
//
//  1. No imported version that can have a lock is removed.
//  2. No lifecycle rule runs, because one may depend on tags.
//  3. A merge only strengthens a lock.
//  4. A merge keeps the tags that a client has set.

// isComparedByReread reports whether v is imported, and the reread of its bucket has not ended.
func isComparedByReread(bucket *pb.BucketConfig, v *version) bool {
	epoch, _ := object.SplitVersionSequence(v.sequence)
	return object.IsRereading(bucket.GetLink()) && epoch == 0
}

// awaitsReread reports whether the source of v may have another lock or other tags.
func awaitsReread(bucket *pb.BucketConfig, v *version) bool {
	return isComparedByReread(bucket, v) && !v.isDeleteMarker
}

// encodeListedVersion returns what identifies v in a listing of its source. By that, the reread tells a version that a client
// has removed here from one that the source has accepted after the final pass.
func (t *transaction) encodeListedVersion(v *version) []byte {
	described := v.describeVersion()
	listed := &pb.Version{Id: described.Id, IsDeleteMarker: v.isDeleteMarker, Size: v.size, Etag: described.Etag, LastModifiedUs: v.lastModified}
	return t.appendMessage(nil, listed, listed.SizeVT())
}

func (r *reader) listRemovedImports(result *pb.LinkResult, key keys.RangeKey, request *pb.ListLinkRecords) {
	prefix, upper := getKeyBounds(keys.ColumnTrace, key)
	scannedCount := 0
	for recordKey, value := range r.scanRecords(slices.Concat(prefix, request.StartSuffix), upper) {
		if scannedCount++; scannedCount > maxLinkListCount {
			result.NextSuffix = bytes.Clone(recordKey[len(prefix):])
			return
		}
		trace := &pb.VersionTrace{}
		if r.decodeMessage(trace, value); len(trace.RemovedImport) > 0 {
			result.RemovedImports = append(result.RemovedImports, bytes.Clone(trace.RemovedImport))
		}
	}
}

// checkRereadHold exempts the null version of a bucket without object lock, because every write of its key can replace it.
func (t *transaction) checkRereadHold(v *version) error {
	if bucket := t.getBucket(); !awaitsReread(bucket, v) || v.isNull && !bucket.IsLockEnabled {
		return nil
	}
	return object.NewError(object.AccessDenied,
		"the version is imported, and cannot be deleted until the import has read all locks again; see `rangestore import status`")
}

// mergeRereads merges the locks and tags of changes into the imported versions of the range.
func (t *transaction) mergeRereads(request *pb.MergeRereads) error {
	bucket := t.getBucket()
	if err := cmp.Or(t.checkReconciled(), checkBucketExists(bucket)); err != nil {
		return err
	}
	if !object.IsRereading(bucket.Link) {
		return object.NewError(object.Conflict, "the import of the bucket is in phase %s", bucket.Link.GetImport().GetPhase())
	}
	bucketID, _, _ := t.key.ParseObjectKey()
	for _, encoded := range request.Changes {
		change := &pb.Change{}
		if change.UnmarshalVT(encoded) != nil || change.Version == nil || t.validateChange(bucket, change) != nil {
			return object.NewError(object.InvalidRequest, "a change of the reread is malformed")
		}
		key := keys.MakeObjectKey(bucketID, change.Key)
		if !t.span.Contains(key) {
			break
		}
		v := t.getVersion(key, change.Version.Id.Sequence)
		if v == nil || !hasVersionID(v, change.Version.Id) || !awaitsReread(bucket, v) {
			continue
		}
		if err := t.mergeReread(bucket, key, v, change); err != nil {
			return object.NewError(object.GetCode(err), "version %s of key %q: %s",
				object.FormatVersionID(change.Version.Id), change.Key, object.EncodeError(err).Message)
		}
	}
	return nil
}

func (t *transaction) mergeReread(bucket *pb.BucketConfig, key keys.RangeKey, v *version, change *pb.Change) error {
	source, own := change.Version.Attributes, cmp.Or(v.details.Attributes, &pb.ObjectAttributes{})
	v.details.Attributes = own
	var changeTypes []pb.ChangeType
	// A retention that has ended must not raise the mode of an active one.
	retention, active := source.GetRetention(), getActiveRetention(v.details, t.now)
	if active != nil && retention != nil && retention.RetainUntilUs > t.now.wall {
		retention = combineRetentions(active, retention)
	} else if active != nil || retention.GetRetainUntilUs() < own.Retention.GetRetainUntilUs() {
		retention = own.Retention
	}
	if !retention.EqualVT(own.Retention) {
		if err := t.checkMaxRetention(bucket, source.Retention); err != nil {
			return err
		}
		t.replaceRetention(v.details, retention)
		changeTypes = append(changeTypes, pb.ChangeType_CHANGE_TYPE_RETENTION_SET)
	}
	if source.GetLegalHold() == pb.LegalHold_LEGAL_HOLD_ON && own.LegalHold != pb.LegalHold_LEGAL_HOLD_ON {
		own.LegalHold, changeTypes = pb.LegalHold_LEGAL_HOLD_ON, append(changeTypes, pb.ChangeType_CHANGE_TYPE_HOLD_SET)
	}
	if !v.details.HasClientTags && !slices.EqualFunc(own.Tags, source.GetTags(), (*pb.Attribute).EqualVT) {
		own.Tags, changeTypes = source.GetTags(), append(changeTypes, pb.ChangeType_CHANGE_TYPE_TAGS_SET)
	}
	if len(changeTypes) == 0 {
		return nil
	}
	if t.saveVersion(key, v); t.hasFeed() {
		h := t.getHead(key)
		for _, changeType := range changeTypes {
			t.storeChange(&h, describeChangeOf(changeType, &h, v), lowestRound)
		}
	}
	return nil
}
