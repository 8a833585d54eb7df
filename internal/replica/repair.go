package replica

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/replica/engine"
)

const (
	conditionIntact  = pb.ReplicaCondition_REPLICA_CONDITION_INTACT
	conditionSuspect = pb.ReplicaCondition_REPLICA_CONDITION_SUSPECT
	conditionBlocked = pb.ReplicaCondition_REPLICA_CONDITION_BLOCKED
	conditionInvalid = pb.ReplicaCondition_REPLICA_CONDITION_INVALID

	// reportExpiryTicks is how long a member's report holds. A replica repeats it until it is intact.
	reportExpiryTicks = 15
	scanExpiryTicks   = 24 * 3600 * ticksPerSecond
	// readRetryTicks is how long a replica waits for its repair before it retries a failed entry or scan.
	readRetryTicks = 50
	// repairableRetryTicks applies instead to a failed entry while another replica can repair this one.
	repairableRetryTicks = 600
)

// repairState is the volatile part of a replica's condition; pb.AppliedRecord has the rest.
//
// A damaged replica, which is blocked or invalid, stays a full Raft member: it votes, appends and applies
// control entries, so it costs no quorum. It skips commands and keeps its whole log, so that it can
// continue from any snapshot of its generation. It opens no view, sends no snapshot, proposes nothing,
// and leads only to pass its log on. A blocked one postpones splits and membership changes; see postponeApply.
type repairState struct {
	isSuspect bool
	// damageVersion is the last damageMap for which the replica has queued a scan.
	damageVersion uint64
	// rescanTick, if not 0, is when a failed scan is repeated.
	rescanTick  uint64
	blockedTick uint64
	// These belong to scanAllRecords.
	isScanQueued   bool
	scanExpiryTick uint64
}

// skippingMachine is the state machine of a damaged replica.
type skippingMachine struct{ state []byte }

func (skippingMachine) Apply(*pebble.Batch, keys.RangeKey, []byte, bool) ([]byte, error) {
	return nil, nil
}

func (skippingMachine) FinishEntry(*pebble.Batch) error { return nil }

func (m skippingMachine) EncodeState() []byte { return m.state }

func (skippingMachine) Split(*pebble.Batch, keys.RangeKey) error { return nil }

func (skippingMachine) OptimizeRecords(*pebble.DB) error { return nil }

func (r *replica) getCondition() pb.ReplicaCondition {
	switch {
	case r.applied.IsDamaged && r.applied.Intact != nil && r.applied.IntactGeneration == r.record.Range.Generation:
		return conditionBlocked
	case r.applied.IsDamaged:
		return conditionInvalid
	case r.repair.isSuspect || r.applied.IsUnconfirmed:
		return conditionSuspect
	default:
		return conditionIntact
	}
}

// getIntegrityReport returns nil once the member's last report has expired.
func (r *replica) getIntegrityReport(m *raftMember) *pb.IntegrityReport {
	if m.integrity == nil || r.store.getTick() > m.integrityTick+reportExpiryTicks {
		return nil
	}
	return m.integrity
}

func (r *replica) getMemberCondition(m *raftMember) pb.ReplicaCondition {
	if m.peer == nil {
		return r.getCondition()
	}
	return r.getIntegrityReport(m).GetCondition()
}

// isFitSuccessor reports whether m is intact, or at least in a better condition than this replica.
func (r *replica) isFitSuccessor(m *raftMember) bool {
	condition := r.getMemberCondition(m)
	return condition == conditionIntact || condition < r.getCondition()
}

// listIntactVoters returns the other live voters that know of no damage in their records.
func (r *replica) listIntactVoters() (voters []*raftMember) {
	for _, listed := range r.record.Range.Replicas {
		m := r.findMember(listed.ReplicaId)
		if m.peer != nil && !m.peer.isFailed() && listed.Role != roleLearner && r.getMemberCondition(m) == conditionIntact {
			voters = append(voters, m)
		}
	}
	return voters
}

