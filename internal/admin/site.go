package admin

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/metadataclient/feedclient"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/site"
)

const (
	linkPollInterval = 200 * time.Millisecond
	// minPromotionAttempt is the least time that a request gets to begin and finish a promotion.
	minPromotionAttempt = 2 * time.Second
	roleArchiveTimeout  = 10 * time.Second
)

// CallSites sends a request about peers or links to the controller.
func (c *Client) CallSites(ctx context.Context, request *pb.SiteRequest) (*pb.SiteResponse, error) {
	response, err := c.Metadata.CallController(ctx, &pb.ControlRequest{Operation: &pb.ControlRequest_Site{Site: request}})
	return response.GetSite(), err
}

// InviteSite issues a site key to a peer, and returns own, which describes this site, with the keys.
func (c *Client) InviteSite(ctx context.Context, peerName string, own *pb.Invitation) (*pb.Invitation, error) {
	response, err := c.CallSites(ctx, &pb.SiteRequest{Peer: peerName, Operation: &pb.SiteRequest_InvitePeer{InvitePeer: own}})
	return response.GetInvitation(), err
}

// AddSite stores the invitation of a peer.
func (c *Client) AddSite(ctx context.Context, invitation *pb.Invitation) error {
	_, err := c.CallSites(ctx, &pb.SiteRequest{Operation: &pb.SiteRequest_AddPeer{AddPeer: invitation}})
	return err
}

// ListLinks returns the status of a linked bucket, or without a name that of all.
func (c *Client) ListLinks(ctx context.Context, bucket string) ([]*pb.LinkStatus, error) {
	response, err := c.CallSites(ctx, &pb.SiteRequest{Bucket: bucket, Operation: &pb.SiteRequest_GetStatus{GetStatus: &pb.Empty{}}})
	return response.GetLinks(), err
}

// LinkOutput is the status of a linked bucket, as commands print it.
type LinkOutput struct {
	Name       string `json:"name"`
	Peer       string `json:"peer"`
	Role       string `json:"role"`
	Epoch      uint32 `json:"epoch"`
	State      string `json:"state"`
	Reason     string `json:"reason"`
	IsComplete bool   `json:"complete"`
	// ResolvedTime is empty until the secondary has finished a cut.
	ResolvedTime  string  `json:"resolved_time"`
	LagSeconds    float64 `json:"lag_seconds"`
	PendingBytes  int64   `json:"pending_bytes"`
	DivergedCount uint64  `json:"diverged_count"`
}

// SiteSummary sums up the buckets that are linked to one peer. The counts are by the role at this site.
type SiteSummary struct {
	Peer            string  `json:"peer"`
	PrimaryCount    uint64  `json:"primary_count"`
	SecondaryCount  uint64  `json:"secondary_count"`
	FencedCount     uint64  `json:"fenced_count"`
	IncompleteCount uint64  `json:"incomplete_count"`
	PausedCount     uint64  `json:"paused_count"`
	IsUnreachable   bool    `json:"unreachable"`
	LagSeconds      float64 `json:"lag_seconds"`
	PendingBytes    int64   `json:"pending_bytes"`
	DivergedCount   uint64  `json:"diverged_count"`
	ReceivedBytes   uint64  `json:"received_bytes"`
}

func describePeers(peers []*pb.PeerSummary) (summaries []SiteSummary) {
	for _, peer := range peers {
		summaries = append(summaries, SiteSummary{
			Peer: peer.Name, PrimaryCount: peer.PrimaryCount, SecondaryCount: peer.SecondaryCount, FencedCount: peer.FencedCount,
			IncompleteCount: peer.IncompleteCount, IsUnreachable: peer.IsUnreachable, LagSeconds: clock.ConvertMicroseconds(peer.LagUs).Seconds(),
			PendingBytes: peer.PendingBytes, DivergedCount: peer.DivergedCount, ReceivedBytes: peer.ReceivedBytes, PausedCount: peer.PausedCount,
		})
	}
	return summaries
}

// DescribeLinks never returns nil. A bucket that is being promoted is still a secondary.
func DescribeLinks(links []*pb.LinkStatus) []LinkOutput {
	outputs := []LinkOutput{}
	for _, status := range links {
		link, pull := status.Link, status.Pull
		output := LinkOutput{
			Name: status.Bucket, Peer: link.Peer, Role: FormatEnum(link.Role), Epoch: link.Epoch, IsComplete: pull.IsComplete,
			LagSeconds: clock.ConvertMicroseconds(pull.LagUs).Seconds(), PendingBytes: pull.PendingBytes, DivergedCount: pull.DivergedCount,
		}
		if output.State, output.Reason = getLinkState(status); object.IsReplica(link) {
			output.Role = "secondary"
		}
		if pull.Cut != nil {
			output.ResolvedTime = time.UnixMicro(object.GetConfirmedTime(pull.Cut)).UTC().Format(time.RFC3339Nano)
		}
		outputs = append(outputs, output)
	}
	return outputs
}

