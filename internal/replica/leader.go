package replica

import (
	"errors"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/replica/widequorum"
)

const (
	// A silent follower keeps the log from being truncated up to these limits, then needs a
	// snapshot. A live one may use liveLogFactor times as much.
	maxLogSize    = 32 << 20
	maxLogCount   = 50_000
	liveLogFactor = 4
	// maxFollowerLag is the number of entries by which a follower that keeps up may be behind.
	maxFollowerLag = 256
	// maxStalledTicks is how long such a follower may lack a committed entry without acknowledging any.
	maxStalledTicks = 20
)

// errBusy means that a control entry cannot be proposed yet.
var errBusy = errors.New("the range is electing a leader or applying another change")

// leadershipState lasts for one term of leadership.
type leadershipState struct {
	activityTick uint64
	control      *pendingControl
	transfer     *leaderTransfer
	continuity   continuityState
	// quorum is nil in a replica that does not lead.
	quorum *widequorum.Leader
}

type pendingControl struct {
	id uint64
	// done runs under the replica's mutex.
	done func(error)
}

// leaderTransfer hands leadership to a follower in three steps: the follower applies the log up to
// index while commands continue; commands are held until it has every entry; Raft transfers.
type leaderTransfer struct {
	target              *raftMember
	index, deadlineTick uint64
	isHolding, isSent   bool
}

func (r *replica) handleLeadershipChange() {
	if r.isLeader() {
		r.store.metrics.leadershipChanges.Inc()
	}
	control := r.leadership.control
	r.leadership = leadershipState{activityTick: r.store.getTick()}
	if r.isLeader() {
		r.leadership.quorum = r.newCommitQuorum()
	}
	if r.isLeader() && r.applied.IsDamaged {
		r.sendIntegrityReports() // A successor without a report would return the leadership.
	}
	r.election = electionState{leaderContactTick: r.store.getTick(), lastCampaignTick: r.election.lastCampaignTick}
	r.load, r.isQuiescent = loadState{}, false
	for _, m := range r.members {
		m.follower = follower{}
	}
	r.publishStatus()
	if !r.isAwaitingReelection() {
		r.abortProposedEntries()
	}
	r.requests.requeueReads()
	if control != nil {
		control.done(r.makeRedirectError())
	}
	r.notifyLeadershipChange()
}

func (r *replica) notifyLeadershipChange() {
	if notify := r.store.options.OnLeadershipChange; notify != nil {
		notify(r.span, r.isLeader())
	}
}

// refreshFollowers copies Raft's progress, and derives how far every replica may truncate its log.
func (r *replica) refreshFollowers() {
	r.node.WithProgress(func(replicaID uint64, _ raft.ProgressType, progress tracker.Progress) {
		if m := r.findMember(replicaID); m != nil {
			m.match, m.state = progress.Match, progress.State
		}
	})
	r.truncationIndex = r.applied.Index
	for _, m := range r.members {
		factor := int64(liveLogFactor)
		if m.peer.isUnresponsive() {
			factor = 1
		}
		needsSnapshot := m.match != 0 && m.match < r.applied.TruncatedIndex
		// A purge does not wait for a follower that is down.
		needsSnapshot = needsSnapshot || m.match < r.purgeIndex && m.peer.isUnresponsive()
		if m.isListed && !needsSnapshot && r.log.size <= factor*maxLogSize && int64(r.log.getEntryCount()) <= factor*maxLogCount {
			r.truncationIndex = min(r.truncationIndex, m.match)
		}
	}
}

