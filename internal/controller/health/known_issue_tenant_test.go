package health

import (
	"testing"
	"time"

	"github.com/rangestore/rangestore/internal/knownissue"
	"github.com/rangestore/rangestore/internal/pb"
)

// The link is not lagging yet, which it is only after 15 minutes by default.
func TestKnownIssueUnreachableSiteCausesNoCheck(t *testing.T) {
	var checks checkList
	link := &pb.Link{Peer: "secondary", Role: pb.LinkRole_LINK_ROLE_PRIMARY}
	checks.checkLinks([]*pb.LinkStatus{{Bucket: "bucket", Link: link, IsUnreachable: true, Pull: &pb.PullStatus{LagUs: (14 * time.Minute).Microseconds()}}})
	knownissue.RequireSymptom(t, len(checks.byCode) == 0, "a cluster is healthy while its secondary has been unreachable for 14 minutes")
}
