package sites

import (
	"cmp"
	"context"
	"math"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/metadataclient/feedclient"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/site"
	"github.com/rangestore/rangestore/internal/site/peer"
)

const (
	promotionPollInterval = 50 * time.Millisecond
	// unknownLastLostDate is the Promotion.TimeUs while the former primary may accept writes.
	unknownLastLostDate = math.MaxInt64
	// maxPeerClockLead bounds for how long a peer can keep date conditions from matching.
	maxPeerClockLead = 24 * time.Hour
)

// getLastLostDate bounds the dates of a former primary that has stopped. peerWallUs is its wall time since then, or 0.
func (m *Manager) getLastLostDate(peerWallUs int64) int64 {
	now := getLatestWall(m.GetTime())
	return min(max(now, peerWallUs), now+maxPeerClockLead.Microseconds())
}

// keepLostDates completes link, which replaces previous, so that the dates of the writes that a promotion has lost stay retired.
func (m *Manager) keepLostDates(previous, link *pb.Link) {
	lastDate := previous.GetPromotion().GetTimeUs()
	if lastDate == unknownLastLostDate {
		lastDate = m.getLastLostDate(0)
	}
	switch {
	case !previous.GetPromotion().GetIsForced():
	case link.Promotion != nil && !object.IsLinked(link):
		link.Promotion.TimeUs = lastDate
	case link.Epoch != previous.Epoch || link.Promotion == nil:
		if m.hasClusterVersion(clusterversion.Version6) {
			link.LostDatesUntilUs = max(link.LostDatesUntilUs, lastDate)
		}
	}
}

// newPendingError returns the answer to a promotion that the caller repeats.
func newPendingError(format string, arguments ...any) error {
	return object.NewError(object.OperationAborted, format, arguments...)
}

// promoteBucket returns once the bucket accepts writes.
func (a *agent) promoteBucket(ctx context.Context, request *pb.Promote) error {
	ctx, cancel := context.WithTimeout(ctx, min(clock.ConvertMicroseconds(request.TimeoutUs), maxRequestDuration))
	defer cancel()
	if bucket := a.getAssignment().bucket; bucket.Config.Link.Role == pb.LinkRole_LINK_ROLE_PRIMARY && a.manager.hasBegunFence(bucket.Name) {
		_ = clock.WaitForDuration(ctx, promotionPollInterval)
		return newPendingError("the fence of bucket %q has not reached every range yet; see `rangestore status`", bucket.Name)
	}
	if role := a.getAssignment().getLink().Role; role == pb.LinkRole_LINK_ROLE_SECONDARY || role == pb.LinkRole_LINK_ROLE_FENCED {
		if err := a.beginPromotion(ctx, request); isTransient(err) {
			return newPendingError("%s", describeError(err))
		} else if err != nil {
			return err
		}
	}
	for s := a.getAssignment(); s.getLink().Role == pb.LinkRole_LINK_ROLE_PROMOTING; s = a.getAssignment() {
		if clock.WaitForDuration(ctx, promotionPollInterval) != nil {
			return newPendingError("the promotion of bucket %q has begun, and continues by itself; %s", s.bucket.Name,
				cmp.Or(a.getPullStatus().BlockingReason, "it needs every range of the bucket, and the archive"))
		}
	}
	s := a.getAssignment()
	if s.getLink().Role == pb.LinkRole_LINK_ROLE_SECONDARY {
		return newPendingError("the promotion of bucket %q has been canceled, because the bucket has become incomplete", s.bucket.Name)
	}
	return object.CheckPrimary(s.getLink())
}

func (a *agent) beginPromotion(ctx context.Context, request *pb.Promote) error {
	s, promotion := a.getAssignment(), &pb.Promotion{IsForced: request.IsForced}
	if !request.IsForced {
		var err error
		if s, err = a.waitForFinalCut(ctx, s, promotion); err != nil {
			return err
		}
		if err := a.settleDiverged(ctx, s, request.AcceptsDiverged); err != nil {
			return err
		}
	}
	if err := a.checkCompleteness(ctx, s); err != nil {
		return err
	}
	requiresCompleteness := s.getLink().Role == pb.LinkRole_LINK_ROLE_SECONDARY && !request.AcceptsIncomplete
	if requiresCompleteness && !site.IsComplete(s.getLink(), s.recoveryNumber) {
		return object.NewError(object.InvalidBucketState, "bucket %q is incomplete, so a manifest may name an image that it lacks; "+
			"to promote it anyway, add --accept-incomplete", s.bucket.Name)
	}
	peerEpoch := a.getPeerState().GetName().GetEpoch()
	return a.manager.changeLink(ctx, s.bucket, func(link *pb.Link) {
		link.Role, link.Promotion = pb.LinkRole_LINK_ROLE_PROMOTING, promotion
		if !request.IsForced {
			peerEpoch = 0 // A peer that has been promoted meanwhile fences this site.
		}
		if takeNextEpoch(link, peerEpoch); requiresCompleteness && a.manager.hasClusterVersion(clusterversion.Version6) {
			link.PendingPromotion = &pb.PendingPromotion{Epoch: link.Epoch, Promotion: promotion}
			link.Epoch, link.Promotion = s.getLink().Epoch, s.getLink().Promotion
		}
	})
}

