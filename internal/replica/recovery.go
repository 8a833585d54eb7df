package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/replica/evidence"
)

// recoveryState protects a range from disks that were restored from old images, which looks like
// any other restart. Before the replica handles Raft traffic:
//
//  1. It asks a recovery quorum of the other voters for their terms. The highest is T. It cannot
//     have voted or acknowledged above T + 2.
//  2. It asks again, under a new nonce, that they persist T + 2 and report the end of their logs.
//     This fences every leader and candidate that may still count something it has forgotten.
//  3. It takes that term without voting in it, and from then on refuses every candidate, itself
//     included, whose log is behind the best reported one. While its own log is behind, it repeats
//     step 2, because the reported entries may never be committed.
//
// The replica has recovered once its log is not behind. Until then its own reports may omit what it
// has acknowledged, and count only in a quorum of all voters; see recovery_quorum.go. recovery_resumption.go does without one of them.
//
// A replica that had recovered in a boot of which the store has provably lost nothing skips all this; see package evidence.
type recoveryState struct {
	// isBlocking is set during steps 1 and 2.
	isBlocking bool
	// nonce is 0 between rounds. fenceTerm is 0 in step 1.
	nonce, fenceTerm uint64
	reports          []*pb.RecoveryReport
	// Voters without a report are asked again at retryTick, and those that have not recovered at refreshTick.
	retryTick, refreshTick uint64
	// previousSuspectIDs is the result of listSuspectIDs in the previous round.
	previousSuspectIDs []uint64
	// contact is a store that has sent Raft traffic, and may know a newer descriptor.
	contact *peer

	abstentionTerm  uint64
	minimumPosition position
	// recoveredIndex is the end of the log when the replica was first found recovered in this boot, or 0. No later entry was
	// committed before the disk last lost a write.
	recoveredIndex uint64
	floor          witnessedFloor
	resumption     resumptionState
	// hasDiverged is set once the replica counts in Boot.divergedLogCount.
	hasDiverged bool
	// verdict is the last one that the replica has acted on. isRecorded is set once its pb.RecoveredRecord is queued.
	verdict    *evidence.Verdict
	isRecorded bool

	// requests from other recovering replicas wait here for their reports.
	requests []recoveryRequest
}

type recoveryRequest struct {
	sender *peer
	nonce  uint64
}

const (
	maxRecoveryRequests  = 32
	recoveryRefreshTicks = 10
)

func (r *replica) isBehindRecoveredPosition() bool {
	return r.log.last.isBehind(r.recovery.minimumPosition)
}

func (r *replica) needsRecoveryRound() bool {
	return r.recovery.isBlocking || r.isBehindRecoveredPosition()
}

// isBlocked reports whether the replica ignores Raft traffic.
func (r *replica) isBlocked() bool {
	return r.recovery.isBlocking || !r.recovery.verdict.MayVote || r.isFenced
}

func (r *replica) isRecovering() bool { return r.isBlocked() || r.isBehindRecoveredPosition() }

// isUnelectable reports whether a log that ends at last may lack a committed entry.
func (c *recoveryState) isUnelectable(last position) bool {
	return last.isBehind(c.minimumPosition) || last.isBehind(c.floor.position)
}

// isBlockedVoteRequest reports whether m comes from a candidate that may lack a committed entry.
func (r *replica) isBlockedVoteRequest(m *raftpb.Message) bool {
	return isVoteRequest(m) && r.recovery.isUnelectable(getCandidatePosition(m))
}

// applyVerdict ends the recovery if the store's boot allows it.
func (r *replica) applyVerdict() {
	c, verdict := &r.recovery, r.store.boot.getVerdict()
	if c.verdict == verdict {
		return
	}
	c.verdict = verdict
	record := r.store.boot.recovered[r.rangeID]
	wasRecovered := record.GetReplicaId() == r.replicaID && slices.Contains(verdict.ProvenBootIDs, record.BootId)
	if wasRecovered {
		c.abstentionTerm = max(c.abstentionTerm, record.AbstentionTerm)
	}
	if wasRecovered || verdict.IsTrusted || r.isCreatedInProvenBoot(verdict) {
		c.isBlocking, c.nonce, c.minimumPosition = false, 0, position{}
	}
	r.updateRecoveredIndex()
	c.floor.updateFloor(verdict, r.rangeID, r.applied.History.GetEpoch())
	if c.floor.position.index != 0 {
		// The range may have lost entries above the floor. A leader in one of their terms could reuse their positions unnoticed.
		r.raiseTerm(c.floor.mark.Term)
	}
	if !verdict.MayVote && !c.hasDiverged && r.hasDivergedFromFloor() {
		c.hasDiverged = true
		r.store.boot.divergedLogCount.Add(1)
		r.store.logger.Error("the log differs from the one that the storage nodes have witnessed", "range", r.rangeID)
	}
}

func (r *replica) isCreatedInProvenBoot(verdict *evidence.Verdict) bool {
	return slices.ContainsFunc(verdict.ProvenBootIDs, func(bootID uint64) bool { return isCreatedInBoot(r.record, r.replicaID, bootID) })
}

func (r *replica) updateRecoveredIndex() {
	if r.recovery.recoveredIndex == 0 && !r.needsRecoveryRound() {
		r.recovery.recoveredIndex = r.log.last.index
	}
}

// recordRecovery queues the pb.RecoveredRecord behind the log entries and the term that make it true.
func (r *replica) recordRecovery() {
	if c := &r.recovery; !c.isRecorded && c.verdict.IsNumbered && c.verdict.MayVote {
		c.isRecorded = true
		record := &pb.RecoveredRecord{ReplicaId: r.replicaID, BootId: r.store.bootID, AbstentionTerm: c.abstentionTerm}
		r.store.logWriter.enqueueWrite(&logWrite{rangeID: r.rangeID, recovered: record}, logCompletion{})
	}
}

