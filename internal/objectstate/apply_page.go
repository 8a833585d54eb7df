package objectstate

import (
	"bytes"
	"cmp"
	"crypto/md5"
	"slices"
	"strconv"

	"github.com/rangestore/rangestore/internal/checksum"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// This file is the only path by which versions arrive from outside the cluster. It trusts nothing in a change.

// maxIncomingDateUs is the start of the year 10000.
const maxIncomingDateUs = 253402300800 * microsecondsPerSecond

// DigestOmittedVersion returns the entry of a version in pb.OmittedVersions.
func DigestOmittedVersion(objectKey []byte, sequence uint64) uint64 {
	return object.DigestVersionName(objectKey, strconv.FormatUint(sequence, 16))
}

type incomingChange struct {
	*pb.Change
	rangeKey keys.RangeKey
}

// decodeSlice returns the changes of the range's keys. It fails unless slice has all of them.
func (t *transaction) decodeSlice(slice *pb.PageSlice) (changes []incomingChange, _ error) {
	bucketID, _, _ := t.key.ParseObjectKey()
	span := t.getBucketSpan(bucketID)
	if bytes.Compare(slice.StartKey, span.Start) > 0 || bytes.Compare(slice.EndKey, span.End) < 0 {
		return nil, object.NewError(object.Conflict, "the page covers the keys from %s to %s, but the range has those from %s to %s",
			keys.RangeKey(slice.StartKey), keys.RangeKey(slice.EndKey), span.Start, span.End)
	}
	for _, encoded := range slice.Changes {
		change := &pb.Change{}
		if err := change.UnmarshalVT(encoded); err != nil {
			return nil, object.NewError(object.InvalidArgument, "decode a change of page %d: %v", slice.Page, err)
		}
		key := keys.MakeObjectKey(bucketID, change.Key)
		if !span.Contains(key) {
			break
		}
		changes = append(changes, incomingChange{change, key})
	}
	return changes, nil
}

func removesVersion(change *pb.Change) bool {
	return change.Type == pb.ChangeType_CHANGE_TYPE_REMOVED || change.Type == pb.ChangeType_CHANGE_TYPE_ABSENT
}

func isValidETag(value *pb.ETag) bool {
	return len(value.GetDigest()) == md5.Size && value.PartCount <= object.MaxPartCount
}

func decodeETag(value *pb.ETag) etag { return etag{[md5.Size]byte(value.Digest), value.PartCount} }

// validateChange checks what the records rely on.
func (t *transaction) validateChange(bucket *pb.BucketConfig, change *pb.Change) error {
	isValid := len(change.Key) > 0 && len(change.Key) <= object.MaxKeySize && change.Type != pb.ChangeType_CHANGE_TYPE_GAP &&
		(change.CurrentEtag == nil || isValidETag(change.CurrentEtag)) &&
		(change.Version == nil) == (change.Type == pb.ChangeType_CHANGE_TYPE_CONSUMED_ETAGS)
	for _, consumed := range change.ConsumedEtags {
		isValid = isValid && isValidETag(consumed)
	}
	if id := change.Version.GetId(); len(id.GetForeignId()) > 0 {
		isValid = isValid && (bucket.HasForeignIds || t.isDisplacedID(id)) && id.Tag != 0 && object.IsForeignID(string(id.ForeignId))
	}
	if !isValid || change.Version != nil && !isValidVersion(change.Version) {
		return object.NewError(object.InvalidRequest, "the change of type %s is malformed", change.Type)
	}
	if epoch, _ := object.SplitVersionSequence(change.Version.GetId().GetSequence()); epoch > bucket.Link.Epoch {
		return object.NewError(object.InvalidRequest, "it is of epoch %d, but the link has epoch %d", epoch, bucket.Link.Epoch)
	}
	return nil
}

func isValidVersion(source *pb.Version) bool {
	if source.Id.GetSequence() == 0 || source.Id.IsNull && source.Id.Tag != 0 ||
		source.LastModifiedUs < 0 || source.LastModifiedUs >= maxIncomingDateUs {
		return false
	}
	if source.IsDeleteMarker {
		return source.Attributes == nil
	}
	return isValidContent(source)
}

func isValidContent(source *pb.Version) bool {
	retention, algorithm := source.Attributes.GetRetention(), source.Checksum.GetAlgorithm()
	return isValidETag(source.Etag) && source.Size >= 0 && source.PartCount <= object.MaxPartCount &&
		checksum.IsKnown(algorithm) && len(source.Checksum.GetValue()) == checksum.GetSize(algorithm) &&
		(retention == nil || retention.Mode != pb.RetentionMode_RETENTION_MODE_NONE &&
			retention.RetainUntilUs > 0 && retention.RetainUntilUs < maxIncomingDateUs)
}

func hasVersionID(v *version, id *pb.VersionID) bool {
	return v.tag == id.Tag && v.isNull == id.IsNull && bytes.Equal(v.details.GetForeignId(), id.ForeignId)
}

// isOtherVersion reports whether v, a result of findSourceVersion, only holds the sequence of id.
func isOtherVersion(v *version, id *pb.VersionID) bool {
	return v.sequence == id.Sequence && !hasVersionID(v, id)
}

// isSameVersion reports whether a change that adds a version can describe v, a result of findSourceVersion.
// Either site may have replaced its ETag.
func isSameVersion(v *version, change *pb.Change) bool {
	source := change.Version
	if isOtherVersion(v, source.Id) || v.isDeleteMarker != source.IsDeleteMarker {
		return false
	}
	return v.isDeleteMarker || v.size == source.Size && v.partCount == source.PartCount &&
		(v.hasUniqueETag || change.HasUniqueEtag || v.etag == decodeETag(source.Etag))
}

// applyPage applies a page once, and never after a later one. It skips what preparePage would reject, a version without
// a sealed copy, and the changes of absent versions.
func (t *transaction) applyPage(bucket *pb.BucketConfig, slice *pb.PageSlice) (*pb.LinkResult, error) {
	changes, err := t.decodeSlice(slice)
	if err != nil || slice.Page <= bucket.AppliedPage {
		return &pb.LinkResult{HasDiverged: true}, err
	}
	// A range with versions has a sequence above 0.
	sequence := t.allocateSequence()
	result := &pb.LinkResult{}
	for index, change := range changes {
		if omitted := slice.OmittedVersions; omitted != nil && !t.hasLostCopy(change, omitted) {
			bucket.AppliedChangeCount++
		} else if omitted != nil && hasPeerInbox(bucket.Link) {
			bucket.UnconfirmedSequence = sequence
		}
		if t.validateChange(bucket, change.Change) == nil && !t.lacksReplacement(bucket, changes[index:]) {
			if t.version >= clusterversion.Version6 && !isImporting(bucket) {
				t.now.sourceCommit, t.now.sourceUncertainty = change.TimeUs, change.TimeUncertaintyUs
			}
			isDiverged := t.applyChange(change, slice)
			result.HasDiverged = result.HasDiverged || isDiverged
		}
	}
	bucket.AppliedPage = slice.Page
	t.saveCachedBucket(bucket)
	return result, nil
}

// hasLostCopy reports whether change adds a version whose content was fetched, but is not here.
func (t *transaction) hasLostCopy(change incomingChange, omitted *pb.OmittedVersions) bool {
	id := change.Version.GetId()
	if !object.HasContent(change.Change) || t.getCopy(change.rangeKey, makeLinkSuffix(id.GetSequence(), id.GetTag())).GetIsSealed() ||
		t.findSourceVersion(change.rangeKey, id) != nil {
		return false
	}
	_, isOmitted := slices.BinarySearch(omitted.Digests, DigestOmittedVersion(change.Key, id.GetSequence()))
	return !isOmitted
}

func (t *transaction) applyChange(change incomingChange, slice *pb.PageSlice) (isDiverged bool) {
	h := t.getHead(change.rangeKey)
	source := change.Version
	v := t.findSourceVersion(h.key, source.GetId())
	hasDisplaced := false
	if v != nil && v.sequence != source.Id.Sequence && !removesVersion(change.Change) {
		hasDisplaced = t.freeSequence(&h, source.Id.Sequence)
		t.moveVersion(&h, v, source.Id.Sequence, source.Id.ForeignId)
	}
	switch {
	case v == nil && object.AddsVersion(change.Change):
		isDiverged = t.insertVersion(&h, change)
	case v == nil && change.Type == pb.ChangeType_CHANGE_TYPE_REMOVED:
		t.traceOmittedVersion(h.key, source, change.TimeShiftUs)
	case v == nil || isOtherVersion(v, source.Id):
	case removesVersion(change.Change):
		if isDiverged = !t.applyRemoval(&h, v, change.Type, slice.DeleteDelayUs); isDiverged && change.Type == pb.ChangeType_CHANGE_TYPE_ABSENT {
			t.displaceOvertakenVersion(&h, v)
		}
	case v.isDeleteMarker || source.IsDeleteMarker:
		t.limitDivergence(h.key, v, divergenceNone)
	default:
		isDiverged = t.mergeVersion(&h, v, change.Change)
	}
	for _, consumed := range change.ConsumedEtags {
		t.setRecord(keys.ColumnETag, h.key, makeETagSuffix(decodeETag(consumed)), nil)
		h.hasConsumedETags = true
	}
	if t.version >= clusterversion.Version6 {
		t.markAbsentETags(&h, change.AbsentEtags)
	}
	currentID := change.CurrentId
	if change.IsLatest {
		currentID = source.GetId()
	}
	if change.CurrentEtag != nil && h.hasObject() && h.current.sequence == currentID.GetSequence() {
		h.current.etag, h.current.hasUniqueETag = decodeETag(change.CurrentEtag), true
	}
	t.saveReplicaHead(&h)
	return isDiverged || hasDisplaced
}

// saveReplicaHead replaces a consumed ETag only in the head, so that the record of the version stays equal to its source.
func (t *transaction) saveReplicaHead(h *head) {
	if current := (version{summary: h.current}); h.hasObject() && t.replaceConsumedETag(h, &current) {
		h.current = current.summary
	}
	t.saveHead(h)
}

// insertVersion adds a version at the position of its sequence. Its date counts as shared, because the dates that the
// source has retired are unknown here. It reports whether another version has become diverged.
func (t *transaction) insertVersion(h *head, change incomingChange) (isDiverged bool) {
	source := change.Version
	holder := t.findVersionWithText(h.key, source.Id)
	if holder != nil && !t.mayYieldNullID(holder) {
		return false
	}
	v := &version{
		summary: summary{
			sequence: source.Id.Sequence, isNull: source.Id.IsNull, isDeleteMarker: source.IsDeleteMarker,
			lastModified: roundDownToMillisecond(source.LastModifiedUs),
		},
		tag: source.Id.Tag, createdUptime: roundUpToMillisecond(t.now.latestUptime), commit: t.now.commit, dateUniqueness: dateShared,
	}
	if !v.isDeleteMarker {
		suffix := makeLinkSuffix(v.sequence, v.tag)
		record := t.getCopy(h.key, suffix)
		if !record.GetIsSealed() || record.Size != source.Size || record.PartCount != source.PartCount || !t.isCopyOf(record, source) {
			return false
		}
		described := cmp.Or(t.getImportedVersion(record), source)
		t.deleteRecord(keys.ColumnCopy, h.key, suffix)
		v.size, v.etag, v.hasUniqueETag = source.Size, decodeETag(source.Etag), change.HasUniqueEtag || record.HasUniqueEtag
		v.contentID, v.partCount = identifier(record.ContentId), record.PartCount
		v.details = &pb.VersionDetails{Attributes: described.Attributes, Checksum: described.Checksum, RequestedRetention: change.RequestedRetention}
		if retention := described.Attributes.GetRetention(); retention != nil {
			v.details.RetentionEndUptimeUs = computeRetentionEnd(retention.RetainUntilUs, t.now)
		}
	}
	if t.now.sourceCommit != 0 {
		v.details = cmp.Or(v.details, &pb.VersionDetails{})
		v.details.SourceCommitUs, v.details.SourceUncertaintyUs = t.now.sourceCommit, t.now.sourceUncertainty
	}
	if holder != nil {
		t.yieldNullID(h, holder)
	}
	isDiverged = t.freeSequence(h, v.sequence)
	t.displaceCurrentVersions(h, v)
	// A diverged record can have outlived an earlier copy of the version.
	if t.version >= clusterversion.Version6 {
		t.limitDivergence(h.key, v, divergenceNone)
	}
	t.addAlias(h.key, v, source.Id.ForeignId)
	t.saveVersion(h.key, v)
	if t.countVersion(h.key, v, 1); v.isNull {
		h.nullSequence = v.sequence
	}
	if v.sequence > h.current.sequence {
		t.setCurrentVersion(h, v)
		h.removedDate = 0
	}
	return isDiverged || holder != nil
}

// mergeVersion changes the ETag, the tags and the lock of v. It reports whether that lock stays stronger than the source's, or postpones the ETag.
func (t *transaction) mergeVersion(h *head, v *version, change *pb.Change) (isDiverged bool) {
	source := change.Version
	if v.details.Attributes == nil {
		v.details.Attributes = &pb.ObjectAttributes{}
	}
	pendingETag := t.mergeETag(h, v, change)
	if object.AddsVersion(change) || change.Type == pb.ChangeType_CHANGE_TYPE_TAGS_SET {
		v.details.Attributes.Tags = source.Attributes.GetTags()
	}
	isDiverged = t.mergeLock(v.details, change)
	// The change may have ended the lock.
	pendingETag = t.replaceETag(v, pendingETag)
	t.saveVersion(h.key, v)
	if isDiverged = isDiverged || pendingETag != nil; isDiverged {
		t.saveDivergence(h.key, v, divergenceLock, pendingETag)
	} else {
		t.limitDivergence(h.key, v, divergenceNone)
	}
	return isDiverged
}

// mergeETag gives v the ETag of its source, or returns that if the lock of v postpones it.
func (t *transaction) mergeETag(h *head, v *version, change *pb.Change) (pending *pb.PendingETag) {
	source := change.Version.Etag
	isUnique := change.HasUniqueEtag || change.Type == pb.ChangeType_CHANGE_TYPE_ETAG_REPLACED
	keepsPending := t.version >= clusterversion.Version6
	isScanned := keepsPending && change.Type == pb.ChangeType_CHANGE_TYPE_EXISTING
	// An adoption has a sequence, and no current ETag. The caller replaces the ETag of the head again if it is consumed.
	if (isUnique || isScanned && change.Sequence == 0 && !isImporting(t.getBucket())) && v.sequence == h.current.sequence {
		h.current.etag, h.current.hasUniqueETag = decodeETag(source), isUnique
	}
	switch {
	// In the second case the source has lost the deletion that replaced the ETag.
	case isUnique, isScanned && v.hasUniqueETag:
		pending = &pb.PendingETag{Digest: source.Digest, PartCount: source.PartCount, IsUnique: isUnique}
	case keepsPending && !isScanned:
		pending = t.getDivergence(h.key, v).PendingEtag
	}
	if pending = t.replaceETag(v, pending); !keepsPending {
		return nil
	}
	return pending
}

// combineRetentions returns the later date with the stricter mode. other may be nil.
func combineRetentions(active, other *pb.Retention) *pb.Retention {
	return &pb.Retention{Mode: max(active.Mode, other.GetMode()), RetainUntilUs: max(active.RetainUntilUs, other.GetRetainUntilUs())}
}

// mergeLock never weakens an active retention, and lifts a hold only for its release.
func (t *transaction) mergeLock(details *pb.VersionDetails, change *pb.Change) (isStronger bool) {
	own, source := details.Attributes, change.Version.Attributes
	retention := source.GetRetention()
	if active := getActiveRetention(details, t.now); active != nil && !isNoWeaker(retention, active) {
		retention, isStronger = combineRetentions(active, retention), true
	}
	if !retention.EqualVT(own.Retention) {
		t.replaceRetention(details, retention)
	}
	if !isStronger && (object.AddsVersion(change) || change.Type == pb.ChangeType_CHANGE_TYPE_RETENTION_SET) {
		details.RequestedRetention = change.RequestedRetention
	}
	if own.LegalHold != pb.LegalHold_LEGAL_HOLD_ON || change.Type == pb.ChangeType_CHANGE_TYPE_HOLD_RELEASED {
		own.LegalHold = source.GetLegalHold()
	}
	return isStronger || own.LegalHold != source.GetLegalHold()
}
