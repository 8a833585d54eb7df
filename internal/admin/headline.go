package admin

import (
	"fmt"
	"slices"
	"strings"

	"github.com/rangestore/rangestore/internal/pb"
)

// rangeFailureFormats describes, by check code, a number of ranges that serve neither reads nor writes.
var rangeFailureFormats = map[string]string{
	"ranges_unavailable":        "ranges have no quorum (%d)",
	"ranges_rolled_back":        "ranges were rolled back (%d)",
	"ranges_unconfirmed":        "ranges await a majority with equal checksums (%d)",
	"ranges_awaiting_witnesses": "ranges await the storage nodes after a restart (%d)",
}

// summarizeChecks derives ReadFailures, WriteFailures and Description from Checks and Healthy.
func (s *Status) summarizeChecks() {
	s.ReadFailures, s.WriteFailures = []string{}, []string{}
	var clauses, otherProblems []string
	for _, check := range s.Checks {
		switch format := rangeFailureFormats[check.Code]; {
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
			clauses = slices.Insert(clauses, 0, "no controller answers")
		case check.Severity == formatEnum(pb.Severity_SEVERITY_CRITICAL):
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
