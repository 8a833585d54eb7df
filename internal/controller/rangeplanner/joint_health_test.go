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
