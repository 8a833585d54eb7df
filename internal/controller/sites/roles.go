package sites

import (
	"cmp"
	"context"
	"crypto/rand"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/site/peer"
	"github.com/rangestore/rangestore/internal/statemachine"
	"github.com/rangestore/rangestore/internal/systemstate"
)

// maxRequestDuration is well below the timeout of a request to the controller.
const maxRequestDuration = 15 * time.Second

// changeBucket returns once the agents reflect the change.
func (m *Manager) changeBucket(ctx context.Context, change *pb.BucketChange) (*pb.Bucket, error) {
	change.RequestId = []byte(rand.Text())
	response, err := m.Metadata.CallController(ctx, &pb.ControlRequest{Operation: &pb.ControlRequest_ChangeBucket{ChangeBucket: change}})
	// This may end the caller's run.
	return response.GetBucket(), cmp.Or(err, m.confirmAgents(m.Term.GetContext()))
}

// changeLink replaces the link of bucket by a copy that change has modified.
func (m *Manager) changeLink(ctx context.Context, bucket *pb.Bucket, change func(*pb.Link)) error {
	expected := bucket.Config.Link
	link := cmp.Or(expected.CloneVT(), &pb.Link{})
	change(link)
	m.keepLostDates(expected, link)
	request := &pb.BucketChange_ChangeLink{ChangeLink: &pb.LinkChange{BucketId: bucket.Id, Expected: expected, Link: link}}
	if link.Role != expected.GetRole() {
		// A change that has begun takes effect even if its outcome stays unknown.
		m.Term.LogAudit("role change requested", "bucket", bucket.Name, "peer", link.Peer, "role", link.Role.String(), "epoch", link.Epoch,
			"is_forced", cmp.Or(link.PendingPromotion.GetPromotion(), link.Promotion).GetIsForced())
	}
	_, err := m.changeBucket(ctx, &pb.BucketChange{Name: bucket.Name, Change: request})
	return err
}

func (m *Manager) readBucket(name string) (bucket *pb.Bucket, _ error) {
	err := m.Term.ReadView(func(view statemachine.View) (err error) {
		bucket, err = systemstate.ReadBucketHeader(view, name)
		return err
	})
	if err == nil && bucket == nil {
		err = object.NewError(object.NoSuchBucket, "no bucket is named %.64q", name)
	}
	return bucket, err
}

// takeNextEpoch gives link the lowest epoch of this site above its own and the peer's.
func takeNextEpoch(link *pb.Link, peerEpoch uint32) {
	if link.Epoch = max(link.Epoch, link.PeerEpoch, limitPeerEpoch(link.Epoch, peerEpoch)) + 1; !isOwnEpoch(link, link.Epoch) {
		link.Epoch++
	}
}

// replicateBucket has the peer create the secondary first, so that a refusal leaves nothing behind.
func (m *Manager) replicateBucket(ctx context.Context, name, peerName string) error {
	bucket, err := m.readBucket(name)
	if err != nil {
		return err
	}
	link := bucket.Config.Link
	switch {
	case object.HasActiveImport(link):
		return newNotLinkedError(bucket)
	case bucket.Config.Versioning != pb.Versioning_VERSIONING_ENABLED:
		return object.NewError(object.InvalidBucketState, "replication needs versioning to be enabled on bucket %q", name)
	case object.IsLinked(link) && link.Peer != peerName:
		return object.NewError(object.InvalidBucketState, "bucket %q is linked to site %q; run `rangestore site unlink` first", name, link.Peer)
	case object.CheckPrimary(link) != nil:
		return object.NewError(object.InvalidBucketState, "bucket %q is not the primary of its link with site %q", name, link.Peer)
	}
	client, err := m.directory.GetClient(peerName)
	if err != nil {
		return err
	}
	offered := bucket.CloneVT()
	// The bucket's ID is random, and the same in a repetition.
	offered.Config.Link = cmp.Or(link, &pb.Link{Id: bucket.Id})
	response, err := client.CallPeer(ctx, &pb.PeerRequest{Operation: &pb.PeerRequest_OfferBucket{OfferBucket: peer.DescribeLink(offered)}})
	if err != nil {
		return makeFinal(err)
	}
	if link.GetPeer() != "" && response.IsCreated {
		if a := m.findAgent(name); a != nil {
			a.observePeer(cmp.Or(response.State, &pb.LinkState{}))
		}
		// The gateways may still rely on a report of the former secondary.
		if err := clock.WaitForDuration(ctx, object.SecondaryReportLifetime); err != nil {
			return err
		}
	}
	if !object.IsLinked(link) {
		err = m.changeLink(ctx, bucket, func(link *pb.Link) {
			link.Id, link.Peer, link.Role, link.Promotion = offered.Config.Link.Id, peerName, pb.LinkRole_LINK_ROLE_PRIMARY, nil
			if !response.IsCreated {
				takeNextEpoch(link, response.GetState().GetName().GetEpoch())
			}
		})
	}
	return cmp.Or(err, m.waitUntilArchived(ctx))
}

