package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
)

func TestFailedDisksKeepTheOldKey(t *testing.T) {
	disks := []*pb.DiskReport{{Path: "/working"}, {Path: "/failed", IsFailed: true}}
	nodes := []*pb.NodeStatus{{IsLive: true, Report: &pb.NodeReport{Name: "live", Disks: disks}}, {Report: &pb.NodeReport{Name: "absent", Disks: disks}}}
	require.Equal(t, []string{"live: /failed"}, listFailedDisks(nodes))
}