func (r *replica) handleResponse(sender *raftMember, m message) {
	if m.GetTerm() != r.log.term || !r.isLeader() {
		r.stepRaft(m.Message)
		return
	}
	sender.respondedBootID = m.senderBootID
	r.recordApplyProgress(sender, m)
	if m.GetType() == raftpb.MsgHeartbeatResp && widequorum.IsConfirmationContext(m.Context) {
		r.leadership.quorum.RecordConfirmation(sender.replicaID, m.Context)
		return
	}
	if m.GetType() == raftpb.MsgHeartbeatResp {
		// A response with a context acknowledges every earlier read too, so the last one is enough.
		if sender.heldResponse == nil || len(m.Context) > 0 {
			sender.heldResponse = m.Message
		}
		r.releaseHeartbeatResponse(sender)
		return
	}
	if m.GetType() == raftpb.MsgAppResp && m.GetIndex() == 0 {
		// This answers a message of an earlier term. Raft would take it for an empty log, and a damaged leader can send no snapshot.
		return
	}
	r.recordAcknowledgment(sender, m)
	if r.stepResponse(m.Message); m.GetReject() {
		r.refreshFollowers()
	}
}

// releaseHeartbeatResponse steps the held response, but only once per tick while Raft probes the
// sender's log. Raft answers each with another full append, and each round of reads causes one.
func (r *replica) releaseHeartbeatResponse(sender *raftMember) (hasStepped bool) {
	response, tick := sender.heldResponse, r.store.getTick()
	if response == nil || sender.state == tracker.StateProbe && sender.probeTick == tick {
		return false
	}
	sender.heldResponse, sender.probeTick = nil, tick
	r.stepRaft(response)
	return true
}

// getEvictionIndex returns the last entry that neither apply nor a follower that keeps up needs.
func (r *replica) getEvictionIndex() uint64 {
	index := r.applied.Index
	for _, m := range r.members {
		if r.isLeader() && m.state == tracker.StateReplicate && !m.peer.isUnresponsive() {
			index = min(index, m.match)
		}
	}
	return index
}

func (r *replica) isKeepingUp(m *raftMember) bool {
	return m.peer == nil || !m.peer.isImpaired() && m.state == tracker.StateReplicate && m.match+maxFollowerLag >= r.log.commit &&
		m.hasRespondedInCurrentBoot() && !r.isStalledFollower(m) &&
		(!m.isBacklogged || m.applied+maxFollowerLag >= r.applied.Index)
}

func (r *replica) isStalledFollower(m *raftMember) bool {
	return m.match < r.log.commit && m.stalledTickCount >= maxStalledTicks*m.peer.getTimeoutFactor()
}

func (r *replica) listLaggingStores() (storeIDs []uint64) {
	for _, m := range r.members {
		if m.isListed && m.peer != nil && (!r.isKeepingUp(m) || r.getMemberCondition(m) != conditionIntact || r.awaitsBootRecord(m)) {
			storeIDs = append(storeIDs, m.peer.storeID)
		}
	}
	return storeIDs
}

func (r *replica) listFailedStores() (storeIDs []uint64) {
	for _, m := range r.members {
		if m.isListed && m.peer.isImpaired() {
			storeIDs = append(storeIDs, m.peer.storeID)
		}
	}
	return storeIDs
}

// runLeaderStep takes the decisions of a leader, and reports whether it stepped Raft.
func (r *replica) runLeaderStep() (hasStepped bool) {
	hasStepped = r.leadership.quorum.RunStep()
	r.refreshFollowers() // An acknowledgment that commits nothing produces no Ready.
	r.election.transferMessage = nil
	if r.requests.hasQueued() && !r.hasLiveQuorum() {
		r.redirectQueuedRequests(r.store.getTick())
	}
	for _, m := range r.members {
		hasStepped = r.releaseHeartbeatResponse(m) || hasStepped
	}
	r.yieldLeadership()
	r.redirectIfNotIntact()
	hasStepped = r.checkContinuity() || hasStepped
	if r.isServing() {
		r.endReelection()
		hasStepped = r.serveReads() || hasStepped
	}
	if transfer := r.leadership.transfer; transfer != nil {
		hasStepped = r.continueTransfer(transfer) || hasStepped
	}
	if transfer := r.leadership.transfer; (transfer == nil || !transfer.isHolding) && r.isServing() {
		hasStepped = r.proposePacedCommands() || hasStepped
	}
	r.splitIfNeeded()
	if r.isQuiescent && !r.canQuiesce() {
		r.wakeLeader()
	}
	return hasStepped
}

