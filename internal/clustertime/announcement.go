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

// maxLeadingSpan exceeds both the time for which Date runs on without a sample, and the age of a report of a carried time.
const maxLeadingSpan = 2 * PeriodMargin

// listLeadingDates returns the dates that a node with the time carried can have issued early, if that is ahead of present.
// It is so after the controller's machine was frozen: the nodes then adopt the earlier time one after the other. carried may be nil.
func listLeadingDates(present *pb.TimeSample, carried *pb.CarriedTime) []*pb.DateInterval {
	lead, span := carried.GetWallUs()-present.GetWallUs(), maxLeadingSpan.Microseconds()
	if carried == nil || carried.Epoch != present.GetEpoch() || lead <= minCorrection.Microseconds() {
		return nil
	}
	return makeInterval(present.WallUs-span, present.WallUs+min(lead, span)+PeriodMargin.Microseconds(), neverShared)
}

// RetireLeadingDates adds listLeadingDates to the ledger of sample, if it has one. A catch-up may follow later, or never.
func RetireLeadingDates(sample *pb.TimeSample, carried *pb.CarriedTime) {
	if leading := listLeadingDates(sample, carried); leading != nil && sample.Dates != nil {
		sample.Dates = MergeLedgers(sample.Dates, &pb.DateLedger{Retired: leading})
	}
}

// AnnounceLeadingDates returns the union of announced and listLeadingDates.
func AnnounceLeadingDates(announced []*pb.DateInterval, present *pb.TimeSample, carried *pb.CarriedTime) []*pb.DateInterval {
	return overlayIntervals(announced, listLeadingDates(present, carried))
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
