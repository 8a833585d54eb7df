package replica

import "go.etcd.io/raft/v3/raftpb"

// inbox is the work that other goroutines have queued for a replica.
type inbox struct {
	messages           []message
	localResponses     []*raftpb.Message
	finishedWriteCount int
	proposals          []proposal
	// heldProposals wait for the end of the store's round.
	heldProposals []proposal
	reads         []read
	// calls run under the replica's mutex.
	calls                                   []func()
	hasTick, isQueryDue, hasLivenessChanged bool
}

func (in *inbox) releaseHeldProposals() {
	if len(in.proposals) == 0 {
		in.proposals, in.heldProposals = in.heldProposals, in.proposals
	} else {
		in.proposals, in.heldProposals = append(in.proposals, in.heldProposals...), recycleSlice(in.heldProposals)
	}
}

// postToInbox changes the inbox and schedules the replica.
func (r *replica) postToInbox(change func(*inbox)) {
	r.inboxMutex.Lock()
	change(&r.inbox)
	wasScheduled := r.isScheduled
	r.isScheduled, r.hasNewWork = true, true
	r.inboxMutex.Unlock()
	if !wasScheduled {
		r.store.scheduler.pushItem(r)
	}
}

func (r *replica) scheduleWakeup() { r.postToInbox(func(*inbox) {}) }

// postCall runs call under the replica's mutex, unless the inbox is full or the replica has stopped.
func (r *replica) postCall(call func()) {
	r.postToInbox(func(in *inbox) {
		if len(in.calls) < maxInboxCount {
			in.calls = append(in.calls, call)
		}
	})
}

// processInbox handles the inbox. Only the scheduler calls it.
func (r *replica) processInbox() {
	r.mutex.Lock()
	r.inboxMutex.Lock()
	in := r.inbox
	r.inbox, r.hasNewWork = r.spareInbox, false
	r.inbox.heldProposals = in.heldProposals
	r.inboxMutex.Unlock()

	if size := getMessageDataSize(in.messages); size > 0 {
		r.store.inboxSize.Add(-size)
	}
	r.queueRequests(in.proposals, in.reads)
	if r.store.isStopped() || r.isStopped {
		r.stopReplica()
	} else {
		r.runAndAdvance(func() { r.handleInbox(&in) })
	}
	r.spareInbox = inbox{
		messages: recycleSlice(in.messages), localResponses: recycleSlice(in.localResponses),
		proposals: recycleSlice(in.proposals), reads: recycleSlice(in.reads),
	}
	applied := r.unlockReplica()

	r.inboxMutex.Lock()
	hasNewWork := r.hasNewWork
	r.isScheduled = hasNewWork
	r.inboxMutex.Unlock()
	if hasNewWork {
		r.store.scheduler.pushItem(r)
	}
	r.sendResults(applied)
}

// recycleSlice empties a slice for reuse, unless it is too large for thousands of replicas to keep.
func recycleSlice[Item any](items []Item) []Item {
	if cap(items) > 128 {
		return nil
	}
	clear(items)
	return items[:0]
}

func (r *replica) handleInbox(in *inbox) {
	r.pendingWriteCount -= in.finishedWriteCount
	for _, response := range in.localResponses {
		r.stepResponse(response)
	}
	for _, m := range in.messages {
		r.handleMessage(m)
	}
	for _, call := range in.calls {
		call()
	}
	if in.hasLivenessChanged {
		r.handleLivenessChange()
	}
	if in.isQueryDue {
		r.queryDescriptor()
	}
	if in.hasTick && r.isLeader() {
		r.tickLeader()
	}
}
