package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/witness"
)

// Nodes 0 and 1 resume without node 2, and node 0 leads several terms without reaching the witnesses. Node 1 is then restored, and
// resumes with node 2. Neither knows of the first jump, and the log of node 0 would beat theirs.
func TestResumptionJumpsAboveAnEarlierResumption(t *testing.T) {
	requireResumptionNeedsRule(t, 3, defectNoJumpTerm, func(s *simulation, key keys.RangeKey) {
		images := s.takeImages(1)
		s.cutPower(0)
		s.blockedRangeID = s.nodes[0].findReplica(key).rangeID
		s.runTicks(recoveryTestTicks, 0, 1)
		s.blockedRangeID = 0
		s.setWitnessesDown(0, 1, 2, 3, 4)
		s.electLeader(key, 0, 1)
		for range 20 {
			s.nodes[0].raiseTermOf(key)
			s.deliverAllBatches(0, 1)
		}
		require.True(t, s.nodes[0].findReplica(key).isLeader())

		s.cutPowerAndRestore(images, s.listAll()...)
		s.setWitnessesDown()
		require.True(t, s.tryWriteAmong(key, 1, 2))
		s.cutPower(s.listAll()...)
	})
}

// Two of three witnesses lose their state, and are named as destroyed. Their successors have the same addresses, and join the set, but
// the leader has never reached them. They answer a resumption, so they must not count as having stored an exemption.
func TestSuccessorOfADestroyedWitnessHasToStoreAnExemption(t *testing.T) {
	requireResumptionScriptPasses(t, 3, 3, func(s *simulation, key keys.RangeKey) {
		s.listedWitnesses = s.listedWitnesses[:3]
		s.runTicks(recoveryTestTicks, s.listAll()...)
		s.set = s.set.CloneVT()
		s.set.Version += 2
		s.set.ExemptionEpoch = s.set.Version
		for _, member := range s.set.Members[:2] {
			member.Id += 100
			s.witnesses[member.Address] = &simulatedWitness{Table: witness.Table{ID: member.Id}}
		}
		s.setWitnessesDown(0, 1, 2)
		s.applyRequest(&pb.StoreRequest{DestroyedWitnessAddresses: s.listedWitnesses[:2]}, s.listAll()...)
		s.nodes[1].boot.AdoptWitnessSet(s.set)
		s.runTicks(recoveryTestTicks, s.listAll()...)

		images := s.takeImages(0)
		s.writeAmong(key, 1, 0)
		s.cutPowerAndRestore(images, s.listAll()...)
		s.setWitnessesDown()
		require.True(t, s.tryWriteAmong(key, 0, 2))
	})
}
