package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
)

func TestCapacityCountsLiveDisksAndEachFileSystemOnce(t *testing.T) {
	makeNode := func(address string, device uint64, isLive bool) *pb.NodeStatus {
		return &pb.NodeStatus{IsLive: isLive, Report: &pb.NodeReport{Role: pb.NodeRole_NODE_ROLE_STORAGE, Address: address,
			Disks: []*pb.DiskReport{{Device: device, StoredBytes: 1, AvailableBytes: 100}}}}
	}
	require.Equal(t, Capacity{UsedBytes: 6, FreeBytes: 500}, sumCapacity([]*pb.NodeStatus{
		makeNode("a:1", 7, true), makeNode("a:2", 7, true), makeNode("a:3", 8, true), makeNode("b:1", 7, true),
		makeNode("c:1", 0, true), makeNode("c:2", 0, true), makeNode("d:1", 7, false),
	}))
}
