package replica

import (
	"cmp"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/witness"
)

const (
	// entryKindHistory: a pb.HistoryChange.
	entryKindHistory byte = 16
	// continuityTimeoutTicks bounds the wait for a live voter that does not acknowledge the leader.
	continuityTimeoutTicks = 30
	// bootRecordsPerTick is how many of a store's ranges may ask a restarted follower for an acknowledgment in one tick.
	bootRecordsPerTick = 400
)

var historySchema = clusterversion.NewSchema(&pb.HistoryChange{})

// continuityState protects a range from the rollback of a majority, which restart recovery cannot
// notice. The history names the boots in which stores have acknowledged it. A new leader serves once
//
//   - a majority has acknowledged it from those boots: they have not restarted, so they lack nothing; or
//   - ResumeRange has begun a new era, after the witnesses have raised no objection.
//
// So a failover, and a restart of a minority, involve no witness.
type continuityState struct {
	isProven, needsWitnesses bool
	// isChangePending is set while a history entry of this term is not applied.
	isChangePending bool
	deadlineTick    uint64
}

// historyStatus is published by a leader.
type historyStatus struct {
	isServing  bool
	suspension pb.Suspension
	history    *pb.History
	progress   uint64
	// progressPosition is the result of getProgressPosition.
	applied, progressPosition position
	isIntact                  bool
}

// RangeHistory is the state of a range that the store leads. Its messages are shared and must not be modified.
type RangeHistory struct {
	Range        *pb.RangeDescriptor
	Term         uint64
	Suspension   pb.Suspension
	History      *pb.History
	Progress     uint64
	MachineState []byte
	// IsIntact is set if a majority of the voters has provably lost nothing since it last served.
	IsIntact bool
	// Override has the operator's request for a suspended range, or is nil.
	Override *pb.StoreRequest
	// applied is the last applied entry. progressPosition is the last one that raised the progress, or zero before cluster version 5.
	applied, progressPosition position
}

// IsRebuilt reports whether the range has been rebuilt, and has not begun an era since.
func (h *RangeHistory) IsRebuilt() bool { return witness.IsRebuilt(h.History) }

// IsResumable reports whether ResumeRange can end the suspension.
func (h *RangeHistory) IsResumable() bool {
	return h.Suspension == pb.Suspension_SUSPENSION_AWAITING_WITNESSES ||
		h.Suspension == pb.Suspension_SUSPENSION_ROLLED_BACK && h.Override.GetRecheckWitnesses()
}

// WitnessAnswers is what the witnesses have answered to read-only claims.
type WitnessAnswers struct {
	HasMajority, IsComplete bool
	Conflicts               []*pb.Mark
}

// MayResume reports whether a resumable range may begin an era.
func (h *RangeHistory) MayResume(answers WitnessAnswers) bool {
	claim := h.MakeClaim()
	switch {
	case slices.ContainsFunc(answers.Conflicts, func(mark *pb.Mark) bool { return witness.IsConflict(claim, mark) }):
		return false
	case h.Suspension == pb.Suspension_SUSPENSION_ROLLED_BACK:
		return answers.IsComplete
	default:
		return answers.HasMajority || h.Override.GetSkipAbsentWitnesses() || h.Override.GetConfirmDisk() && h.IsIntact
	}
}

// MakeClaim returns what the witnesses compare with their marks.
func (h *RangeHistory) MakeClaim() *pb.Claim {
	return &pb.Claim{StartKey: h.Range.StartKey, EndKey: h.Range.EndKey, Progress: h.Progress,
		History: &pb.History{Epoch: h.History.GetEpoch(), Eras: h.History.GetEras()},
		RangeId: h.Range.RangeId, Term: h.applied.term, Index: h.applied.index,
		ProgressTerm: h.progressPosition.term, ProgressIndex: h.progressPosition.index}
}

// IsClaimCurrent reports whether claim, an earlier result of MakeClaim for this range, is still up to date.
func (h *RangeHistory) IsClaimCurrent(claim *pb.Claim) bool {
	return claim.Progress == h.Progress && claim.Index == h.applied.index &&
		claim.ProgressIndex == h.progressPosition.index && string(claim.EndKey) == string(h.Range.EndKey)
}