// hasIntactSource reports whether another voter can send a current snapshot, and no member waits for one.
// A sole intact voter must have read its records, because it may have damage that it has not found.
func (r *replica) hasIntactSource() bool {
	if slices.ContainsFunc(r.members, func(m *raftMember) bool { return r.getIntegrityReport(m).GetNeedsSnapshot() }) {
		return false
	}
	voters := r.listIntactVoters()
	return slices.ContainsFunc(voters, func(m *raftMember) bool {
		isCurrent := r.isLeader() && r.isKeepingUp(m) || m.replicaID == r.leaderID && r.hasUsableLeader()
		return isCurrent && (len(voters) > 1 || r.getIntegrityReport(m).GetIsScanned())
	})
}

func (r *replica) overlapsDamage() bool {
	return len(r.store.monitor.current.Load().intersectSpan(r.span)) > 0
}

func (r *replica) needsScanOfSource() bool {
	return r.overlapsDamage() && len(r.listIntactVoters()) == 1
}

func (r *replica) isScanned() bool { return r.store.getTick() < r.repair.scanExpiryTick }

// scanAllRecords reads the whole range in the background. The monitor handles a failed read.
func (r *replica) scanAllRecords() {
	if r.isScanned() || r.repair.isScanQueued || r.getCondition() != conditionIntact {
		return
	}
	r.repair.isScanQueued = true
	s, bounds := r.store, getColumnBounds(r.span)
	s.scanQueue.pushItem(func() {
		_, _, err := s.digestRecords(s.db, nil, bounds, scanRate)
		r.updateUnderMutex(func() {
			if r.repair.isScanQueued = false; err == nil {
				r.repair.scanExpiryTick = s.getTick() + scanExpiryTicks
			}
		})
	})
}

// applyOrSkipEntries is applyEntries that confines a failed read to this replica.
func (r *replica) applyOrSkipEntries(entries []*raftpb.Entry) error {
	cause := r.applyEntries(entries)
	if cause == nil || !pebble.IsCorruptionError(cause) || r.applied.IsDamaged {
		return cause
	}
	if batch := r.applying.batch; batch != nil {
		r.applying.batch = nil
		_ = batch.Close() // It was never committed.
	}
	intact := &pb.AppliedRecord{}
	if isFound, err := engine.GetRecord(r.store.db, makeLocalKey(prefixApplied, r.rangeID), intact); err != nil || !isFound {
		return fmt.Errorf("%w: the applied record is unreadable after: %w", engine.ErrCorrupt, cause)
	}
	r.store.logger.Error("a replica cannot read its records and stops serving", "range", r.rangeID, "error", cause)
	r.applied, r.repair.blockedTick = intact.CloneVT(), r.store.getTick()
	if err := r.markDamaged(intact); err != nil {
		return err
	}
	return r.applyEntries(entries[intact.Index+1-entries[0].GetIndex():])
}

// postponeApply stops a blocked replica before an entry that changes its generation. Beyond that entry it cannot return to its
// intact state, and the same read error may have blocked every other replica. It continues after a retry, or the
// reply of a voter that can repair it.
func (r *replica) postponeApply() {
	r.applying.isPostponed = true
	r.sendIntegrityReports()
}

// makeSourceState returns nil unless the replica is undamaged, and may receive the leadership from a damaged one.
// The store must also have the ranges that were split off before endKey, which a snapshot of the left side does not contain.
func (r *replica) makeSourceState(endKey keys.RangeKey) *pb.SourceState {
	role := findStoreReplica(r.record.Range, r.store.storeID).Role
	if r.applied.IsDamaged || role == roleLearner || role == roleOutgoing {
		return nil
	}
	for key := r.span.End; bytes.Compare(key, endKey) < 0; {
		right := r.store.registry.findByKey(key)
		if right == nil {
			return nil
		}
		current := right.getStatus()
		if key = current.descriptor.EndKey; current.hasDamage {
			return nil
		}
	}
	return &pb.SourceState{
		Generation: r.record.Range.Generation, AppliedIndex: r.applied.Index,
		NeedsLeader: r.applied.Index == r.log.commit && !r.isLeader() && !r.hasUsableLeader(),
	}
}

// canRelyOn reports whether source has applied the postponed entry, or may depend on this replica for it: a replica
// campaigns only once it has applied its committed entries, and can then pass its log on, but send no snapshot.
func (r *replica) canRelyOn(source *pb.SourceState) bool {
	return source.GetGeneration() > r.record.Range.Generation ||
		source.GetNeedsLeader() && source.AppliedIndex >= r.applied.TruncatedIndex && !r.isLeader() && !r.hasUsableLeader()
}

