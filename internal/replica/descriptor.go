package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	roleVoter    = pb.ReplicaRole_REPLICA_ROLE_VOTER
	roleLearner  = pb.ReplicaRole_REPLICA_ROLE_LEARNER
	roleIncoming = pb.ReplicaRole_REPLICA_ROLE_INCOMING_VOTER
	roleOutgoing = pb.ReplicaRole_REPLICA_ROLE_OUTGOING_VOTER
)

// Descriptors are immutable once a replica has them: they are shared with callers and outboxes.

func getSpan(descriptor *pb.RangeDescriptor) keys.Span {
	return keys.Span{Start: descriptor.StartKey, End: descriptor.EndKey}
}

func findStoreReplica(descriptor *pb.RangeDescriptor, storeID uint64) *pb.ReplicaDescriptor {
	for _, listed := range descriptor.GetReplicas() {
		if listed.StoreId == storeID {
			return listed
		}
	}
	return nil
}

func findReplicaIndex(descriptor *pb.RangeDescriptor, replicaID uint64) int {
	return slices.IndexFunc(descriptor.Replicas, func(listed *pb.ReplicaDescriptor) bool { return listed.ReplicaId == replicaID })
}

// wasRemoved reports whether the replica ID was allocated before descriptor and is not in it.
func wasRemoved(descriptor *pb.RangeDescriptor, replicaID uint64) bool {
	return replicaID < descriptor.NextReplicaId && findReplicaIndex(descriptor, replicaID) < 0
}

func hasRole(descriptor *pb.RangeDescriptor, roles ...pb.ReplicaRole) bool {
	return slices.ContainsFunc(descriptor.Replicas, func(listed *pb.ReplicaDescriptor) bool { return slices.Contains(roles, listed.Role) })
}

func isJoint(descriptor *pb.RangeDescriptor) bool {
	return hasRole(descriptor, roleIncoming, roleOutgoing)
}

// isStable reports whether no membership change is under way.
func isStable(descriptor *pb.RangeDescriptor) bool {
	return !hasRole(descriptor, roleLearner, roleIncoming, roleOutgoing)
}

// hasSameVoters reports whether both descriptors have the same quorums.
func hasSameVoters(left, right *pb.RangeDescriptor) bool {
	leftState, rightState := makeConfState(left), makeConfState(right)
	return slices.Equal(leftState.Voters, rightState.Voters) && slices.Equal(leftState.VotersOutgoing, rightState.VotersOutgoing)
}

// countVoters counts one half of a joint configuration: the new voters for roleIncoming, the old ones
// for roleOutgoing. Outside a joint configuration both halves are the same.
func countVoters(descriptor *pb.RangeDescriptor, half pb.ReplicaRole, isCounted func(replicaID uint64) bool) (count, voterCount int) {
	for _, listed := range descriptor.Replicas {
		if listed.Role == roleVoter || listed.Role == half {
			if voterCount++; isCounted(listed.ReplicaId) {
				count++
			}
		}
	}
	return count, voterCount
}

func hasQuorum(descriptor *pb.RangeDescriptor, isCounted func(replicaID uint64) bool) bool {
	for _, half := range [...]pb.ReplicaRole{roleIncoming, roleOutgoing} {
		if count, voterCount := countVoters(descriptor, half, isCounted); count <= voterCount/2 {
			return false
		}
	}
	return true
}

// makeConfState converts descriptor. An outgoing voter becomes a learner when the joint
// configuration ends, so that it can still vote for a replica that has not learned of that end.
func makeConfState(descriptor *pb.RangeDescriptor) *raftpb.ConfState {
	state := &raftpb.ConfState{AutoLeave: new(false)}
	isInTransition := isJoint(descriptor)
	for _, listed := range descriptor.Replicas {
		switch listed.Role {
		case roleLearner:
			state.Learners = append(state.Learners, listed.ReplicaId)
		case roleOutgoing:
			state.LearnersNext = append(state.LearnersNext, listed.ReplicaId)
		default:
			state.Voters = append(state.Voters, listed.ReplicaId)
		}
		if isInTransition && (listed.Role == roleVoter || listed.Role == roleOutgoing) {
			state.VotersOutgoing = append(state.VotersOutgoing, listed.ReplicaId)
		}
	}
	return state
}

// makeConfChange returns the Raft change from current to next, which planMembershipStep produced.
func makeConfChange(current, next *pb.RangeDescriptor) *raftpb.ConfChangeV2 {
	change := &raftpb.ConfChangeV2{}
	if isJoint(current) {
		return change // An empty change leaves the joint configuration.
	}
	add := func(changeType raftpb.ConfChangeType, replicaID uint64) {
		change.Changes = append(change.Changes, &raftpb.ConfChangeSingle{Type: &changeType, NodeId: &replicaID})
	}
	for _, listed := range next.Replicas {
		if listed.Role == roleIncoming {
			add(raftpb.ConfChangeAddNode, listed.ReplicaId)
		} else if listed.Role == roleOutgoing || findReplicaIndex(current, listed.ReplicaId) < 0 {
			add(raftpb.ConfChangeAddLearnerNode, listed.ReplicaId)
		}
	}
	for _, listed := range current.Replicas {
		if findReplicaIndex(next, listed.ReplicaId) < 0 {
			add(raftpb.ConfChangeRemoveNode, listed.ReplicaId)
		}
	}
	if isJoint(next) {
		change.Transition = raftpb.ConfChangeTransitionJointExplicit.Enum()
	}
	return change
}

// planMembershipStep returns the record that follows current on the way to the given voters, or nil
// at the goal. It depends on nothing else, so any leader can continue an interrupted change.
func planMembershipStep(current *pb.RangeRecord, voters []*pb.ReplicaDescriptor, getBootID func(*pb.ReplicaDescriptor) uint64) *pb.RangeRecord {
	record := current.CloneVT()
	next, goal := record.Range, &pb.RangeDescriptor{Replicas: voters}
	next.Generation++
	if isJoint(next) {
		for _, listed := range next.Replicas {
			switch listed.Role {
			case roleIncoming:
				listed.Role = roleVoter
			case roleOutgoing:
				listed.Role = roleLearner
			}
		}
		return record
	}
	for index, listed := range next.Replicas {
		if listed.Role == roleLearner && findStoreReplica(goal, listed.StoreId) == nil {
			next.Replicas = slices.Delete(next.Replicas, index, index+1)
			record.CreationBootIds = slices.Delete(record.CreationBootIds, index, index+1)
			return record
		}
	}
	for _, voter := range voters {
		if findStoreReplica(next, voter.StoreId) == nil {
			next.Replicas = append(next.Replicas, &pb.ReplicaDescriptor{ReplicaId: next.NextReplicaId, StoreId: voter.StoreId,
				Address: voter.Address, Role: roleLearner})
			next.NextReplicaId++
			record.CreationBootIds = append(record.CreationBootIds, getBootID(voter))
			return record
		}
	}
	for _, listed := range next.Replicas {
		if listed.Role == roleLearner {
			listed.Role = roleIncoming
		} else if findStoreReplica(goal, listed.StoreId) == nil {
			listed.Role = roleOutgoing
		}
	}
	if isJoint(next) {
		return record
	}
	return nil
}
