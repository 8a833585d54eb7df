package replica

import (
	"fmt"

	"go.etcd.io/raft/v3"
)

// These assertions hold for any input and any damage, because only handleReady changes the log's state, and only resetRaftNode
// replaces it, together with the Raft node. A violation is a bug. It ends the process before the state is stored or sent.

// assertSuccessor requires that next keeps every promise of s: its term, its vote in that term, and its commit index.
func (s logState) assertSuccessor(rangeID uint64, next logState) {
	if next.term < s.term || next.commit < s.commit || next.term == s.term && s.vote != raft.None && next.vote != s.vote {
		panic(fmt.Sprintf("replica: range %x: log state %+v does not follow %+v", rangeID, next, s))
	}
}

// assertAppendIndex requires that an append at firstIndex leaves no gap, and replaces no applied entry.
func (r *replica) assertAppendIndex(firstIndex uint64) {
	if firstIndex <= r.applied.Index || firstIndex > r.log.last.index+1 {
		panic(fmt.Sprintf("replica: range %x: append at index %d, with applied index %d and last index %d",
			r.rangeID, firstIndex, r.applied.Index, r.log.last.index))
	}
}
