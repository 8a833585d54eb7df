package objectstate

import (
	"hash/crc32"
	"math"
	"slices"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
)

// From cluster version 4, a key knows whether a date, in the whole seconds of HTTP, names its current content alone. LastModified
// decides nothing but date conditions: order, locks, lifecycle and rollback use the commit time.

const (
	dateUnknown = pb.DateUniqueness_DATE_UNIQUENESS_UNKNOWN
	dateUnique  = pb.DateUniqueness_DATE_UNIQUENESS_UNIQUE
	dateShared  = pb.DateUniqueness_DATE_UNIQUENESS_SHARED
)

// maxDeletedDateCount bounds pb.DeletedDates, which is written with every range state. It is part of the effect of logged commands.
const maxDeletedDateCount = 16

func roundDownToSecond(microseconds int64) int64 {
	return microseconds / microsecondsPerSecond * microsecondsPerSecond
}

// dateVersion sets the date of v, which follows h.current.
func (t *transaction) dateVersion(h *head, v *version) {
	if v.commit, v.dateUniqueness = t.now.commit, dateUnknown; !t.usesCommitTime() {
		v.lastModified = t.chooseLastModified(h)
		return
	}
	date := v.commit.latest
	if v.initiatedAt != 0 {
		date = min(date, roundDownToMillisecond(v.initiatedAt))
	}
	previous, forgotten := max(h.current.lastModified, h.removedDate), roundDownToSecond(t.state.MaxDeletedDateUs)
	if previous != 0 || roundDownToSecond(date) >= forgotten {
		v.dateUniqueness = dateUnique
	}
	if previous == 0 && roundDownToSecond(date) <= forgotten {
		previous = t.findTracedDate(h.key)
	}
	switch nextSecond := roundDownToSecond(previous) + microsecondsPerSecond; {
	case date >= nextSecond:
		v.lastModified = date
	case v.commit.latest >= nextSecond:
		v.lastModified = nextSecond
	case t.isInFuture(previous) && !t.hasChangedWithinSecond(h):
		// The lead of a date that a wrong clock has set does not grow.
		v.lastModified = previous + microsecondsPerSecond
	default:
		v.lastModified, v.dateUniqueness = max(date, previous), dateShared
	}
}

// choosePutStart raises the start of a slow PutObject above the dates that were deleted without versioning, and so without a trace.
func (t *transaction) choosePutStart(h *head, startedAt int64) int64 {
	if h.current.sequence != 0 || h.removedDate != 0 {
		return startedAt
	}
	untraced := t.getForgottenDate(h.key)
	if bucket := t.getBucket(); bucket.GetVersioning() != pb.Versioning_VERSIONING_NEVER_ENABLED {
		untraced = min(untraced, bucket.VersionedSinceUs)
	}
	return max(startedAt, roundDownToSecond(untraced)+microsecondsPerSecond)
}

func (t *transaction) isInFuture(date int64) bool {
	return date-t.now.commit.latest > microsecondsPerSecond
}

// hasChangedWithinSecond reports whether h.current may have been committed in the last second.
func (t *transaction) hasChangedWithinSecond(h *head) bool {
	current := t.getVersion(h.key, h.current.sequence)
	return current != nil && t.now.commit.earliest-current.commit.latest < microsecondsPerSecond &&
		current.commit.earliest-t.now.commit.latest < microsecondsPerSecond
}

// shareDate records in h.current, which may become current again, that its successor v has the same date.
func (t *transaction) shareDate(h *head, v *version) {
	if v.dateUniqueness != dateShared || roundDownToSecond(v.lastModified) != roundDownToSecond(h.current.lastModified) {
		return
	}
	if current := t.getVersion(h.key, h.current.sequence); current != nil && current.dateUniqueness != dateShared {
		current.dateUniqueness = dateShared
		t.saveVersion(h.key, current)
	}
}

