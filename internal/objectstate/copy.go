package objectstate

import (
	"bytes"
	"cmp"
	"encoding/binary"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// A copy is the content of a version that a page of the inbox will add. That of a multipart version is an upload until it
// is sealed. Afterward its part records, like those of a version, keep its chunks referenced. The copy of an upload that is
// still open at the source has that upload's ID as its suffix, until a page claims it for a version.

// copyIDFlag is the highest bit of the upload ID of a copy. No sequence has it.
const copyIDFlag = 1 << 63

func isCopyID(uploadID []byte) bool { return len(uploadID) > 0 && uploadID[0] >= copyIDFlag>>56 }

// getCopy returns nil if the version has no copy.
func (r *reader) getCopy(key keys.RangeKey, suffix []byte) *pb.CopyRecord {
	value, found := r.getRecord(keys.ColumnCopy, key, suffix)
	if !found {
		return nil
	}
	record := &pb.CopyRecord{}
	r.decodeMessage(record, value)
	if r.checkDecoded(len(record.ContentId) == object.IDSize, "copy", value); r.err != nil {
		return nil
	}
	return record
}

// claimCopy keeps the copy of a version, if it has one, until page is finished.
func (t *transaction) claimCopy(key keys.RangeKey, suffix []byte, page uint64) *pb.CopyRecord {
	record := t.getCopy(key, suffix)
	if record != nil && record.Page < page {
		record.Page, record.ExpiryUptimeUs = page, 0
		t.setMessage(keys.ColumnCopy, key, suffix, record)
	}
	return record
}

// checkPagePending refuses the copies of a former puller, which no page would use.
func checkPagePending(bucket *pb.BucketConfig, page uint64) error {
	if page <= bucket.AppliedPage {
		return object.NewError(object.Conflict, "page %d does not follow the applied page %d", page, bucket.AppliedPage)
	}
	return checkRole(bucket.Link, pb.LinkRole_LINK_ROLE_SECONDARY)
}

// preparePage rejects a page that must block the link, and opens the copies of its multipart versions.
func (t *transaction) preparePage(bucket *pb.BucketConfig, slice *pb.PageSlice) (*pb.LinkResult, error) {
	changes, err := t.decodeSlice(slice)
	if err = cmp.Or(err, checkPagePending(bucket, slice.Page)); err != nil {
		return nil, err
	}
	// An import can replace a version by another one with its ID.
	result, removed := &pb.LinkResult{}, map[versionName]bool{}
	for _, change := range changes {
		state, err := t.prepareChange(bucket, slice, change, removed)
		if err != nil {
			return result, err
		}
		if isImporting(bucket) && removesVersion(change.Change) {
			t.noteImportedRemoval(removed, change)
		}
		result.CopyStates = append(result.CopyStates, state)
	}
	return result, nil
}

func (t *transaction) prepareChange(
	bucket *pb.BucketConfig, slice *pb.PageSlice, change incomingChange, removed map[versionName]bool,
) (*pb.CopyState, error) {
	if err := t.validateChange(bucket, change.Change); err != nil || change.Version == nil || removesVersion(change.Change) {
		return &pb.CopyState{}, err
	}
	source, existing := change.Version, t.findSourceVersion(change.rangeKey, change.Version.Id)
	if retention := source.Attributes.GetRetention(); existing == nil || !retention.EqualVT(existing.details.Attributes.GetRetention()) {
		if err := t.checkMaxRetention(bucket, retention); err != nil {
			return nil, err
		}
	}
	isTextTaken := func() bool {
		holder := t.findVersionWithText(change.rangeKey, source.Id)
		return holder != nil && !t.mayYieldNullID(holder) && !removed[versionName{string(change.Key), holder.sequence}]
	}
	switch {
	case !object.AddsVersion(change.Change):
		return &pb.CopyState{}, nil
	case existing != nil && !isSameVersion(existing, change.Change), existing == nil && isTextTaken():
		return nil, object.NewError(object.InvalidRequest, "this site has other content under that version ID")
	case existing != nil:
		// A pending removal must not take the content from under the page.
		t.limitDivergence(change.rangeKey, existing, divergenceLock)
		return &pb.CopyState{}, nil
	case source.IsDeleteMarker:
		return &pb.CopyState{}, nil
	}
	suffix := makeLinkSuffix(source.Id.Sequence, source.Id.Tag)
	record := t.getCopy(change.rangeKey, suffix)
	if record != nil {
		if err := t.dropStaleCopy(change.rangeKey, suffix, record, source, slice.Page); err != nil {
			return nil, err
		}
		record = t.claimCopy(change.rangeKey, suffix, slice.Page)
	}
	if record.GetIsSealed() {
		return &pb.CopyState{}, nil
	}
	if err := checkQuota(bucket); err != nil {
		return nil, err
	}
	state := &pb.CopyState{NeedsContent: true, UploadId: record.GetContentId(), IsResumed: record != nil}
	if record != nil || source.PartCount == 0 {
		return state, nil
	}
	if prefetched := t.getCopy(change.rangeKey, source.ContentId); isPrefetched(prefetched) {
		t.deleteRecord(keys.ColumnCopy, change.rangeKey, source.ContentId)
		state.UploadId, state.IsResumed = prefetched.ContentId, true
	} else {
		state.UploadId = t.createCopyUpload(change.rangeKey, slice.Nonce)
	}
	if record = (&pb.CopyRecord{ContentId: state.UploadId, Page: slice.Page}); isImporting(bucket) {
		listed := &pb.Version{Size: source.Size, Etag: source.Etag, LastModifiedUs: source.LastModifiedUs}
		record.ImportedVersion = t.appendMessage(nil, listed, listed.SizeVT())
	}
	t.setMessage(keys.ColumnCopy, change.rangeKey, suffix, record)
	return state, nil
}

func (t *transaction) createCopyUpload(key keys.RangeKey, nonce uint64) (uploadID []byte) {
	uploadID = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, copyIDFlag|t.allocateSequence()), nonce)
	t.setMessage(keys.ColumnUpload, key, uploadID, &pb.UploadRecord{
		InitiatedAtUs: t.now.latestWall, InitiatedUptimeUs: t.now.latestUptime, HasPackedParts: true,
	})
	t.countUpload(key, identifier(uploadID), 1, 0)
	return uploadID
}

