package upgrade

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/pb"
)

func TestUnreplacedWitnessesBlockTheFinalization(t *testing.T) {
	node := &pb.NodeStatus{IsLive: true, Report: &pb.NodeReport{Role: pb.NodeRole_NODE_ROLE_METADATA, MaxClusterVersion: clusterversion.Latest}}
	require.Empty(t, listBlockers([]*pb.NodeStatus{node}, clusterversion.Latest, nil))
	node.Report.UnreplacedWitnesses = []string{"b:1", "a:1"}
	blockers := listBlockers([]*pb.NodeStatus{node, node}, clusterversion.Latest, &pb.UpgradeOptions{SkipsAbsentNodes: true})
	require.Len(t, blockers, 1)
	require.Contains(t, blockers[0], "--destroyed-storage-nodes a:1,b:1`")
}
