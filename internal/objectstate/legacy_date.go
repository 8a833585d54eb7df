package objectstate

import (
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
)

// The date rules that only logged commands below cluster version 5 follow. Their effect must never change.

// chooseLastModified returns the time of the version that follows h.current below cluster version 4. It never decreases within
// a key. If a wrong clock has put the key's time in the future, it still advances by a whole second,
// the resolution of If-Modified-Since, for each write that is not within a second of the previous one.
func (t *transaction) chooseLastModified(h *head) int64 {
	previous := max(h.current.lastModified, h.removedDate)
	getCreatedUptime := func() int64 { return t.getCreatedUptime(h) }
	if t.isFormat1Command() || !t.isDateAhead(previous, getCreatedUptime) {
		return max(previous, t.getLatestDate())
	}
	// Uptime omits stops of the cluster, but a new sample follows each of them.
	if h.current.sequence > t.state.SampleSequence && t.now.latestUptime-getCreatedUptime() < microsecondsPerSecond {
		return previous
	}
	return previous + microsecondsPerSecond
}

func (t *transaction) getLatestDate() int64 {
	return roundDownToMillisecond(t.now.latestWall)
}

// isDateAhead reports whether lastModified is in the future, or in the current second although its version is older.
func (t *transaction) isDateAhead(lastModified int64, getCreatedUptime func() int64) bool {
	now := t.getLatestDate()
	return lastModified-now > microsecondsPerSecond || !t.predatesVersion3() &&
		lastModified/microsecondsPerSecond >= now/microsecondsPerSecond && t.now.latestUptime-getCreatedUptime() > 2*microsecondsPerSecond
}

func (t *transaction) getCreatedUptime(h *head) int64 {
	if current := t.getVersion(h.key, h.current.sequence); current != nil {
		return current.createdUptime
	}
	return 0
}

// shareLegacyDate is an effect of the deletions of cluster version 4. Queries take the dates that it marks for shared anyway.
func (t *transaction) shareLegacyDate(key keys.RangeKey, deleted *version) {
	if t.version >= clusterversion.Version5 || deleted.commit.isKnown() || !t.command.GetCommitTime().GetChecksLegacyDates() ||
		t.getBucket().GetVersioning() == pb.Versioning_VERSIONING_NEVER_ENABLED {
		return
	}
	older := t.findVersionUpTo(key, deleted.sequence-1)
	if older != nil && roundDownToSecond(older.lastModified) == roundDownToSecond(deleted.lastModified) {
		older.dateUniqueness = dateShared
		t.saveVersion(key, older)
	}
}

// advancesFutureDate reports whether the successor of h.current gets the second after previous, a date in the future.
func (t *transaction) advancesFutureDate(h *head, previous int64) bool {
	return t.version < clusterversion.Version5 && t.isInFuture(previous) && !t.hasChangedWithinSecond(h)
}

// hasChangedWithinSecond reports whether h.current may have been committed in the last second.
func (t *transaction) hasChangedWithinSecond(h *head) bool {
	current := t.getVersion(h.key, h.current.sequence)
	return current != nil && t.now.commit.earliest-current.commit.latest < microsecondsPerSecond &&
		current.commit.earliest-t.now.commit.latest < microsecondsPerSecond
}
