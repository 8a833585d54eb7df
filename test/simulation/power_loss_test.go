package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/test/fault/workload"
)

// TestSeededBugs relies on this test to observe a missing sync in every run. No unsynced data survives, and the reads
// follow the restart without a wait for health, whose timeout would end the test before them.
func TestAcknowledgedVersionsSurviveTheLossOfAllUnsyncedData(t *testing.T) {
	// An unrelated sync just before one power loss can make the writes durable, so there are several.
	const powerLossCount, writesPerPowerLoss, objectSize = 3, 8, 64 << 10
	t.Parallel()
	s := startSimulation(t, smallTopologySeed)
	for _, m := range s.listMachines() {
		m.losesAllUnsyncedData = true
	}
	for range powerLossCount {
		for range writesPerPowerLoss {
			write := s.objects.WriteObject(objectSize)
			require.True(t, write.Response.IsSuccess(), "%v", write)
		}
		s.stopMachines(s.listMachines()...)
		s.startMachines(s.listMachines()...)
		s.objects.ReadAllVersions()
		require.NoError(t, s.objects.GetClient().GetError())
	}
	require.NoError(t, s.runOnWorkloads(workload.Workload.Verify))
}
