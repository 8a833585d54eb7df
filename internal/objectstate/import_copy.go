package objectstate

import (
	"bytes"
	"cmp"
	"crypto/md5"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// A change of an import has only what a listing shows. The headers, tags, lock and checksum arrive with the bytes, and wait
// in the record of the copy. That record also says of which listed version it is a copy: a null version has no tag, so its
// successor at the source can get the same sequence, and with it the same record key.

// isImporting reports whether the changes of a bucket that is a replica come from an import.
func isImporting(bucket *pb.BucketConfig) bool { return object.HasActiveImport(bucket.Link) }

// getImportedVersion returns nil unless record, which may be nil, belongs to an import.
func (r *reader) getImportedVersion(record *pb.CopyRecord) *pb.Version {
	if len(record.GetImportedVersion()) == 0 {
		return nil
	}
	imported := &pb.Version{}
	r.decodeMessage(imported, record.ImportedVersion)
	return imported
}

// isCopyOf reports whether record can hold the content of a version. Only that of an import can belong to another one.
func (r *reader) isCopyOf(record *pb.CopyRecord, source *pb.Version) bool {
	imported := r.getImportedVersion(record)
	return imported == nil || imported.Size == source.GetSize() && imported.LastModifiedUs == source.GetLastModifiedUs() &&
		imported.Etag.EqualVT(source.GetEtag())
}

// dropStaleCopy drops record, which may be nil, if an earlier page has left it for another version than source. It fails if
// such a copy belongs to page or to a later one.
func (t *transaction) dropStaleCopy(key keys.RangeKey, suffix []byte, record *pb.CopyRecord, source *pb.Version, page uint64) error {
	switch {
	case t.isCopyOf(record, source):
	case record.Page >= page:
		return object.NewError(object.Conflict, "page %d has a copy of another version at that sequence", record.Page)
	default:
		t.dropCopy(key, suffix, record)
	}
	return nil
}

// checkImportTarget returns the description in target, or nil for the copy of another site. It drops record if that is stale.
func (t *transaction) checkImportTarget(bucket *pb.BucketConfig, target *pb.CopyTarget, record *pb.CopyRecord) (*pb.Version, error) {
	if len(target.GetImportedVersion()) == 0 {
		return nil, nil
	}
	imported := &pb.Version{}
	if imported.UnmarshalVT(target.ImportedVersion) != nil || imported.IsDeleteMarker || !isValidContent(imported) {
		return nil, object.NewError(object.InvalidRequest, "the description of the imported version is malformed")
	}
	if err := cmp.Or(checkPagePending(bucket, target.Page), t.checkMaxRetention(bucket, imported.Attributes.GetRetention())); err != nil {
		return nil, err
	}
	return imported, t.dropStaleCopy(t.key, makeLinkSuffix(target.Sequence, target.Tag), record, imported, target.Page)
}

// verifyImportedParts completes the request that seals a copy, whose source lists no digests of parts. It fails with BadDigest
// unless the ETag or the checksum of imported verifies the stored parts, or they were read twice.
func (t *transaction) verifyImportedParts(request *pb.CompleteUpload, imported *pb.Version, areReadTwice bool) error {
	hasher := md5.New()
	t.openParts(t.key, identifier(request.UploadId)).scanParts(1, func(part *partRecord) bool {
		hasher.Write(part.md5)
		return true
	})
	request.Parts, request.EtagDigest = []*pb.PartRun{{First: 1, Count: imported.PartCount}}, hasher.Sum(nil)
	request.ExpectedSize, request.ExpectedChecksum = &imported.Size, imported.Checksum
	if imported.Checksum == nil && !areReadTwice && !bytes.Equal(request.EtagDigest, imported.Etag.Digest) {
		return object.NewError(object.BadDigest, "its parts have the ETag %s", object.AppendETag(nil, request.EtagDigest, imported.PartCount))
	}
	return nil
}

// versionName identifies a version among the changes of a page.
type versionName struct {
	key      string
	sequence uint64
}

// noteImportedRemoval adds the version that change removes to removed, unless applyPage would have to keep it.
func (t *transaction) noteImportedRemoval(removed map[versionName]bool, change incomingChange) {
	v := t.getVersion(change.rangeKey, change.Version.Id.Sequence)
	if change.Type == pb.ChangeType_CHANGE_TYPE_REMOVED && v != nil && hasVersionID(v, change.Version.Id) && t.checkRemovable(v, false) == nil {
		removed[versionName{string(change.Key), v.sequence}] = true
	}
}

// lacksReplacement reports whether the first of changes removes a version in favor of the second, which has the same ID and no
// sealed copy. The removed version then stays, so that a key which the source rewrites does not vanish here.
func (t *transaction) lacksReplacement(bucket *pb.BucketConfig, changes []incomingChange) bool {
	if !isImporting(bucket) || len(changes) < 2 || !object.IsReplacement(changes[0].Change, changes[1].Change) {
		return false
	}
	added := changes[1].Version
	record := t.getCopy(changes[1].rangeKey, makeLinkSuffix(added.Id.GetSequence(), added.Id.GetTag()))
	return !added.IsDeleteMarker && (!record.GetIsSealed() || !t.isCopyOf(record, added))
}