// continueRecovery starts, repeats or finishes a round, and reports whether it stepped Raft.
func (r *replica) continueRecovery() bool {
	c := &r.recovery
	r.applyVerdict()
	r.queryFloor()
	if !r.needsRecoveryRound() {
		c.nonce = 0
		r.updateRecoveredIndex()
		r.recordRecovery()
		return false
	}
	if c.verdict.DefersRecovery {
		return false
	}
	if c.nonce != 0 && r.evaluateRecoveryRound() {
		return true
	}
	if tick := r.store.getTick(); tick >= c.retryTick {
		c.retryTick = tick + recoveryRetryTicks
		r.sendRecoveryRequests()
		if r.hasRecoveredQuorum() {
			r.scheduleWakeup() // A sole voter needs no report.
		}
	}
	return false
}

// findReport returns the report of a replica in the current round, or nil.
func (c *recoveryState) findReport(replicaID uint64) *pb.RecoveryReport {
	if index := slices.IndexFunc(c.reports, func(report *pb.RecoveryReport) bool { return report.ReplicaId == replicaID }); index >= 0 {
		return c.reports[index]
	}
	return nil
}

// evaluateRecoveryRound acts on a round that is complete, or lacks only one absent voter. It reports whether it stepped Raft.
func (r *replica) evaluateRecoveryRound() bool {
	if _, hasQuorum := r.listSuspectIDs(raft.None); !hasQuorum {
		absentID := r.findAbsentVoter()
		return absentID != raft.None && r.evaluateRecoveryQuorum(absentID) && r.continueResumption(absentID)
	}
	if !r.evaluateRecoveryQuorum(raft.None) {
		return false
	}
	if c := &r.recovery; c.resumption.remainingJumpCount > 0 {
		c.fenceTerm, c.resumption.remainingJumpCount = 0, 0 // That fence bounds nothing yet, so the round counts as step 1.
	}
	return r.finishRecoveryRound()
}

// summarizeReports returns the highest term and the best log of the round.
func (c *recoveryState) summarizeReports() (term uint64, best position) {
	term = initialTerm
	for _, report := range c.reports {
		term = max(term, report.Term)
		if reported := (position{report.LastTerm, report.LastIndex}); best.isBehind(reported) {
			best = reported
		}
	}
	return term, best
}

// finishRecoveryRound evaluates the reports, and reports whether that ended step 2.
func (r *replica) finishRecoveryRound() bool {
	c := &r.recovery
	term, best := c.summarizeReports()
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
	isRefreshDue := r.store.getTick() >= c.refreshTick
	if isRefreshDue {
		c.refreshTick = r.store.getTick() + recoveryRefreshTicks
	}
	for _, listed := range r.newest.Replicas {
		report := c.findReport(listed.ReplicaId)
		if report == nil || isRefreshDue && !report.IsRecovered {
			r.sendRecoveryRequest(listed, c.nonce, c.fenceTerm)
		}
	}
	if c.contact != nil {
		r.sendDescriptorQuery(c.contact)
		c.contact = nil
	}
}

// sendRecoveryRequest does nothing unless listed is another voter that is live.
func (r *replica) sendRecoveryRequest(listed *pb.ReplicaDescriptor, nonce, fenceTerm uint64) {
	if p := r.store.getPeer(listed); listed.Role != roleLearner && p != nil && !p.isUnresponsive() {
		request := &pb.RecoveryRequest{RangeId: r.rangeID, ReplicaId: listed.ReplicaId, Nonce: nonce, FenceTerm: fenceTerm}
		p.addToOutbox(func(outbox *pb.RaftBatch) { outbox.RecoveryRequests = append(outbox.RecoveryRequests, request) })
	}
}

// confirmVoterRecovery reports whether every other voter is known to have recovered in its current boot, and asks those that are not.
func (r *replica) confirmVoterRecovery() bool {
	isConfirmed := true
	for _, listed := range r.record.Range.Replicas {
		m := r.findMember(listed.ReplicaId)
		if m.peer != nil && listed.Role != roleLearner && (m.recoveredBootID == 0 || m.recoveredBootID != m.peer.bootID.Load()) {
			isConfirmed = false
			r.sendRecoveryRequest(listed, 0, 0) // No round counts a report with nonce 0.
		}
	}
	return isConfirmed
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
	if sender := r.findMember(report.ReplicaId); sender != nil && report.IsRecovered {
		sender.recoveredBootID = report.BootId
	}
	c := &r.recovery
	c.floor.recordReport(report)
	previous := c.findReport(report.ReplicaId)
	if c.nonce == 0 || report.Nonce != c.nonce || previous.GetIsRecovered() {
		return
	}
	// The store of an absent replica cannot know whether the replica ID was created during its boot.
	report.IsRecovered = report.IsRecovered || isCreatedInBoot(r.record, report.ReplicaId, report.BootId)
	c.reports = append(slices.DeleteFunc(c.reports, func(other *pb.RecoveryReport) bool { return other == previous }), report)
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
		report := &pb.RecoveryReport{
			RangeId: r.rangeID, ReplicaId: r.replicaID, Nonce: request.nonce, BootId: r.store.bootID, IsRecovered: !r.isRecovering(), Term: r.log.term,
		}
		if !r.store.boot.isDiverged() {
			last := r.getCreditedPosition()
			report.LastIndex, report.LastTerm, report.Range = last.index, last.term, r.newest
			report.ExemptionEpoch = r.applied.History.GetExemptionEpoch()
		}
		r.store.logWriter.enqueueWrite(nil, logCompletion{reportPeer: request.sender, report: report})
	}
	r.recovery.requests = nil
}
