package replica

import "go.etcd.io/raft/v3/raftpb"

// Nobody waits for a follower's apply, and a batch costs about as much as a small entry. So a follower collects committed entries
// up to any of these limits; see journal/commit-latency.md. The count is usually reached first, so that ranges do not all apply at one tick.
const (
	maxDeferredEntryCount = 16
	maxDeferredSize       = 32 << 10
	maxDeferredTicks      = 2
)

// applyQueue holds the committed entries that Raft has passed on, and that are not applied yet. Raft bounds their size.
type applyQueue struct {
	entries []*raftpb.Entry
	size    int64
	// firstTick is when the queue last stopped being empty.
	firstTick uint64
	// response is that of any MsgStorageApply. Raft reads only its entries.
	response *raftpb.Message
}

func (q *applyQueue) addMessage(m *raftpb.Message, tick uint64) {
	if len(q.entries) == 0 {
		q.firstTick = tick
	}
	q.entries, q.size, q.response = append(q.entries, m.Entries...), q.size+getDataSize(m.Entries), m.Responses[0]
}

// removeEntries returns the message that tells Raft that the first count entries are applied.
func (q *applyQueue) removeEntries(count int) *raftpb.Message {
	response := q.response
	response.Entries, q.entries = q.entries[:count], q.entries[count:]
	if q.size -= getDataSize(response.Entries); len(q.entries) == 0 {
		*q = applyQueue{}
	}
	return response
}

// isApplyDeferred reports whether the replica lets its committed entries accumulate. It counts as having applied them meanwhile.
func (r *replica) isApplyDeferred() bool {
	q := &r.applying.queue
	if len(q.entries) == 0 || len(q.entries) >= maxDeferredEntryCount || q.size >= maxDeferredSize || r.isLeader() {
		return false
	}
	isAwaited := r.isQuiescent || r.isAppliedReportPending || r.controlIndex > r.applied.Index || r.contradictingTerm != 0
	return !isAwaited && r.store.getTick() < q.firstTick+maxDeferredTicks && !r.isApplyUrgent()
}
