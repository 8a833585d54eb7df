package slownode

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
)

func makeLinkStatus(name string, role pb.NodeRole, unreachableAddresses ...string) *pb.NodeStatus {
	return &pb.NodeStatus{HasReported: true,
		Report: &pb.NodeReport{Name: name, Address: name + ":1", Role: role, Latency: &pb.LatencyReport{UnreachableAddresses: unreachableAddresses}}}
}

func TestStorageNodeIsCutOnlyByReportsOfSeveralNodes(t *testing.T) {
	const storage = pb.NodeRole_NODE_ROLE_STORAGE
	statuses := []*pb.NodeStatus{makeLinkStatus("faulty", storage, "first:1", "second:1"),
		makeLinkStatus("first", storage, "faulty:1"), makeLinkStatus("second", storage, "faulty:1")}
	var detector LinkDetector
	detector.EvaluateLinks(statuses, 0)
	verdict := detector.EvaluateLinks(statuses, linkConfirmationTime)
	require.Equal(t, map[string][]string{"faulty": {"first", "second"}}, verdict.CutClientNames)
	require.Empty(t, verdict.IsLeaderUnreachable)
}

func TestLinkDetector(t *testing.T) {
	leader, follower := makeLinkStatus("leader", pb.NodeRole_NODE_ROLE_METADATA), makeLinkStatus("follower", pb.NodeRole_NODE_ROLE_METADATA)
	leader.Report.LeaderCount = 1
	statuses := []*pb.NodeStatus{leader, follower,
		makeLinkStatus("storage-1", pb.NodeRole_NODE_ROLE_STORAGE, "leader:1"),
		makeLinkStatus("storage-2", pb.NodeRole_NODE_ROLE_STORAGE, "follower:1", "unknown:1"),
		makeLinkStatus("gateway", pb.NodeRole_NODE_ROLE_GATEWAY, "leader:1"),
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
