package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// handleReady sends messages and queues log writes, which then overlap with apply.
func (r *replica) handleReady() {
	ready := r.node.Ready()
	previous, wasLeader := r.log.logState, r.isLeader()
	if state := ready.HardState; state != nil {
		r.log.term, r.log.vote, r.log.commit = state.GetTerm(), state.GetVote(), state.GetCommit()
		previous.assertSuccessor(r.rangeID, r.log.logState)
	}
	if len(ready.Entries) > 0 {
		r.assertAppendIndex(ready.Entries[0].GetIndex())
		r.log.appendEntries(ready.Entries)
		for _, entry := range ready.Entries {
			if isControlEntry(entry) {
				r.controlIndex = entry.GetIndex()
			}
		}
	}
	if ready.SoftState != nil {
		// A transfer has no pre-vote, and a new range has had no leader.
		if r.role == raft.StatePreCandidate && ready.RaftState == raft.StateCandidate && r.hasHadLeader {
			r.store.metrics.elections.Inc()
		}
		r.hasHadLeader = r.hasHadLeader || ready.Lead != raft.None
		r.role, r.leaderID = ready.RaftState, ready.Lead
	}
	if wasLeader != r.isLeader() {
		shouldCampaign := wasLeader && r.isDeposedWithoutCandidate()
		if shouldCampaign {
			r.beginReelection()
		}
		r.handleLeadershipChange()
		r.election.shouldCampaign = shouldCampaign
	}
	if r.isLeader() {
		r.refreshFollowers()
	}
	// Term probes rely on the status, so it must not lag behind a message.
	if r.status.term != r.log.term || r.status.canProbe && !r.canProbe() {
		r.publishStatus()
	}

	for _, m := range ready.Messages {
		switch m.GetType() {
		case raftpb.MsgStorageAppend:
			r.queueLogWrite(m, previous)
		case raftpb.MsgStorageApply:
			r.applying.pending = append(r.applying.pending, m)
		default:
			r.sendRaftMessage(m)
		}
	}
	for _, state := range ready.ReadStates {
		r.requests.confirmReads(state)
	}
}

// queueLogWrite hands a MsgStorageAppend to the log writer. A new commit index alone is not
// written: it is stored with the next entries, and the applied index implies it.
func (r *replica) queueLogWrite(m *raftpb.Message, previous logState) {
	var write *logWrite
	if len(m.Entries) > 0 || r.log.term != previous.term || r.log.vote != previous.vote {
		write = &logWrite{rangeID: r.rangeID, state: r.log.logState, entries: m.Entries, previousLastIndex: previous.last.index}
	} else if len(m.Responses) == 0 {
		return
	}
	completion := logCompletion{replica: r, localResponses: m.Responses[:0], canWait: !r.isApplyUrgent()}
	for _, response := range m.Responses {
		if response.GetTo() == r.replicaID {
			completion.localResponses = append(completion.localResponses, response)
		} else if recipient := r.findMember(response.GetTo()); recipient != nil {
			completion.responses = append(completion.responses, r.wrapMessage(recipient, response, 0))
		}
	}
	if write == nil && r.pendingWriteCount == 0 {
		// Everything that the responses depend on is durable.
		for _, response := range completion.responses {
			response.peer.sendMessage(response)
		}
		for _, response := range completion.localResponses {
			r.stepResponse(response)
		}
		return
	}
	if write == nil && len(completion.responses) == 0 && isStorageResponse(completion.localResponses) && r.isLeader() {
		return // A leader's entries are never replaced, so the pending write's response is enough.
	}
	r.pendingWriteCount++
	r.store.logWriter.enqueueWrite(write, completion)
}

func isStorageResponse(responses []*raftpb.Message) bool {
	return len(responses) == 1 && responses[0].GetType() == raftpb.MsgStorageAppendResp
}

func (r *replica) wrapMessage(recipient *raftMember, m *raftpb.Message, flags messageFlags) message {
	progress := r.applied.Index
	if isFromLeader(m) {
		progress = r.truncationIndex
	} else if r.isBacklogged() {
		flags |= flagBacklogged
	}
	return message{Message: m, peer: recipient.peer, rangeID: r.rangeID, flags: flags, progress: progress}
}

func (r *replica) sendRaftMessage(m *raftpb.Message) {
	recipient := r.findMember(m.GetTo())
	switch {
	case recipient == nil || r.isBlockedVoteRequest(m):
		return
	case m.GetType() == raftpb.MsgSnap:
		r.requestSnapshot(recipient, false)
		return
	case m.GetType() == raftpb.MsgApp && len(m.Entries) == 0 && recipient.state == tracker.StateReplicate:
		// Raft announces every new commit index, and the follower answers: half of all messages.
		// The next append or heartbeat carries it too. Only splits and membership changes are urgent.
		if !recipient.needsProbe && r.controlIndex <= r.applied.Index {
			return
		}
		recipient.needsProbe = false
	}
	if isFromLeader(m) {
		r.isQuiescent = false
	}
	r.sendMessage(recipient, m, 0)
}

func (r *replica) sendMessage(recipient *raftMember, m *raftpb.Message, flags messageFlags) {
	recipient.peer.sendMessage(r.wrapMessage(recipient, m, flags))
}
