package replica

import (
	"cmp"

	"go.etcd.io/raft/v3"

	"github.com/rangestore/rangestore/internal/keys"
)

// A replica in restart recovery deposes its leader with a term that has no candidate. That leader has the best log, and normally
// wins the next term within a few round trips. During this reelection it keeps its callers waiting, and does not redirect them.
// It serves nothing meanwhile. A logged command is answered only if its entry is applied, which the term and the entry ID identify.

// reelectionTicks is the timeout of a reelection.
const reelectionTicks = ticksPerSecond

func (r *replica) isAwaitingReelection() bool { return r.reelectionDeadlineTick != 0 }

// isDeposedWithoutCandidate is valid in the Ready in which the replica has lost its leadership.
func (r *replica) isDeposedWithoutCandidate() bool {
	return r.leaderID == raft.None && r.log.vote == raft.None
}

func (r *replica) beginReelection() {
	r.reelectionDeadlineTick = cmp.Or(r.reelectionDeadlineTick, r.store.getTick()+reelectionTicks)
}

// endReelection precedes the first proposal of a new term, so it aborts only entries of earlier terms.
func (r *replica) endReelection() {
	if r.isAwaitingReelection() {
		r.reelectionDeadlineTick = 0
		r.publishStatus()
		r.abortProposedEntries()
		r.notifyLeadershipChange()
	}
}

// endFailedReelection ends a reelection that the replica has lost, or cannot win in time.
func (r *replica) endFailedReelection() {
	if r.isAwaitingReelection() &&
		(r.store.getTick() >= r.reelectionDeadlineTick || !r.isLeader() && (r.leaderID != raft.None || !r.canLead() || !r.canElect())) {
		r.endReelection()
	}
}

// HoldsLeadership reports whether the local replica of the range that contains key serves, or awaits its reelection.
func (s *Store) HoldsLeadership(key keys.RangeKey) bool {
	r := s.registry.findByKey(key)
	if r == nil {
		return false
	}
	current := r.getStatus()
	return current.isLeader && current.history.isServing || current.isAwaitingReelection
}
