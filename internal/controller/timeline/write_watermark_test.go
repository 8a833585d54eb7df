package timeline

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/controller/rangeplanner"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
)

func TestUptimeSettlesOnlyAfterEveryWriteHasEndedAndEveryRangeHasServed(t *testing.T) {
	type state struct {
		leader, gateway *pb.NodeStatus
		report          *pb.RangeReport
	}
	for name, testCase := range map[string]struct {
		// change applies to a cluster whose gateway has reported 100, and now reports 200.
		change   func(state)
		expected int64
	}{
		"healthy":              {func(state) {}, 200},
		"write in progress":    {func(s state) { s.gateway.Report.OldestWriteUptimeUs = 150 }, 150},
		"silent gateway":       {func(s state) { s.gateway.IsLive, s.gateway.Report.OldestWriteUptimeUs = false, 100 }, 100},
		"range without leader": {func(s state) { s.report.Location.LeaderStoreId = 0 }, 0},
		"suspended range":      {func(s state) { s.report.Suspension = pb.Suspension_SUSPENSION_AWAITING_WITNESSES }, 0},
		"silent leader":        {func(s state) { s.leader.SilenceUs = (3 * watermarkDelay).Microseconds() }, 0},
		"restarted node":       {func(s state) { s.leader.Report.BootId++; s.gateway.Report.OldestWriteUptimeUs = 0 }, 0},
	} {
		current := state{
			leader: &pb.NodeStatus{IsLive: true, HasReported: true,
				Report: &pb.NodeReport{Role: pb.NodeRole_NODE_ROLE_METADATA, StoreId: 1}},
			gateway: &pb.NodeStatus{IsLive: true, Report: &pb.NodeReport{Role: pb.NodeRole_NODE_ROLE_GATEWAY, OldestWriteUptimeUs: 100}},
			report: &pb.RangeReport{Location: &pb.RangeLocation{LeaderStoreId: 1, Range: &pb.RangeDescriptor{
				StartKey: keys.SpaceSystem.GetSpan().Start, EndKey: keys.SpaceObject.GetSpan().End,
				Replicas: []*pb.ReplicaDescriptor{{StoreId: 1, Role: pb.ReplicaRole_REPLICA_ROLE_VOTER}}}}},
		}
		var s writeWatermark
		observe := func(now time.Duration) {
			topology := rangeplanner.NewTopology([]*pb.NodeStatus{current.leader}, []*pb.RangeReport{current.report}, &pb.Settings{})
			s.observeCluster([]*pb.NodeStatus{current.leader, current.gateway}, topology, now)
		}
		observe(0)
		observe(watermarkDelay - 1)
		require.Zero(t, s.settledUptime.Load(), name)
		current.gateway.Report.OldestWriteUptimeUs = 200
		testCase.change(current)
		observe(watermarkDelay)
		observe(2 * watermarkDelay)
		require.Equal(t, testCase.expected, s.settledUptime.Load(), name)
	}
}
