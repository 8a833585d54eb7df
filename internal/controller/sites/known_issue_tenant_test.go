package sites

import (
	"testing"

	"github.com/rangestore/rangestore/internal/knownissue"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/site/fetch"
)

// The console shows these summaries.
func TestKnownIssueSummaryOfASiteOmitsAPause(t *testing.T) {
	manager := &Manager{dispatcher: fetch.NewDispatcher(nil)}
	summarizeLink := func(isPaused bool) *pb.PeerSummary {
		link := &pb.Link{Peer: "primary", Role: pb.LinkRole_LINK_ROLE_SECONDARY}
		return manager.SummarizeLinks([]*pb.LinkStatus{{Bucket: "bucket", Link: link, Pull: &pb.PullStatus{IsPaused: isPaused}}})[0]
	}
	knownissue.RequireSymptom(t, summarizeLink(true).EqualVT(summarizeLink(false)), "the summary of a paused link equals that of a running one")
}
