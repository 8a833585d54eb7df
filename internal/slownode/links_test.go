package slownode

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
)

func TestLinkDetector(t *testing.T) {
	makeStatus := func(name string, role pb.NodeRole, unreachableAddresses ...string) *pb.NodeStatus {
		return &pb.NodeStatus{HasReported: true,
			Report: &pb.NodeReport{Name: name, Address: name + ":1", Role: role, Latency: &pb.LatencyReport{UnreachableAddresses: unreachableAddresses}}}
	}
	leader, follower := makeStatus("leader", pb.NodeRole_NODE_ROLE_METADATA), makeStatus("follower", pb.NodeRole_NODE_ROLE_METADATA)
	leader.Report.LeaderCount = 1
	statuses := []*pb.NodeStatus{leader, follower,
		makeStatus("storage-1", pb.NodeRole_NODE_ROLE_STORAGE, "leader:1"),
		makeStatus("storage-2", pb.NodeRole_NODE_ROLE_STORAGE, "follower:1", "unknown:1"),
		makeStatus("gateway", pb.NodeRole_NODE_ROLE_GATEWAY, "leader:1"),
	}
	var detector LinkDetector
	require.Empty(t, detector.EvaluateLinks(statuses, 0).CutClientNames)
	require.Equal(t, &LinkStatus{
		CutClientNames:      map[string][]string{"leader": {"gateway", "storage-1"}, "follower": {"storage-2"}},
		IsLeaderUnreachable: map[string]bool{"storage-1": true}, // No other gateway can replace the only one.
	}, detector.EvaluateLinks(statuses, linkConfirmationTime))

	// A silent metadata node is no failure of a link, and the reports that precede its return do not count.
	for _, silence := range []int64{2 * maxSilence.Microseconds(), 0} {
		leader.SilenceUs = silence
		verdict := detector.EvaluateLinks(statuses, 2*linkConfirmationTime)
		require.Empty(t, verdict.IsLeaderUnreachable)
		require.Empty(t, verdict.CutClientNames["leader"])
	}
}
