package health

import (
	"strings"

	"github.com/rangestore/rangestore/internal/pb"
)

func (l *checkList) checkIntegrity(report *pb.NodeReport) {
	integrity := report.Integrity
	if count, files := uint64(integrity.GetDamagedReplicaCount()), integrity.GetDamagedFiles(); count > 0 || len(files) > 0 {
		l.addFinding(CodeReplicasDamaged, count, "%s: %d replicas, files [%s], %d checksum mismatches since its start",
			report.Name, count, strings.Join(files, ", "), integrity.ChecksumMismatchCount)
	}
	if count := integrity.GetExportedReplicaCount(); count > 0 {
		l.addFinding(CodeFencedReplicasKept, uint64(count), "%s: %d replicas", report.Name, count)
	}
	for _, path := range integrity.GetQuarantinePaths() {
		l.addFinding(CodeStoresQuarantined, 1, "%s: %s", report.Name, path)
	}
	for _, rangeID := range integrity.GetDivergedRangeIds() {
		l.addFinding(CodeReplicasDiverged, 1, "%s: range %016x", report.Name, rangeID)
	}
}