// ListHistories describes the ranges that the store leads and that serve or are suspended.
func (s *Store) ListHistories() (histories []RangeHistory) {
	request := s.boot.getRequest()
	for _, entry := range s.registry.listRoutes() {
		current := entry.replica.getStatus()
		if h := &current.history; current.isLeader && (h.isServing || h.suspension != pb.Suspension_SUSPENSION_NONE) {
			listed := RangeHistory{Range: current.descriptor, Term: current.term, Suspension: h.suspension, History: h.history,
				Progress: h.progress, MachineState: current.machineState, IsIntact: h.isIntact, Override: request, applied: h.applied}
			if s.clusterVersion.Load() >= clusterversion.Version5 {
				listed.progressPosition = h.progressPosition
			}
			histories = append(histories, listed)
		}
	}
	return histories
}

// ResumeRange begins an era in a resumable range, and applies command, unless it is nil, for key before
// any other. It does not block, and has no effect if the range has changed since checked was listed.
func (s *Store) ResumeRange(checked *RangeHistory, key keys.RangeKey, command []byte) {
	r := s.registry.findByID(checked.Range.RangeId)
	if r == nil || !checked.IsResumable() {
		return
	}
	r.postCall(func() {
		if r.getHistoryStatus().suspension != checked.Suspension || r.log.term != checked.Term || r.applied.History != checked.History {
			return
		}
		change := &pb.HistoryChange{BootIds: r.listAcknowledgedBoots(), EraId: s.newID(), CommandKey: key, Command: command}
		if checked.History.GetForgottenMark() != nil {
			change.ClearsForgottenMark, change.RequiredVersion = true, clusterversion.Version3
		}
		r.proposeHistoryChange(change)
	})
}

// ReportConflict suspends the ranges that the store leads and whose history lacks mark. It
// does not block, and may have to be repeated. Apply decides, so a stale leader suspends nothing.
func (s *Store) ReportConflict(mark *pb.Mark) {
	s.learnFence(witness.MakeFence(witness.GetSpan(mark), mark.Epoch))
	mark = mark.CloneVT()
	for _, entry := range s.registry.findRoutesFrom(mark.StartKey) {
		if !entry.span.Overlaps(witness.GetSpan(mark)) {
			return
		}
		r := entry.replica
		r.postCall(func() { r.suspendIfForgotten(mark) })
	}
}

func (r *replica) suspendIfForgotten(mark *pb.Mark) {
	if r.applied.History.GetForgottenMark() == nil && r.hasForgotten(mark) {
		// The entry has the fields of cluster version 2.
		r.proposeHistoryChange(&pb.HistoryChange{ForgottenMark: &pb.Mark{StartKey: mark.StartKey, EndKey: mark.EndKey,
			Epoch: mark.Epoch, EraId: mark.EraId, Progress: mark.Progress, BlocksSystemRange: mark.BlocksSystemRange}})
	}
}

func (s *Store) notifyHistoryChange() {
	if notify := s.options.OnHistoryChange; notify != nil {
		notify()
	}
}

// raiseProgress counts an entry that only a serving leader proposes. Entries before the first era
// do not count, because some replicas have applied them with a release that had no progress.
func (r *replica) raiseProgress() {
	if r.applied.History != nil {
		r.advanceCheckpointIndex(r.applied.Index - 1)
		r.applied.Progress++
	}
	r.setProgressPosition(position{r.applied.Term, r.applied.Index})
}

// getProgressPosition returns the last entry that raised the progress or, if that is unknown, the last applied one.
func (r *replica) getProgressPosition() position {
	if a := r.applied; a.ProgressIndex != 0 && a.PositionedProgress == a.Progress {
		return position{a.ProgressTerm, a.ProgressIndex}
	}
	return position{r.applied.Term, r.applied.Index}
}

func (r *replica) setProgressPosition(entry position) {
	r.applied.ProgressTerm, r.applied.ProgressIndex = entry.term, entry.index
	r.applied.PositionedProgress = r.applied.Progress
}

func makeAppliedClaim(span keys.Span, applied *pb.AppliedRecord) *pb.Claim {
	return &pb.Claim{StartKey: span.Start, EndKey: span.End, History: applied.History, Progress: applied.Progress}
}

func (r *replica) hasForgotten(mark *pb.Mark) bool {
	return witness.IsConflict(makeAppliedClaim(r.span, r.applied), mark)
}

// isServing reports whether a leader may accept reads, commands, splits and membership changes.
func (r *replica) isServing() bool {
	return !r.applied.IsDamaged && !r.applied.IsUnconfirmed && r.hasContinuity()
}

func (r *replica) hasContinuity() bool {
	return r.leadership.continuity.isProven && r.applied.History.GetForgottenMark() == nil
}

