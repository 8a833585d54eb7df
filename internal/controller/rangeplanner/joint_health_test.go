package rangeplanner

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
)

func TestJointConfigurationWithALostVoterIsUnderReplicated(t *testing.T) {
	s := newSimulation(t, 10, 3, 1)
	descriptor := s.ranges[0].Location.Range
	lost, added := descriptor.Replicas[1], descriptor.Replicas[1].CloneVT()
	node := s.getTopology().byStoreID[lost.StoreId]
	s.wipeStore(node)
	lost.Role = pb.ReplicaRole_REPLICA_ROLE_OUTGOING_VOTER
	added.Role, added.StoreId = pb.ReplicaRole_REPLICA_ROLE_INCOMING_VOTER, node.Report.StoreId
	descriptor.Replicas = append(descriptor.Replicas, added)
	require.False(t, s.getTopology().AssessRange(s.ranges[0]).IsFullyReplicated)

	lost.Role, added.Role = pb.ReplicaRole_REPLICA_ROLE_LEARNER, pb.ReplicaRole_REPLICA_ROLE_VOTER
	require.True(t, s.getTopology().AssessRange(s.ranges[0]).IsFullyReplicated)
}

func TestRangeThatStillNeedsItsFirstVoterIsUnderReplicated(t *testing.T) {
	s := newSimulation(t, 10, 3, 1)
	replicas := s.ranges[0].Location.Range.Replicas
	replicas[1].Role, replicas[2].Role = pb.ReplicaRole_REPLICA_ROLE_INCOMING_VOTER, pb.ReplicaRole_REPLICA_ROLE_INCOMING_VOTER
	health := s.getTopology().AssessRange(s.ranges[0])
	require.False(t, health.IsFullyReplicated)
	require.Equal(t, []string{"a change of its voters still needs a quorum of the former 1"}, health.Causes)
}