// isPrefetched reports whether record, which may be nil, is a copy that no page has claimed.
func isPrefetched(record *pb.CopyRecord) bool { return record != nil && record.Page == 0 }

func (t *transaction) openPrefetch(bucket *pb.BucketConfig, request *pb.OpenPrefetch) (uploadID []byte, _ error) {
	if err := cmp.Or(checkRole(bucket.Link, pb.LinkRole_LINK_ROLE_SECONDARY), checkQuota(bucket)); err != nil {
		return nil, err
	}
	record := t.getCopy(t.key, request.ContentId)
	if _, objectKey, _ := t.key.ParseObjectKey(); len(request.ContentId) != object.IDSize || record != nil && !isPrefetched(record) ||
		len(objectKey) == 0 || len(objectKey) > object.MaxKeySize {
		return nil, object.NewError(object.InvalidArgument, "%.64x is not the ID of an upload of key %.64q", request.ContentId, objectKey)
	}
	if record == nil {
		record = &pb.CopyRecord{ContentId: t.createCopyUpload(t.key, request.Nonce)}
	}
	record.ExpiryUptimeUs = t.now.latestUptime + request.LeaseUs
	t.setMessage(keys.ColumnCopy, t.key, request.ContentId, record)
	return record.ContentId, nil
}

// putCopy stores the content of a PutObject as a sealed copy.
func (t *transaction) putCopy(target *pb.CopyTarget, part *pb.Part) *pb.Outcome {
	writeID := object.WriteID(part.WriteId)
	if outcome, found := t.findPutOutcome(writeID); found {
		return outcome
	}
	suffix := makeLinkSuffix(target.Sequence, target.Tag)
	record := t.getCopy(t.key, suffix)
	if record != nil && len(target.ImportedVersion) == 0 { // That of an import may be stale, which its page number shows.
		record = t.claimCopy(t.key, suffix, target.Page)
	}
	if record != nil && identifier(record.ContentId) == writeID {
		return nil
	}
	if err := t.checkFloor(writeID); err != nil {
		return makeRejection(err)
	}
	bucket, err := t.getReplicaBucket()
	if err == nil {
		err = cmp.Or(checkPagePending(bucket, target.Page), checkQuota(bucket))
	}
	var imported *pb.Version
	if err == nil {
		imported, err = t.checkImportTarget(bucket, target, record)
	}
	if err != nil || record != nil && t.claimCopy(t.key, suffix, target.Page) != nil {
		outcome := makeRejection(err)
		t.discardWrite(writeID, t.appendPart(nil, part, 0), outcome)
		return outcome
	}
	t.savePutPart(part, target.Sequence)
	t.setMessage(keys.ColumnCopy, t.key, suffix, &pb.CopyRecord{
		ContentId: part.WriteId, Page: target.Page, IsSealed: true, Size: part.Size,
		ImportedVersion: target.ImportedVersion, HasUniqueEtag: imported != nil && !bytes.Equal(imported.Etag.Digest, part.Md5),
	})
	return nil
}

