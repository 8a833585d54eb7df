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

// yieldSlowLeadership starts a transfer if the store is slow and a successor is not.
func (r *replica) yieldSlowLeadership() {
	if r.leadership.transfer != nil || !r.store.isSlow() {
		return
	}
	if target := r.chooseSuccessor(0); target != nil && !target.peer.isSlow() {
		r.beginTransfer(target)
		r.leadership.transfer.deadlineTick += (slowTransferFactor - 1) * transferTimeoutTicks
	}
}

// isBetterSuccessor prefers a store that is not slow, then one without a backlog, and then the longer log.
func isBetterSuccessor(candidate, best *member) bool {
	if candidate.peer.isSlow() != best.peer.isSlow() {
		return best.peer.isSlow()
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