// recordRemovedDate keeps the date of the former current version v where the next write and date conditions find it.
func (t *transaction) recordRemovedDate(h *head, v *version) {
	date := max(h.removedDate, v.lastModified)
	switch {
	case h.current.sequence != 0:
		h.removedDate = max(date, t.now.commit.latest)
	case h.hasConsumedETags || t.isInFuture(date):
		h.removedDate = date
	default:
		// The key loses its head. With versioning v has left a trace. Without, it needs one only if a later version can get its date.
		h.removedDate = 0
		t.recordForgottenDate(h.key, date)
		if t.getBucket().GetVersioning() == pb.Versioning_VERSIONING_NEVER_ENABLED &&
			(date >= roundDownToSecond(t.now.commit.earliest) || t.findFirstRecordKey(getKeyBounds(keys.ColumnUpload, h.key)) != nil) {
			t.storeTrace(h.key, v)
		}
	}
}

// recordForgottenDate raises getForgottenDate(key) to at least date.
func (t *transaction) recordForgottenDate(key keys.RangeKey, date int64) {
	if t.state.DeletedDates == nil && t.command.GetDeleteObject().GetListsDeletedDate() {
		t.state.DeletedDates = &pb.DeletedDates{UnlistedDateUs: t.state.MaxDeletedDateUs}
	}
	t.state.MaxDeletedDateUs = max(t.state.MaxDeletedDateUs, date)
	deleted, keyHash := t.state.DeletedDates, crc32.ChecksumIEEE(key)
	if deleted == nil {
		return
	}
	if index := slices.Index(deleted.KeyHashes, keyHash); index >= 0 {
		deleted.DatesUs[index] = max(deleted.DatesUs[index], date)
		return
	}
	deleted.KeyHashes, deleted.DatesUs = append(deleted.KeyHashes, keyHash), append(deleted.DatesUs, date)
	if len(deleted.DatesUs) > maxDeletedDateCount {
		index := slices.Index(deleted.DatesUs, slices.Min(deleted.DatesUs))
		deleted.UnlistedDateUs = max(deleted.UnlistedDateUs, deleted.DatesUs[index])
		deleted.KeyHashes, deleted.DatesUs = slices.Delete(deleted.KeyHashes, index, index+1), slices.Delete(deleted.DatesUs, index, index+1)
	}
}

// getForgottenDate returns an upper bound of the dates that key has lost with its head record.
func (r *reader) getForgottenDate(key keys.RangeKey) int64 {
	deleted := r.state.DeletedDates
	if deleted == nil {
		return r.state.MaxDeletedDateUs
	}
	if index := slices.Index(deleted.KeyHashes, crc32.ChecksumIEEE(key)); index >= 0 {
		return max(deleted.UnlistedDateUs, deleted.DatesUs[index])
	}
	return deleted.UnlistedDateUs
}

// findTracedDate returns the date of the newest removed version of key, or 0.
func (r *reader) findTracedDate(key keys.RangeKey) int64 {
	var trace pb.VersionTrace
	for _, value := range r.scanRecords(getKeyBounds(keys.ColumnTrace, key)) {
		r.decodeMessage(&trace, value)
		break
	}
	return trace.LastModifiedUs
}

// describeChange sets what date conditions need to know of v, which id has selected.
func (r *reader) describeChange(result *pb.QueryResult, key keys.RangeKey, id *pb.VersionID, v *version) {
	result.CreatedUptimeUs = v.createdUptime
	if !selectsCurrent(id) && !id.GetIsNull() {
		result.DateUniqueness = dateUnique
		return
	}
	result.DateUniqueness, result.ChangedAtUs = v.dateUniqueness, max(v.commit.latest, v.promotedAt)
	result.MaxDeletedDateUs, result.DatedUptimeUs = r.getForgottenDate(key), v.createdUptime
	if v.promotedAt != 0 {
		// The promotion may have followed any step of the cluster time.
		result.CreatedUptimeUs = math.MaxInt64
	}
	// A recovery may have lost a newer version, which promotes v like a deletion.
	recovery := r.state.Recovery
	if result.ChangedAtUs = max(result.ChangedAtUs, recovery.GetReconciledWallUs()); recovery.GetIsUnreconciled() {
		result.ChangedAtUs = math.MaxInt64
	}
	result.CreatedUptimeUs = max(result.CreatedUptimeUs, recovery.GetReconciledUptimeUs())
}