func (r *replica) getHistoryStatus() historyStatus {
	current := historyStatus{isServing: r.isServing(), history: r.applied.History, progress: r.applied.Progress,
		applied: position{r.applied.Term, r.applied.Index}, progressPosition: r.getProgressPosition()}
	switch {
	case current.history.GetForgottenMark() != nil:
		current.suspension = pb.Suspension_SUSPENSION_ROLLED_BACK
	case !r.hasContinuity() && r.leadership.continuity.needsWitnesses:
		current.suspension, current.isIntact = pb.Suspension_SUSPENSION_AWAITING_WITNESSES, hasQuorum(r.record.Range, r.isVoterIntact)
	case r.applied.IsUnconfirmed:
		current.suspension = pb.Suspension_SUSPENSION_UNCONFIRMED
	}
	return current
}

func (r *replica) recordAcknowledgment(sender *raftMember, m message) {
	if m.GetType() == raftpb.MsgAppResp && !m.GetReject() && m.GetIndex() >= r.log.lastTermStart {
		sender.acknowledgedBootID = m.senderBootID
	}
}

func (r *replica) getAcknowledgedBoot(m *raftMember) uint64 {
	if m.peer == nil {
		return r.store.bootID
	}
	return m.acknowledgedBootID
}

func (r *replica) isBootRecorded(bootID uint64) bool {
	return slices.Contains(r.applied.History.GetBootIds(), bootID)
}

// isVoterIntact reports whether a voter has acknowledged the leader from a recorded boot, or from a proven successor of one.
func (r *replica) isVoterIntact(replicaID uint64) bool {
	m := r.findMember(replicaID)
	bootID := r.getAcknowledgedBoot(m)
	return bootID != 0 && (r.isBootRecorded(bootID) || slices.ContainsFunc(r.store.listProvenPredecessors(m.peer, bootID), r.isBootRecorded))
}

// awaitsBootRecord reports whether the history of a serving range lacks the current boot of a follower. That follower would not
// help a successor of the leader to serve without the witnesses.
func (r *replica) awaitsBootRecord(m *raftMember) bool {
	return m.isListed && m.peer != nil && r.isServing() && !r.isBootRecorded(m.peer.bootID.Load())
}

// requestAcknowledgment sends an empty append to a restarted follower that has the whole log, and to which Raft would send only
// heartbeats. checkContinuity then records its boot. The ranges of a store take turns, which bounds the entries per tick.
func (r *replica) requestAcknowledgment(m *raftMember) {
	if !r.awaitsBootRecord(m) || m.match != r.log.last.index || m.peer.isUnresponsive() {
		return
	}
	turnCount := 1 + uint64(len(r.store.registry.listRoutes())/bootRecordsPerTick)
	if r.store.getTick()%turnCount == r.rangeID%turnCount {
		emptyAppend := newRaftMessage(raftpb.MsgApp, r.replicaID, m.replicaID, r.log.term)
		emptyAppend.LogTerm, emptyAppend.Index, emptyAppend.Commit = new(r.log.last.term), new(r.log.last.index), new(r.log.commit)
		r.sendMessage(m, emptyAppend, 0)
	}
}

// listAcknowledgedBoots returns the boots in which the members have acknowledged this term or the history before it.
func (r *replica) listAcknowledgedBoots() (bootIDs []uint64) {
	for _, m := range r.members {
		if bootID := r.getAcknowledgedBoot(m); m.isListed && bootID != 0 {
			bootIDs = append(bootIDs, bootID)
		} else if m.isListed && r.isBootRecorded(m.peer.bootID.Load()) {
			bootIDs = append(bootIDs, m.peer.bootID.Load())
		}
	}
	return bootIDs
}

// checkContinuity decides whether the leader serves, and keeps the recorded boots current. It reports whether it stepped Raft.
func (r *replica) checkContinuity() bool {
	if !r.leadership.continuity.isProven && r.applied.Term == r.log.term {
		r.proveContinuity()
	}
	if !r.isServing() {
		if tick := r.store.getTick(); tick > requestHoldTicks && r.getHistoryStatus().suspension != pb.Suspension_SUSPENSION_NONE {
			r.redirectQueuedRequests(tick - requestHoldTicks)
		}
		return false
	}
	if r.proposeExemptionEpoch() {
		return true
	}
	hasNewBoot := slices.ContainsFunc(r.members, func(m *raftMember) bool {
		bootID := r.getAcknowledgedBoot(m)
		return m.isListed && bootID != 0 && !r.isBootRecorded(bootID)
	})
	return hasNewBoot && !r.leadership.continuity.isChangePending &&
		r.proposeHistoryChange(&pb.HistoryChange{BootIds: r.listAcknowledgedBoots()})
}

