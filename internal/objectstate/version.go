package objectstate

import (
	"cmp"
	"errors"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/packed"
	"github.com/rangestore/rangestore/internal/pb"
)

var headColumns = [...]keys.Column{keys.ColumnLive, keys.ColumnETag}

func (r *reader) getHead(key keys.RangeKey) head {
	h := head{key: key}
	for _, column := range headColumns {
		if value, found := r.getRecord(column, key, nil); found {
			d := packed.Decoder{Data: value}
			readHead(&d, &h)
			r.checkDecoded(!d.IsMalformed, "head", value)
			h.column = column
			break
		}
		// The range state of a View may be older than its records.
		if r.batch != nil && !r.state.HasNonliveHeads {
			break
		}
	}
	return h
}

func (t *transaction) saveHead(h *head) {
	var column keys.Column
	if h.hasObject() {
		column = keys.ColumnLive
	} else if h.current.sequence != 0 || h.hasConsumedETags || h.removedDate != 0 {
		column, t.state.HasNonliveHeads = keys.ColumnETag, true
	}
	if column == keys.ColumnLive && h.column != column {
		t.countObject(h.key, 1)
	} else if h.column == keys.ColumnLive && h.column != column {
		t.countObject(h.key, -1)
	}
	if h.column != 0 && h.column != column {
		t.deleteRecord(h.column, h.key, nil)
	}
	if h.column = column; column != 0 {
		t.writeBuffer = appendHead(t.writeBuffer[:0], h)
		t.setRecord(column, h.key, nil, t.writeBuffer)
	}
}

// decodeVersionFields decodes all but the details, and returns their encoding.
func (r *reader) decodeVersionFields(v *version, suffix, value []byte) (encodedDetails []byte) {
	d := packed.Decoder{Data: value}
	readVersionFields(&d, v, suffix)
	r.checkDecoded(!d.IsMalformed, "version", value)
	return d.Data
}

func (r *reader) decodeVersion(suffix, value []byte) *version {
	v, details := &version{}, &pb.VersionDetails{}
	r.decodeMessage(details, r.decodeVersionFields(v, suffix, value))
	v.details = details
	return v
}

// getVersion returns nil if the key has no version with the sequence.
func (r *reader) getVersion(key keys.RangeKey, sequence uint64) *version {
	if sequence == 0 {
		return nil
	}
	suffix := makeVersionSuffix(sequence)
	value, found := r.getRecord(keys.ColumnVersion, key, suffix[:])
	if !found {
		return nil
	}
	return r.decodeVersion(suffix[:], value)
}

func selectsCurrent(id *pb.VersionID) bool {
	return id == nil || id.Sequence == 0 && !id.IsNull && len(id.ForeignId) == 0
}

func (r *reader) findCurrentVersion(h head) (*version, error) {
	if v := r.getVersion(h.key, h.current.sequence); v != nil {
		return v, nil
	}
	return nil, object.NewError(object.NoSuchKey, "the key does not exist")
}

// findReadVersion is findVersion with the ETag that a read reports, which for the current version is that of the head.
// The result must not be saved.
func (r *reader) findReadVersion(key keys.RangeKey, id *pb.VersionID) (*version, error) {
	if !selectsCurrent(id) {
		return r.findVersion(key, id)
	}
	h := r.getHead(key)
	v, err := r.findCurrentVersion(h)
	if err == nil {
		v.etag, v.promotedAt = h.current.etag, h.removedDate
	}
	return v, err
}

// findVersion returns the version that id selects, which may be a delete marker.
func (r *reader) findVersion(key keys.RangeKey, id *pb.VersionID) (*version, error) {
	if selectsCurrent(id) {
		return r.findCurrentVersion(r.getHead(key))
	}
	sequence := id.Sequence
	if sequence == 0 && id.IsNull {
		sequence = r.getHead(key).nullSequence
	}
	if v := r.getVersion(key, sequence); v != nil && v.isNull == id.IsNull && v.tag == id.Tag {
		return v, nil
	}
	if v, err := r.findAliasedVersion(key, id); v != nil || err != nil {
		return v, err
	}
	return nil, object.NewError(object.NoSuchVersion, "the version does not exist")
}

func (t *transaction) saveVersion(key keys.RangeKey, v *version) {
	suffix := makeVersionSuffix(v.sequence)
	t.writeBuffer = t.appendMessage(appendVersionFields(t.writeBuffer[:0], v), v.details, v.details.SizeVT())
	t.setRecord(keys.ColumnVersion, key, suffix[:], t.writeBuffer)
}

