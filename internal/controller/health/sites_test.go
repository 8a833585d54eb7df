package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
)

// The link is not lagging yet, which it is only after 15 minutes by default.
func TestUnreachableSiteIsReportedBeforeItLags(t *testing.T) {
	var checks checkList
	link := &pb.Link{Peer: "secondary", Role: pb.LinkRole_LINK_ROLE_PRIMARY}
	checks.checkLinks([]*pb.LinkStatus{{Bucket: "bucket", Link: link, IsUnreachable: true, Pull: &pb.PullStatus{LagUs: (14 * time.Minute).Microseconds()}}})
	require.Len(t, checks.byCode, 1)
	require.Contains(t, checks.byCode, CodeSiteUnreachable)
}
