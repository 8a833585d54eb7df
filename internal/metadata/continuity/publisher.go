package continuity

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/witness"
)

const (
	// The first promptWitnessCount live witnesses get a mark at once, or after publishInterval under load.
	promptWitnessCount = 7
	publishInterval    = 50 * time.Millisecond
	// publishBurstCount rounds after a pause run without a delay, which keeps the lag minimal in a quiet cluster.
	publishBurstCount = 8
	// The other witnesses get marks at this interval, so that any majority of them notices an older copy.
	backgroundInterval = 10 * time.Second
	// retryInterval follows a failure or a conflict.
	retryInterval = 250 * time.Millisecond
	// The controller is asked for the witnesses at minListInterval while they are joining, and then ever more rarely.
	minListInterval = 100 * time.Millisecond
	listInterval    = time.Second
)

// publisher sends each witness the claims that have changed since its last answer.
type publisher struct {
	*Worker
	round   uint64
	claims  map[uint64]*listedClaim
	targets map[targetKey]*target
}

type listedClaim struct {
	claim *pb.Claim
	// changedRound is the round in which the claim last changed, and listedRound that in which it was last seen.
	changedRound, listedRound uint64
}

// targetKey includes the boot, because a restarted witness may have lost any mark.
type targetKey struct {
	address string
	bootID  uint64
}

// target belongs to the goroutine of its request while isBusy is set.
type target struct {
	isBusy atomic.Bool
	// isOverdue is set if a round has skipped the target because it was busy.
	isOverdue         atomic.Bool
	acknowledgedRound uint64
	notBefore         time.Time
}

func (w *Worker) refreshWitnesses(ctx context.Context) {
	// bootList is the list that the store's boot has last been told of.
	var bootList *pb.WitnessList
	for interval := time.Duration(0); clock.WaitForDuration(ctx, interval) == nil; {
		list, err := w.fetchWitnesses(ctx, witness.MaxCount)
		hasChanged := false
		if err == nil {
			previous := w.witnesses.Swap(list)
			hasChanged = !previous.EqualVT(list)
		}
		if hasChanged {
			w.Changes.NotifyWaiter()
		}
		if err == nil && !bootList.EqualVT(list) && w.informBoot(ctx, list) == nil {
			bootList = list
		}
		if interval = min(interval+minListInterval, listInterval); hasChanged || len(list.GetWitnesses()) == 0 {
			interval = minListInterval
		}
	}
}

// informBoot has the store's boot registered at the witnesses of list, which have changed or restarted.
func (w *Worker) informBoot(ctx context.Context, list *pb.WitnessList) (err error) {
	if list.GetSet() == nil {
		// The complete list tells a decommissioned witness from one that has lost its rank.
		if list, err = w.fetchWitnesses(ctx, math.MaxInt32); err != nil {
			return err
		}
	}
	w.Store.GetBoot().AdoptWitnessSet(list.GetSet())
	w.Store.GetBoot().SetWitnesses(listAddresses(list.GetWitnesses()))
	w.bootWakeup.NotifyWaiter()
	w.Changes.NotifyWaiter()
	return nil
}

func (p *publisher) runPublisher(ctx context.Context) {
	p.claims = map[uint64]*listedClaim{}
	limiter := rate.NewLimiter(rate.Every(publishInterval), publishBurstCount)
	for waitForNotification(ctx, p.Changes, listInterval) && limiter.Wait(ctx) == nil {
		p.round++
		p.collectClaims()
		targets, promptCount := map[targetKey]*target{}, 0
		for _, listed := range p.witnesses.Load().GetWitnesses() {
			key := targetKey{listed.Address, listed.BootId}
			if targets[key] = p.targets[key]; targets[key] == nil {
				targets[key] = &target{}
			}
			// A node that the controller cannot hear may still be reachable from here.
			pause := backgroundInterval
			if listed.IsLive && promptCount < promptWitnessCount {
				promptCount, pause = promptCount+1, 0
			}
			p.startRequest(ctx, listed.Address, targets[key], pause)
		}
		p.targets = targets
	}
}

// collectClaims updates the claims of the serving ranges, and wakes the resumers for the others.
func (p *publisher) collectClaims() {
	for _, history := range p.Store.ListHistories() {
		switch {
		case history.IsResumable() && isSystemRange(&history):
			p.systemResumer.wakeup.NotifyWaiter()
		case history.IsResumable():
			p.resumer.wakeup.NotifyWaiter()
		case history.Suspension == pb.Suspension_SUSPENSION_NONE:
			listed, archivedProgress := p.claims[history.Range.RangeId], uint64(0)
			if p.GetArchivedProgress != nil {
				// A later progress may be that of fewer keys.
				archivedProgress = min(p.GetArchivedProgress(history.Range.RangeId), history.Progress)
			}
			if listed == nil || !history.IsClaimCurrent(listed.claim) || archivedProgress > listed.claim.ArchivedProgress {
				listed = &listedClaim{claim: history.MakeClaim(), changedRound: p.round}
				listed.claim.ArchivedProgress = archivedProgress
				p.claims[history.Range.RangeId] = listed
			}
			listed.listedRound = p.round
		}
	}
	for rangeID, listed := range p.claims {
		if listed.listedRound != p.round {
			delete(p.claims, rangeID)
		}
	}
}

// startRequest sends the target what it lacks, unless its last request began less than pause ago or is still running.
func (p *publisher) startRequest(ctx context.Context, address string, t *target, pause time.Duration) {
	if t.isOverdue.Store(true); t.isBusy.Load() {
		return
	}
	if t.isOverdue.Store(false); time.Since(t.notBefore) < pause {
		return
	}
	var claims []*pb.Claim
	for _, listed := range p.claims {
		if listed.changedRound > t.acknowledgedRound {
			claims = append(claims, listed.claim)
		}
	}
	if len(claims) == 0 {
		return
	}
	round := p.round
	t.isBusy.Store(true)
	p.tasks.Go(func() {
		t.notBefore = time.Now()
		response, err := p.submitClaims(ctx, address, claims, false)
		if p.reportConflicts(response.Conflicts); err == nil && len(response.Conflicts) == 0 {
			t.acknowledgedRound = round
		} else {
			t.notBefore = time.Now().Add(retryInterval)
		}
		if t.isBusy.Store(false); t.isOverdue.Load() {
			p.Changes.NotifyWaiter()
		}
	})
}
