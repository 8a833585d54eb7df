package replica

import (
	"slices"
	"sync"

	"github.com/rangestore/rangestore/internal/keys"
)

// reservedWorkerCount is the number of scheduler workers that apply permits leave free for Raft messages.
const reservedWorkerCount = 2

// applyPermits limits the replicas that apply client commands at once. A replica without a permit
// handles its messages and returns its worker, so heartbeats, votes and appends wait for no backlog.
type applyPermits struct {
	mutex            sync.Mutex
	limit, usedCount int
	waiting          []*replica
}

// tryAcquire reports whether r has a permit. If not, r is woken when it gets one.
func (p *applyPermits) tryAcquire(r *replica) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case r.hasPermit.Load() || r.isAwaitingPermit:
	case p.usedCount < p.limit:
		p.usedCount++
		r.hasPermit.Store(true)
	default:
		r.isAwaitingPermit, p.waiting = true, append(p.waiting, r)
	}
	return r.hasPermit.Load()
}

// releasePermit does nothing unless r has a permit.
func (p *applyPermits) releasePermit(r *replica) {
	if r.hasPermit.Load() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		r.hasPermit.Store(false)
		p.usedCount--
		p.grantPermits()
	}
}

func (p *applyPermits) setLimit(limit int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.limit = limit
	p.grantPermits()
}

func (p *applyPermits) grantPermits() {
	for ; len(p.waiting) > 0 && p.usedCount < p.limit; p.usedCount++ {
		r := p.waiting[0]
		p.waiting[0], p.waiting = nil, p.waiting[1:]
		r.isAwaitingPermit = false
		r.hasPermit.Store(true)
		r.scheduleWakeup()
	}
}

// isApplyUrgent exempts the ranges that liveness depends on from permits: the system and volume
// ranges, and any range that is between two leaders.
func (r *replica) isApplyUrgent() bool {
	switch {
	case r.span.Start.GetSpace() != keys.SpaceObject:
		return true
	case r.isLeader():
		return r.applied.Term != r.log.term
	default:
		return !r.hasUsableLeader() || r.isLeaderSuspect() || r.election.transferMessage != nil
	}
}

func (r *replica) hasPendingApply() bool {
	return len(r.applying.pending) > 0 && !r.applying.isPostponed
}

// canApply reports whether there are committed entries that the replica may apply now.
func (r *replica) canApply() bool {
	return r.hasPendingApply() && (r.hasPermit.Load() || r.isApplyUrgent() || r.store.applyPermits.tryAcquire(r))
}

// applyPendingEntries handles the oldest MsgStorageApply.
func (r *replica) applyPendingEntries() error {
	m := r.applying.pending[0]
	if err := r.applyOrSkipEntries(m.Entries); err != nil {
		return err
	}
	if r.applying.isPostponed {
		m.Entries = m.Entries[r.applied.Index+1-m.Entries[0].GetIndex():]
		return nil
	}
	r.applying.pending = slices.Delete(r.applying.pending, 0, 1)
	r.stepRaft(m.Responses[0])
	return nil
}
