package replica

import (
	"time"

	"go.etcd.io/raft/v3"

	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/replica/widequorum"
)

const (
	// absenceTicks is how long a recovery waits for a failed voter before it tries to do without. It counts real time, because the
	// detection of the failure has already allowed for a starved process. Safety does not depend on it.
	absenceTicks = 2 * ticksPerSecond
	// refusalTicks is the pause after the witnesses have shown that the absent voter is needed.
	refusalTicks = ticksPerSecond
)

// resumptionState lets a recovery finish with reports from all voters but one; see package widequorum. Such a round counts once the
// witnesses have no objection. If step 1 was one, step 2 is repeated with higher terms.
type resumptionState struct {
	remainingJumpCount int
	calls              witnessCalls
	hasLoggedRefusal   bool
}

// witnessCalls is the query and the jump record that follow the round with nonce. An unanswered one is repeated at retryTick.
type witnessCalls struct {
	nonce, retryTick uint64
	answer           *widequorum.Answer
	isJumpRecorded   bool
}

// findAbsentVoter returns the only voter without a report if the round may do without it, and otherwise raft.None.
// A disk that is known to be stale waits instead, because most of the others may be stale too.
func (r *replica) findAbsentVoter() uint64 {
	c := &r.recovery
	var absent *pb.ReplicaDescriptor
	for _, listed := range r.newest.Replicas {
		if listed.Role != roleLearner && listed.ReplicaId != r.replicaID && !c.hasReportFrom(listed.ReplicaId) {
			if absent != nil {
				return raft.None
			}
			absent = listed
		}
	}
	if absent == nil || c.verdict.IsStale || r.getReportedEpoch() == 0 {
		return raft.None
	}
	p, isPresent := r.store.getPeer(absent), func(replicaID uint64) bool { return replicaID != absent.ReplicaId }
	if !p.isFailed() || p.getImpairedDuration() < time.Duration(absenceTicks)*tickInterval || !hasQuorum(r.newest, isPresent) {
		return raft.None
	}
	return absent.ReplicaId
}

func (r *replica) getReportedEpoch() uint64 {
	epoch := r.applied.History.GetExemptionEpoch()
	for _, report := range r.recovery.reports {
		epoch = max(epoch, report.ExemptionEpoch)
	}
	return epoch
}

// continueResumption handles a round that lacks only the report of absentID, and reports whether it stepped Raft.
func (r *replica) continueResumption(absentID uint64) bool {
	c, s := &r.recovery, &r.recovery.resumption
	if r.log.term < c.fenceTerm {
		r.raiseTerm(c.fenceTerm) // The replica is one of the voters that have to persist it.
		return true
	}
	if r.pendingWriteCount > 0 {
		return false
	}
	answer := r.queryExemption()
	if answer == nil {
		return false
	}
	_, best := c.summarizeReports()
	if best.isBehind(r.log.last) {
		best = r.log.last
	}
	reports := widequorum.Reports{Range: r.newest, AbsentID: absentID, BestTerm: best.term, BestIndex: best.index, Epoch: r.getReportedEpoch()}
	for _, report := range c.reports {
		if report.IsRecovered {
			reports.RecoveredIDs = append(reports.RecoveredIDs, report.ReplicaId)
		}
	}
	if !reports.HasEveryCommit(*answer) {
		if !s.hasLoggedRefusal {
			s.hasLoggedRefusal = true
			r.store.logger.Info("the range waits for an absent replica, which may have the only copy of a write", "range", r.rangeID,
				"absent_replica", absentID, "exempt_replicas", answer.Latest.GetReplicaIds())
		}
		c.nonce, c.reports, c.retryTick = 0, nil, r.store.getTick()+refusalTicks
		return false
	}
	switch {
	case c.fenceTerm == 0:
		r.finishRecoveryRound()
		c.fenceTerm, s.remainingJumpCount = max(c.fenceTerm, answer.Latest.GetJumpTerm()), widequorum.TermJumpCount
	case s.remainingJumpCount == 0:
		return r.finishRecoveryRound()
	case r.recordJump(c.fenceTerm + widequorum.TermJump):
		s.remainingJumpCount--
		c.fenceTerm += widequorum.TermJump
		c.nonce, c.reports, c.retryTick = 0, nil, 0
	}
	return false
}

// queryExemption returns the answer to a query that began after the current round was complete, or nil.
func (r *replica) queryExemption() *widequorum.Answer {
	calls := &r.recovery.resumption.calls
	if calls.nonce != r.recovery.nonce {
		*calls = witnessCalls{nonce: r.recovery.nonce}
	}
	if calls.answer == nil {
		r.callWitnesses(r.store.exemptionQueries, 0, func(answer widequorum.Answer) { calls.answer = &answer })
	}
	return calls.answer
}

// recordJump reports whether the witnesses have synced jumpTerm since they answered the current round's query, and otherwise asks them to.
func (r *replica) recordJump(jumpTerm uint64) (isRecorded bool) {
	calls := &r.recovery.resumption.calls
	if !calls.isJumpRecorded {
		r.callWitnesses(r.store.exemptionWrites, jumpTerm, func(widequorum.Answer) { calls.isJumpRecorded = true })
	}
	return calls.isJumpRecorded
}

// callWitnesses adds a request to queue if one is due. handleAnswer runs only while the round is current.
func (r *replica) callWitnesses(queue *widequorum.Queue, jumpTerm uint64, handleAnswer func(widequorum.Answer)) {
	calls, nonce, tick := &r.recovery.resumption.calls, r.recovery.nonce, r.store.getTick()
	if tick < calls.retryTick {
		return
	}
	calls.retryTick = tick + widequorum.RetryTicks
	queue.AddRequest(&pb.Exemption{RangeId: r.rangeID, JumpTerm: jumpTerm}, func(answer widequorum.Answer) {
		r.postCall(func() {
			if calls.nonce == nonce {
				calls.retryTick = 0
				handleAnswer(answer)
			}
		})
	})
}