// getLinkState returns the first of paused, unreachable, blocked, scanning and following that applies, and its reason.
func getLinkState(status *pb.LinkStatus) (state, reason string) {
	switch pull := status.Pull; {
	case pull.IsPaused:
		return "paused", "run `rangestore site set PEER --paused=false` at the secondary"
	case status.IsUnreachable:
		return "unreachable", status.ContactError
	case pull.BlockingReason != "":
		return "blocked", pull.BlockingReason
	case pull.IsScanning:
		return "scanning", ""
	default:
		return "following", ""
	}
}

// WaitForSecondary returns once the secondary of a bucket is complete, and has every write from before the call that it has not skipped.
func (c *Client) WaitForSecondary(ctx context.Context, bucket string, timeout time.Duration) error {
	links, err := c.ListLinks(ctx, bucket)
	if err != nil {
		return err
	}
	status, link := links[0], links[0].Link
	if object.IsFenced(link) {
		return fmt.Errorf("bucket %q is fenced, because site %q has been promoted, which may lack the last writes of this site", bucket, link.Peer)
	}
	if link.Role != pb.LinkRole_LINK_ROLE_PRIMARY {
		return fmt.Errorf("bucket %q is not the primary; run the command at site %q", bucket, link.Peer)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	feed := feedclient.Client{Query: c.Metadata.Query}
	// earlier is the report of the secondary from before cut was opened.
	var cut *pb.FeedCut
	var earlier *pb.PullStatus
	for needsCut := true; ctx.Err() == nil; _ = clock.WaitForDuration(ctx, linkPollInterval) {
		if needsCut {
			if _, opened, err := feed.WaitForCut(ctx, status.BucketId); err == nil {
				cut, earlier, needsCut = opened, status.Pull, false
			}
		}
		if links, err = c.ListLinks(ctx, bucket); err != nil {
			continue
		}
		status = links[0]
		if pull := status.Pull; !needsCut && pull.IsComplete && pull.CutEpoch == link.Epoch && pull.Cut.GetRound() >= cut.Round {
			if object.CoversCut(pull.Cut, cut) && excludesLostCut(earlier, link.Epoch, cut) {
				return nil
			}
			// The time may have stepped back since the cut, or the report may be of a lost history.
			needsCut = true
		}
	}
	state, reason := getLinkState(status)
	if cut == nil {
		reason = "the change feed has not reached the present"
	}
	return fmt.Errorf("site %q does not have every write of bucket %q after %s; state: %s. %s", link.Peer, bucket, timeout, state, reason)
}

// excludesLostCut reports whether earlier, a report from before cut was opened, shows that no cut of a lost history covers that one.
// Such a cut has a later time too if the clocks were ahead.
func excludesLostCut(earlier *pb.PullStatus, epoch uint32, cut *pb.FeedCut) bool {
	return earlier.GetCut() != nil && (earlier.CutEpoch != epoch || !object.CoversCut(earlier.Cut, cut))
}

// WaitUntilRolesArchived returns once `recover` can undo no change of roles so far.
func (c *Client) WaitUntilRolesArchived(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, roleArchiveTimeout)
	defer cancel()
	if _, err := c.Metadata.WaitUntilArchived(ctx, keys.MakeSystemKey()); err != nil {
		return fmt.Errorf("the roles are not archived yet, so `rangestore recover` could undo them; "+
			"repeat the command once `rangestore status` shows a current archive: %w", err)
	}
	return nil
}

// PromoteBucket returns once the bucket accepts writes.
func (c *Client) PromoteBucket(ctx context.Context, bucket string, request *pb.Promote) (*pb.LinkStatus, error) {
	timeout, attempt := clock.ConvertMicroseconds(request.TimeoutUs), request.CloneVT()
	for deadline := time.Now().Add(timeout); ; {
		attempt.TimeoutUs = max(time.Until(deadline), minPromotionAttempt).Microseconds()
		response, err := c.CallSites(ctx, &pb.SiteRequest{Bucket: bucket, Operation: &pb.SiteRequest_Promote{Promote: attempt}})
		switch {
		case err == nil:
			return response.Links[0], nil
		case !errors.Is(err, object.OperationAborted) && !errors.Is(err, object.ServiceUnavailable):
			return nil, err
		case time.Now().After(deadline) || clock.WaitForDuration(ctx, linkPollInterval) != nil:
			return nil, fmt.Errorf("timeout after %s: %s", timeout, object.EncodeError(err).Message)
		}
	}
}

// VisitDiverged calls visit with each diverged version of a secondary.
func (c *Client) VisitDiverged(ctx context.Context, bucket string, visit func(*pb.DivergedVersion)) error {
	links, err := c.ListLinks(ctx, bucket)
	if err != nil {
		return err
	}
	return site.Replica{Ranges: c.Metadata, BucketID: links[0].BucketId}.VisitDiverged(ctx, func(versions []*pb.DivergedVersion) error {
		for _, version := range versions {
			visit(version)
		}
		return nil
	})
}
