package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/controller/rangeplanner"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
)

func TestArchiveLagCoversRefusedWritesAndRangesWithoutLeader(t *testing.T) {
	reported := &pb.ArchiveStatus{LagUs: time.Second.Microseconds(), RangeCount: 1}
	node := &pb.NodeStatus{IsLive: true, HasReported: true, Report: &pb.NodeReport{Name: "a", StoreId: 1, Archive: reported}}
	descriptor := &pb.RangeDescriptor{StartKey: keys.GetFullSpan().Start, EndKey: keys.GetFullSpan().End}
	topology := &rangeplanner.Topology{Ranges: []*pb.RangeReport{{Location: &pb.RangeLocation{Range: descriptor, LeaderStoreId: 1}}}}
	var monitor archiveMonitor
	requireLag := func(nowSeconds, expectedSeconds int64, expectedDetails ...string) {
		t.Helper()
		status := &pb.ClusterStatus{Nodes: []*pb.NodeStatus{node}, RangeCount: 1}
		status.Archive = monitor.observeCluster(status.Nodes, topology, time.Duration(nowSeconds)*time.Second)
		require.Equal(t, expectedSeconds*time.Second.Microseconds(), status.Archive.LagUs)
		var checks checkList
		checks.checkArchive(status)
		require.Equal(t, expectedDetails, checks.byCode[CodeArchiveLagging].GetDetails())
		require.False(t, checks.isDegraded)
	}
	requireLag(100, 1)
	node.IsLive = false
	requireLag(105, 6)
	requireLag(120, 21, "1 ranges have no serving leader that reports")
	node.IsLive, topology.Ranges[0].Suspension = true, pb.Suspension_SUSPENSION_ROLLED_BACK
	requireLag(130, 31, "1 ranges have no serving leader that reports")
	topology.Ranges[0].Suspension = pb.Suspension_SUSPENSION_NONE
	requireLag(140, 1)
	reported.LagUs, reported.Error = time.Minute.Microseconds(), "no volume is open"
	requireLag(200, 60, "a: 1m0s behind, with 0 of 1 ranges incomplete: no volume is open")
}

// Its lag is 0, which `recover` would otherwise take for a current archive.
func TestNewControllerWithoutReportsKnowsNoSpanOfTheArchive(t *testing.T) {
	status := new(archiveMonitor).observeCluster(nil, &rangeplanner.Topology{}, time.Second)
	require.EqualValues(t, 1, status.UnknownSpanCount)
}