// addVersion makes v the current version, in place of the null version unless versioning is enabled.
// It sets the sequence, the tag and the times of v.
func (t *transaction) addVersion(bucket *pb.BucketConfig, h *head, v *version, consumesETag bool) error {
	t.dateVersion(h, v)
	if v.isNull = bucket.Versioning != pb.Versioning_VERSIONING_ENABLED; v.isNull {
		if replaced := t.getVersion(h.key, h.nullSequence); replaced != nil {
			if err := t.removeVersion(h, replaced, false); err != nil {
				return err
			}
			t.shareLegacyDate(h.key, replaced)
			v.replacesObject = !replaced.isDeleteMarker && !t.predatesVersion3()
		}
	}
	if consumesETag {
		t.consumeETag(h)
	}
	t.shareDate(h, v)
	v.sequence, v.tag = t.allocateVersionSequence(bucket.Link), t.command.VersionTag
	if v.isNull {
		v.tag = 0
	}
	v.createdUptime = roundUpToMillisecond(t.now.latestUptime)
	t.replaceConsumedETag(h, v)
	t.saveVersion(h.key, v)
	t.countVersion(h.key, v, 1)
	t.setCurrentVersion(h, v)
	if h.removedDate = 0; v.isNull {
		h.nullSequence = v.sequence
	}
	t.saveHead(h)
	t.recordChange(pb.ChangeType_CHANGE_TYPE_CREATED, h, v)
	return nil
}

func (t *transaction) checkRemovable(v *version, bypassGovernance bool) error {
	return cmp.Or(checkUnlocked(v.details, t.now, bypassGovernance), t.checkDeletionHold(v), t.checkRereadHold(v))
}

// removeVersion deletes the record of v and turns its content into garbage, unless v is locked. No
// other function deletes a version. The caller sets the new current version and saves h.
func (t *transaction) removeVersion(h *head, v *version, bypassGovernance bool) error {
	if err := t.checkRemovable(v, bypassGovernance); err != nil {
		return err
	}
	suffix := makeVersionSuffix(v.sequence)
	t.deleteRecord(keys.ColumnVersion, h.key, suffix[:])
	if foreignID := v.details.GetForeignId(); len(foreignID) > 0 {
		t.deleteRecord(keys.ColumnAlias, h.key, foreignID)
	}
	t.countVersion(h.key, v, -1)
	t.addTrace(h.key, v)
	if v.isNull {
		h.nullSequence = 0
	}
	if !v.isDeleteMarker {
		t.discardVersionContent(h.key, v)
	}
	return nil
}

// deleteVersion removes v. If v was current, the next older version becomes current.
func (t *transaction) deleteVersion(h *head, v *version, bypassGovernance, consumesETag bool) error {
	if err := t.removeVersion(h, v, bypassGovernance); err != nil {
		return err
	}
	var promoted promotion
	isCurrent := v.sequence == h.current.sequence
	if isCurrent {
		// For a noncurrent version, the seek would cross the tombstones of all older deleted ones.
		t.shareLegacyDate(h.key, v)
		if consumesETag {
			t.consumeETag(h)
		}
		if promoted = t.promoteOlderVersion(h); t.usesCommitTime() {
			t.recordRemovedDate(h, v)
		} else if !t.predatesVersion3() && t.isDateAhead(v.lastModified, func() int64 { return v.createdUptime }) {
			h.removedDate = max(h.removedDate, v.lastModified)
		}
	}
	if isCurrent || v.isNull {
		t.saveHead(h)
	}
	t.recordRemoval(h, v, promoted)
	return nil
}

// promotion is the older version that has become current, with the ETag of the head. The zero value means none.
type promotion struct {
	version *version
	// hasNewRecord means that the record of version has got that ETag.
	hasNewRecord bool
}

func (t *transaction) promoteOlderVersion(h *head) promotion {
	var older *version
	// Without versioning a key has one version, so its usual delete needs no iterator.
	if !h.current.isNull || t.getBucket().GetVersioning() != pb.Versioning_VERSIONING_NEVER_ENABLED {
		older = t.findVersionUpTo(h.key, h.current.sequence-1)
	}
	if older == nil {
		t.setCurrentVersion(h, &version{})
		return promotion{}
	}
	// A locked version keeps its own ETag, and only the head gets the unique one. So does one whose lock may not have arrived.
	hasNewRecord := t.replaceConsumedETag(h, older) && (t.predatesVersion4() || checkUnlocked(older.details, t.now, false) == nil) &&
		!awaitsReread(t.getBucket(), older)
	if hasNewRecord {
		t.saveVersion(h.key, older)
	}
	t.setCurrentVersion(h, older)
	return promotion{older, hasNewRecord}
}

