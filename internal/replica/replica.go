package replica

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
)

const (
	maxAppendSize      = 512 << 10
	maxInflightAppends = 256
	// maxInflightSize per round trip must exceed a range's write rate; see journal/decisions/wake-ups.md.
	maxInflightSize   = 2 << 20
	maxApplyBatchSize = 128 << 10
	// A replica yields its worker at either limit. The other replicas of a store with a backlog wait
	// for it, and their votes and acknowledgments must arrive within the election timeouts.
	maxReadiesPerWakeup     = 8
	maxAppliedSizePerWakeup = maxApplyBatchSize / 2
)

// replica is one range on one store. One scheduler worker at a time processes it.
type replica struct {
	store              *Store
	rangeID, replicaID uint64
	// isTicking is set while the replica needs ticks.
	isTicking atomic.Bool
	// needsMonitoring is set while the replica needs the steps of the store's damageMonitor.
	needsMonitoring atomic.Bool
	// isComparisonRequested is set from RequestComparison until the next checksum entry.
	isComparisonRequested atomic.Bool
	// requestCount is the number of accepted requests without an answer.
	requestCount atomic.Int32
	// The mutex of the store's applyPermits guards isAwaitingPermit, and changes of hasPermit.
	hasPermit        atomic.Bool
	isAwaitingPermit bool

	inboxMutex  sync.Mutex
	inbox       inbox
	isScheduled bool
	hasNewWork  bool

	probes probeTracker

	statusMutex sync.RWMutex
	status      status

	// mutex guards the remaining fields.
	mutex      sync.Mutex
	spareInbox inbox
	node       *raft.RawNode
	log        raftLog
	record     *pb.RangeRecord
	span       keys.Span
	applied    *pb.AppliedRecord
	machine    statemachine.Machine
	members    []*raftMember
	// newest is the newest committed descriptor that any store has reported.
	newest *pb.RangeDescriptor

	// role and leaderID are those of the last Ready.
	role     raft.StateType
	leaderID uint64
	// pendingWriteCount is the number of this replica's completions in the log writer.
	pendingWriteCount int
	// controlIndex is at least the index of the last split or membership change in the log.
	controlIndex uint64
	// truncationIndex is how far the leader allows the log to be truncated.
	truncationIndex uint64
	// purgeIndex, if set, is the last entry that is truncated as soon as the leader allows it.
	purgeIndex uint64
	// sentSnapshotIndex is the index of the last snapshot that the replica has sent. Its recipient lacks the earlier entries.
	sentSnapshotIndex uint64
	// reelectionDeadlineTick is 0 unless the replica awaits its reelection.
	reelectionDeadlineTick uint64
	// isQuiescent is set while the leader sends no heartbeats.
	isQuiescent            bool
	isAppliedReportPending bool
	hasHadLeader           bool
	// removal, if set, is the tombstone that replaces the replica at the end of this wakeup.
	removal *pb.TombstoneRecord
	// isFenced makes the removal keep the records and the log.
	isFenced  bool
	isStopped bool

	requests     requestState
	applying     applyState
	election     electionState
	leadership   leadershipState
	recovery     recoveryState
	splitting    splitState
	load         loadState
	repair       repairState
	comparison   comparisonState
	confirmation confirmationState
	// snapshotCount is the number of snapshots that have replaced the records.
	snapshotCount int
	// contradictingTerm is that of the last leader whose log lacks an entry that the replica has committed, or 0.
	contradictingTerm uint64
	// isChanging is set during ChangeRange.
	isChanging bool
}

func newReplica(s *Store, record *pb.RangeRecord, applied *pb.AppliedRecord, state logState) (*replica, error) {
	local := findStoreReplica(record.Range, s.storeID)
	r := &replica{store: s, rangeID: record.Range.RangeId, replicaID: local.ReplicaId}
	if err := r.resetRaftNode(record, applied, state); err != nil {
		return nil, err
	}
	r.recovery.isBlocking = !isCreatedInBoot(record, r.replicaID, s.bootID)
	r.applyFence(s.fenced.findFence(record.Range))
	r.applyVerdict()
	r.publishStatus()
	return r, nil
}

