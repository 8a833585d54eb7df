package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/rangestore/rangestore/internal/pb"
)

// raftMember is a replica of the range as this replica sees it.
type raftMember struct {
	replicaID uint64
	// peer is nil for the local replica.
	peer *peer
	// isListed is false for a sender that the local descriptor does not contain yet.
	isListed bool
	// The peer's state at the last liveness change.
	bootID    uint64
	wasSilent bool
	// recoveredBootID is the last boot in which the member has reported the end of its restart recovery, or 0.
	recoveredBootID uint64

	// snapshotIndex, if not 0, keeps the log from being truncated past a snapshot in progress.
	snapshotIndex    uint64
	isSnapshotQueued bool
	// integrity is the member's last report, from integrityTick, or nil.
	integrity     *pb.IntegrityReport
	integrityTick uint64
	follower
}

// follower is what a leader knows about a member, in the current term.
type follower struct {
	match, matchAtTick, applied uint64
	state                       tracker.StateType
	// applyCredit counts the entries that the member has applied while lagging, less the cost of the bursts since.
	applyCredit  uint64
	isBacklogged bool
	// acknowledgedBootID is the boot in which the member has acknowledged an entry of this term, or 0.
	acknowledgedBootID uint64
	// respondedBootID is the boot of the member's last response. In another one its disk may lack match, or the replica.
	respondedBootID uint64
	// stalledTickCount is for how long match has stood still behind the commit index.
	stalledTickCount int
	// needsProbe lets one empty append through, which detects lost ones.
	needsProbe  bool
	missingTick uint64
	// probeTick is when a heartbeat response last triggered a probe or a snapshot. heldResponse is a later one.
	probeTick    uint64
	heldResponse *raftpb.Message
}

// hasRespondedInCurrentBoot is true for the local replica.
func (m *raftMember) hasRespondedInCurrentBoot() bool {
	return m.peer == nil || m.respondedBootID == m.peer.bootID.Load()
}

func (r *replica) releaseMembers() {
	for _, m := range r.members {
		if m.isListed && m.peer != nil {
			m.peer.referenceCount.Add(-1)
		}
		m.isListed = false
	}
}

func (r *replica) addMember(replicaID uint64, p *peer) *raftMember {
	m := &raftMember{replicaID: replicaID, peer: p, wasSilent: p.isUnresponsive()}
	if p != nil {
		m.bootID = p.bootID.Load()
	}
	r.members = append(r.members, m)
	return m
}

func (r *replica) findMember(replicaID uint64) *raftMember {
	for _, m := range r.members {
		if m.replicaID == replicaID {
			return m
		}
	}
	return nil
}

// getPeer returns the store of a replica, or nil for the local store.
func (s *Store) getPeer(listed *pb.ReplicaDescriptor) *peer {
	if listed.StoreId == s.storeID {
		return nil
	}
	return s.transport.getPeer(listed.StoreId, listed.Address)
}

// getBootID returns the last known boot of a replica's store, or 0.
func (s *Store) getBootID(listed *pb.ReplicaDescriptor) uint64 {
	if p := s.getPeer(listed); p != nil {
		return p.bootID.Load()
	}
	return s.bootID
}

// listProvenPredecessors returns the boots of which bootID has lost no synced write. A nil peer is the local store.
func (s *Store) listProvenPredecessors(p *peer, bootID uint64) []uint64 {
	if p == nil {
		return s.boot.getVerdict().ProvenBootIDs
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.bootID.Load() != bootID {
		return nil
	}
	return slices.Clone(p.provenBootIDs)
}
