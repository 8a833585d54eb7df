package replica

import (
	"go.etcd.io/raft/v3"

	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/replica/widequorum"
)

const (
	// absenceTicks is how long a recovery waits for a failed voter before it tries to do without.
	absenceTicks = 2 * ticksPerSecond
	// refusalTicks is the pause after the witnesses have shown that the absent voter is needed.
	refusalTicks = ticksPerSecond
)

// resumptionState lets a recovery finish with reports from all voters but one; see package widequorum. Such a round counts once the
// witnesses have no objection. If step 1 was one, step 2 is repeated with higher terms.
type resumptionState struct {
	remainingJumpCount int
	// recordedJumpTerm is the highest one that the witnesses have synced. The request is repeated at recordTick.
	recordedJumpTerm, recordTick uint64
	// The query for the round with queriedNonce is repeated at queryTick, until answer is set.
	queriedNonce, queryTick uint64
	answer                  *widequorum.Answer
	hasLoggedRefusal        bool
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
	if !p.isFailed() || p.impairedTickCount.Load() < absenceTicks || !hasQuorum(r.newest, isPresent) {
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
	if c.fenceTerm != 0 && s.remainingJumpCount > 0 {
		if !r.recordJump(c.fenceTerm + uint64(s.remainingJumpCount)*widequorum.TermJump) {
			return false
		}
		s.remainingJumpCount--
		c.fenceTerm += widequorum.TermJump
		c.nonce, c.reports, c.retryTick = 0, nil, 0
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
	if !reports.HasEveryCommit(*answer) {
		if !s.hasLoggedRefusal {
			s.hasLoggedRefusal = true
			r.store.logger.Info("the range waits for an absent replica, which may have the only copy of a write", "range", r.rangeID,
				"absent_replica", absentID, "exempt_replicas", answer.Latest.GetReplicaIds())
		}
		c.nonce, c.reports, c.retryTick = 0, nil, r.store.getTick()+refusalTicks
		return false
	}
	if c.fenceTerm != 0 {
		return r.finishRecoveryRound()
	}
	r.finishRecoveryRound()
	c.fenceTerm, s.remainingJumpCount = max(c.fenceTerm, answer.Latest.GetJumpTerm()), widequorum.TermJumpCount
	return false
}

// recordJump reports whether the witnesses have synced jumpTerm, and otherwise asks them to.
func (r *replica) recordJump(jumpTerm uint64) (isRecorded bool) {
	s, tick := &r.recovery.resumption, r.store.getTick()
	if s.recordedJumpTerm < jumpTerm && tick >= s.recordTick {
		s.recordTick = tick + widequorum.RetryTicks
		r.store.exemptionWrites.AddRequest(&pb.Exemption{RangeId: r.rangeID, JumpTerm: jumpTerm}, func(widequorum.Answer) {
			r.postCall(func() { s.recordedJumpTerm = max(s.recordedJumpTerm, jumpTerm) })
		})
	}
	return s.recordedJumpTerm >= jumpTerm
}

// queryExemption returns the answer to a query that began after the current round was complete, or nil.
func (r *replica) queryExemption() *widequorum.Answer {
	s, nonce, tick := &r.recovery.resumption, r.recovery.nonce, r.store.getTick()
	if s.queriedNonce != nonce {
		s.queriedNonce, s.queryTick, s.answer = nonce, 0, nil
	}
	if s.answer == nil && tick >= s.queryTick {
		s.queryTick = tick + widequorum.RetryTicks
		r.store.exemptionQueries.AddRequest(&pb.Exemption{RangeId: r.rangeID}, func(answer widequorum.Answer) {
			r.postCall(func() {
				if s.queriedNonce == nonce {
					s.answer = &answer
				}
			})
		})
	}
	return s.answer
}
