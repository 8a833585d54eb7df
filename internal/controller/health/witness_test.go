package health

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
)

func TestRangeAwaitsWitnessesOnlyOnceAStorageNodeHasJoined(t *testing.T) {
	listCodes := func(suspension pb.Suspension, role pb.NodeRole) []string {
		var checks checkList
		report := &pb.RangeReport{Location: &pb.RangeLocation{Range: &pb.RangeDescriptor{}}, Suspension: suspension}
		checks.addSuspendedRange(report, []*pb.NodeStatus{{Report: &pb.NodeReport{Role: role}}})
		return slices.Collect(maps.Keys(checks.byCode))
	}
	require.Equal(t, []string{CodeRangesElecting}, listCodes(pb.Suspension_SUSPENSION_AWAITING_WITNESSES, pb.NodeRole_NODE_ROLE_METADATA))
	require.Equal(t, []string{"ranges_awaiting_witnesses"}, listCodes(pb.Suspension_SUSPENSION_AWAITING_WITNESSES, pb.NodeRole_NODE_ROLE_STORAGE))
	require.Equal(t, []string{"ranges_rolled_back"}, listCodes(pb.Suspension_SUSPENSION_ROLLED_BACK, pb.NodeRole_NODE_ROLE_METADATA))
}