// makeFinal keeps the caller from retrying a failure of the peer until its own timeout, which would hide the message.
func makeFinal(err error) error {
	if isTransient(err) {
		return object.NewError(object.InvalidRequest, "%s", describeError(err))
	}
	return err
}

// changeLinkedBucket serves the operations that need a link.
func (m *Manager) changeLinkedBucket(ctx context.Context, request *pb.SiteRequest) (*pb.SiteResponse, error) {
	a := m.findAgent(request.Bucket)
	if a == nil {
		bucket, err := m.readBucket(request.Bucket)
		if err != nil || request.GetUnlink() != nil && !object.HasActiveImport(bucket.Config.Link) {
			return &pb.SiteResponse{}, cmp.Or(err, m.waitUntilArchived(ctx))
		}
		return nil, newNotLinkedError(bucket)
	}
	s := a.getAssignment()
	role := s.getLink().Role
	var err error
	switch operation := request.Operation.(type) {
	case *pb.SiteRequest_Promote:
		err = a.promoteBucket(ctx, operation.Promote)
	case *pb.SiteRequest_Demote:
		err = m.demoteBucket(ctx, s, a.getPeerState().GetName().GetEpoch())
	case *pb.SiteRequest_Unlink:
		if object.IsReplica(s.getLink()) {
			return nil, object.NewError(object.InvalidBucketState, "bucket %q is a secondary: unlink its primary, "+
				"then run `rangestore site promote --force` here, and then this command", s.bucket.Name)
		}
		err = m.changeLink(ctx, s.bucket, func(link *pb.Link) { link.Role = pb.LinkRole_LINK_ROLE_NONE })
	case *pb.SiteRequest_Prune, *pb.SiteRequest_Skip:
		if role != pb.LinkRole_LINK_ROLE_SECONDARY {
			return nil, object.NewError(object.InvalidBucketState, "bucket %q is not a secondary; run the command at site %q", s.bucket.Name, s.getLink().Peer)
		}
		return &pb.SiteResponse{}, a.giveUpVersions(ctx, s, request.GetSkip())
	default:
		err = object.NewError(object.NotImplemented, "the controller does not know operation %T", operation)
	}
	if err != nil {
		return nil, err
	}
	return &pb.SiteResponse{Links: []*pb.LinkStatus{a.getStatus()}}, m.waitUntilArchived(ctx)
}

func newNotLinkedError(bucket *pb.Bucket) error {
	if object.HasActiveImport(bucket.Config.Link) {
		return newImportStateError("bucket %q can have a second site once its import has ended; see `rangestore import status`", bucket.Name)
	}
	return object.NewError(object.InvalidBucketState, "bucket %q is not linked; see `rangestore site replicate`", bucket.Name)
}

// giveUpVersions skips one version, or without one prunes the absent ones.
func (a *agent) giveUpVersions(ctx context.Context, s assignment, skipped *pb.VersionKey) error {
	if skipped != nil {
		a.manager.Term.LogAudit("version skipped", "bucket", s.bucket.Name, "key", string(skipped.ObjectKey), "sequence", skipped.Sequence)
		return a.makeReplica(s).SkipVersion(ctx, skipped)
	}
	a.manager.Term.LogAudit("absent versions pruned", "bucket", s.bucket.Name)
	defer a.monitor.NeedsSweep.NotifyWaiter()
	_, err := a.makeReplica(s).ResolveDiverged(ctx, pb.Resolution_RESOLUTION_PRUNE)
	return err
}

// demoteBucket also lets a secondary follow a peer whose epoch is further ahead. peerEpoch is the last that the peer has claimed, or 0.
func (m *Manager) demoteBucket(ctx context.Context, s assignment, peerEpoch uint32) error {
	acceptEpoch := func(link *pb.Link) {
		link.PeerEpoch = max(link.PeerEpoch, link.Epoch, limitPeerEpoch(max(link.Epoch, link.PeerEpoch), peerEpoch))
	}
	switch s.getLink().Role {
	case pb.LinkRole_LINK_ROLE_SECONDARY:
		if peerEpoch <= s.getLink().PeerEpoch+maxEpochLead {
			return nil
		}
		return m.changeLink(ctx, s.bucket, acceptEpoch)
	case pb.LinkRole_LINK_ROLE_PROMOTING:
		return object.NewError(object.InvalidBucketState, "bucket %q is being promoted; repeat the command once it is the primary", s.bucket.Name)
	}
	return m.changeLink(ctx, s.bucket, func(link *pb.Link) {
		link.Role, link.IsComplete, link.RecoveryNumber = pb.LinkRole_LINK_ROLE_SECONDARY, true, s.recoveryNumber
		if acceptEpoch(link); m.hasClusterVersion(clusterversion.Version6) {
			link.DemotionId = object.NewRandomID()
		}
	})
}
