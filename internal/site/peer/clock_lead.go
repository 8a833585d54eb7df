package peer

import (
	"cmp"
	"math"
	"time"

	"github.com/rangestore/rangestore/internal/clustertime"
	"github.com/rangestore/rangestore/internal/pb"
)

// The resolved time of a cut is by the clocks of its source, which may have been ahead. An operator who repeats the
// writes since that time would then miss some, so both sites add what they know of that error to FeedCut.ClockLeadUs.

// maxIgnoredClockLead covers the uncertainty of two cluster times, and the way of a request.
const maxIgnoredClockLead = time.Second

// addCorrectedLeads bounds, at the source, the step back that has followed each cut. now may be nil.
func addCorrectedLeads(cuts []*pb.FeedCut, now *pb.TimeSample) {
	for _, cut := range cuts {
		cut.ClockLeadUs = clustertime.GetLaterStepBack(now, cut.ResolvedTimeUs, cut.ResolvedUptimeUs)
	}
}

// addPresentLeads adds, at the secondary, by how much the source is ahead now. sentAtUs and receivedAtUs are the secondary's wall times
// around the request, and sourceWallUs is that of the source at its arrival, or 0 from an earlier release.
func addPresentLeads(cuts []*pb.FeedCut, sentAtUs, sourceWallUs, receivedAtUs int64) {
	for _, cut := range cuts {
		lead := max(0, cut.ClockLeadUs) + max(0, sourceWallUs-sentAtUs)
		if cut.ClockLeadUs = max(lead, cut.ResolvedTimeUs-receivedAtUs); cut.ClockLeadUs <= maxIgnoredClockLead.Microseconds() {
			cut.ClockLeadUs = 0
		}
	}
}

// addCorrections lists, at the source, the steps of its time that may have followed a change of page. Both may be nil.
func addCorrections(page *pb.ChangePage, now *pb.TimeSample) {
	oldestTimeUs := int64(math.MaxInt64)
	for _, change := range page.GetChanges() {
		oldestTimeUs = min(oldestTimeUs, cmp.Or(change.TimeUs, oldestTimeUs))
	}
	if corrections := clustertime.ListCorrections(now, oldestTimeUs); len(corrections) > 0 {
		page.SourceClock = &pb.SourceClock{Corrections: corrections}
	}
}

// convertChangeTimes gives the changes of page, which may be nil, their times on the clocks of the secondary, with which a rollback there
// compares them. It completes the page's SourceClock, from which the puller bounds the error of that conversion.
// responseWallUs is the wall time of the source after its wait for a change, or 0. The other parameters are those of addPresentLeads.
// Only the lead that the transfer of the request and the response cannot explain counts.
func convertChangeTimes(page *pb.ChangePage, sentAtUs, sourceWallUs, responseWallUs, receivedAtUs int64) {
	lead := min(max(0, max(sourceWallUs, responseWallUs)-receivedAtUs), sourceWallUs-sentAtUs)
	if page == nil || sourceWallUs == 0 {
		return
	}
	page.SourceClock = &pb.SourceClock{Corrections: page.SourceClock.GetCorrections(), LeadUs: lead}
	if max(lead, -lead) <= maxIgnoredClockLead.Microseconds() {
		return
	}
	page.SourceClock.SubtractedLeadUs = lead
	for _, change := range page.Changes {
		if change.TimeUs != 0 {
			change.TimeUs -= lead
		}
	}
}