// waitForFinalCut returns the assignment under which the bucket has every write of its demoted peer, and names that demotion in promotion.
func (a *agent) waitForFinalCut(ctx context.Context, s assignment, promotion *pb.Promotion) (assignment, error) {
	name, link := s.bucket.Name, s.getLink()
	const forceRemedy = "`rangestore site promote --force` does not need it, and gives up the writes that have not arrived"
	if link.Role == pb.LinkRole_LINK_ROLE_FENCED {
		return s, object.NewError(object.InvalidBucketState, "bucket %q is fenced: to fail back, run `rangestore site demote` here, "+
			"then at site %q, and then this command", name, link.Peer)
	}
	source, err := a.manager.openSource(s.bucket, link.Epoch)
	if err != nil {
		return s, err
	}
	state, err := source.GetState(ctx)
	switch {
	case isTransient(err):
		return s, newPendingError("%s; %s", describeError(err), forceRemedy)
	case err != nil:
		return s, err
	case state.Role != pb.LinkRole_LINK_ROLE_SECONDARY:
		return s, newPendingError("bucket %q has not been demoted at site %q; run `rangestore site demote` there", name, link.Peer)
	case state.Name.Epoch > link.Epoch:
		return s, newPendingError("bucket %q has not adopted epoch %d of site %q yet", name, state.Name.Epoch, link.Peer)
	case !hasCurrentFeed(link, state):
		return s, object.NewError(object.InvalidBucketState, "this site was the last primary of bucket %q: "+
			"promote site %q, or resume here with --force, which loses nothing while that site is a secondary", name, link.Peer)
	}
	if a.manager.hasClusterVersion(clusterversion.Version6) {
		promotion.DemotionId = state.DemotionId
	}
	earlier, err := a.makeReplica(s).ReadProgress(ctx)
	if err != nil {
		return s, err
	}
	// The peer's ranges have refused writes since before its state was read.
	_, cut, err := source.WaitForCut(ctx)
	// No cut from before this one can cover it, unless the peer has lost that history, and its clocks were ahead.
	if err == nil && earlier.Epoch == link.Epoch && object.CoversCut(earlier.Cut, cut) {
		return s, newPendingError("bucket %q does not have the last writes of site %q yet, which has been restored; see `rangestore site status`", name, link.Peer)
	}
	for isArchived := false; err == nil; {
		var progress *pb.PullProgress
		if progress, err = a.makeReplica(s).ReadProgress(ctx); err != nil {
			break
		}
		s = a.getAssignment()
		if current := s.getLink(); current.Epoch != link.Epoch || current.Role != link.Role {
			return s, newPendingError("the link of bucket %q has changed meanwhile", name)
		} else if progress.Epoch == link.Epoch && object.CoversCut(progress.Cut, cut) && progress.ScanId == current.ScanId &&
			progress.RecoveryNumber == s.recoveryNumber && current.IsComplete {
			if isArchived {
				return s, a.followLockConfig(ctx, state)
			}
			// Until then, all ranges can return to an earlier cut together, which no count shows.
			isArchived, err = true, a.makeReplica(s).WaitUntilArchived(ctx)
			continue
		}
		isArchived, err = false, clock.WaitForDuration(ctx, promotionPollInterval)
	}
	if ctx.Err() != nil {
		err = newPendingError("bucket %q does not have the last writes of site %q yet; see `rangestore site status`", name, link.Peer)
	}
	return s, err
}

