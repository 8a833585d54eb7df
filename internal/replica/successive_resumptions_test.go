package replica

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/replica/widequorum"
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

// Node 0 resumes with node 1, and pauses after the record of its first jump. A change of the witness set loses that record, and nodes
// 1 and 2 commit the new epoch in a low term. Node 0 then finishes its jumps. Node 1 is restored, and resumes with node 2.
// With reachesFormerWitnesses, node 0 first reaches only the witnesses that do not know of the change.
func runJumpAcrossAWitnessChange(t *testing.T, s *simulation, key keys.RangeKey, reachesFormerWitnesses bool) {
	rangeID := s.nodes[0].findReplica(key).rangeID
	s.cutPower(0)
	s.blockedRangeID = rangeID
	s.isRequestLost = func(_, _ int, request *pb.RecoveryRequest) bool { return request.FenceTerm > widequorum.TermJump }
	witnessImages := map[string]*simulatedWitness{}
	for address, w := range s.witnesses {
		witnessImages[address] = w.cloneWitness()
	}
	s.runTicks(recoveryTestTicks, 0, 1)
	s.blockedRangeID = 0

	recorders := slices.DeleteFunc(slices.Clone(s.listedWitnesses), func(address string) bool {
		return len(s.witnesses[address].GetState().Exemptions) == 0
	})
	require.Len(t, recorders, 3)
	restoreWitness := func() { s.witnesses[recorders[0]] = witnessImages[recorders[0]].cloneWitness() }
	restoreWitness()
	s.witnesses[recorders[1]].isDown, s.witnesses[recorders[2]].isDown = true, true
	s.listedWitnesses = slices.Sorted(maps.Keys(s.witnesses))[listedWitnessCount:]
	require.True(t, s.tryWriteAmong(key, 1, 2))
	require.Equal(t, s.set.Version, s.nodes[2].findReplica(key).applied.History.GetExemptionEpoch())
	// The leaders of these terms append entries, but store no exemption. So the first of them ends that of node 0.
	raiseTerms := func(count int, indexes ...int) {
		for _, w := range s.witnesses {
			w.isDown = true
		}
		s.electLeader(key, indexes[0], indexes[1:]...)
		for range count {
			s.nodes[indexes[0]].raiseTermOf(key)
			s.deliverAllBatches(indexes...)
		}
	}
	raiseTerms(1, s.findLeader(key).index, 3-s.findLeader(key).index)
	s.cutPower(2)
	images := s.takeImages(1)

	s.isRequestLost, s.blockedRangeID = nil, rangeID
	if reachesFormerWitnesses {
		restoreWitness()
		for address, w := range s.witnesses {
			w.isDown = !slices.Contains(recorders, address)
		}
		s.areSetsLost = true
		s.runTicks(recoveryTestTicks, 0, 1)
		s.areSetsLost = false
	}
	s.setWitnessesDown()
	s.runTicks(recoveryTestTicks, 0, 1)
	require.False(t, s.nodes[0].findReplica(key).isBlocked())
	s.blockedRangeID = 0
	raiseTerms(20, 1, 0)
	require.Greater(t, s.nodes[0].findReplica(key).log.last.term, uint64(2*widequorum.TermJump))

	s.cutPowerAndRestore(images, s.listAll()...)
	s.setWitnessesDown()
	require.True(t, s.tryWriteAmong(key, 1, 2))
	s.cutPower(s.listAll()...)
}

func TestEachJumpIsRecordedAtTheWitnesses(t *testing.T) {
	requireResumptionNeedsRule(t, 3, defectNoSecondJumpRecord, func(s *simulation, key keys.RangeKey) {
		runJumpAcrossAWitnessChange(t, s, key, false)
	})
}

func TestJumpIsNotRecordedAtFormerWitnesses(t *testing.T) {
	requireResumptionNeedsRule(t, 3, defectNoQueryBeforeJump, func(s *simulation, key keys.RangeKey) {
		runJumpAcrossAWitnessChange(t, s, key, true)
	})
}
