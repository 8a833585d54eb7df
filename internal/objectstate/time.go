package objectstate

import (
	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/pb"
)

const microsecondsPerSecond = 1_000_000

// commandTime bounds the time at which a command applies.
type commandTime struct {
	// wall and uptime are the newest committed sample that the range has seen, without its unverified
	// offset. They are a lower bound, and decide whether a deadline has passed.
	wall, uptime int64
	// latestWall and latestUptime are an upper bound, from which deadlines start.
	latestWall, latestUptime int64
	// earliestWall is the lesser of the command's wall sample, without its unverified offset, and its signed date.
	earliestWall int64
	signedAt     int64
	commit       commitTime
}

// getPeriodStart returns the date from which the default and the maximum retention count.
func (c commandTime) getPeriodStart() int64 {
	return roundUpToMillisecond(max(c.latestWall, c.signedAt))
}

// observeTime merges the sample of a command into state, whose uptime never decreases. A delayed
// command is therefore judged by the range's time and not by its own.
func observeTime(state *pb.ObjectRangeState, sample *pb.CommandTime) commandTime {
	if sample == nil {
		sample = &pb.CommandTime{WallUs: state.WallUs, UptimeUs: state.UptimeUs, UnverifiedOffsetUs: state.UnverifiedOffsetUs}
	}
	if sample.UptimeUs >= state.UptimeUs {
		state.UptimeUs, state.WallUs, state.UnverifiedOffsetUs = sample.UptimeUs, sample.WallUs, sample.UnverifiedOffsetUs
	}
	now := commandTime{
		wall: state.WallUs - state.UnverifiedOffsetUs, uptime: state.UptimeUs,
		latestWall: sample.WallUs + sample.ElapsedUs, latestUptime: sample.UptimeUs + sample.ElapsedUs,
		earliestWall: clock.GetEarliestWall(sample), signedAt: sample.SignedAtUs,
	}
	if now.latestUptime < now.uptime {
		now.latestWall, now.latestUptime = state.WallUs, now.uptime
	}
	return now
}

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
