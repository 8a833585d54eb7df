package sites

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/site/fetch"
)

// The console shows these summaries.
func TestSummaryOfASiteCountsPausedLinks(t *testing.T) {
	manager := &Manager{dispatcher: fetch.NewDispatcher(nil)}
	summarizeLink := func(isPaused bool) *pb.PeerSummary {
		link := &pb.Link{Peer: "primary", Role: pb.LinkRole_LINK_ROLE_SECONDARY}
		return manager.SummarizeLinks([]*pb.LinkStatus{{Bucket: "bucket", Link: link, Pull: &pb.PullStatus{IsPaused: isPaused}}})[0]
	}
	require.EqualValues(t, 1, summarizeLink(true).PausedCount)
	require.Zero(t, summarizeLink(false).PausedCount)
}
