package health

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
)

func TestFollowerThatRefusesNewDataIsReported(t *testing.T) {
	follower := &pb.NodeStatus{IsLive: true, Report: &pb.NodeReport{Role: pb.NodeRole_NODE_ROLE_METADATA, StoreId: 2}}
	descriptor := &pb.RangeDescriptor{StartKey: keys.MakeObjectKey(1, ""), Replicas: []*pb.ReplicaDescriptor{{StoreId: 1}, {StoreId: 2}}}
	ranges := []*pb.RangeReport{{Location: &pb.RangeLocation{Range: descriptor, LeaderStoreId: 1}}}
	var checks checkList
	checks.checkLeaderSpace([]*pb.NodeStatus{follower}, ranges)
	require.Empty(t, checks)
	follower.Report.RefusesNewData = true
	checks.checkLeaderSpace([]*pb.NodeStatus{follower}, ranges)
	require.NotEmpty(t, checks)
}

func TestRefusalOfAnUnreachableFollowerIsNotReported(t *testing.T) {
	follower := &pb.NodeStatus{IsLive: true, Report: &pb.NodeReport{Role: pb.NodeRole_NODE_ROLE_METADATA, StoreId: 2, RefusesNewData: true}}
	descriptor := &pb.RangeDescriptor{StartKey: keys.MakeObjectKey(1, ""), Replicas: []*pb.ReplicaDescriptor{{StoreId: 1}, {StoreId: 2}}}
	ranges := []*pb.RangeReport{{Location: &pb.RangeLocation{Range: descriptor, LeaderStoreId: 1}, FailedStoreIds: []uint64{2}}}
	var checks checkList
	checks.checkLeaderSpace([]*pb.NodeStatus{follower}, ranges)
	require.Empty(t, checks)
}
