package health

import (
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/pb"
)

// The codes of the checks of linked buckets.
const (
	CodeSiteUnreachable = "site_unreachable"
	CodeSiteLagging     = "site_lagging"
	CodeSiteBlocked     = "site_blocked"
	CodeSiteNoAccess    = "site_no_access"
	CodeBucketFenced    = "bucket_fenced"
)

func (l *checkList) checkLinks(links []*pb.LinkStatus) {
	for _, status := range links {
		switch peer := status.Link.Peer; {
		case status.Link.Role == pb.LinkRole_LINK_ROLE_FENCED:
			l.addFinding(CodeBucketFenced, 1, "bucket %q: site %s has been promoted", status.Bucket, peer)
			continue
		case status.IsUnreachable:
			l.addFinding(CodeSiteUnreachable, 1, "bucket %q with site %s", status.Bucket, peer)
		case status.Pull.BlockingReason != "":
			l.addFinding(CodeSiteBlocked, 1, "bucket %q with site %s: %s", status.Bucket, peer, status.Pull.BlockingReason)
		}
		if status.LacksAccess {
			l.addFinding(CodeSiteNoAccess, 1, "bucket %q", status.Bucket)
		}
		if status.IsLagging {
			l.addFinding(CodeSiteLagging, 1, "bucket %q with site %s: %s", status.Bucket, status.Link.Peer,
				clock.ConvertMicroseconds(status.Pull.LagUs).Round(time.Second))
		}
	}
}
