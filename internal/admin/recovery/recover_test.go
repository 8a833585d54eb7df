package recovery

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
)

func TestAnotherRangeThatDoesNotAnswerIsNoProgress(t *testing.T) {
	obstacles := obstacleSet{}
	require.True(t, obstacles.recordObstacle("", 0))
	require.True(t, obstacles.recordObstacle("the range of key a does not answer", 0))
	require.False(t, obstacles.recordObstacle("the range of key b does not answer", 0))
	require.True(t, obstacles.recordObstacle("the volume records are being loaded", 0))
	require.False(t, obstacles.recordObstacle("the range of key c does not answer", 0))
}

func TestStorageNodeThatOnlyRestoredDisksNameIsNotAbsent(t *testing.T) {
	makeNode := func(role pb.NodeRole, address string, err error, listedAddresses ...string) foundNode {
		node := foundNode{&pb.NodeDescription{Role: role, Address: address}, err}
		for _, listed := range listedAddresses {
			node.StorageNodes = append(node.StorageNodes, &pb.NamedAddress{Address: listed})
		}
		return node
	}
	const storage = pb.NodeRole_NODE_ROLE_STORAGE
	r := &coordinator{tier: *makeTier(), nodes: nodeSet{makeNode(pb.NodeRole_NODE_ROLE_METADATA, "1", nil, "former"),
		makeNode(storage, "current", nil, "current", "down"), makeNode(storage, "down", errNoMetadataNode), makeNode(storage, "former", errNoMetadataNode)}}
	r.omitFormerStorageNodes()
	require.Equal(t, []string{"current", "down", "former"}, r.nodes.listStorageAddresses())
	r.tier.addLaterMark()
	r.omitFormerStorageNodes()
	require.Equal(t, []string{"current", "down"}, r.nodes.listStorageAddresses())
}

func TestDecommissionedNodeIsNoAbsentMember(t *testing.T) {
	r := &coordinator{registeredNodes: []*pb.NodeStatus{
		{Report: &pb.NodeReport{Address: "active:1"}},
		{Report: &pb.NodeReport{Address: "decommissioned:1"}, State: pb.NodeState_NODE_STATE_DECOMMISSIONED},
	}}
	addresses := []string{"active:1", "decommissioned:1", "unregistered:1"}
	for _, address := range addresses {
		r.nodes = append(r.nodes, foundNode{&pb.NodeDescription{Address: address}, errNoMetadataNode})
	}
	report := r.makeReport(t.Context())
	require.Equal(t, addresses, report.AbsentNodes)
	require.Equal(t, addresses[:1], report.AbsentMembers)
}

func TestNodeThatMissesOneSurveyProlongsTheWait(t *testing.T) {
	makeNodes := func(stalledErr error) nodeSet {
		return nodeSet{
			{&pb.NodeDescription{Role: pb.NodeRole_NODE_ROLE_METADATA, Address: "stalled"}, stalledErr},
			{&pb.NodeDescription{Role: pb.NodeRole_NODE_ROLE_METADATA, Address: "stopped"}, context.DeadlineExceeded},
		}
	}
	var absences absenceTracker
	require.True(t, absences.recordAbsences(makeNodes(nil)))
	for count := 2; count <= maxNewAbsenceCount+1; count++ {
		require.False(t, absences.recordAbsences(makeNodes(nil)))
		require.Equal(t, count <= maxNewAbsenceCount, absences.recordAbsences(makeNodes(context.DeadlineExceeded)))
		require.False(t, absences.recordAbsences(makeNodes(context.DeadlineExceeded)))
	}
}
