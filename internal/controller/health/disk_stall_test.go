package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/controller/nodes"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

func TestUnfinishedWriteIsNoEvidenceAndThenDegrades(t *testing.T) {
	for writeAge, expected := range map[time.Duration]struct{ hasEvidence, isDegraded bool }{
		time.Millisecond: {true, false}, 2 * time.Second: {false, false}, object.DiskStallTime: {true, true},
	} {
		disk := &pb.DiskReport{CapacityBytes: 1, AvailableBytes: 1, Syncs: &pb.SyncTotals{RunningUs: writeAge.Microseconds()}}
		node := &pb.NodeStatus{
			IsLive: true, HasReported: true, Reachability: &pb.Reachability{State: pb.Reachability_STATE_REACHABLE},
			Report: &pb.NodeReport{Role: pb.NodeRole_NODE_ROLE_STORAGE, Disks: []*pb.DiskReport{disk}},
		}
		var checks checkList
		checks.checkNode(node, nil)
		require.Equal(t, expected.isDegraded, checks.isDegraded, writeAge)
		require.Equal(t, expected.hasEvidence, nodes.HasCurrentEvidence(node, time.Second), writeAge)
	}
}
