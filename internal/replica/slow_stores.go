package replica

import (
	"time"

	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/slownode"
)

const (
	// slowCampaignDelayTicks lets every other voter campaign first. A slow store still leads if no other can.
	slowCampaignDelayTicks = 10
	// slowTransferFactor extends the transfer timeout of a slow leader, whose every step is slow.
	slowTransferFactor = 3
)

// SetExclusions names the slow stores. They are the last choice for leadership, and hand over what they lead.
func (s *Store) SetExclusions(exclusions *slownode.Set) {
	s.exclusions.Store(exclusions)
	if s.isSlow() {
		s.scheduleAllReplicas()
	}
}

func (s *Store) isSlow() bool { return s.exclusions.Load().HasNode(s.options.Address) }

// isSlow is false for a nil peer, which is the local store.
func (p *peer) isSlow() bool {
	return p != nil && p.transport.store.exclusions.Load().HasNode(p.address)
}

// leadershipPenalty ranks the stores that should not lead. It is only a preference.
type leadershipPenalty int

const (
	penaltyNone leadershipPenalty = iota
	// penaltyPartial is that of a store that fewer clients reach than a peer. It does not delay a campaign.
	penaltyPartial
	penaltySlow
	// penaltyUnusable is that of a store that cannot answer requests: it is isolated from its clients, or its reads hang.
	penaltyUnusable
)

func computePenalty(isPartiallyIsolated, isSlow, isUnusable bool) leadershipPenalty {
	switch {
	case isUnusable:
		return penaltyUnusable
	case isSlow:
		return penaltySlow
	case isPartiallyIsolated:
		return penaltyPartial
	default:
		return penaltyNone
	}
}

func (s *Store) getPenalty() leadershipPenalty {
	return computePenalty(s.GetIsolation().GetIsPartial(), s.isSlow(), s.isIsolated() || s.isReadStalled())
}

func (p *peer) getPenalty() leadershipPenalty {
	return computePenalty(p != nil && p.isPartiallyIsolated.Load(), p.isSlow(), p != nil && (p.isIsolated.Load() || p.isReadStalled.Load()))
}

// yieldSlowLeadership starts a transfer if a successor has a lower penalty than the store.
func (r *replica) yieldSlowLeadership() {
	if r.leadership.transfer != nil || r.store.getPenalty() == penaltyNone {
		return
	}
	if target := r.chooseSuccessor(0); target != nil && target.peer.getPenalty() < r.store.getPenalty() {
		r.beginTransfer(target)
		r.leadership.transfer.deadlineTick += (slowTransferFactor - 1) * transferTimeoutTicks
	}
}

// isBetterSuccessor prefers the lower penalty, then one without a backlog, and then the longer log.
func isBetterSuccessor(candidate, best *member) bool {
	if penalty, bestPenalty := candidate.peer.getPenalty(), best.peer.getPenalty(); penalty != bestPenalty {
		return penalty < bestPenalty
	}
	if candidate.isBacklogged != best.isBacklogged {
		return best.isBacklogged
	}
	return candidate.match > best.match
}

func (w *logWriter) getSyncTotals() *pb.SyncTotals {
	var runningAge time.Duration
	if start := w.startTick.Load(); start != 0 {
		runningAge = time.Duration(w.store.getTick()-start) * tickInterval
	}
	return w.syncs.GetTotals(runningAge)
}
