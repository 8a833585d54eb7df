package objectstate

import (
	"bytes"
	"cmp"
	"encoding/binary"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// An imported version keeps the ID that its source gave it, and an alias record maps that foreign ID to its sequence. A
// foreign ID can have the form of a local one. A selector is tried as a local ID first, which is unambiguous: insertVersion
// adds no version whose text is taken, and the tag of a client's write is random. A displaced version has an alias too.

// detailsForeignIDField is the field number of VersionDetails.foreign_id.
const detailsForeignIDField = 743

// addAlias gives v, a new version that the caller saves, its foreign ID, which may be empty.
func (t *transaction) addAlias(key keys.RangeKey, v *version, foreignID []byte) {
	if len(foreignID) == 0 {
		return
	}
	if v.details == nil {
		v.details = &pb.VersionDetails{}
	}
	v.details.ForeignId = foreignID
	t.setRecord(keys.ColumnAlias, key, foreignID, binary.AppendUvarint(nil, v.sequence))
}

// getAliasedSequence returns 0 if no version of key has foreignID.
func (r *reader) getAliasedSequence(key keys.RangeKey, foreignID []byte) uint64 {
	value, found := r.getRecord(keys.ColumnAlias, key, foreignID)
	sequence, _ := binary.Uvarint(value)
	r.checkDecoded(!found || sequence != 0, "alias", value)
	return sequence
}

// findAliasedVersion returns the imported version with the text of a selector, or nil. It fails if the bucket can have no such text.
func (r *reader) findAliasedVersion(key keys.RangeKey, id *pb.VersionID) (*version, error) {
	if id.IsNull {
		return nil, nil
	}
	switch bucket := r.readBucket(key); {
	case id.Sequence == 0 && !bucket.GetHasForeignIds():
		return nil, object.NewMalformedIDError(string(id.ForeignId))
	case mayHaveAliases(bucket):
		return r.getVersion(key, r.getAliasedSequence(key, []byte(object.FormatVersionID(id)))), nil
	}
	return nil, nil
}

// findVersionWithText returns the version that a client selects with the text of id, or nil. key is in the command's bucket,
// and has no version with the sequence of id.
func (t *transaction) findVersionWithText(key keys.RangeKey, id *pb.VersionID) *version {
	if id.IsNull {
		return t.getVersion(key, t.getHead(key).nullSequence)
	}
	if !t.getBucket().GetHasForeignIds() && !t.mayMoveVersions() {
		return nil
	}
	// The local form of a foreign ID selects its version too, and would hide a displaced one.
	if len(id.ForeignId) > 0 && t.mayMoveVersions() {
		if hidden := t.getVersion(key, t.getAliasedSequence(key, object.AppendVersionID(nil, id.Sequence, id.Tag, false))); hidden != nil {
			return hidden
		}
	}
	text := object.FormatVersionID(id)
	sequence, tag := object.ParseLocalID(text)
	if v := t.getVersion(key, sequence); v != nil && !v.isNull && v.tag == tag {
		return v
	}
	return t.getVersion(key, t.getAliasedSequence(key, []byte(text)))
}

// findMarkerSequence returns the position of a version-id-marker among the versions of h, or 0 for the plain null marker.
func (l *lister) findMarkerSequence(h *head, marker *pb.VersionID) (uint64, error) {
	switch {
	case len(marker.ForeignId) == 0, !l.mayHaveAliases && marker.Sequence != 0:
		return marker.Sequence, nil
	case !l.hasForeignIDs && marker.Sequence != 0:
		return cmp.Or(l.getAliasedSequence(h.key, marker.ForeignId), marker.Sequence), nil
	case !l.hasForeignIDs:
		return 0, object.NewMalformedIDError(string(marker.ForeignId))
	case h.current.sequence == 0:
		return 0, nil
	}
	if sequence := l.getAliasedSequence(h.key, marker.ForeignId); sequence != 0 {
		return sequence, nil
	}
	if sequence := l.findRemovedForeignSequence(h.key, marker.ForeignId); sequence != 0 {
		return sequence, nil
	}
	// All versions of epoch 0 are imported.
	if epoch, _ := object.SplitVersionSequence(marker.Sequence); epoch > 0 {
		return marker.Sequence, nil
	}
	return 0, object.NewError(object.InvalidArgument,
		"version-id-marker %.64q names no version of the key; continue with the NextVersionIdMarker of the previous page", marker.ForeignId)
}

// findRemovedForeignSequence returns the sequence in the newest trace with foreignID, or 0.
func (r *reader) findRemovedForeignSequence(key keys.RangeKey, foreignID []byte) uint64 {
	lower, upper := getKeyBounds(keys.ColumnTrace, key)
	scannedCount := 0
	for recordKey, value := range r.scanRecords(lower, upper) {
		var trace pb.VersionTrace
		if r.decodeMessage(&trace, value); bytes.Equal(trace.ForeignId, foreignID) {
			return ^binary.BigEndian.Uint64(recordKey[len(lower):])
		}
		if scannedCount++; scannedCount == maxNullSearchCount {
			break
		}
	}
	return 0
}
