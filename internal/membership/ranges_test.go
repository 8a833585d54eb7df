package membership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
)

func TestOnlyChangedRangesAreReported(t *testing.T) {
	const localStoreID, otherStoreID = 1, 2
	var tracker rangeTracker
	node, sequence := &pb.NodeReport{StoreId: localStoreID}, uint64(0)
	collectReports := func(leaderStoreID uint64, rate uint32) []*pb.RangeReport {
		sequence++
		location := &pb.RangeLocation{Range: &pb.RangeDescriptor{RangeId: refreshPeriod}, LeaderStoreId: leaderStoreID}
		return tracker.collectChanges([]*pb.RangeReport{{Location: location, RequestsPerSecond: rate}}, node, sequence)
	}
	require.Empty(t, collectReports(otherStoreID, 0))
	require.Len(t, collectReports(0, 0), 1, "no leader")
	require.Len(t, collectReports(localStoreID, 1000), 1)
	require.EqualValues(t, 1, node.LeaderCount)
	require.Empty(t, collectReports(localStoreID, 1100))
	require.Len(t, collectReports(localStoreID, 1200), 1)

	tracker.invalidateReports(collectReports(otherStoreID, 0))
	require.Len(t, collectReports(otherStoreID, 0), 1, "the heartbeat with the loss of leadership failed")
	require.Empty(t, collectReports(otherStoreID, 0))

	reportCount := 0
	for range 2 * refreshPeriod {
		reportCount += len(collectReports(localStoreID, 0))
	}
	require.Equal(t, 3, reportCount)

	reportCount = 0
	for range 2 * leaderlessRefreshPeriod {
		reportCount += len(collectReports(0, 0))
	}
	require.Equal(t, 3, reportCount, "a new controller may not have known the current descriptor at the first report")
}
