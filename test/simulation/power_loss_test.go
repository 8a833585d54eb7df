package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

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

// resumptionTimeout is the time within which service must resume without a command.
const resumptionTimeout = 30 * time.Second

// One metadata and one storage machine never return. The first power loss also restores the largest minority of a range's disks.
// Its timeout is real time, so it does not share the process with the other simulations.
func TestServiceResumesAfterPowerLossesWithDeadMachines(t *testing.T) {
	for _, seed := range []uint64{fourNodeTopologySeed, fiveReplicaTopologySeed} {
		t.Run(fmt.Sprintf("replicas=%d", selectTopology(seed).replicaCount), func(t *testing.T) {
			t.Parallel()
			s := startSimulation(t, seed)
			for _, m := range s.listMachines() {
				m.losesAllUnsyncedData = true
			}
			metadata := selectMany(s.random, s.metadataMachines, 1+s.replicaCount/2)
			dead, restored := []*machine{metadata[0], selectOne(s.random, s.storageMachines...)}, metadata[1:]
			surviving := slices.DeleteFunc(s.listMachines(), func(m *machine) bool { return slices.Contains(dead, m) })
			s.startLoad()
			var images []disk
			for _, m := range restored {
				s.waitForWrites()
				images = append(images, m.disk.cloneWithUnsyncedData(0, nil))
			}
			s.waitForWrites()
			s.stopMachines(s.listMachines()...)
			swapDisks(restored, images)
			s.requireResumption(surviving)

			s.stopMachines(surviving...)
			s.requireResumption(surviving)
			s.stopLoad()
			require.NoError(t, s.runOnWorkloads(workload.Workload.Verify))
		})
	}
}

func (s *simulation) requireResumption(machines []*machine) {
	startedAt := time.Now()
	s.startMachines(machines...)
	write := s.objects.WriteObject(64 << 10)
	require.True(s, write.Response.IsSuccess(), "%v", write)
	s.waitForWrites()
	s.objects.ReadAllVersions()
	require.NoError(s, s.objects.GetClient().GetError())
	s.Logf("service resumed within %v", time.Since(startedAt))
	require.Less(s, time.Since(startedAt), resumptionTimeout)
}
