package replica

import (
	"fmt"
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/replica/widequorum"
)

// exemptionSilenceTicks is below suspicionTicks, so the successor of a silent leader does not wait for that one again.
const exemptionSilenceTicks = 3

// quorumHost is a leader as its widequorum.Leader sees it.
type quorumHost struct {
	replica *replica
	// acknowledgment is reused, because Raft does not retain it.
	acknowledgment *raftpb.Message
}

func newQuorumHost(r *replica) *quorumHost {
	acknowledgment := newRaftMessage(raftpb.MsgAppResp, r.replicaID, r.replicaID, r.log.term)
	acknowledgment.Index = new(uint64)
	return &quorumHost{r, acknowledgment}
}

// newCommitQuorum runs in the Ready in which the replica has become the leader.
func (r *replica) newCommitQuorum() *widequorum.Leader {
	return widequorum.NewLeader(newQuorumHost(r), r.record.Range, r.replicaID, r.log.term, r.log.commit, r.findLoggedEpoch())
}

// findLoggedEpoch includes the unapplied entries, which an earlier leader may have committed.
func (r *replica) findLoggedEpoch() uint64 {
	epoch := r.applied.History.GetExemptionEpoch()
	for index, end := r.applied.Index+1, min(r.controlIndex+1, r.log.lastTermStart); index < end; {
		entries, err := r.log.Entries(index, end, maxAppendSize)
		if err != nil {
			r.store.failStore(fmt.Errorf("read entry %d of range %x: %w", index, r.rangeID, err))
			panic(unreadableLog{})
		}
		for _, entry := range entries {
			// Apply reports an entry that cannot be decoded.
			if change := new(pb.HistoryChange); isControlEntry(entry) && isHistoryEntry(entry) && change.UnmarshalVT(entry.Data[1:]) == nil {
				epoch = max(epoch, change.ExemptionEpoch)
			}
		}
		index += uint64(len(entries))
	}
	return epoch
}

// proposeExemptionEpoch logs the epoch of the store's witness set, and reports whether it stepped Raft. A set implies cluster version 5.
func (r *replica) proposeExemptionEpoch() bool {
	epoch := r.store.boot.GetWitnessSet().GetExemptionEpoch()
	if epoch <= r.leadership.quorum.GetEpoch() ||
		!r.proposeHistoryChange(&pb.HistoryChange{ExemptionEpoch: epoch, RequiredVersion: clusterversion.Version5}) {
		return false
	}
	r.leadership.quorum.RaiseEpoch(epoch)
	return true
}

// stepResponse is stepRaft for a message that may acknowledge entries.
func (r *replica) stepResponse(m *raftpb.Message) {
	if m.GetType() == raftpb.MsgAppResp && !m.GetReject() && r.isLeader() && m.GetTerm() == r.log.term {
		r.leadership.quorum.RecordAcknowledgment(m.GetFrom(), m.GetIndex())
	} else {
		r.stepRaft(m)
	}
}

func (h *quorumHost) StepAcknowledgment(replicaID, index uint64) {
	*h.acknowledgment.From, *h.acknowledgment.Index = replicaID, index
	h.replica.stepRaft(h.acknowledgment)
}

// GetDelayRank ignores a reset connection. Nodes lose power at slightly different times, and an exemption of the first one would let no
// other stay away.
func (h *quorumHost) GetDelayRank(replicaID uint64) uint64 {
	switch p := h.replica.findMember(replicaID).peer; {
	case p == nil:
		return 0
	case p.isReplaced.Load():
		return math.MaxUint64
	case p.isImpaired():
		return 2 + p.impairedTickCount.Load()
	case p.measuredSilentTicks.Load() >= exemptionSilenceTicks || p.isHandingOver.Load() || p.isSlow():
		return 1
	default:
		return 0
	}
}

func (h *quorumHost) GetTimeoutFactor(replicaID uint64) int {
	return h.replica.findMember(replicaID).peer.getTimeoutFactor()
}

func (h *quorumHost) GetCoveringPosition() (term, index uint64) {
	r := h.replica
	index = max(r.node.BasicStatus().GetCommit(), r.log.lastTermStart-1)
	term, err := r.log.Term(index)
	if err != nil {
		return r.log.last.term, r.log.last.index
	}
	return term, index
}

func (h *quorumHost) SendExemption(exemption *pb.Exemption) {
	r := h.replica
	r.store.exemptionWrites.AddRequest(exemption, func(answer widequorum.Answer) {
		r.postCall(func() {
			if r.isLeader() {
				r.raiseTerm(r.leadership.quorum.RecordAnswer(exemption, answer))
			}
		})
	})
}

func (h *quorumHost) SendConfirmationRequests(context []byte) {
	r := h.replica
	for _, m := range r.members {
		if m.isListed && m.peer != nil {
			heartbeat := r.makeHeartbeat(m)
			heartbeat.Context = context
			r.sendMessage(m, heartbeat, 0)
		}
	}
}

func (s *Store) countExemptingRanges() (count float64) {
	for _, entry := range s.registry.listRoutes() {
		if entry.replica.getStatus().hasExemption {
			count++
		}
	}
	return count
}

func (s *Store) awaitsExemption() bool {
	return len(s.exemptionWrites.ListAbsentAddresses()) > 0 &&
		slices.ContainsFunc(s.registry.listRoutes(), func(entry route) bool { return entry.replica.getStatus().awaitsExemption })
}

// ListExemptionQueues returns the queues whose rounds the caller has to run, each in a goroutine of its own.
func (s *Store) ListExemptionQueues() []*widequorum.Queue {
	return []*widequorum.Queue{s.exemptionWrites, s.exemptionQueries}
}

// GetWitnesses returns the argument for a round of an exemption queue.
func (b *Boot) GetWitnesses() widequorum.Witnesses {
	verdict := b.getVerdict()
	return widequorum.Witnesses{Set: verdict.WitnessSet, Destroyed: verdict.Destroyed}
}
