package replica

import (
	"math/rand/v2"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rangestore/rangestore/internal/backoff"
	"github.com/rangestore/rangestore/internal/slownode"
)

const (
	// campaignStaggerTicks separates the first campaigns of a range's replicas.
	campaignStaggerTicks  = 2
	campaignRetryTicks    = 3
	maxCampaignRetryTicks = 12
	// idleCampaignsPerTick spreads the failover of idle ranges, so that the others go first.
	idleCampaignsPerTick = 400
)

var campaignBackoff = backoff.Policy[uint64]{Min: campaignRetryTicks, Max: maxCampaignRetryTicks}

// electionState decides when a follower campaigns.
type electionState struct {
	leaderContactTick uint64
	// campaignTick is the time of the next campaign, or 0 if none is planned.
	campaignTick     uint64
	lastCampaignTick uint64
	attemptCount     int
	// shouldCampaign requests a campaign without delay, if there is no usable leader.
	shouldCampaign bool
	// transferMessage is a MsgTimeoutNow that waits until the log is applied.
	transferMessage *raftpb.Message
}

// hasUsableLeader reports whether the known leader is another replica that seems to work.
func (r *replica) hasUsableLeader() bool {
	leader := r.findMember(r.leaderID)
	if leader == nil || leader.peer == nil || leader.peer.isFailed() {
		return false
	}
	// Such a leader may be unable to transfer, because apply holds the replica's mutex while it reads.
	if leader.peer.isReadStalled.Load() && r.store.getStoreCondition().GetPenalty() != slownode.PenaltyUnusable {
		return false
	}
	return r.isQuiescent || r.store.getTick() < r.election.leaderContactTick+leaderTimeoutTicks*uint64(leader.peer.getTimeoutFactor())
}

func (r *replica) isLeaderSuspect() bool {
	leader := r.findMember(r.leaderID)
	return leader != nil && leader.peer.isSuspect()
}

func (r *replica) hasLiveQuorum() bool {
	return hasQuorum(r.record.Range, func(replicaID uint64) bool { return !r.findMember(replicaID).peer.isUnresponsive() })
}

// canElect reports whether an election can finish. When all disks are slow at once, as when they
// are shared, none can, and the leaders stay.
func (r *replica) canElect() bool {
	return !r.store.logWriter.isStalled() && hasQuorum(r.record.Range, func(replicaID uint64) bool { return !r.findMember(replicaID).peer.isFailed() })
}

// getRank orders the live voters, differently for each range, so that leaders spread evenly.
func (r *replica) getRank() (rank uint64) {
	replicas := r.record.Range.Replicas
	for offset := range replicas {
		listed := replicas[(r.rangeID%uint64(len(replicas))+uint64(offset))%uint64(len(replicas))]
		if listed.ReplicaId == r.replicaID {
			break
		}
		if p := r.findMember(listed.ReplicaId).peer; listed.Role != roleLearner && !p.isSuspect() && !p.isFailed() && !p.getStoreCondition().DelaysCampaigns() {
			rank++
		}
	}
	return rank
}

func (r *replica) getJitter(limit uint64) uint64 {
	return rand.NewPCG(r.store.bootID^r.rangeID, r.store.getTick()).Uint64() % limit
}

func (r *replica) forgetLeader() { _ = r.node.ForgetLeader() }

// runFollowerStep takes the decisions of a replica that does not lead, and reports whether it stepped Raft.
func (r *replica) runFollowerStep() (hasStepped bool) {
	tick := r.store.getTick()
	if leader := r.findMember(r.leaderID); r.isAppliedReportPending && leader != nil && r.applied.Index == r.log.commit {
		r.isAppliedReportPending = false
		r.sendMessage(leader, newRaftMessage(raftpb.MsgHeartbeatResp, r.replicaID, r.leaderID, r.log.term), 0)
	}
	if m := r.election.transferMessage; m != nil && r.applied.Index == r.log.commit {
		r.election.transferMessage = nil
		if r.canLead() {
			r.stepRaft(m)
			r.postponeCampaign()
			return true
		}
	}
	isFailingOver := !r.hasUsableLeader() || r.requests.hasQueued() && r.isLeaderSuspect()
	if !isFailingOver || r.isBlocked() {
		r.election.campaignTick, r.election.attemptCount, r.election.shouldCampaign = 0, 0, false
		r.redirectQueuedRequests(tick)
		return false
	}
	// An isolated store keeps its leaders, so that nothing has to wake when it is reachable again.
	if !r.canElect() {
		r.election.campaignTick, r.election.attemptCount = 0, 0
		r.redirectQueuedRequests(tick)
		return false
	}
	if !r.isAwaitingReelection() {
		r.redirectQueuedRequests(tick - min(tick, requestHoldTicks))
	}
	return r.campaignIfDue(tick)
}

func (r *replica) canLead() bool {
	role := r.record.Range.Replicas[findReplicaIndex(r.record.Range, r.replicaID)].Role
	return role != roleLearner && !r.recovery.isUnelectable(r.getCreditedPosition()) && !r.store.isHandingOver.Load()
}

