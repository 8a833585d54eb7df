package objectstate

import (
	"bytes"
	"slices"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// A primary that was restored from older disks can give a new version the sequence of a lost one, or a lower one. Its secondary then
// displaces the lost version: that gets a sequence below all timed ones, and keeps the text of its ID as an alias.
// If the source has that version after all, it moves to the source's sequence again.

// The sequences of displaced versions lie between these, exclusively. Timed sequences have passed both in 2022.
const (
	displacedStartSequence = 1 << 37
	displacedEndSequence   = 1 << 38
)

// mayHaveAliases is true for a bucket with imported or displaced versions. bucket may be nil.
func mayHaveAliases(bucket *pb.BucketConfig) bool {
	return bucket.GetHasForeignIds() || bucket.GetLink() != nil
}

func (v *version) formatID() string {
	return object.FormatVersionID(&pb.VersionID{Sequence: v.sequence, IsNull: v.isNull, Tag: v.tag, ForeignId: v.details.GetForeignId()})
}

// mayMoveVersions depends on the format version, because a page that has been prepared under it must be applied under it too.
func (t *transaction) mayMoveVersions() bool {
	return t.state.FormatVersion >= clusterversion.Version6 && hasPeerInbox(t.getBucket().GetLink())
}

// isDisplacedID reports whether id has the alias of a version that its site has displaced.
func (t *transaction) isDisplacedID(id *pb.VersionID) bool {
	_, tag := object.ParseLocalID(string(id.ForeignId))
	return t.mayMoveVersions() && tag == id.Tag
}

// findDisplacedSequence returns the sequence to which v would be displaced, or 0 if it must stay. A lost write of a primary always has a tag.
func (t *transaction) findDisplacedSequence(key keys.RangeKey, v *version) uint64 {
	if v.tag == 0 || v.sequence <= displacedStartSequence || !t.mayMoveVersions() {
		return 0
	}
	sequence := uint64(displacedStartSequence + 1)
	if last := t.findVersionUpTo(key, displacedEndSequence-1); last != nil {
		sequence = max(sequence, last.sequence+1)
	}
	if sequence == displacedEndSequence {
		return 0
	}
	return sequence
}

// findSourceVersion returns the version that id names at the source, or one that holds its sequence and cannot be displaced, or nil.
// Only in the first case can the result have another sequence. id may be nil.
func (t *transaction) findSourceVersion(key keys.RangeKey, id *pb.VersionID) *version {
	v := t.getVersion(key, id.GetSequence())
	if id.GetTag() == 0 || !t.mayMoveVersions() || v != nil && (v.tag == id.Tag || t.findDisplacedSequence(key, v) == 0) {
		return v
	}
	if holder := t.findVersionWithText(key, id); holder != nil && holder.tag == id.Tag && holder.formatID() == object.FormatVersionID(id) {
		return holder
	}
	return nil
}

// freeSequence displaces the version that holds the sequence of another one, for which findSourceVersion has not returned it. The caller saves h.
func (t *transaction) freeSequence(h *head, sequence uint64) (isDiverged bool) {
	holder := t.getVersion(h.key, sequence)
	if holder == nil || t.applyRemoval(h, holder, pb.ChangeType_CHANGE_TYPE_ABSENT, 0) {
		return false
	}
	t.displaceVersion(h, holder, displacedEndSequence)
	return true
}

// displaceVersion does nothing unless that puts v below endSequence. The caller saves h.
func (t *transaction) displaceVersion(h *head, v *version, endSequence uint64) {
	if sequence := t.findDisplacedSequence(h.key, v); sequence != 0 && sequence < endSequence {
		t.moveVersion(h, v, sequence, []byte(v.formatID()))
	}
}

// mayBeLaterWrite is false if lower, which has arrived after v, is known to have been written before it. The times of the source
// prove nothing, because its clocks can be behind after a restore.
func (t *transaction) mayBeLaterWrite(key keys.RangeKey, lower, v *version) bool {
	// v is a write of this site, and the later ones of its peer have a higher epoch.
	if v.details.GetSourceCommitUs() == 0 {
		return false
	}
	// The source has lost its removal of lower.
	suffix := makeVersionSuffix(lower.sequence)
	return !slices.ContainsFunc(t.listUnexpiredTraces(key, suffix[:]), func(trace *pb.VersionTrace) bool { return trace.Tag == lower.tag })
}

// precedesLastScan reports whether v had arrived when the last scan ended. It is false if the time has stepped back before that end.
func (t *transaction) precedesLastScan(v *version) bool {
	scanEnd := t.getBucket().Link.HistoryStartUs
	return v.getCommitWall() <= scanEnd && scanEnd <= t.now.latestWall
}

// displaceCurrentVersions precedes the insertion of added. It displaces the newest versions, as far as the source lacks them.
func (t *transaction) displaceCurrentVersions(h *head, added *version) {
	sequence := added.sequence
	if h.current.sequence < sequence || sequence < displacedEndSequence || !t.mayMoveVersions() {
		return
	}
	var lost []*version
	v := t.getVersion(h.key, h.current.sequence)
	for v != nil && v.sequence > sequence && v.tag != 0 && t.getDivergence(h.key, v).Reason >= divergenceAbsent && t.mayBeLaterWrite(h.key, added, v) {
		lost, v = append(lost, v), t.findVersionUpTo(h.key, v.sequence-1)
	}
	for _, v := range slices.Backward(lost) {
		t.displaceVersion(h, v, sequence)
	}
}

// displaceOvertakenVersion displaces v, which the source lacks, if the version below it is a later write.
func (t *transaction) displaceOvertakenVersion(h *head, v *version) {
	if !t.mayMoveVersions() {
		return
	}
	// A later write arrives with the scan that finds the loss, whereas a first copy adds the versions of a key in any order.
	lower := t.findVersionUpTo(h.key, v.sequence-1)
	if lower != nil && lower.createdUptime > v.createdUptime && !t.precedesLastScan(lower) && t.mayBeLaterWrite(h.key, lower, v) {
		t.displaceVersion(h, v, lower.sequence)
	}
}

// moveVersion gives v, which is not null, a free sequence and foreignID, which may be empty. The caller saves h.
func (t *transaction) moveVersion(h *head, v *version, sequence uint64, foreignID []byte) {
	suffix, linkSuffix, wasCurrent := makeVersionSuffix(v.sequence), makeLinkSuffix(v.sequence, v.tag), v.sequence == h.current.sequence
	if divergence, found := t.getRecord(keys.ColumnDiverged, h.key, linkSuffix); found {
		t.setRecord(keys.ColumnDiverged, h.key, makeLinkSuffix(sequence, v.tag), bytes.Clone(divergence))
		t.deleteRecord(keys.ColumnDiverged, h.key, linkSuffix)
	}
	if len(v.details.ForeignId) > 0 {
		t.deleteRecord(keys.ColumnAlias, h.key, v.details.ForeignId)
	}
	t.deleteRecord(keys.ColumnVersion, h.key, suffix[:])
	t.countVersion(h.key, v, -1)
	v.sequence, v.details.ForeignId = sequence, nil
	t.addAlias(h.key, v, foreignID)
	t.saveVersion(h.key, v)
	if t.countVersion(h.key, v, 1); wasCurrent || sequence > h.current.sequence {
		t.setCurrentVersion(h, t.findVersionUpTo(h.key, max(sequence, h.current.sequence)))
		t.recordRemovedDate(h, v)
	}
}