// invalidateRecords makes the replica wait for a snapshot.
func (r *replica) invalidateRecords() {
	if err := r.markDamaged(nil); err != nil {
		r.store.failStore(fmt.Errorf("invalidate range %x: %w", r.rangeID, err))
	}
}

// markDamaged makes the replica blocked at intact or, if that is nil, invalid.
func (r *replica) markDamaged(intact *pb.AppliedRecord) error {
	r.applied.IsDamaged, r.applied.Intact, r.applied.IntactGeneration = true, intact, r.record.Range.Generation
	r.applied.IsUnconfirmed, r.comparison, r.confirmation = false, comparisonState{}, confirmationState{}
	r.applying.isPostponed = false
	if err := r.resetMachine(); err != nil {
		return err
	}
	r.publishStatus()
	r.abortProposedEntries()
	r.requests.requeueReads()
	if notify := r.store.options.OnLeadershipChange; notify != nil && r.isLeader() {
		notify(r.span, false)
	}
	r.sendIntegrityReports()
	return r.commitAppliedState(r.store.db.NewBatch(), pebble.NoSync)
}

// continueRepair runs in each step of the monitor while the replica needs it.
func (r *replica) continueRepair() {
	previous := r.getCondition()
	r.updateSuspicion()
	if previous == conditionBlocked && r.isRetryDue() {
		r.retryApply()
	}
	if previous != conditionIntact || r.getCondition() != conditionIntact || r.isAwaitingChecksums() || r.needsScanOfSource() {
		r.sendIntegrityReports()
	}
	r.compareUnconfirmedReplicas()
	r.needsMonitoring.Store(r.hasImpairedMember() || r.isAwaitingChecksums())
}

// isRetryDue makes the blocked replicas of a store retry at the same tick. A retry forgets the leader for a moment, and the
// monitor discards a table only after all its replicas have had an intact source for discardDelayTicks.
func (r *replica) isRetryDue() bool {
	period := uint64(readRetryTicks)
	if r.hasIntactSource() {
		period = repairableRetryTicks
	}
	return r.store.getTick()/period > (r.repair.blockedTick+period/2)/period
}

// updateSuspicion makes a replica suspect while it overlaps a damaged table, until a scan has read its part.
func (r *replica) updateSuspicion() {
	s, damage := r.store, r.store.monitor.current.Load()
	parts := damage.intersectSpan(r.span)
	if len(parts) == 0 || r.applied.IsDamaged {
		r.repair.isSuspect, r.repair.damageVersion = false, 0
		return
	}
	if r.repair.damageVersion == damage.version && (r.repair.rescanTick == 0 || s.getTick() < r.repair.rescanTick) {
		return
	}
	r.repair.isSuspect, r.repair.damageVersion, r.repair.rescanTick = true, damage.version, 0
	s.scanQueue.pushItem(func() {
		if len(s.monitor.current.Load().bounds) == 0 {
			return
		}
		_, _, err := s.digestRecords(s.db, nil, parts, scanRate)
		r.updateUnderMutex(func() {
			if r.repair.damageVersion != damage.version {
				return
			}
			if r.repair.isSuspect = err != nil; r.repair.isSuspect {
				r.repair.rescanTick = s.getTick() + readRetryTicks
			}
		})
	})
}

// retryApply returns a blocked replica to its last intact state. A read error may be transient, and may
// have blocked every replica of the range.
func (r *replica) retryApply() {
	if r.finishLogWrites(); r.store.isStopped() {
		return
	}
	r.detachRaftNode()
	err := r.resetRaftNode(r.record, r.applied.Intact, r.log.logState)
	if err == nil {
		err = r.commitAppliedState(r.store.db.NewBatch(), pebble.NoSync)
	}
	if err != nil {
		r.store.failStore(fmt.Errorf("retry the entries of range %x: %w", r.rangeID, err))
	}
	r.updateSuspicion()
}

