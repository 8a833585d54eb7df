package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rangestore/rangestore/internal/pb"
)

// recoveryState protects a range from a disk that was restored from an old image, which looks like
// any other restart. Before the replica handles Raft traffic:
//
//  1. It asks enough other voters for their terms to meet every quorum that it was part of. The
//     highest is T. It cannot have voted or acknowledged above T + 2.
//  2. It asks again, under a new nonce, that they persist T + 2 and report the end of their logs.
//     This fences every leader and candidate that may still count something it has forgotten.
//  3. It takes that term without voting in it, and from then on refuses every candidate, itself
//     included, whose log is behind the best reported one. While its own log is behind, it repeats
//     step 2, because the reported entries may never be committed.
type recoveryState struct {
	// isBlocking is set during steps 1 and 2.
	isBlocking bool
	// nonce is 0 between rounds. fenceTerm is 0 in step 1.
	nonce, fenceTerm uint64
	reports          []*pb.RecoveryReport
	retryTick        uint64
	// contact is a store that has sent Raft traffic, and may know a newer descriptor.
	contact *peer

	abstentionTerm  uint64
	minimumPosition position

	// requests from other recovering replicas wait here for their reports.
	requests []recoveryRequest
}

type recoveryRequest struct {
	sender *peer
	nonce  uint64
}

const maxRecoveryRequests = 32

func (r *replica) isBehindRecoveredPosition() bool {
	return r.log.last.isBehind(r.recovery.minimumPosition)
}

func (r *replica) needsRecoveryRound() bool {
	return r.recovery.isBlocking || r.isBehindRecoveredPosition()
}

// isBlockedVoteRequest reports whether m comes from a candidate that may lack a committed entry.
func (r *replica) isBlockedVoteRequest(m *raftpb.Message) bool {
	return isVoteRequest(m) && getCandidatePosition(m).isBehind(r.recovery.minimumPosition)
}

// continueRecovery starts, repeats or finishes a round, and reports whether it stepped Raft.
func (r *replica) continueRecovery() bool {
	c := &r.recovery
	if !r.needsRecoveryRound() {
		c.nonce = 0
		return false
	}
	if c.isBlocking && r.store.isDiskTrusted.Load() {
		c.isBlocking, c.nonce = false, 0
		return false
	}
	if c.nonce != 0 && r.hasRecoveryQuorum() && r.finishRecoveryRound() {
		return true
	}
	if tick := r.store.getTick(); tick >= c.retryTick {
		c.retryTick = tick + recoveryRetryTicks
		r.sendRecoveryRequests()
		if r.hasRecoveryQuorum() {
			r.scheduleWakeup() // A sole voter needs no report.
		}
	}
	return false
}

// hasRecoveryQuorum reports whether every quorum of the newest configuration has a member, other
// than this replica, that has reported: 2 of the other 2, or 3 of the other 4.
func (r *replica) hasRecoveryQuorum() bool {
	for _, half := range [...]pb.ReplicaRole{roleIncoming, roleOutgoing} {
		reportCount, voterCount := countVoters(r.newest, half, r.recovery.hasReportFrom)
		otherCount, _ := countVoters(r.newest, half, func(replicaID uint64) bool { return replicaID != r.replicaID })
		if reportCount < min(otherCount, voterCount-voterCount/2) {
			return false
		}
	}
	return true
}

func (c *recoveryState) hasReportFrom(replicaID uint64) bool {
	return slices.ContainsFunc(c.reports, func(report *pb.RecoveryReport) bool { return report.ReplicaId == replicaID })
}

// finishRecoveryRound evaluates the reports, and reports whether that ended step 2.
func (r *replica) finishRecoveryRound() bool {
	c := &r.recovery
	term, best := uint64(initialTerm), position{}
	for _, report := range c.reports {
		term = max(term, report.Term)
		if reported := (position{report.LastTerm, report.LastIndex}); best.isBehind(reported) {
			best = reported
		}
	}
	c.nonce, c.reports = 0, nil
	if c.fenceTerm == 0 {
		c.fenceTerm, c.retryTick = term+2, 0
		return false
	}
	c.minimumPosition = best
	if c.isBlocking {
		c.isBlocking, c.abstentionTerm = false, max(c.fenceTerm, r.log.term)
		r.raiseTerm(c.fenceTerm)
	}
	r.scheduleWakeup() // The replica may be able to campaign now.
	return true
}

func (r *replica) sendRecoveryRequests() {
	c := &r.recovery
	if c.nonce == 0 {
		c.nonce, c.reports = r.store.newID(), nil
	}
	for _, listed := range r.newest.Replicas {
		if p := r.store.getPeer(listed); p != nil && !p.isSilent() && listed.Role != roleLearner && !c.hasReportFrom(listed.ReplicaId) {
			request := &pb.RecoveryRequest{RangeId: r.rangeID, ReplicaId: listed.ReplicaId, Nonce: c.nonce, FenceTerm: c.fenceTerm}
			p.addToOutbox(func(outbox *pb.RaftBatch) { outbox.RecoveryRequests = append(outbox.RecoveryRequests, request) })
		}
	}
	if c.contact != nil {
		r.sendDescriptorQuery(c.contact)
		c.contact = nil
	}
}

// restartRecoveryRound discards the reports of an older configuration. An unfinished recovery
// returns to step 1, because the new voters may have higher terms.
func (c *recoveryState) restartRecoveryRound() {
	c.nonce, c.reports, c.retryTick = 0, nil, 0
	if c.isBlocking {
		c.fenceTerm = 0
	}
}

func (r *replica) handleRecoveryReport(report *pb.RecoveryReport) {
	if report.Range != nil {
		r.learnDescriptor(report.Range)
	}
	if c := &r.recovery; c.nonce != 0 && report.Nonce == c.nonce && !c.hasReportFrom(report.ReplicaId) {
		c.reports = append(c.reports, report)
	}
}

func (r *replica) handleRecoveryRequest(sender *peer, request *pb.RecoveryRequest) {
	if !r.checkRecipient(request.ReplicaId) {
		sender.sendDescriptor(r.record.Range)
		return
	}
	if c := &r.recovery; len(c.requests) < maxRecoveryRequests {
		r.raiseTerm(request.FenceTerm)
		c.requests = append(c.requests, recoveryRequest{sender, request.Nonce})
	}
}

// sendRecoveryReports answers once the descriptor reflects every membership change that the replica
// knows to be committed. The log writer holds each report until the reported state is durable.
func (r *replica) sendRecoveryReports() {
	if len(r.recovery.requests) == 0 || r.applied.Index < min(r.log.commit, r.controlIndex) {
		return
	}
	for _, request := range r.recovery.requests {
		r.store.logWriter.enqueueWrite(nil, logCompletion{reportPeer: request.sender, report: &pb.RecoveryReport{
			RangeId: r.rangeID, ReplicaId: r.replicaID, Nonce: request.nonce,
			Term: r.log.term, LastIndex: r.log.last.index, LastTerm: r.log.last.term, Range: r.record.Range,
		}})
	}
	r.recovery.requests = nil
}
