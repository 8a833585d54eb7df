package clustertime

import (
	"github.com/rangestore/rangestore/internal/pb"
)

// A node can miss a step for MaxTimeAge, while others already date versions and responses by the new time. So the
// heartbeat responses announce the dates that a confirmation puts in doubt, for that long before it takes effect.

// MakeAnnouncement returns the AnnouncedDates for a confirmation that would now turn previous into confirmed, and
// that is delayed. It returns nil if that is no step.
func MakeAnnouncement(previous, confirmed *pb.TimeSample) []*pb.DateInterval {
	return listDoubtfulDates(previous, confirmed, ReservationLead.Microseconds())
}

// IsStepAnnounced reports whether announced has every date that is in doubt for a node that misses the step from
// previous to confirmed.
func IsStepAnnounced(announced []*pb.DateInterval, previous, confirmed *pb.TimeSample) bool {
	return coversIntervals(announced, listDoubtfulDates(previous, confirmed, PeriodMargin.Microseconds()))
}

func listDoubtfulDates(previous, confirmed *pb.TimeSample, margin int64) []*pb.DateInterval {
	switch {
	case !isStep(previous.WallUs, confirmed.WallUs):
		return nil
	case confirmed.WallUs > previous.WallUs:
		return makeInterval(confirmed.WallUs, confirmed.WallUs+margin, neverShared)
	}
	return makeInterval(confirmed.WallUs, previous.WallUs+margin, previous.UptimeUs)
}
