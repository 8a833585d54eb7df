package controller

import (
	"slices"
	"strings"

	"github.com/rangestore/rangestore/internal/pb"
)

func (l *checkList) checkIntegrity(report *pb.NodeReport) {
	integrity := report.Integrity
	if count, files := uint64(integrity.GetDamagedReplicaCount()), integrity.GetDamagedFiles(); count > 0 || len(files) > 0 {
		l.addFinding(checkReplicasDamaged, count, "%s: %d replicas, files [%s], %d checksum mismatches since its start",
			report.Name, count, strings.Join(files, ", "), integrity.ChecksumMismatchCount)
	}
	if count := integrity.GetExportedReplicaCount(); count > 0 {
		l.addFinding(checkFencedReplicasKept, uint64(count), "%s: %d replicas", report.Name, count)
	}
	for _, rangeID := range integrity.GetDivergedRangeIds() {
		l.addFinding(checkReplicasDiverged, 1, "%s: range %016x", report.Name, rangeID)
	}
}

// HasAllRanges reports whether every range has a leader, and no replica is in doubt. A store that no longer
// takes part then holds no last copy.
func HasAllRanges(status *pb.ClusterStatus) bool {
	return !slices.ContainsFunc(status.Checks, func(check *pb.HealthCheck) bool {
		isAboutRanges := strings.HasPrefix(check.Code, "ranges_") || strings.HasPrefix(check.Code, "replicas_")
		hasQuorum := check.Code == checkRangesUnderReplicated || check.Code == checkRangesMisplaced
		return isAboutRanges && !hasQuorum || check.Code == checkControllerStarting
	})
}
