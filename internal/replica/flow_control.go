package replica

import (
	"runtime"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/rangestore/rangestore/internal/clock"
)

// Appending costs far less than applying, so a slower follower would build an unbounded backlog, and
// stall its range as soon as a failure makes the majority need it. See journal/decisions/liveness-under-overload.md.
const (
	// maxApplyLag is how many entries a follower may have left to apply before it paces bursts.
	maxApplyLag = 16
	// A pacing follower must apply burstEntryCost entries for each new one, so it catches up while the range makes progress.
	burstEntryCost = 2
	maxApplyCredit = 16
	// backlogTicks is how long a follower has committed entries waiting before it reports a backlog.
	backlogTicks = 3
	// A minority whose store applies less than 1/maxApplyRateRatio of the leader's peak rate is faulty, and paces nothing.
	maxApplyRateRatio = 4

	// From maxL0SublevelCount on, apply leaves half of the processors to compactions.
	maxL0SublevelCount  = 12
	lsmSampleInterval   = 500 * time.Millisecond
	spaceSampleInterval = time.Minute
)

// applyRate measures the entry data that a store applies, in bytes per second.
type applyRate struct {
	appliedSize   atomic.Int64
	current, peak atomic.Int64
	// updatedAt belongs to updateRate.
	updatedAt time.Duration
}

// updateRate averages over about 8 calls. The peak halves in about 700.
func (a *applyRate) updateRate(now time.Duration) {
	sample := a.appliedSize.Swap(0) * int64(time.Second) / int64(max(now-a.updatedAt, tickInterval))
	current, peak := (7*a.current.Load()+sample)/8, a.peak.Load()
	a.updatedAt = now
	a.current.Store(current)
	a.peak.Store(max(current, peak*999/1000))
}

// recordBacklog ends a wakeup that has, or has not, left committed entries to apply.
func (r *replica) recordBacklog(isBehind bool) {
	if !isBehind {
		r.applying.behindTick = 0
		return
	}
	tick := r.store.getTick()
	if r.applying.behindTick == 0 {
		r.applying.behindTick = tick
	}
	// A replica with a backlog takes no decisions, but must not hold the requests that are for its leader.
	if !r.isLeader() && r.hasUsableLeader() && !r.isLeaderSuspect() {
		r.redirectQueuedRequests(tick)
	}
}

// isBacklogged is false for a follower that only the network or its log writes delay.
func (r *replica) isBacklogged() bool {
	return r.applying.behindTick != 0 && r.store.getTick() >= r.applying.behindTick+backlogTicks
}

func (r *replica) isLaggingInApply(m *raftMember) bool {
	return m.peer != nil && m.applied+maxApplyLag < r.applied.Index
}

// recordApplyProgress reads a follower's response of the current term.
func (r *replica) recordApplyProgress(sender *raftMember, response message) {
	appliedCount := response.progress - min(response.progress, sender.applied)
	sender.applied, sender.isBacklogged = sender.applied+appliedCount, response.flags&flagBacklogged != 0
	if sender.applyCredit = min(sender.applyCredit+appliedCount, maxApplyCredit); !r.isLaggingInApply(sender) {
		sender.applyCredit = 0
	}
}

func (r *replica) hasBurst() bool { return len(r.requests.queuedProposals) >= maxEntryCommandCount }

// isBurstHeld reports whether a burst of commands must wait for the apply of a quorum, or of any
// follower that is merely slower than the others.
func (r *replica) isBurstHeld() bool {
	if !r.hasBurst() {
		return false
	}
	isReady := func(m *raftMember) bool { return !r.isLaggingInApply(m) || m.applyCredit >= burstEntryCost }
	for _, m := range r.members {
		if m.isListed && m.isBacklogged && !isReady(m) && !m.peer.isFailed() && !m.peer.isSuspect() && !m.peer.isSlow() &&
			m.peer.applyRate.Load()*maxApplyRateRatio >= r.store.applyRate.peak.Load() {
			return true
		}
	}
	return !hasQuorum(r.record.Range, func(replicaID uint64) bool { return isReady(r.findMember(replicaID)) })
}

// proposePacedCommands is proposeCommands under flow control.
func (r *replica) proposePacedCommands() bool {
	isBurst := r.hasBurst()
	if r.isBurstHeld() || !r.proposeCommands() {
		return false
	}
	for _, m := range r.members {
		if isBurst {
			m.applyCredit -= min(m.applyCredit, burstEntryCost)
		}
	}
	return true
}

// getSchedulerWorkerCount exceeds the processor count on small machines, because workers wait for disk reads.
func getSchedulerWorkerCount(processorCount int) int { return min(16, max(8, processorCount)) }

// computePermitLimit slows apply while L0 is deep. Each sublevel makes apply dearer, and goroutines
// share the processors equally, so apply would otherwise starve the compactions that it needs.
func computePermitLimit(metrics *pebble.Metrics, processorCount int) int {
	limit := getSchedulerWorkerCount(processorCount) - reservedWorkerCount
	if metrics.Levels[0].Sublevels >= maxL0SublevelCount {
		return min(limit, max(1, processorCount/2))
	}
	return limit
}

// sampleLSM is the only periodic reader of Pebble's metrics, which wait for its MANIFEST writes.
func (s *Store) sampleLSM() {
	metrics := s.db.Metrics()
	s.metrics.lsm.Store(metrics)
	s.applyPermits.setLimit(computePermitLimit(metrics, runtime.GOMAXPROCS(0)))
}

func (s *Store) runLSMSampler() {
	for sampleCount := 1; clock.WaitForDuration(s.ctx, lsmSampleInterval) == nil; sampleCount++ {
		if s.sampleLSM(); sampleCount%int(spaceSampleInterval/lsmSampleInterval) == 0 {
			s.sampleDiskSpace()
		}
	}
}