func (t *transaction) setCurrentVersion(h *head, v *version) {
	if h.current, h.listedDetails = v.summary, 0; !t.predatesVersion3() {
		h.listedDetails = getListedDetails(v.details)
	}
}

// deleteCurrent is a delete without a version ID. It returns the added marker, the removed version or nil.
func (t *transaction) deleteCurrent(bucket *pb.BucketConfig, h *head, consumesETag bool) (*version, error) {
	if bucket.Versioning != pb.Versioning_VERSIONING_NEVER_ENABLED {
		marker := &version{summary: summary{isDeleteMarker: true}}
		return marker, t.addVersion(bucket, h, marker, consumesETag)
	}
	v := t.getVersion(h.key, h.current.sequence)
	if v == nil {
		return nil, nil
	}
	return v, t.deleteVersion(h, v, false, consumesETag)
}

// wouldReplaceObject reports whether a delete marker would take the place of a null version with content.
func (t *transaction) wouldReplaceObject(bucket *pb.BucketConfig, h *head) bool {
	if bucket.Versioning != pb.Versioning_VERSIONING_SUSPENDED {
		return false
	}
	replaced := t.getVersion(h.key, h.nullSequence)
	return replaced != nil && !replaced.isDeleteMarker
}

// deleteObject tests the precondition against the named version, or without one against the current.
func (t *transaction) deleteObject(bucket *pb.BucketConfig, request *pb.DeleteObject) (*pb.Outcome, error) {
	h := t.getHead(t.key)
	target := h.current
	var v *version
	if !selectsCurrent(request.Version) {
		// Deleting a version that does not exist succeeds.
		var err error
		if v, err = t.findVersion(t.key, request.Version); errors.Is(err, object.InvalidArgument) {
			return nil, err
		} else if v == nil {
			target = summary{}
		} else if v.sequence != h.current.sequence {
			target = v.summary
		}
	}
	consumesETag, err := evaluatePrecondition(t.command.Precondition, &target)
	switch {
	case err != nil:
	case consumesETag && v != nil && !t.predatesVersion4() && t.isConsumed(&h, target.etag):
		err = object.NewError(object.PreconditionFailed, "another write has won against the ETag that If-Match names")
	case selectsCurrent(request.Version) && t.command.KeepsNullVersion && t.wouldReplaceObject(bucket, &h):
		err = object.NewError(object.AccessDenied,
			"versioning is suspended, so this deletion would remove the null version permanently, which needs the action delete-version")
	case selectsCurrent(request.Version):
		v, err = t.deleteCurrent(bucket, &h, consumesETag)
	case v != nil:
		err = t.deleteVersion(&h, v, request.BypassGovernance, consumesETag)
	}
	if err != nil || v == nil {
		return &pb.Outcome{}, err
	}
	return &pb.Outcome{Version: v.describeOutcome()}, nil
}

// updateVersion changes the details of a version in place. details.Attributes is not nil in update.
func (t *transaction) updateVersion(id *pb.VersionID, update func(details *pb.VersionDetails) error) (*pb.Outcome, error) {
	v, err := t.findVersion(t.key, id)
	switch {
	case err != nil:
		return nil, err
	case v.isDeleteMarker && selectsCurrent(id):
		return nil, object.NewError(object.NoSuchKey, "the current version is a delete marker")
	case v.isDeleteMarker:
		return nil, object.NewError(object.MethodNotAllowed, "the version is a delete marker")
	case v.details.Attributes == nil:
		v.details.Attributes = &pb.ObjectAttributes{}
	}
	if err := update(v.details); err != nil {
		return nil, err
	}
	if t.command.GetPutTags() != nil && awaitsReread(t.getBucket(), v) {
		v.details.HasClientTags = true
	}
	t.saveVersion(t.key, v)
	t.recordUpdate(v)
	return &pb.Outcome{Version: v.describeOutcome()}, nil
}

// findVersionUpTo returns the newest version whose sequence is at most maxSequence, or nil.
func (r *reader) findVersionUpTo(key keys.RangeKey, maxSequence uint64) *version {
	suffix := makeVersionSuffix(maxSequence)
	prefix, upper := getKeyBounds(keys.ColumnVersion, key)
	for recordKey, value := range r.scanRecords(append(prefix, suffix[:]...), upper) {
		return r.decodeVersion(recordKey[len(prefix):], value)
	}
	return nil
}
