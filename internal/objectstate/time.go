package objectstate

import "github.com/rangestore/rangestore/internal/pb"

// commandTime bounds the time at which a command applies.
type commandTime struct {
	// wall and uptime are the newest committed sample that the range has seen. They are a lower
	// bound, and decide whether a deadline has passed.
	wall, uptime int64
	// latestWall and latestUptime are an upper bound, from which deadlines start.
	latestWall, latestUptime int64
	// earliestWall is the lesser of the command's wall sample and its signed date.
	earliestWall int64
	signedAt     int64
}

// observeTime merges the sample of a command into state, whose uptime never decreases. A delayed
// command is therefore judged by the range's time and not by its own.
func observeTime(state *pb.ObjectRangeState, sample *pb.CommandTime) commandTime {
	if sample == nil {
		sample = &pb.CommandTime{WallUs: state.WallUs, UptimeUs: state.UptimeUs}
	}
	if sample.UptimeUs >= state.UptimeUs {
		state.UptimeUs, state.WallUs = sample.UptimeUs, sample.WallUs
	}
	now := commandTime{
		wall: state.WallUs, uptime: state.UptimeUs,
		latestWall: sample.WallUs + sample.ElapsedUs, latestUptime: sample.UptimeUs + sample.ElapsedUs,
		earliestWall: sample.WallUs, signedAt: sample.SignedAtUs,
	}
	if now.latestUptime < now.uptime {
		now.latestWall, now.latestUptime = now.wall, now.uptime
	}
	if now.signedAt != 0 {
		now.earliestWall = min(now.earliestWall, now.signedAt)
	}
	return now
}
