package replica

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
)

// requireWriteSucceeds expects the given nodes to elect a leader and to commit a write without the others.
func (s *simulation) requireWriteSucceeds(key keys.RangeKey, indexes ...int) {
	for range 10 * leaderTimeoutTicks {
		s.runTicks(1, indexes...)
		for _, index := range indexes {
			if s.nodes[index].isLeaderOf(key) {
				outcome := s.nodes[index].startWrite(key)
				if s.deliverAll(indexes...); outcome.isSuccess() {
					return
				}
			}
		}
	}
	panic(fmt.Sprintf("nodes %v commit no write:\n%s", indexes, s.describeReplicas()))
}

func (s *simulation) dropBatchesFrom(index int) {
	s.inFlight = slices.DeleteFunc(s.inFlight, func(next simulatedBatch) bool { return next.from == index })
}

// startMove makes node 1 replace the voter on node 2 by one on node 3, and returns the leading replica.
func (s *simulation) startMove(key keys.RangeKey) *replica {
	s.nodes[1].startChange(key, &pb.ChangeRangeRequest{Voters: makeVoters(s.nodes[0].Store, s.nodes[1].Store, s.nodes[3].Store)})
	return s.nodes[1].findReplica(key)
}

// Only the demoted voter learns that the joint configuration has ended. It has the longest log, and the others need its vote.
func TestElectionWhenOnlyDemotedVoterKnowsCommit(t *testing.T) {
	requireScriptPasses(t, 3, 4, func(s *simulation, key keys.RangeKey) {
		leader := s.startMove(key)
		s.runUntil(func() bool { return isJoint(leader.record.Range) })
		s.runUntil(func() bool { return !isJoint(leader.record.Range) })
		s.deliverOneWay(1, 2)
		s.dropBatchesFrom(1)
		require.False(t, s.nodes[2].findReplica(key).canLead())
		require.True(t, isJoint(s.nodes[0].findReplica(key).record.Range))
		s.requireWriteSucceeds(key, 0, 2, 3)
	})
}

// Only the promoted learner does not learn that the joint configuration has begun. It has the longest log, and the others need its vote.
func TestElectionWhenOnlyPromotedLearnerMissesCommit(t *testing.T) {
	requireScriptPasses(t, 3, 4, func(s *simulation, key keys.RangeKey) {
		leader := s.startMove(key)
		s.runUntil(func() bool { return hasRole(leader.record.Range, roleLearner) })
		s.runUntil(func() bool { return leader.leadership.control != nil })
		s.nodes[1].abandonChanges()
		jointIndex := leader.log.last.index
		s.isMessageLost = func(to int, m message) bool {
			return to == 3 && m.GetCommit() >= jointIndex || to != 3 && m.GetIndex()+uint64(len(m.Entries)) > jointIndex
		}
		s.nodes[1].startWrite(key)
		s.runTicks(2*heartbeatTicks, s.listAll()...)
		s.isMessageLost = nil
		require.False(t, s.nodes[3].findReplica(key).canLead())
		require.True(t, isJoint(s.nodes[0].findReplica(key).record.Range))
		s.requireWriteSucceeds(key, 0, 2, 3)
	})
}

// Node 1 leads a change of voters under writes, and fails for good with its undelivered messages after a random number of
// deliveries. One random node receives its messages first. The other nodes are a majority of every configuration.
func TestModelCheckElectsAfterLeaderFailureDuringMove(t *testing.T) {
	for name, move := range map[string]struct {
		voterCount, nodeCount int
		goalIndexes           []int
	}{
		"replace one of 3": {3, 4, []int{0, 1, 3}},
		"replace one of 5": {5, 6, []int{0, 1, 3, 4, 5}},
		"from 5 to 3":      {5, 5, []int{0, 1, 3}},
		"from 3 to 5":      {3, 5, []int{0, 1, 2, 3, 4}},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := *firstSeed; seed < *firstSeed+max(1, *scheduleCount/10); seed++ {
				s, key := newSimulation(seed, move.nodeCount), makeTestKey(0)
				require.Nil(t, s.runScript(func() {
					s.bootstrapRanges(move.voterCount, 1)
					s.moveLeader(key, 1)
					s.failLeaderDuringMove(key, move.goalIndexes)
				}), "-replica.seed=%d", seed)
			}
		})
	}
}

func (s *simulation) failLeaderDuringMove(key keys.RangeKey, goalIndexes []int) {
	var goal []*Store
	for _, index := range goalIndexes {
		goal = append(goal, s.nodes[index].Store)
	}
	leader, survivors := s.nodes[1], slices.Delete(s.listAll(), 1, 2)
	outcome := leader.startChange(key, &pb.ChangeRangeRequest{Voters: makeVoters(goal...)})
	generation := leader.findReplica(key).record.Range.Generation + 1 + s.random.Uint64N(3)
	s.runUntil(func() bool {
		if s.random.IntN(8) == 0 {
			leader.startWrite(key)
		}
		return outcome.isFinished || leader.findReplica(key).record.Range.Generation >= generation
	})
	for _, index := range survivors {
		if s.random.IntN(2) == 0 {
			leader.startWrite(key)
		}
		s.deliverSome(s.random.IntN(2)*s.random.IntN(8), true, 1, index)
	}
	s.dropBatchesFrom(1)
	s.requireWriteSucceeds(key, survivors...)
}