// settleDiverged executes the removals that are due, because a promotion cancels them. Without acceptsDiverged, it refuses a
// promotion that would change a key's current version, or undo a deletion that the secondary has missed.
func (a *agent) settleDiverged(ctx context.Context, s assignment, acceptsDiverged bool) error {
	if peer.IsRemoved(s.peer) { // The pending removals wait.
		return newPendingError("the peer of bucket %q has been removed meanwhile", s.bucket.Name)
	}
	replica, uptime := a.makeReplica(s), a.manager.GetTime().GetUptimeUs()
	if _, err := replica.ResolveDiverged(ctx, pb.Resolution_RESOLUTION_EXPIRE); err != nil {
		return err
	}
	return replica.VisitDiverged(ctx, func(versions []*pb.DivergedVersion) error {
		for _, version := range versions {
			switch key, reason := version.Version.ObjectKey, version.Record.Reason; {
			// Even without a delay, a removal is due only with the next sample of the uptime.
			case reason == pb.DivergenceReason_DIVERGENCE_REASON_REMOVED && replica.DeleteDelayUs == 0 && uptime < version.Record.SinceUptimeUs:
				return newPendingError("a version of key %q in bucket %q is being removed", key, s.bucket.Name)
			case acceptsDiverged:
			case reason == pb.DivergenceReason_DIVERGENCE_REASON_ABSENT:
				return object.NewError(object.InvalidBucketState, "the source has deleted or lost a version of key %q in bucket %q; see `rangestore site diverged`, "+
					"and either run `rangestore site prune` to remove such versions, or add --accept-diverged to keep them", key, s.bucket.Name)
			case version.IsLatest:
				return object.NewError(object.InvalidBucketState, "the current version of key %q in bucket %q differs from the source; "+
					"see `rangestore site diverged`, and add --accept-diverged to keep such versions", key, s.bucket.Name)
			}
		}
		return nil
	})
}

// decidePendingPromotion takes the new epoch if the bucket is complete. Otherwise the bucket is a secondary again, and its peer has seen no new epoch.
func (r *run) decidePendingPromotion(ctx context.Context, replica site.Replica) error {
	if !site.IsComplete(r.getLink(), r.recoveryNumber) {
		return r.markIncomplete(ctx, r.assignment)
	}
	// No page is released in this role, and no range can lose what is archived. So the comparison after these two steps is final.
	if err := (&site.Puller{Replica: replica, Monitor: r.monitor}).FinishRelease(ctx); err != nil {
		return err
	}
	if err := replica.WaitUntilArchived(ctx); err != nil {
		return err
	}
	if hasLoss, err := replica.ConfirmRanges(ctx, r.recoveryNumber); err != nil {
		return err
	} else if hasLoss {
		return r.markIncomplete(ctx, r.assignment)
	}
	return r.manager.changeLink(ctx, r.bucket, func(link *pb.Link) {
		link.Epoch, link.Promotion, link.PendingPromotion = link.PendingPromotion.Epoch, link.PendingPromotion.Promotion, nil
	})
}

// finishPromotion takes one of the steps from the role promoting to primary.
func (r *run) finishPromotion(ctx context.Context) error {
	replica := r.makeReplica(r.assignment)
	if r.getLink().PendingPromotion != nil {
		return r.decidePendingPromotion(ctx, replica)
	}
	if r.getLink().Promotion.GetStartPosition() == nil {
		return r.recordStartPosition(ctx, replica)
	}
	if _, err := replica.ResolveDiverged(ctx, pb.Resolution_RESOLUTION_ADOPT); err != nil {
		return err
	}
	if err := cmp.Or(replica.DropUnusedCopies(ctx, false), r.manager.waitUntilArchived(ctx)); err != nil {
		return err
	}
	r.mutex.Lock()
	r.divergedCount = 0
	r.mutex.Unlock()
	return r.manager.changeLink(ctx, r.bucket, func(link *pb.Link) {
		if link.Role = pb.LinkRole_LINK_ROLE_PRIMARY; link.Promotion.IsForced {
			link.Promotion.TimeUs = unknownLastLostDate
		}
	})
}

func (r *run) recordStartPosition(ctx context.Context, replica site.Replica) error {
	promotion := r.getLink().Promotion.CloneVT()
	// A release in progress can have hidden a loss from beginPromotion.
	if err := (&site.Puller{Replica: replica, Monitor: r.monitor}).FinishRelease(ctx); err != nil {
		return err
	}
	if err := r.checkCompleteness(ctx, r.assignment); err != nil {
		return err
	}
	progress, err := replica.CloseInbox(ctx)
	if err != nil {
		return err
	}
	// A recovery may have lost what an earlier cut had.
	if site.IsComplete(r.getLink(), r.recoveryNumber) {
		promotion.ResolvedTimeUs = object.GetConfirmedTime(progress.Cut)
	}
	if err := replica.VisitDiverged(ctx, func(versions []*pb.DivergedVersion) error {
		promotion.DivergedCount += uint64(len(versions))
		return nil
	}); err != nil {
		return err
	}
	if promotion.StartPosition, _, err = (feedclient.Client{Query: r.manager.Metadata.Query}).WaitForCut(ctx, r.bucketID); err != nil {
		return err
	}
	promotion.StartPosition.Predecessor = nil // The position is restored together with the feed.
	return r.manager.changeLink(ctx, r.bucket, func(link *pb.Link) { link.Promotion = promotion })
}