func (r *replica) proveContinuity() {
	c, tick := &r.leadership.continuity, r.store.getTick()
	hasAcknowledged := func(replicaID uint64) bool { return r.isBootRecorded(r.getAcknowledgedBoot(r.findMember(replicaID))) }
	mayAcknowledge := func(replicaID uint64) bool {
		p := r.findMember(replicaID).peer
		return hasAcknowledged(replicaID) || p != nil && !p.isUnresponsive() && r.isBootRecorded(p.bootID.Load())
	}
	c.deadlineTick = cmp.Or(c.deadlineTick, tick+continuityTimeoutTicks)
	if hasQuorum(r.record.Range, hasAcknowledged) {
		c.isProven = true
		r.publishHistoryChange()
	} else if !c.needsWitnesses && (tick >= c.deadlineTick || !hasQuorum(r.record.Range, mayAcknowledge)) {
		c.needsWitnesses = true
		r.publishHistoryChange()
	}
}

func (r *replica) publishHistoryChange() {
	r.publishStatus()
	r.store.notifyHistoryChange()
	if notify := r.store.options.OnLeadershipChange; notify != nil {
		notify(r.span, r.isServing())
	}
}

func (r *replica) proposeHistoryChange(change *pb.HistoryChange) (isProposed bool) {
	c := &r.leadership.continuity
	if !r.isLeader() || r.applied.IsDamaged || c.isChangePending || r.leadership.transfer != nil {
		return false
	}
	data, err := change.MarshalVT()
	c.isChangePending = err == nil && r.node.Propose(append([]byte{entryKindHistory}, data...)) == nil
	return c.isChangePending
}

func isHistoryEntry(entry *raftpb.Entry) bool {
	return entry.GetType() == raftpb.EntryNormal && entry.Data[0] == entryKindHistory
}

func (r *replica) applyHistoryChange(entry *raftpb.Entry) error {
	change := &pb.HistoryChange{}
	if err := historySchema.DecodeCommand(entry.Data[1:], change); err != nil {
		return err
	}
	history, batch := cmp.Or(r.applied.History.CloneVT(), &pb.History{}), r.store.db.NewIndexedBatch()
	if len(change.BootIds) > 0 {
		history.BootIds = change.BootIds
	}
	if change.ClearsForgottenMark {
		history.ForgottenMark, history.Epoch = nil, max(history.Epoch, change.Epoch)
		r.store.logger.Warn("the operator has resumed the range, which may lack acknowledged writes", "range", r.rangeID, "epoch", history.Epoch)
	}
	history.ExemptionEpoch = max(history.ExemptionEpoch, change.ExemptionEpoch)
	if change.EraId != 0 {
		history.Eras = witness.AppendEra(history.Eras, change.EraId, r.applied.Progress)
	}
	if len(change.Command) > 0 {
		if _, err := r.machine.Apply(batch, change.CommandKey, change.Command, false); err != nil {
			return err
		}
		if err := r.machine.FinishEntry(batch); err != nil {
			return err
		}
		r.applied.MachineState = r.machine.EncodeState()
	}
	if mark := change.ForgottenMark; mark != nil && r.hasForgotten(mark) {
		history.ForgottenMark = mark
		r.store.logger.Error("the range was rolled back and serves nothing; see `rangestore status`", "range", r.rangeID,
			"start_key", r.span.Start, "progress", r.applied.Progress, "witnessed_progress", mark.Progress)
	}
	r.advanceCheckpointIndex(r.applied.Index)
	r.applied.Index, r.applied.Term, r.applied.History = entry.GetIndex(), entry.GetTerm(), history
	if err := r.commitAppliedState(batch, pebble.NoSync); err != nil {
		return err
	}
	if change.ExemptionEpoch != 0 {
		// A resumption after a power loss needs the applied epoch, and an idle store would sync nothing.
		r.store.logWriter.enqueueWrite(&logWrite{isEmpty: true}, logCompletion{})
	}
	if c := &r.leadership.continuity; r.isLeader() && entry.GetTerm() == r.log.term {
		c.isChangePending, c.isProven = false, c.isProven || change.EraId != 0
		r.publishHistoryChange()
	}
	return nil
}