func (r *replica) tickLeader() {
	tick := r.store.getTick()
	if transfer := r.leadership.transfer; transfer != nil && (tick >= transfer.deadlineTick || transfer.target.peer.isHandingOver.Load()) {
		r.leadership.transfer = nil
		r.node.TransferLeader(r.replicaID) // This aborts Raft's transfer.
	} else if transfer != nil && !transfer.isHolding {
		r.sendHeartbeat(transfer.target, flagReportApplied)
	}
	isBurstHeld := r.isBurstHeld()
	if isBurstHeld {
		r.store.metrics.throttledSeconds.Add(tickInterval.Seconds())
	}
	for _, m := range r.members {
		if isBurstHeld && m.isListed && m.peer != nil {
			r.sendHeartbeat(m, flagReportApplied)
		}
		m.needsProbe = m.match == m.matchAtTick && m.match < r.log.last.index
		if m.stalledTickCount++; m.match != m.matchAtTick || m.match >= r.log.commit {
			m.stalledTickCount = 0
		}
		m.matchAtTick = m.match
		r.requestAcknowledgment(m)
	}
	if r.isQuiescent {
		return
	}
	r.leadership.quorum.RunTick()
	if tick < r.leadership.activityTick+quiesceTicks || r.node.HasReady() || !r.canQuiesce() {
		r.node.Tick()
		return
	}
	r.isQuiescent = true
	for _, m := range r.members {
		if m.isListed && m.peer != nil && m.match == r.log.last.index {
			r.sendHeartbeat(m, flagQuiesce)
		}
	}
}

// canQuiesce reports whether the leader has nothing to do. A silent follower does not count: the
// range wakes when that follower returns, and only if it lags or has restarted. Only a heartbeat response reports the end of a backlog.
func (r *replica) canQuiesce() bool {
	if !r.requests.isIdle() || r.applied.Index != r.log.last.index || r.leadership.transfer != nil || r.needsMeasurement() {
		return false
	}
	for _, m := range r.members {
		needsMessages := m.match != r.log.last.index || m.isBacklogged || !m.hasRespondedInCurrentBoot() || r.awaitsBootRecord(m)
		if m.isListed && needsMessages && !m.peer.isUnresponsive() {
			return false
		}
	}
	return r.hasLiveQuorum() && r.leadership.quorum.IsIdle()
}

// wakeLeader resumes the heartbeats for at least one round.
func (r *replica) wakeLeader() {
	r.isQuiescent, r.leadership.activityTick = false, r.store.getTick()+1
}

// sendHeartbeat sends a heartbeat outside Raft's schedule. It confirms no read.
func (r *replica) sendHeartbeat(recipient *raftMember, flags messageFlags) {
	r.sendMessage(recipient, r.makeHeartbeat(recipient), flags)
}

func (r *replica) makeHeartbeat(recipient *raftMember) *raftpb.Message {
	heartbeat := newRaftMessage(raftpb.MsgHeartbeat, r.replicaID, recipient.replicaID, r.log.term)
	heartbeat.Commit = new(min(recipient.match, r.log.commit))
	return heartbeat
}

// chooseSuccessor returns the voter that is best prepared to lead, or nil. It prefers preferredStoreID.
func (r *replica) chooseSuccessor(preferredStoreID uint64) (best *raftMember) {
	replicas := r.record.Range.Replicas
	for offset := range replicas {
		listed := replicas[(r.rangeID/7%uint64(len(replicas))+uint64(offset))%uint64(len(replicas))]
		m := r.findMember(listed.ReplicaId)
		if m.peer == nil || listed.Role == roleLearner || listed.Role == roleOutgoing || !r.isKeepingUp(m) || m.peer.isSuspect() || m.peer.isHandingOver.Load() {
			continue
		}
		if !r.isFitSuccessor(m) {
			continue
		}
		if listed.StoreId == preferredStoreID {
			return m
		}
		if best == nil || isBetterSuccessor(m, best) {
			best = m
		}
	}
	return best
}

