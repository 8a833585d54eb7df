package sites

import (
	"context"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/site"
)

// minLossCheckInterval is the pause between two checks of a small bucket. That of a large one follows from sweepPauseFactor.
const minLossCheckInterval = 5 * time.Second

// maxLossCheckInterval bounds the pause after a check that has waited for a range.
const maxLossCheckInterval = time.Minute

// waitForLoss returns when a range of the secondary may have lost changes, or ctx has ended. It needs no peer.
func (r *run) waitForLoss(ctx context.Context) {
	replica := r.makeReplica(r.assignment)
	for shortestDuration := maxLossCheckInterval / sweepPauseFactor; ; {
		startedAt, pause := time.Now(), retryBackoff.Max
		switch comparison, err := replica.CompareCounts(ctx, r.recoveryNumber); {
		case comparison.NeedsConfirmation():
			return
		case err == nil:
			shortestDuration = min(shortestDuration, time.Since(startedAt))
			pause = max(minLossCheckInterval, sweepPauseFactor*shortestDuration)
		}
		if clock.WaitForDuration(ctx, pause) != nil {
			return
		}
	}
}

// pullUntilLoss repeats pullChanges until a range may have lost changes. If it has, it makes the bucket incomplete, which starts another run.
// That run finds the loss again, and closes the inbox, so that a scan follows.
func (r *run) pullUntilLoss(ctx context.Context) error {
	pullCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	r.manager.Term.StartTask(func() {
		defer cancel()
		r.waitForLoss(pullCtx)
	})
	if r.repeatWork(pullCtx, r.pullChanges); ctx.Err() != nil {
		return nil
	}
	if hasLoss, err := r.makeReplica(r.assignment).ConfirmRanges(ctx, r.recoveryNumber); !hasLoss {
		return err
	}
	// For an incomplete bucket, this fails if the canceled puller has made it complete.
	if err := r.markIncomplete(ctx, r.assignment); err != nil || r.getLink().IsComplete {
		return err
	}
	_, err := r.makeReplica(r.assignment).CloseInbox(ctx)
	return err
}

// markIncomplete also cancels a pending promotion.
func (a *agent) markIncomplete(ctx context.Context, s assignment) error {
	if s.getLink().IsComplete {
		a.manager.Logger.Warn("a range of the secondary has lost changes, so the bucket is incomplete until a scan has ended", "bucket", s.bucket.Name)
	}
	return a.manager.changeLink(ctx, s.bucket, func(link *pb.Link) {
		if link.IsComplete = false; link.PendingPromotion != nil {
			link.Role, link.PendingPromotion = pb.LinkRole_LINK_ROLE_SECONDARY, nil
		}
	})
}

// checkCompleteness fails if the link of s is complete, but a range has lost changes. The next assignment is then incomplete.
func (a *agent) checkCompleteness(ctx context.Context, s assignment) error {
	if !site.IsComplete(s.getLink(), s.recoveryNumber) {
		return nil
	}
	hasLoss, err := a.makeReplica(s).HasLostChanges(ctx, s.recoveryNumber)
	if !hasLoss {
		return err
	}
	if err := a.markIncomplete(ctx, s); err != nil {
		return err
	}
	return newPendingError("a range of bucket %q has lost changes, so the bucket is incomplete", s.bucket.Name)
}
