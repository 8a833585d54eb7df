package replica

import (
	"slices"
	"sync"

	"github.com/rangestore/rangestore/internal/keys"
)

const (
	// reservedWorkerCount is the number of scheduler workers that apply permits leave free for Raft messages.
	reservedWorkerCount = 2
	// maxDeferredEntryCount keeps a follower that defers its apply from pacing bursts. See journal/decisions/paced-rounds.md.
	maxDeferredEntryCount = maxApplyLag / 2
)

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

// isApplyDeferrable reports whether the replica is a follower in a paced store, and nothing waits for its applied state.
func (r *replica) isApplyDeferrable() bool {
	return r.store.rounds.getDuration() > 0 && !r.isLeader() && r.controlIndex <= r.applied.Index && !r.isAppliedReportPending && !r.isBacklogged()
}

// isBatchDue reports whether a deferrable apply has collected enough entries, or has seen a tick.
func (r *replica) isBatchDue() bool {
	var count, size int64
	for _, m := range r.applying.pending {
		count, size = count+int64(len(m.Entries)), size+getDataSize(m.Entries)
	}
	behindTick := r.applying.behindTick
	return count >= maxDeferredEntryCount || size >= maxAppliedSizePerWakeup || behindTick != 0 && behindTick < r.store.getTick()
}

// canApply reports whether there are committed entries that the replica may apply now.
func (r *replica) canApply() bool {
	switch {
	case !r.hasPendingApply():
		return false
	case r.hasPermit.Load() || r.isApplyUrgent():
		return true
	default:
		return (!r.isApplyDeferrable() || r.isBatchDue()) && r.store.applyPermits.tryAcquire(r)
	}
}

// mergePendingMessages moves entries into the oldest MsgStorageApply, so that they share a batch.
func (a *applyState) mergePendingMessages() {
	first := a.pending[0]
	for len(a.pending) > 1 && getDataSize(first.Entries)+getDataSize(a.pending[1].Entries) <= maxApplyBatchSize {
		first.Entries = slices.Concat(first.Entries, a.pending[1].Entries)
		first.Responses = append(first.Responses, a.pending[1].Responses...)
		a.pending = slices.Delete(a.pending, 1, 2)
	}
}

// applyPendingEntries applies one batch.
func (r *replica) applyPendingEntries() error {
	r.applying.mergePendingMessages()
	m := r.applying.pending[0]
	if err := r.applyOrSkipEntries(m.Entries); err != nil {
		return err
	}
	if r.applying.isPostponed {
		m.Entries = m.Entries[r.applied.Index+1-m.Entries[0].GetIndex():]
		return nil
	}
	r.applying.pending = slices.Delete(r.applying.pending, 0, 1)
	for _, response := range m.Responses {
		r.stepRaft(response)
	}
	return nil
}
