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
	// sourceCommit is the time at which a peer has committed the change that is being applied, or 0.
	sourceCommit int64
	// sourceUncertainty is by how much that may be too late.
	sourceUncertainty int64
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
