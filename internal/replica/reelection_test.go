package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
)

// deposeWithLoggedWrite leaves node 1 as a candidate with a write that no other node has received.
func deposeWithLoggedWrite(t *testing.T, s *simulation, key keys.RangeKey) *requestOutcome {
	require.True(t, s.writeAmong(key, 1, 0, 2).isSuccess())
	write, r := s.nodes[1].startWrite(key), s.nodes[1].findReplica(key)
	s.deliverAllBatches(1)
	r.updateUnderMutex(func() { r.raiseTerm(r.log.term + 2) })
	s.deliverAllBatches(1)
	s.inFlight = nil
	require.False(t, write.isAnswered)
	return write
}

func TestRestartRecoveryOfFollowerFailsNoRequestOfLeader(t *testing.T) {
	requireScriptPasses(t, 5, 5, func(s *simulation, key keys.RangeKey) {
		leader := s.findLeader(key)
		term := leader.findReplica(key).log.term
		follower := s.nodes[(leader.index+1)%len(s.nodes)]
		follower.host = simulatedHost{}
		follower.restartFrom(follower.takeImage())
		var outcomes []*requestOutcome
		s.runUntil(func() bool {
			require.True(t, leader.HoldsLeadership(key))
			if r := leader.findReplica(key); r.requestCount.Load() < 2 || !r.isLeader() {
				outcomes = append(outcomes, leader.startWrite(key), leader.startRead(key))
			} else if len(s.inFlight) < 4 {
				for _, node := range s.nodes {
					node.runTick()
				}
			}
			return leader.findReplica(key).log.term > term && leader.isLeaderOf(key)
		})
		s.runTicks(2, s.listAll()...)
		for index, outcome := range outcomes {
			require.True(t, outcome.isSuccess(), "request %d: %v", index, outcome.err)
		}
	})
}

func TestReelectedLeaderAnswersRequestsOfItsEarlierTerm(t *testing.T) {
	requireScriptPasses(t, 3, 3, func(s *simulation, key keys.RangeKey) {
		write := deposeWithLoggedWrite(t, s, key)
		read := s.nodes[1].startRead(key)
		s.blockedRangeID = s.nodes[1].findReplica(key).rangeID
		s.runTicks(requestHoldTicks+1, s.listAll()...)
		s.blockedRangeID = 0
		require.False(t, read.isAnswered)
		s.electLeader(key, 1, 0, 2)
		require.True(t, write.isSuccess())
		require.True(t, read.isSuccess())
	})
}

func TestReadConfirmedBeforeReelectionIsConfirmedAgain(t *testing.T) {
	requireScriptPasses(t, 3, 3, func(s *simulation, key keys.RangeKey) {
		s.nodes[1].areReadersBusy = true
		read := s.nodes[1].startRead(key)
		deposeWithLoggedWrite(t, s, key)
		s.nodes[1].areReadersBusy = false
		s.deliverAllBatches(1)
		require.False(t, read.isAnswered)
		s.electLeader(key, 1, 0, 2)
		require.True(t, read.isSuccess())
	})
}

// The other leader's entry has the ID of the lost one.
func TestLostReelectionRedirectsOverwrittenWrite(t *testing.T) {
	requireScriptPasses(t, 3, 3, func(s *simulation, key keys.RangeKey) {
		write := deposeWithLoggedWrite(t, s, key)
		for _, index := range []int{0, 2} {
			r := s.nodes[index].findReplica(key)
			r.updateUnderMutex(func() { r.raiseTerm(r.log.term + 2) })
		}
		s.electLeader(key, 2, 0)
		s.nodes[2].findReplica(key).requests.lastEntryID = s.nodes[1].findReplica(key).requests.lastEntryID - 1
		require.True(t, s.writeAmong(key, 2, 0).isSuccess())
		s.runTicks(heartbeatTicks+1, s.listAll()...)
		require.ErrorAs(t, write.err, new(*RedirectError))
		require.False(t, s.nodes[1].HoldsLeadership(key))
	})
}

func TestReelectionTimeoutRedirectsRequests(t *testing.T) {
	requireScriptPasses(t, 3, 3, func(s *simulation, key keys.RangeKey) {
		write := deposeWithLoggedWrite(t, s, key)
		s.blockedRangeID = s.nodes[1].findReplica(key).rangeID
		s.runTicks(int(reelectionTicks), s.listAll()...)
		s.blockedRangeID = 0
		require.ErrorAs(t, write.err, new(*RedirectError))
		require.False(t, s.nodes[1].HoldsLeadership(key))
	})
}