// redirectIfNotIntact precedes a leader's work on requests. It leaves a damaged leader none.
func (r *replica) redirectIfNotIntact() {
	if r.applied.IsDamaged {
		r.redirectQueuedRequests(r.store.getTick())
	} else if tick := r.store.getTick(); r.applied.IsUnconfirmed && tick > requestHoldTicks {
		r.redirectQueuedRequests(tick - requestHoldTicks)
	}
}

// needsRepairSnapshot is false while a damaged table would make the new records unreadable too.
func (r *replica) needsRepairSnapshot() bool { return r.applied.IsDamaged && !r.overlapsDamage() }

// canRepairFrom reports whether the replica needs a snapshot although its log has the snapshot's last entry.
// It then applies the later entries again, none of which may have changed the descriptor.
func (r *replica) canRepairFrom(header *pb.SnapshotHeader) bool {
	return r.needsRepairSnapshot() && !header.OnlyIfMissing &&
		header.Applied.Index >= r.applied.TruncatedIndex && header.Record.Range.Generation == r.record.Range.Generation
}

// recordReplacement runs when a snapshot has replaced the records, before the applied record follows.
func (r *replica) recordReplacement() {
	r.snapshotCount++
	if r.comparison, r.confirmation = (comparisonState{}), (confirmationState{}); r.applied.IsDamaged {
		r.store.monitor.repairCount.Add(1)
		r.store.logger.Info("repaired a replica from a snapshot", "range", r.rangeID)
	}
}

func (r *replica) sendIntegrityReports() {
	r.needsMonitoring.Store(true)
	for _, m := range r.members {
		if m.isListed && m.peer != nil && !m.peer.isUnresponsive() {
			report := r.makeIntegrityReport()
			report.NeedsChecksum, report.NeedsScan = r.isAwaitingChecksums() && r.comparison.checksums[m.replicaID] == "", r.needsScanOfSource()
			if r.applying.isPostponed {
				report.PostponedEndKey = r.span.End
			}
			m.peer.sendIntegrityReport(report)
		}
	}
}

func (r *replica) makeIntegrityReport() *pb.IntegrityReport {
	return &pb.IntegrityReport{
		RangeId: r.rangeID, ReplicaId: r.replicaID, Condition: r.getCondition(), NeedsSnapshot: r.needsRepairSnapshot(),
		ChecksumIndex: r.comparison.index, Checksum: []byte(r.comparison.checksums[r.replicaID]), IsScanned: r.isScanned(),
		IsUnconfirmed: r.applied.IsUnconfirmed, IsAccepted: r.isAccepted(),
	}
}

func (p *peer) sendIntegrityReport(report *pb.IntegrityReport) {
	p.addToOutbox(func(outbox *pb.RaftBatch) { outbox.IntegrityReports = append(outbox.IntegrityReports, report) })
}

func (r *replica) handleIntegrityReport(report *pb.IntegrityReport) {
	sender := r.findMember(report.ReplicaId)
	if sender == nil || !sender.isListed || sender.peer == nil {
		return
	}
	if report.IsAccepted && !sender.integrity.GetIsAccepted() {
		r.expediteComparison()
	}
	sender.integrity, sender.integrityTick = report, r.store.getTick()
	if report.Condition != conditionIntact {
		r.needsMonitoring.Store(true) // The next wakeup publishes the expiry of the report.
	}
	if report.NeedsSnapshot && r.isLeader() {
		r.requestSnapshot(sender, false)
	}
	r.recordChecksum(report.ReplicaId, report.ChecksumIndex, string(report.Checksum))
	if report.NeedsScan {
		r.scanAllRecords()
	}
	var source *pb.SourceState
	if len(report.PostponedEndKey) > 0 {
		source = r.makeSourceState(report.PostponedEndKey)
	}
	if source != nil || report.NeedsChecksum && r.comparison.checksums[r.replicaID] != "" || report.NeedsScan && r.isScanned() {
		reply := r.makeIntegrityReport()
		reply.Source = source
		sender.peer.sendIntegrityReport(reply)
	}
	if r.applying.isPostponed && r.canRelyOn(report.Source) {
		r.invalidateRecords()
	}
}

func (r *replica) hasImpairedMember() bool {
	return slices.ContainsFunc(r.members, func(m *raftMember) bool { return r.getMemberCondition(m) != conditionIntact })
}
