package health

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
)

func TestDamageFailsAHealthCheck(t *testing.T) {
	for code, integrity := range map[string]*pb.IntegrityStatus{
		CodeReplicasDamaged:  {DamagedFiles: []string{"000012.sst"}},
		CodeReplicasDiverged: {DivergedRangeIds: []uint64{7}},
	} {
		var checks checkList
		checks.checkNode(&pb.NodeStatus{IsLive: true, HasReported: true, Report: &pb.NodeReport{Integrity: integrity}}, nil)
		require.Contains(t, checks.byCode, code)
		require.True(t, checks.isDegraded)
	}
}

func TestExportsAndQuarantinedStoresAreReportedButDegradeNothing(t *testing.T) {
	var checks checkList
	checks.checkIntegrity(&pb.NodeReport{Integrity: &pb.IntegrityStatus{ExportedReplicaCount: 2, QuarantinePaths: []string{"corrupt-1"}}})
	require.Contains(t, checks.byCode, CodeFencedReplicasKept)
	require.Contains(t, checks.byCode, CodeStoresQuarantined)
	require.False(t, checks.isDegraded)
}

func TestAbstainingWitnessDegradesTheCluster(t *testing.T) {
	var checks checkList
	checks.checkNode(&pb.NodeStatus{IsLive: true, HasReported: true, Report: &pb.NodeReport{Name: "a", IsWitnessUnavailable: true}}, nil)
	require.True(t, checks.isDegraded)
	require.Contains(t, checks.byCode, CodeWitnessesAbstaining)
}