// resetRaftNode builds the Raft node and the state machine from stored state. The log writer must have no
// write of this replica.
func (r *replica) resetRaftNode(record *pb.RangeRecord, applied *pb.AppliedRecord, state logState) (err error) {
	// A new range has no log record, and a commit index alone is never written.
	state.term, state.commit = max(state.term, applied.Term), max(state.commit, applied.Index)
	if state.last.index <= applied.TruncatedIndex {
		state.last = position{applied.TruncatedTerm, applied.TruncatedIndex}
	}
	r.log.evictEntries(r.log.last.index)
	r.log = raftLog{replica: r, logState: state, lastTermStart: state.last.index}
	r.applied, r.controlIndex, r.applying.pending, r.applying.isPostponed = applied, state.last.index, nil, false
	r.role, r.leaderID, r.isQuiescent = raft.StateFollower, raft.None, false
	r.setRecord(record)
	if err := r.resetMachine(); err != nil {
		return err
	}
	// Followers are never ticked: election.go decides when they campaign. So ElectionTick only
	// sets the period of CheckQuorum, and Raft's unseeded random timeouts have no effect.
	r.node, err = raft.NewRawNode(&raft.Config{
		ID: r.replicaID, Storage: &r.log, Applied: applied.Index, ElectionTick: checkQuorumTicks, HeartbeatTick: heartbeatTicks,
		MaxSizePerMsg: maxAppendSize, MaxCommittedSizePerReady: maxApplyBatchSize, MaxInflightMsgs: maxInflightAppends, MaxInflightBytes: maxInflightSize,
		AsyncStorageWrites: true, CheckQuorum: true, PreVote: true, DisableProposalForwarding: true, StepDownOnRemoval: true,
		Logger: newRaftLogger(r),
	})
	return err
}

func (r *replica) resetMachine() (err error) {
	if r.applied.IsDamaged || r.applied.IsUnconfirmed {
		r.needsMonitoring.Store(true)
	}
	if r.applied.IsDamaged {
		r.machine = skippingMachine{r.applied.MachineState}
		return nil
	}
	if r.machine, err = r.store.options.NewMachine(r.span, r.applied.MachineState); err != nil {
		return fmt.Errorf("create state machine of range %x: %w", r.rangeID, err)
	}
	return nil
}

// setRecord installs a descriptor and keeps the state of the members that remain.
func (r *replica) setRecord(record *pb.RangeRecord) {
	r.record, r.span = record, getSpan(record.Range)
	if r.newest == nil || record.Range.Generation > r.newest.Generation {
		r.setNewestDescriptor(record.Range)
	}
	r.releaseMembers()
	r.members = slices.DeleteFunc(r.members, func(m *raftMember) bool { return wasRemoved(record.Range, m.replicaID) })
	for _, listed := range record.Range.Replicas {
		m := r.findMember(listed.ReplicaId)
		if m == nil {
			m = r.addMember(listed.ReplicaId, r.store.getPeer(listed))
		}
		if m.isListed = true; m.peer != nil {
			m.peer.referenceCount.Add(1)
		}
	}
}

func (r *replica) isLeader() bool { return r.role == raft.StateLeader }

// updateUnderMutex runs change on the caller's goroutine, under the mutex, unless the replica has stopped.
// The caller keeps the engine open.
func (r *replica) updateUnderMutex(change func()) {
	r.mutex.Lock()
	defer func() { r.sendResults(r.unlockReplica()) }()
	if !r.isStopped && !r.store.isStopped() {
		r.runAndAdvance(change)
	}
}

// runAndAdvance stops the replica if Raft cannot read the log.
func (r *replica) runAndAdvance(change func()) {
	defer func() {
		switch failure := recover(); failure.(type) {
		case nil:
		case unreadableLog:
			r.stopReplica()
		default:
			panic(failure)
		}
	}()
	change()
	r.advanceRaft()
}

// stepRaft passes m to Raft, which returns an error only for messages that it ignores.
func (r *replica) stepRaft(m *raftpb.Message) { _ = r.node.Step(m) }

func (r *replica) handleMessage(m message) {
	if !r.checkRecipient(m.GetTo()) {
		return
	}
	sender := r.findMember(m.GetFrom())
	if sender == nil {
		if wasRemoved(r.record.Range, m.GetFrom()) {
			m.peer.sendDescriptor(r.record.Range)
			return
		}
		sender = r.addMember(m.GetFrom(), m.peer)
	}
	if sender.bootID == 0 {
		sender.bootID = m.peer.bootID.Load()
	}
	switch {
	case r.isBlocked():
		r.recovery.contact = m.peer
	case m.flags&flagMissing != 0:
		r.handleMissingNotice(sender, m.GetTerm())
	case isFromLeader(m.Message):
		r.handleLeaderMessage(m)
	case isVoteRequest(m.Message):
		r.handleVoteRequest(m.Message)
	case m.GetType() == raftpb.MsgTimeoutNow:
		r.election.transferMessage = m.Message
	default:
		r.handleResponse(sender, m)
	}
}

func (r *replica) handleLeaderMessage(m message) {
	if m.GetTerm() >= r.log.term {
		if m.GetType() == raftpb.MsgHeartbeat && m.GetCommit() > r.log.last.index {
			// Raft would panic. A new term makes the leader forget the lost acknowledgments.
			r.store.logger.Error("the log lacks acknowledged entries; the disk was restored", "range", r.rangeID)
			r.raiseTerm(m.GetTerm() + 1)
			return
		}
		if r.refuseContradictingLeader(m) {
			return
		}
		r.election.leaderContactTick = r.store.getTick()
		r.isQuiescent = m.flags&flagQuiesce != 0 && m.GetCommit() == r.log.last.index
		r.truncationIndex = m.progress
		r.isAppliedReportPending = r.isAppliedReportPending || m.flags&flagReportApplied != 0
	}
	r.stepRaft(m.Message)
}

