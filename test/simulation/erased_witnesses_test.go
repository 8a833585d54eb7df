package simulation

import (
	"slices"
	"testing"
)

// The power fails before the witness set has changed. The restart then needs the operator's statement, and loses nothing.
func TestPowerLossAfterHalfOfTheWitnessesAreErased(t *testing.T) {
	t.Parallel()
	s := startSimulationWithTopology(t, *firstSeed, topology{metadataCount: 3, replicaCount: 3, storageCount: 4, dataCount: 4, parityCount: 3})
	s.startLoad()
	s.waitForWrites()
	s.waitForRedundancy()
	s.eraseMachines(slices.Concat(selectMany(s.random, s.metadataMachines, 1), selectMany(s.random, s.storageMachines, 2))...)
	s.waitForWrites()
	s.interruptPower(s.listMachines()...)
	s.network.setFaultProbability(0)
	s.waitForWrites()
	s.verifyAfterPowerLoss()
}