func (t *transaction) sealCopy(bucket *pb.BucketConfig, request *pb.SealCopy) error {
	suffix := makeLinkSuffix(request.Target.GetSequence(), request.Target.GetTag())
	imported, err := t.checkImportTarget(bucket, request.Target, t.getCopy(t.key, suffix))
	if err != nil {
		return err
	}
	record := t.claimCopy(t.key, suffix, request.Target.GetPage())
	if record.GetIsSealed() || t.findSourceVersion(t.key, &pb.VersionID{Sequence: request.Target.GetSequence(), Tag: request.Target.GetTag()}) != nil {
		return nil
	}
	upload := t.getOwnUpload(record.GetContentId())
	if upload == nil {
		return makeNoSuchUpload()
	}
	complete := &pb.CompleteUpload{UploadId: record.ContentId, EtagDigest: request.EtagDigest, ExpectedSize: &request.Size}
	for _, number := range request.PartNumbers {
		complete.Parts = append(complete.Parts, &pb.PartRun{First: number, Count: 1})
	}
	if imported != nil {
		if err := t.verifyImportedParts(complete, imported, request.ArePartsReadTwice); err != nil {
			return err
		}
		record.ImportedVersion, record.HasUniqueEtag = request.Target.ImportedVersion, !bytes.Equal(imported.Etag.Digest, complete.EtagDigest)
	}
	partCount, err := countParts(complete.Parts)
	if err != nil {
		return err
	}
	parts, err := t.assembleParts(complete, partCount, upload.Details)
	if err != nil {
		return err
	}
	t.sealUpload(identifier(record.ContentId), upload, parts, request.Target.Sequence)
	record.IsSealed, record.Size, record.PartCount = true, parts.size, partCount
	t.setMessage(keys.ColumnCopy, t.key, suffix, record)
	return nil
}

// dropCopy turns a copy into garbage.
func (t *transaction) dropCopy(key keys.RangeKey, suffix []byte, record *pb.CopyRecord) {
	contentID := identifier(record.ContentId)
	if t.deleteRecord(keys.ColumnCopy, key, suffix); !record.IsSealed {
		_ = t.abortUpload(key, record.ContentId) // A copy that is not sealed has an open upload.
		return
	}
	if record.PartCount == 0 {
		t.addFence(key, contentID, makeRejection(object.NewError(object.Conflict, "the copy has been dropped")))
	}
	t.addGarbage(key, contentID, nil)
}

func (t *transaction) dropCopies(link *pb.Link, request *pb.DropCopies) {
	t.visitOwnVersions(request.Versions, func(key keys.RangeKey, version *pb.VersionKey) {
		suffix := makeLinkSuffix(version.Sequence, version.Tag)
		record := t.getCopy(key, suffix)
		isLeased := link.Role == pb.LinkRole_LINK_ROLE_SECONDARY && record.GetExpiryUptimeUs() > t.now.uptime
		if record != nil && record.Page <= request.FinishedPage && !isLeased {
			t.dropCopy(key, suffix, record)
		}
	})
}