// raiseTerm makes the replica a follower in term, if that is above its own.
func (r *replica) raiseTerm(term uint64) {
	if term > r.log.term && term > r.node.BasicStatus().GetTerm() {
		r.stepRaft(newRaftMessage(raftpb.MsgAppResp, r.replicaID, r.replicaID, term))
	}
}

// advanceRaft runs the replica until it has to wait for the disk, the network or a tick.
func (r *replica) advanceRaft() {
	if err := r.runReadyLoop(); err != nil {
		r.store.failStore(fmt.Errorf("range %x: %w", r.rangeID, err))
		r.stopReplica()
	}
}

func (r *replica) runReadyLoop() error {
	r.applying.wakeupSize = 0
	hasYielded, hasApplied := false, false
	// Decisions are taken only when no Ready or apply is pending, because they rely on the state of the last one.
	for readyCount := 0; r.removal == nil; readyCount++ {
		if !r.node.HasReady() && !r.canApply() && (r.hasPendingApply() || !r.takeDecisions()) {
			break
		}
		if hasYielded = readyCount == maxReadiesPerWakeup || r.applying.wakeupSize >= maxAppliedSizePerWakeup; hasYielded {
			r.scheduleWakeup()
			break
		}
		if r.node.HasReady() {
			r.handleReady()
		}
		if r.canApply() {
			if err := r.applyPendingEntries(); err != nil {
				return err
			}
			hasApplied = true
		}
	}
	// A permit that has arrived since the last check is kept for the wakeup that it has scheduled.
	if hasApplied || !r.hasPendingApply() {
		r.store.applyPermits.releasePermit(r)
	}
	if hasApplied {
		r.store.applyRate.appliedSize.Add(int64(r.applying.wakeupSize))
	}
	if r.removal != nil {
		return r.destroyReplica()
	}
	r.recordBacklog(r.hasPendingApply() || hasYielded && r.applied.Index < r.log.commit)
	r.isTicking.Store(r.needsTicks())
	r.publishStatus()
	return r.trimLog()
}

// takeDecisions starts whatever the current state allows, and reports whether that produced a Ready.
func (r *replica) takeDecisions() bool {
	r.sendRecoveryReports()
	r.endFailedReelection()
	switch {
	case r.continueRecovery():
		return r.node.HasReady()
	case r.isLeader():
		return r.runLeaderStep() && r.node.HasReady()
	default:
		return r.runFollowerStep() && r.node.HasReady()
	}
}

func (r *replica) needsTicks() bool {
	switch {
	case r.requests.hasQueued() || r.hasPendingApply() || r.isRecovering() || r.needsFloorQuery() || r.isAwaitingReelection():
		return true
	case r.isLeader():
		return !r.isQuiescent
	default:
		return r.election.campaignTick != 0 || r.hasUsableLeader() && !r.isQuiescent
	}
}

// stopReplica makes the replica refuse everything. It is idempotent.
func (r *replica) stopReplica() {
	if !r.isStopped {
		r.isStopped = true
		r.isTicking.Store(false)
		r.abandonLeadership()
		r.releaseMembers()
		r.log.evictEntries(r.log.last.index)
	}
	r.store.applyPermits.releasePermit(r)
	r.queueUnscheduledRequests()
	r.redirectQueuedRequests(^uint64(0))
}

// queueUnscheduledRequests takes the requests that wait for a round or a probe, which a stopped store does not finish.
func (r *replica) queueUnscheduledRequests() {
	r.probes.mutex.Lock()
	defer r.probes.mutex.Unlock()
	r.inboxMutex.Lock()
	defer r.inboxMutex.Unlock()
	r.queueRequests(r.inbox.heldProposals, append(r.probes.takeAllReads(), r.inbox.reads...))
	r.inbox.heldProposals, r.inbox.reads = nil, nil
}

// detachRaftNode precedes resetRaftNode. The log writer must have no write of this replica.
func (r *replica) detachRaftNode() {
	r.abandonLeadership()
	// The responses to finished log writes belong to the old Raft node.
	r.postToInbox(func(in *inbox) { in.localResponses, in.finishedWriteCount = nil, 0 })
	r.pendingWriteCount = 0
}

// abandonLeadership is for a Raft node that is about to be discarded. Afterward no view can be opened.
func (r *replica) abandonLeadership() {
	wasLeader := r.isLeader()
	r.role, r.leaderID = raft.StateFollower, raft.None
	if wasLeader {
		r.handleLeadershipChange()
	}
	r.endReelection()
	r.publishStatus()
}
