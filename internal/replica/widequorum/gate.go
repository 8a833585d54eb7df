package widequorum

import (
	"math"
	"slices"

	"github.com/rangestore/rangestore/internal/pb"
)

// half is a set of the two voter groups of a joint configuration. Any other configuration has only halfIncoming.
type half uint8

const (
	halfIncoming half = 1 << iota
	halfOutgoing
)

// member is a replica, with the last index that it has synced in the leader's term and the last one that Raft knows of.
type member struct {
	replicaID                  uint64
	halves                     half
	syncedIndex, releasedIndex uint64
}

// gate passes acknowledgments to Raft so that no majority of them exceeds limit.
//
// It delays the leader's own acknowledgment, and a follower's only if the followers alone would form such a majority. That keeps
// Raft's flow control exact while the leader's disk is not the slowest.
type gate struct {
	leaderID uint64
	members  []member
	halves   []half
	// exemptIDs count as having synced everything, but not toward a majority.
	exemptIDs []uint64
	// limit is the highest index that Raft may commit. It never falls.
	limit uint64
}

func getMajorityCount(voterCount int) int { return voterCount/2 + 1 }

func getWideCount(voterCount int) int { return min(voterCount, (voterCount-1)/2+2) }

// setDescriptor keeps the indexes of the replicas that remain.
func (g *gate) setDescriptor(descriptor *pb.RangeDescriptor) {
	members := make([]member, len(descriptor.Replicas))
	g.halves = []half{halfIncoming}
	for index, listed := range descriptor.Replicas {
		m := &members[index]
		if previous := g.findMember(listed.ReplicaId); previous != nil {
			*m = *previous
		}
		if m.replicaID, m.halves = listed.ReplicaId, getHalves(listed.Role); m.halves == halfIncoming || m.halves == halfOutgoing {
			g.halves = []half{halfIncoming, halfOutgoing}
		}
	}
	g.members = members
}

func getHalves(role pb.ReplicaRole) half {
	switch role {
	case pb.ReplicaRole_REPLICA_ROLE_LEARNER:
		return 0
	case pb.ReplicaRole_REPLICA_ROLE_INCOMING_VOTER:
		return halfIncoming
	case pb.ReplicaRole_REPLICA_ROLE_OUTGOING_VOTER:
		return halfOutgoing
	default:
		return halfIncoming | halfOutgoing
	}
}

func (g *gate) findMember(replicaID uint64) *member {
	for index := range g.members {
		if g.members[index].replicaID == replicaID {
			return &g.members[index]
		}
	}
	return nil
}

// getHalfIndex returns the highest index that getCount of the voters of h have reached.
func (g *gate) getHalfIndex(h half, getCount func(voterCount int) int, getIndex func(*member) uint64) uint64 {
	indexes := make([]uint64, 0, 8)
	for index := range g.members {
		if m := &g.members[index]; m.halves&h != 0 {
			indexes = append(indexes, getIndex(m))
		}
	}
	slices.Sort(indexes)
	return indexes[len(indexes)-getCount(len(indexes))]
}

// getQuorumIndex is getHalfIndex for all halves.
func (g *gate) getQuorumIndex(getCount func(voterCount int) int, getIndex func(*member) uint64) uint64 {
	index := uint64(math.MaxUint64)
	for _, h := range g.halves {
		index = min(index, g.getHalfIndex(h, getCount, getIndex))
	}
	return index
}

func getSyncedIndex(m *member) uint64 { return m.syncedIndex }

func (g *gate) getMajorityIndex() uint64 { return g.getQuorumIndex(getMajorityCount, getSyncedIndex) }

func (g *gate) getWideIndex() uint64 { return g.getQuorumIndex(getWideCount, getSyncedIndex) }

func (g *gate) raiseLimit() {
	if len(g.exemptIDs) == 0 {
		g.limit = max(g.limit, g.getWideIndex())
		return
	}
	completedIndex := g.getQuorumIndex(getWideCount, func(m *member) uint64 {
		if slices.Contains(g.exemptIDs, m.replicaID) {
			return math.MaxUint64
		}
		return m.syncedIndex
	})
	g.limit = max(g.limit, min(completedIndex, g.getMajorityIndex()))
}

// getReleasableIndex returns the highest acknowledgment of sender that Raft may know.
func (g *gate) getReleasableIndex(sender *member) uint64 {
	if sender.syncedIndex <= g.limit {
		return sender.syncedIndex
	}
	exceedsLimit := func(h half) bool {
		return g.limit < g.getHalfIndex(h, getMajorityCount, func(m *member) uint64 {
			if m == sender {
				return m.syncedIndex
			}
			return m.releasedIndex
		})
	}
	if sender.replicaID == g.leaderID || slices.ContainsFunc(g.halves, exceedsLimit) {
		return max(g.limit, sender.releasedIndex)
	}
	return sender.syncedIndex
}

// releaseAcknowledgments passes on every one that may advance, and reports whether there was any.
func (g *gate) releaseAcknowledgments(host Host) (hasReleased bool) {
	g.raiseLimit()
	for offset := range g.members {
		m := &g.members[offset]
		if m.releasedIndex == m.syncedIndex {
			continue
		}
		if index := g.getReleasableIndex(m); index > m.releasedIndex {
			m.releasedIndex, hasReleased = index, true
			host.StepAcknowledgment(m.replicaID, index)
		}
	}
	return hasReleased
}

// chooseExemptIDs returns, for each half that has no wide quorum at index, the follower without that entry that has the highest rank,
// and then the shortest log.
func (g *gate) chooseExemptIDs(index uint64, getRank func(replicaID uint64) uint64) (replicaIDs []uint64) {
	for _, h := range g.halves {
		if g.getHalfIndex(h, getWideCount, getSyncedIndex) >= index {
			continue
		}
		var chosen *member
		var chosenRank uint64
		for offset := range g.members {
			m := &g.members[offset]
			if m.halves&h == 0 || m.replicaID == g.leaderID || m.syncedIndex >= index {
				continue
			}
			if rank := getRank(m.replicaID); chosen == nil || rank > chosenRank || rank == chosenRank && m.syncedIndex < chosen.syncedIndex {
				chosen, chosenRank = m, rank
			}
		}
		if chosen != nil && !slices.Contains(replicaIDs, chosen.replicaID) {
			replicaIDs = append(replicaIDs, chosen.replicaID)
		}
	}
	return replicaIDs
}

// hasQuorum reports whether getCount of the voters of each half are counted.
func (g *gate) hasQuorum(getCount func(voterCount int) int, isCounted func(replicaID uint64) bool) bool {
	return g.getQuorumIndex(getCount, func(m *member) uint64 {
		if isCounted(m.replicaID) {
			return 1
		}
		return 0
	}) == 1
}
