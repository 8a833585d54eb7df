package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/pb"
)

func TestControllerOfVersion4ReleasesNoUnreadableDisk(t *testing.T) {
	controller := &pb.NodeStatus{HasReported: true, Report: &pb.NodeReport{Name: "metadata", MaxClusterVersion: clusterversion.Version4}}
	storage := &pb.NodeStatus{IsLive: true, Report: &pb.NodeReport{Name: "storage", Role: pb.NodeRole_NODE_ROLE_STORAGE,
		Disks: []*pb.DiskReport{{DiskId: 1}, {DiskId: 2, IsFailed: true}}}}
	status := &Status{Cluster: &pb.ClusterStatus{ControllerName: "metadata", Nodes: []*pb.NodeStatus{controller, storage}}}
	require.NoError(t, status.checkRelease("storage", 1))
	require.ErrorContains(t, status.checkRelease("storage", 2), "upgrade the metadata nodes")
	require.Error(t, status.checkRelease("storage", 0))
	storage.IsLive = false
	require.Error(t, status.checkRelease("storage", 1))
	controller.Report.MaxClusterVersion = clusterversion.Version5
	require.NoError(t, status.checkRelease("storage", 0))
}
