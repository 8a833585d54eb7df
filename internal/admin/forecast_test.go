package admin

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
)

// makeForecastStatus has a node for each of writableSizes, in domainCount domains, with the code 4+2.
func makeForecastStatus(domainCount int, writableSizes ...int64) *pb.ClusterStatus {
	const capacity, reservedSize = 10_000, 500
	code := &pb.RedundancyCode{DataCount: 4, ParityCount: 2}
	status := &pb.ClusterStatus{Volumes: &pb.VolumeStatus{IsLoaded: true, NewChunkCode: code, IsDomainLossTolerated: domainCount > 1}}
	for index, size := range writableSizes {
		status.Nodes = append(status.Nodes, &pb.NodeStatus{IsLive: true, State: pb.NodeState_NODE_STATE_ACTIVE, Report: &pb.NodeReport{
			Role: pb.NodeRole_NODE_ROLE_STORAGE, Address: fmt.Sprint("host:", index), FailureDomain: fmt.Sprint(index % domainCount),
			Disks: []*pb.DiskReport{{CapacityBytes: capacity, AvailableBytes: size + reservedSize}, {AvailableBytes: capacity, IsFailed: true}},
		}})
	}
	return status
}

func TestUsableBytesFollowTheCodeAndThePlacement(t *testing.T) {
	equalSizes := slices.Repeat([]int64{1000}, 9)
	shared, dead := makeForecastStatus(1, equalSizes...), makeForecastStatus(1, equalSizes[:6]...)
	for _, node := range shared.Nodes {
		node.Report.Disks[0].Device, node.Report.Disks[0].AvailableBytes = 7, 1400
	}
	dead.Nodes[0].IsLive = false
	for name, test := range map[string]struct {
		status       *pb.ClusterStatus
		expectedSize int64
	}{
		"equal nodes":                    {makeForecastStatus(3, equalSizes...), 6000},
		"one node has most of the space": {makeForecastStatus(1, 9000, 100, 100, 100, 100, 100, 0), 400},
		"one domain is nearly full":      {makeForecastStatus(3, 1000, 1000, 100, 1000, 1000, 100, 1000, 1000, 100), 600},
		"beyond the limit for clients":   {makeForecastStatus(1, slices.Repeat([]int64{-100}, 9)...), 0},
		"one file system":                {shared, 600},
		"too few live nodes":             {dead, 0},
	} {
		forecast := makeForecast(test.status)
		require.Equal(t, test.expectedSize, forecast.UsableBytes, name)
		require.Nil(t, forecast.DaysUntilFull, name)
	}
}

func TestDaysUntilFullNeedGrowth(t *testing.T) {
	status := makeForecastStatus(3, slices.Repeat([]int64{1000}, 9)...)
	status.DailyGrowthBytes = new(int64(900))
	require.Equal(t, new(10.0), makeForecast(status).DaysUntilFull)
	status.DailyGrowthBytes = new(int64(-1))
	require.Nil(t, makeForecast(status).DaysUntilFull)
}

func TestCopiesFitOnADrainingNodeThatTheyNeed(t *testing.T) {
	status := makeForecastStatus(1, 1000, 1000, 1000)
	status.Volumes.NewChunkCode = &pb.RedundancyCode{DataCount: 1, ParityCount: 2}
	status.Nodes[0].State = pb.NodeState_NODE_STATE_DRAINING
	require.EqualValues(t, 1000, makeForecast(status).UsableBytes)
}
