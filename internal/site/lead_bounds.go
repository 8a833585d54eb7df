package site

import (
	"cmp"
	"time"

	"github.com/rangestore/rangestore/internal/pb"
)

// A secondary measures the lead of its primary's clocks only when it reads, and either time can have stepped since a commit.
// So a change gets the interval that covers every lead since the last cut, and every step that the primary reports since then.

// leadToleranceUs is the noise of a measured lead.
const leadToleranceUs = int64(50 * time.Millisecond / time.Microsecond)

// boundChangeTimes makes the time of each change of page an upper bound, and sets its uncertainty. previous may be nil.
// It returns the bounds for the next page.
func boundChangeTimes(page *pb.ChangePage, previous *pb.LeadBounds) *pb.LeadBounds {
	clock := page.SourceClock
	if clock == nil {
		return nil
	}
	present := &pb.LeadBounds{MinUs: clock.SubtractedLeadUs, MaxUs: clock.SubtractedLeadUs}
	if difference := clock.LeadUs - clock.SubtractedLeadUs; max(difference, -difference) > leadToleranceUs {
		present.MinUs, present.MaxUs = min(present.MinUs, clock.LeadUs), max(present.MaxUs, clock.LeadUs)
	}
	bounds := cmp.Or(previous, present).CloneVT()
	if present.MinUs < bounds.MinUs-leadToleranceUs || present.MaxUs > bounds.MaxUs+leadToleranceUs {
		bounds.Round = page.Round
	}
	bounds.MinUs, bounds.MaxUs = min(bounds.MinUs, present.MinUs), max(bounds.MaxUs, present.MaxUs)
	var stepSize int64
	for _, correction := range clock.Corrections {
		if correction.UptimeUs >= bounds.ResolvedUptimeUs {
			stepSize += correction.SizeUs
		}
	}
	for _, change := range page.Changes {
		if change.TimeUs != 0 {
			change.TimeShiftUs, change.TimeUncertaintyUs = stepSize-bounds.MinUs, bounds.MaxUs-bounds.MinUs+2*stepSize
			change.TimeUs += clock.SubtractedLeadUs + change.TimeShiftUs
		}
	}
	if count := len(page.Cuts); count > 0 {
		cut := page.Cuts[count-1]
		if bounds.ResolvedUptimeUs = cut.ResolvedUptimeUs; cut.Round > bounds.Round {
			bounds.MinUs, bounds.MaxUs = present.MinUs, present.MaxUs
		}
	}
	return bounds
}
