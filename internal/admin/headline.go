package admin

import (
	"fmt"
	"slices"
	"strings"

	"github.com/rangestore/rangestore/internal/pb"
)

// rangeFailureFormats describes, by check code, a number of ranges or nodes for which both reads and writes fail.
var rangeFailureFormats = map[string]string{
	"ranges_unavailable":        "ranges have no quorum (%d)",
	"ranges_rolled_back":        "ranges were rolled back (%d)",
	"ranges_unconfirmed":        "ranges await a majority with equal checksums (%d)",
	"ranges_awaiting_witnesses": "ranges await the storage nodes (%d)",
	"storage_quorum_lost":       "too many storage nodes are absent (%d)",
}

// minLostReplicaCount is the number of dead metadata nodes from which an unreported span counts as lost, not as a recent split.
const minLostReplicaCount = 3

func (s *Status) countDeadMetadataNodes() (count int) {
	for _, node := range s.Cluster.GetNodes() {
		if !node.IsLive && node.Report.Role == pb.NodeRole_NODE_ROLE_METADATA {
			count++
		}
	}
	return count
}

// summarizeChecks derives ReadFailures, WriteFailures and Description from Checks and Healthy.
func (s *Status) summarizeChecks() {
	s.ReadFailures, s.WriteFailures = []string{}, []string{}
	var clauses, otherProblems []string
	for _, check := range s.Checks {
		format := rangeFailureFormats[check.Code]
		if check.Code == "ranges_unreported" && s.countDeadMetadataNodes() >= minLostReplicaCount {
			format = "no live metadata node holds some key spans (%d)"
		}
		switch {
		case format != "":
			cause := fmt.Sprintf(format, check.Count)
			s.ReadFailures, s.WriteFailures = append(s.ReadFailures, cause), append(s.WriteFailures, cause)
			clauses = append(clauses, "reads and writes fail because "+cause)
		case check.Code == "data_unavailable":
			cause := fmt.Sprintf("volumes are unreadable (%d of %d)", check.Count, s.Volumes.Count)
			s.ReadFailures, clauses = append(s.ReadFailures, cause), append(clauses, "reads fail because "+cause)
		case check.Code == "writes_failing":
			s.WriteFailures = append(s.WriteFailures, check.Details...)
			clauses = append(clauses, "writes fail because "+strings.Join(check.Details, " and "))
		case check.Code == "controller_unavailable":
			// Gateways stop serving when their copy of the access keys expires.
			const cause = "no controller answers"
			s.ReadFailures, s.WriteFailures = append(s.ReadFailures, cause), append(s.WriteFailures, cause)
			clauses = slices.Insert(clauses, 0, cause)
		case check.Code == codeMigrationRequired:
			const cause = "the data of an older release is not migrated"
			s.ReadFailures, s.WriteFailures = append(s.ReadFailures, cause), append(s.WriteFailures, cause)
			clauses = append(clauses, "reads and writes fail because "+cause)
		case check.Code == "recovery_unreconciled":
			const cause = "recovered ranges are not reconciled yet"
			s.ReadFailures, s.WriteFailures = append(s.ReadFailures, cause), append(s.WriteFailures, cause)
			clauses = append(clauses, "reads and writes may fail because "+cause)
		case check.Severity == FormatEnum(pb.Severity_SEVERITY_CRITICAL):
			otherProblems = append(otherProblems, strings.ToLower(check.Summary[:1])+check.Summary[1:])
		}
	}
	switch {
	case len(clauses) > 0:
		s.Description = "Critical: " + strings.Join(clauses, "; ")
	case len(otherProblems) > 0:
		s.Description = "Critical: " + strings.Join(otherProblems, "; ")
	case !s.Healthy:
		s.Description = "Degraded: serving without full redundancy"
	case len(s.Checks) > 0:
		s.Description = "Healthy, with warnings"
	default:
		s.Description = "Healthy"
	}
}

// TakeUnreadableVolumeCount removes the unreadable volumes from Checks and ReadFailures, and returns their number.
func (s *Status) TakeUnreadableVolumeCount() (count uint64) {
	if index := slices.IndexFunc(s.Checks, func(check Check) bool { return check.Code == "data_unavailable" }); index >= 0 {
		count = s.Checks[index].Count
		s.Checks = slices.Delete(s.Checks, index, index+1)
		s.summarizeChecks()
	}
	return count
}
