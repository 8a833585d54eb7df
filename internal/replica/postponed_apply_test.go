package replica

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
)

// blockReplicas acts as if a read had failed in the undamaged replicas of key on the given nodes.
func (s *simulation) blockReplicas(key keys.RangeKey, indexes ...int) {
	for _, index := range indexes {
		if r := s.nodes[index].findReplica(key); r != nil {
			r.updateUnderMutex(func() {
				if !r.applied.IsDamaged {
					r.repair.blockedTick = r.store.getTick()
					requireNoError(r.markDamaged(r.applied.CloneVT()))
				}
			})
		}
	}
}

// runGenerationChanges runs script once for a split and once for a membership change, which node 1 has proposed and node 0 has appended.
func runGenerationChanges(t *testing.T, script func(*testing.T, *simulation, keys.RangeKey)) {
	for name, propose := range map[string]func(*simulation, keys.RangeKey){
		"split": func(s *simulation, key keys.RangeKey) { s.nodes[1].startSplit(key) },
		"membership change": func(s *simulation, key keys.RangeKey) {
			leader := s.startMove(key)
			s.runUntil(func() bool { return leader.leadership.control != nil })
		},
	} {
		t.Run(name, func(t *testing.T) {
			requireScriptPasses(t, 3, 4, func(s *simulation, key keys.RangeKey) {
				propose(s, key)
				s.deliverOneWay(1, 0)
				r := s.nodes[0].findReplica(key)
				require.Greater(t, r.controlIndex, r.log.commit)
				script(t, s, key)
			})
		})
	}
}

func TestReadErrorsOnAllReplicasDuringAGenerationChange(t *testing.T) {
	runGenerationChanges(t, func(t *testing.T, s *simulation, key keys.RangeKey) {
		s.blockReplicas(key, 0, 1, 2)
		s.runTicks(readRetryTicks/4, s.listAll()...)
		for _, node := range s.nodes[:3] {
			require.Equal(t, conditionBlocked, node.findReplica(key).getCondition())
		}
	})
}

func TestBlockedReplicaFollowsAGenerationChangeOfAnIntactVoter(t *testing.T) {
	runGenerationChanges(t, func(t *testing.T, s *simulation, key keys.RangeKey) {
		generation := s.nodes[0].findReplica(key).record.Range.Generation
		s.blockReplicas(key, 0)
		s.deliverAll(0, 1)
		require.Greater(t, s.nodes[0].findReplica(key).record.Range.Generation, generation)
	})
}

// Node 1 fails after it has announced the commit to node 0, which is blocked. Node 2 lacks the entry, and only node 0 can be elected.
func TestBlockedReplicaPassesAGenerationChangeToALaggingVoter(t *testing.T) {
	runGenerationChanges(t, func(t *testing.T, s *simulation, key keys.RangeKey) {
		s.blockReplicas(key, 0)
		s.deliverOneWay(0, 1)
		s.deliverOneWay(1, 0)
		s.inFlight = nil
		require.True(t, s.nodes[0].findReplica(key).applying.isPostponed)
		s.runTicks(readRetryTicks/2, 0, 2)
		require.True(t, s.nodes[2].isLeaderOf(key))
		require.True(t, s.writeAmong(key, 2, 0).isSuccess())
	})
}

// The right side of the split has exchanged no integrity report yet. deliverAll panics if the transfers do not end.
func TestInvalidReplicasDoNotExchangeLeadership(t *testing.T) {
	s, key := newSimulation(1, 3), makeTestKey(0)
	require.Nil(t, s.runScript(func() {
		s.bootstrapRanges(3, 1)
		s.moveLeader(key, 1)
		s.nodes[1].startSplit(key)
		s.deliverOneWay(1, 0)
		for _, node := range s.nodes {
			r := node.findReplica(key)
			r.updateUnderMutex(r.invalidateRecords)
		}
		s.deliverAll(s.listAll()...)
	}))
}

// Reads fail on any number of nodes at once, during elections, splits, moves and crashes. No record is lost, so every schedule must converge.
func TestModelCheckWithReadErrorsOnAllNodes(t *testing.T) {
	for offset := range *scheduleCount / 2 {
		seed := *firstSeed + offset
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			runDamageSchedule(t, seed, func(m *modelRun, key keys.RangeKey) {
				if leader := m.findLeader(key); leader != nil {
					[]func(*simulatedNode, keys.RangeKey){m.writeKey, m.splitRange, m.changeVoters}[m.random.IntN(3)](leader, key)
					m.deliverSome(m.random.IntN(10), true, m.connected...)
				}
				m.blockReplicas(key, m.random.Perm(len(m.nodes))[m.random.IntN(3):]...)
			})
		})
	}
}