func (r *replica) campaignIfDue(tick uint64) bool {
	e := &r.election
	hasLeader := r.leaderID != raft.None
	if e.campaignTick == 0 {
		e.campaignTick = tick + r.getRank()*campaignStaggerTicks
		switch {
		case r.store.getStoreCondition().DelaysCampaigns() && len(r.members) > 1:
			e.campaignTick += slowCampaignDelayTicks
		case !hasLeader && len(r.members) > 1:
			// A deposed leader, or the leader of a split's left side, is probably campaigning.
			e.campaignTick += campaignStaggerTicks
		case r.isQuiescent:
			e.campaignTick += r.getJitter(1 + uint64(len(r.store.registry.listRoutes())/idleCampaignsPerTick))
		}
	}
	isUrgent := e.shouldCampaign || hasLeader && r.requests.hasQueued() && e.attemptCount == 0 && !r.store.getStoreCondition().DelaysCampaigns()
	// A candidate's vote may not be durable yet, and Raft refuses to campaign with an
	// unapplied membership change.
	if !isUrgent && tick < e.campaignTick || r.role == raft.StateCandidate && r.pendingWriteCount > 0 || r.applied.Index < r.log.commit {
		return false
	}
	// Suspicions end only at a tick, so two replicas that suspect each other could depose each other without a pause.
	if e.lastCampaignTick == tick && !e.shouldCampaign {
		return false
	}
	if e.attemptCount > 0 || !r.canLead() {
		r.queryDescriptor()
	}
	r.postponeCampaign()
	if !r.canLead() {
		return false
	}
	e.lastCampaignTick = tick
	_ = r.node.Campaign()
	return true
}

// postponeCampaign gives the running election time to finish.
func (r *replica) postponeCampaign() {
	e := &r.election
	delay := campaignBackoff.GetDelay(e.attemptCount / 2)
	e.campaignTick, e.shouldCampaign = r.store.getTick()+delay+r.getJitter(delay), false
	e.attemptCount++
}

func (r *replica) handleVoteRequest(m *raftpb.Message) {
	e, candidate := &r.election, getCandidatePosition(m)
	if m.GetType() == raftpb.MsgPreVote {
		if r.isLeader() {
			r.wakeLeader() // The sender has missed a heartbeat.
		} else if m.GetFrom() == r.leaderID || !r.hasUsableLeader() || r.isLeaderSuspect() {
			r.forgetLeader()
			e.shouldCampaign = e.shouldCampaign || candidate.isBehind(r.log.last) && e.attemptCount == 0
			if candidate.isBehind(r.log.last) && r.controlIndex > r.log.commit {
				// This replica refuses its vote, and its own configuration may be too old to campaign in.
				r.sendDescriptorQuery(r.findMember(m.GetFrom()).peer)
			}
		}
		// Of two simultaneous pre-candidates only one proceeds, or they would split the vote.
		isSimultaneous := r.role == raft.StatePreCandidate && r.store.getTick() <= e.lastCampaignTick+1 && m.GetTerm() == r.log.term+1
		if isSimultaneous && candidate == r.log.last && m.GetFrom() > r.replicaID {
			return
		}
	}
	if r.isBlockedVoteRequest(m) || m.GetType() == raftpb.MsgVote && m.GetTerm() <= r.recovery.abstentionTerm {
		return
	}
	if m.GetType() == raftpb.MsgPreVote {
		// This bounds the term of any vote that a restored disk can have forgotten.
		r.raiseTerm(m.GetTerm() - 1)
	}
	if !candidate.isBehind(r.log.last) && m.GetTerm() > r.log.term {
		e.shouldCampaign = false
		e.campaignTick = max(e.campaignTick, r.store.getTick()+campaignRetryTicks+r.getJitter(campaignRetryTicks))
	}
	r.stepRaft(m)
}

// learnCommittedEntry commits the log up to an entry that another replica has applied, if the log has it.
//
// A membership change takes effect when it is applied, and only a leader announces commits. If the leader fails in between, the
// longest log can be on a replica that is a learner in its own configuration, and whose vote the others need in theirs. The
// longest log of a live majority has every committed entry, so this brings its replica to the newest configuration.
func (r *replica) learnCommittedEntry(committed position) {
	if committed.index <= r.log.commit || r.isBlocked() || r.isLeader() || r.hasUsableLeader() && !r.isLeaderSuspect() {
		return
	}
	if term, err := r.log.Term(committed.index); err != nil || term != committed.term {
		return
	}
	// Raft takes a commit index only from an append or a heartbeat. The response to this one has no recipient.
	emptyAppend := newRaftMessage(raftpb.MsgApp, raft.None, r.replicaID, r.node.BasicStatus().GetTerm())
	emptyAppend.LogTerm, emptyAppend.Index, emptyAppend.Commit = &committed.term, &committed.index, &committed.index
	r.stepRaft(emptyAppend)
}

// handleLivenessChange reacts to peers that restarted or became reachable. It wakes only the ranges
// that need it; takeDecisions then handles peers that became silent.
func (r *replica) handleLivenessChange() {
	hasPeerReturned := false
	for _, m := range r.members {
		if m.peer == nil {
			continue
		}
		bootID, isUnresponsive := m.peer.bootID.Load(), m.peer.isUnresponsive()
		hasRestarted := m.bootID != 0 && m.bootID != bootID
		hasPeerReturned = hasPeerReturned || hasRestarted || m.wasSilent && !isUnresponsive
		m.bootID, m.wasSilent = bootID, isUnresponsive
		if hasRestarted && r.isLeader() {
			r.wakeLeader()
		} else if hasRestarted && m.replicaID == r.leaderID && r.isQuiescent {
			r.forgetLeader()
		}
	}
	if hasPeerReturned {
		r.recovery.retryTick = 0
		r.resetRecheckDelay()
		if !r.isLeader() {
			r.queryDescriptor()
		}
	}
}
