package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
)

func TestDamageFailsAHealthCheckAndKeepsQuarantines(t *testing.T) {
	for code, integrity := range map[string]*pb.IntegrityStatus{
		checkReplicasDamaged:  {DamagedFiles: []string{"000012.sst"}},
		checkReplicasDiverged: {DivergedRangeIds: []uint64{7}},
	} {
		var checks checkList
		checks.checkNode(&pb.NodeStatus{IsLive: true, HasReported: true, Report: &pb.NodeReport{Integrity: integrity}}, nil)
		require.Contains(t, checks.byCode, code)
		require.True(t, checks.isDegraded)
		require.False(t, HasAllRanges(&pb.ClusterStatus{Checks: checks.getResults()}))
	}
	for code, expected := range map[string]bool{
		checkRangesUnavailable: false, checkRangesUnreported: false, "ranges_rolled_back": false, checkControllerStarting: false,
		checkRangesUnderReplicated: true, checkRangesMisplaced: true, checkDisksFull: true,
	} {
		require.Equal(t, expected, HasAllRanges(&pb.ClusterStatus{Checks: []*pb.HealthCheck{{Code: code}}}), code)
	}
}

func TestExportedReplicasAreReportedButPutNoRangeInDoubt(t *testing.T) {
	var checks checkList
	checks.checkIntegrity(&pb.NodeReport{Integrity: &pb.IntegrityStatus{ExportedReplicaCount: 2}})
	require.Contains(t, checks.byCode, checkFencedReplicasKept)
	require.False(t, checks.isDegraded)
	require.True(t, HasAllRanges(&pb.ClusterStatus{Checks: checks.getResults()}))
}
