package health

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
)

func TestRemedyOfDegradedVolumesFollowsTheCause(t *testing.T) {
	volumes := &pb.VolumeStatus{IsLoaded: true, VolumeCount: 9, DegradedCount: 5, ScanWaitingCount: 5, ScanProgress: "the reference scan is running"}
	var checks checkList
	checks.checkVolumes(volumes, false)
	require.Equal(t, "Wait for the reference scan, and end any delay that it names.", checks.byCode[CodeDataUnderReplicated].Remedy)

	volumes.DegradedCount, volumes.BlockingCause, checks = 7, "storage node a is offline", checkList{}
	checks.checkVolumes(volumes, true)
	check := checks.byCode[CodeDataUnderReplicated]
	require.Regexp(t, "Start the dead.*reference scan", check.Remedy)
	require.Equal(t, []string{volumes.BlockingCause, "5 volumes wait for their members to be verified; the reference scan is running"}, check.Details[1:])
}
