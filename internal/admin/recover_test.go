package admin

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUnreadableVolumesAreCountedApartFromOtherFailures(t *testing.T) {
	status := &Status{Checks: []Check{{Code: "data_unavailable", Count: 3}, {Code: "ranges_unavailable", Count: 1}}}
	status.summarizeChecks()
	require.EqualValues(t, 3, status.takeUnreadableVolumeCount())
	require.Equal(t, []string{"ranges have no quorum (1)"}, status.ReadFailures)
}
