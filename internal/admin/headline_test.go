package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/witness"
)

func TestDescriptionNamesTheFailingRequestsAndTheCause(t *testing.T) {
	diskFull := Check{Code: "disks_full", Severity: "critical", Summary: "Disks that are full"}
	writesFailing := Check{Code: "writes_failing", Severity: "critical", Details: []string{"the storage disks are full"}}
	for _, test := range []struct {
		checks                      []Check
		expected                    string
		readFailures, writeFailures int
	}{
		{[]Check{{Code: "nodes_dead", Severity: "warning"}}, "Degraded: serving without full redundancy", 0, 0},
		{[]Check{diskFull}, "Critical: disks that are full", 0, 0},
		{[]Check{diskFull, writesFailing}, "Critical: writes fail because the storage disks are full", 0, 1},
		{[]Check{{Code: "data_unavailable", Count: 2}, writesFailing},
			"Critical: reads fail because volumes are unreadable (2 of 9); writes fail because the storage disks are full", 1, 1},
		{[]Check{{Code: "ranges_unavailable", Count: 3}}, "Critical: reads and writes fail because ranges have no quorum (3)", 1, 1},
		{[]Check{{Code: "controller_unavailable", Severity: "critical"}}, "Critical: no controller answers", 1, 1},
		{[]Check{{Code: "ranges_unreported", Count: 1}}, "Degraded: serving without full redundancy", 0, 0},
		{[]Check{{Code: "recovery_unreconciled"}}, "Critical: reads and writes may fail because recovered ranges are not reconciled yet", 1, 1},
	} {
		status := &Status{Checks: test.checks, Volumes: VolumeStatus{Count: 9}}
		status.summarizeChecks()
		require.Equal(t, test.expected, status.Description)
		require.Len(t, status.ReadFailures, test.readFailures, test.expected)
		require.Len(t, status.WriteFailures, test.writeFailures, test.expected)
	}
	require.Equal(t, "Critical: no controller answers; reads and writes fail because ranges have no quorum (1)",
		diagnoseProbes(makeProbes("rss")).Description)
}

func TestEverySuspensionFailsReadsAndWrites(t *testing.T) {
	for value := range pb.Suspension_name {
		if suspension := pb.Suspension(value); suspension != pb.Suspension_SUSPENSION_NONE {
			require.Contains(t, rangeFailureFormats, witness.DescribeSuspension(suspension).Code)
		}
	}
}

func TestUnreportedSpansOfDeadNodesFailReadsAndWrites(t *testing.T) {
	dead := &pb.NodeStatus{Report: &pb.NodeReport{Role: pb.NodeRole_NODE_ROLE_METADATA}}
	status := &Status{Checks: []Check{{Code: "ranges_unreported", Count: 2}}, Cluster: &pb.ClusterStatus{Nodes: []*pb.NodeStatus{dead, dead, dead}}}
	status.summarizeChecks()
	require.Equal(t, []string{"no live metadata node holds some key spans (2)"}, status.ReadFailures)
	require.Equal(t, status.ReadFailures, status.WriteFailures)
}

func TestPartialStatusListsNoDisk(t *testing.T) {
	require.Empty(t, diagnoseProbes(makeProbes("rss")).ListDisks())
}

func TestUnreadableVolumesAreCountedApartFromOtherFailures(t *testing.T) {
	status := &Status{Checks: []Check{{Code: "data_unavailable", Count: 3}, {Code: "ranges_unavailable", Count: 1}}}
	status.summarizeChecks()
	require.EqualValues(t, 3, status.TakeUnreadableVolumeCount())
	require.Equal(t, []string{"ranges have no quorum (1)"}, status.ReadFailures)
}
