package objectstate

import (
	"hash/crc32"
	"math"
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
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

const (
	// recentDateAge is the age up to which a deleted date leaves a trace without versioning. It is the default commit floor.
	recentDateAge       = 12 * time.Hour
	recentTraceLifetime = int64((recentDateAge + time.Hour) / time.Microsecond)
)

func roundDownToSecond(microseconds int64) int64 {
	return microseconds / microsecondsPerSecond * microsecondsPerSecond
}

// dateVersion sets the date of v, which follows h.current. It never precedes an earlier date of the key.
func (t *transaction) dateVersion(h *head, v *version) {
	v.commit, v.dateUniqueness = t.now.commit, dateUnknown
	if !t.usesCommitTime() {
		v.lastModified = t.chooseLastModified(h)
		return
	}
	date := v.commit.latest
	if v.initiatedAt != 0 {
		date = min(date, roundDownToMillisecond(v.initiatedAt))
	}
	previous, maxDeleted := max(h.current.lastModified, h.removedDate), roundDownToSecond(t.state.MaxDeletedDateUs)
	if previous != 0 || roundDownToSecond(date) >= maxDeleted {
		v.dateUniqueness = dateUnique
	}
	if previous == 0 && roundDownToSecond(date) <= maxDeleted {
		trace, _ := t.findNewestTrace(h.key)
		previous = trace.LastModifiedUs
		if t.mayHaveOutlastedTraces(v) {
			previous = max(previous, maxDeleted)
		}
	}
	switch nextSecond := roundDownToSecond(previous) + microsecondsPerSecond; {
	case date >= nextSecond:
		v.lastModified = date
	case v.commit.latest >= nextSecond:
		v.lastModified = nextSecond
		if t.version >= clusterversion.Version6 && roundDownToSecond(v.commit.latest) > nextSecond {
			// The write has neither begun nor ended in that second, in which a client may have read the previous content.
			v.dateUniqueness = dateShared
		}
	case t.advancesFutureDate(h, previous):
		v.lastModified = previous + microsecondsPerSecond
	default:
		v.lastModified, v.dateUniqueness = max(date, previous), dateShared
	}
}

// mayHaveOutlastedTraces reports whether a trace that was written during the upload of v can have expired.
func (t *transaction) mayHaveOutlastedTraces(v *version) bool {
	maxDuration := recentDateAge
	if v.partCount != 0 {
		maxDuration = object.RollbackWindow
	}
	return t.version >= clusterversion.Version5 && v.initiatedAt != 0 && v.commit.latest-v.initiatedAt > maxDuration.Microseconds()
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
		h.removedDate = 0
		t.recordDeletedDate(h.key, v, date)
	}
}

// recordDeletedDate keeps date, the highest of a key that loses its head record with v. With versioning, v has left a trace.
// Without, it needs one as long as a later version can get that date: an open upload, or a PutObject that is in progress.
func (t *transaction) recordDeletedDate(key keys.RangeKey, v *version, date int64) {
	isVersioned := t.getBucket().GetVersioning() != pb.Versioning_VERSIONING_NEVER_ENABLED
	hasUpload := !isVersioned && t.hasAnyRecord(keys.ColumnUpload, key)
	isRecent := t.now.commit.latest-date < recentDateAge.Microseconds()
	if t.version < clusterversion.Version5 || !isRecent || date != v.lastModified {
		t.recordForgottenDate(key, date)
		if hasUpload || !isVersioned && date >= roundDownToSecond(t.now.commit.earliest) {
			t.storeTrace(key, v, traceLifetime)
		}
		return
	}
	if t.state.DeletedDates == nil {
		t.state.DeletedDates = &pb.DeletedDates{UnlistedDateUs: t.state.MaxDeletedDateUs}
	}
	t.state.MaxDeletedDateUs = max(t.state.MaxDeletedDateUs, date)
	if hasUpload {
		t.storeTrace(key, v, traceLifetime)
	} else if !isVersioned {
		t.storeTrace(key, v, recentTraceLifetime)
	}
}

// keepTraceForUpload lengthens the life of a trace whose date an upload that begins now can get.
func (t *transaction) keepTraceForUpload(key keys.RangeKey) {
	date := roundDownToSecond(t.now.commit.latest)
	if t.version < clusterversion.Version5 || date > t.state.MaxDeletedDateUs {
		return
	}
	if trace, suffix := t.findNewestTrace(key); trace.LastModifiedUs >= date {
		trace.ExpiryUptimeUs = t.now.latestUptime + traceLifetime
		t.setMessage(keys.ColumnTrace, key, suffix, trace)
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

// getForgottenDate returns an upper bound of the dates that key has lost with its head record, and without a trace.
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

// describeChange sets what date conditions need to know of v, which id has selected.
func (r *reader) describeChange(result *pb.QueryResult, key keys.RangeKey, id *pb.VersionID, v *version) {
	result.CreatedUptimeUs, result.DateUniqueness = v.createdUptime, dateUnique
	if !selectsCurrent(id) && !id.GetIsNull() {
		return
	}
	// A date beyond the commit time was advanced at cluster version 4, and so is in no period. A version from below
	// that cluster version has no commit time, and no record of the contents that have had its date.
	recovery := r.state.Recovery
	if v.dateUniqueness == dateShared || v.lastModified > v.commit.latest || recovery.GetIsUnreconciled() {
		result.DateUniqueness = dateShared
	}
	result.DatedUptimeUs, result.RetiredDates = v.createdUptime, recovery.GetRetiredDates()
	result.LacksChangeTime = !v.commit.isKnown()
	// A recovery at cluster version 4 has left only its time.
	result.ChangedAtUs = max(v.commit.latest, v.promotedAt, recovery.GetReconciledWallUs())
	if recovery.GetIsUnreconciled() {
		result.ChangedAtUs = math.MaxInt64
	}

	// Only gateways of the fourth release read these.
	result.MaxDeletedDateUs = r.getForgottenDate(key)
	result.CreatedUptimeUs = max(v.createdUptime, recovery.GetReconciledUptimeUs())
	if v.promotedAt != 0 {
		result.CreatedUptimeUs = math.MaxInt64
	}
}