// beginTransfer does nothing while another transfer runs.
func (r *replica) beginTransfer(target *raftMember) {
	if r.leadership.transfer == nil {
		r.leadership.transfer = &leaderTransfer{target: target, index: r.log.commit, deadlineTick: r.store.getTick() + transferTimeoutTicks}
		r.wakeLeader()
		r.sendHeartbeat(target, flagReportApplied)
	}
}

func (r *replica) continueTransfer(transfer *leaderTransfer) bool {
	transfer.isHolding = transfer.target.applied >= transfer.index
	if !transfer.isHolding || transfer.isSent || r.applied.Index != r.log.last.index || transfer.target.match != r.log.last.index {
		return false
	}
	// The heartbeat carries the final commit index, up to which the target applies before it campaigns.
	transfer.isSent = true
	r.sendHeartbeat(transfer.target, 0)
	r.node.TransferLeader(transfer.target.replicaID)
	return true
}

// proposeControl proposes a size entry or, if isMembershipChange, a membership change. Unless it
// returns an error, done is called later under the replica's mutex.
func (r *replica) proposeControl(control *pb.RangeControl, isMembershipChange bool, done func(error)) error {
	switch {
	case !r.isLeader() || r.applied.IsDamaged:
		return r.makeRedirectError()
	case control.Generation != r.record.Range.Generation:
		return r.makeGenerationError(control.Generation)
	case !r.isServing():
		return errBusy
	case r.leadership.control != nil || r.leadership.transfer != nil || r.applied.Term != r.log.term ||
		r.node.HasReady() || r.hasPendingApply():
		// Raft would silently replace a membership change by an empty entry.
		return errBusy
	}
	control.ProposalId = r.requests.allocateEntryID()
	data, err := control.MarshalVT()
	if err != nil {
		return err
	}
	if isMembershipChange {
		change := makeConfChange(r.record.Range, control.Record.Range)
		change.Context = data
		err = r.node.ProposeConfChange(change)
	} else {
		err = r.node.Propose(append([]byte{entryKindSize}, data...))
	}
	if err != nil {
		return errBusy
	}
	r.leadership.control = &pendingControl{control.ProposalId, done}
	return nil
}

// notifyChangedMembers starts the snapshot of a new learner, and informs a removed one.
func (r *replica) notifyChangedMembers(previous *pb.RangeDescriptor) {
	for _, listed := range r.record.Range.Replicas {
		if findReplicaIndex(previous, listed.ReplicaId) < 0 {
			r.requestSnapshot(r.findMember(listed.ReplicaId), true)
		}
	}
	for _, listed := range previous.Replicas {
		if wasRemoved(r.record.Range, listed.ReplicaId) {
			r.store.getPeer(listed).sendDescriptor(r.record.Range)
		}
	}
}

// handleMissingNotice answers a store that lacks its replica. A candidate sends a snapshot too,
// because the range may need that replica's vote to elect any leader.
func (r *replica) handleMissingNotice(sender *raftMember, term uint64) {
	tick := r.store.getTick()
	switch {
	case !sender.isListed:
	case !r.isLeader():
		// The first campaign of a split's right side normally arrives before the split is applied.
		if r.election.attemptCount > 1 {
			r.requestSnapshot(sender, true)
		}
	case term != r.log.term:
	case sender.match == 0:
		if sender.probeTick != tick { // Every round of reads causes a notice.
			sender.probeTick = tick
			r.requestSnapshot(sender, true)
		}
	case sender.missingTick == 0 || tick > sender.missingTick+leaderTimeoutTicks:
		sender.missingTick = tick // One notice may have been overtaken by the snapshot's response.
		r.wakeLeader()
	case tick > sender.missingTick+1:
		// The store was restored to a time before the replica. Only a new term resets its progress.
		r.raiseTerm(r.log.term + 1)
	}
}
