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

func (s *Store) getStoreCondition() slownode.StoreCondition {
	return slownode.StoreCondition{
		IsIsolated: s.isIsolated(), IsPartiallyIsolated: s.GetIsolation().GetIsPartial(), IsExcluded: s.isSlow(),
		IsReadStalled: s.isReadStalled(), IsFull: s.space.isFull.Load(), RefusesNewData: s.space.refusesNewData.Load(),
	}
}

// getStoreCondition returns what the peer has announced, and the zero value for nil.
func (p *peer) getStoreCondition() slownode.StoreCondition {
	if p == nil {
		return slownode.StoreCondition{}
	}
	return slownode.StoreCondition{
		IsIsolated: p.isIsolated.Load(), IsPartiallyIsolated: p.isPartiallyIsolated.Load(), IsExcluded: p.isSlow(),
		IsReadStalled: p.isReadStalled.Load(), IsFull: p.space.isFull.Load(), RefusesNewData: p.space.refusesNewData.Load(),
	}
}

// yieldLeadership is the one rule by which a leader hands over unasked: its replica is not intact, or the successor's store has a lower penalty.
func (r *replica) yieldLeadership() {
	penalty, isIntact := r.store.getStoreCondition().GetPenalty(), r.getCondition() == conditionIntact
	if r.leadership.transfer != nil || isIntact && penalty == slownode.PenaltyNone {
		return
	}
	switch target := r.chooseSuccessor(0); {
	case target == nil:
	case !isIntact:
		r.beginTransfer(target)
	case target.peer.getStoreCondition().GetPenalty() < penalty:
		r.beginTransfer(target)
		r.leadership.transfer.deadlineTick += (slowTransferFactor - 1) * transferTimeoutTicks
	}
}

// isBetterSuccessor prefers the lower penalty, then one without a backlog, and then the longer log.
func isBetterSuccessor(candidate, best *raftMember) bool {
	penalty, bestPenalty := candidate.peer.getStoreCondition().GetPenalty(), best.peer.getStoreCondition().GetPenalty()
	if penalty != bestPenalty {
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
