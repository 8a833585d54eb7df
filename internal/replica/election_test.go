package replica

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
)

// Heartbeat responses, or answers to a probe, for an earlier read arrive again after the leader has been deposed.
func TestDelayedHeartbeatResponsesDoNotConfirmLaterRead(t *testing.T) {
	for _, usesReadIndex := range []bool{true, false} {
		requireScriptPasses(t, 3, 3, func(s *simulation, key keys.RangeKey) {
			s.nodes[1].usesReadIndex = usesReadIndex
			first := s.nodes[1].startRead(key)
			s.deliverOneWay(1, 0)
			delayed := slices.Clone(s.inFlight)
			s.deliverAll(0, 1, 2)
			require.True(t, first.isSuccess())

			s.electLeader(key, 2, 0)
			require.True(t, s.writeAmong(key, 2, 0).isSuccess())
			second := s.nodes[1].startRead(key)
			s.deliverAll(1)
			s.inFlight = delayed
			s.deliverOneWay(0, 1)
			require.False(t, second.isAnswered)
		})
	}
}

// The commit index on disk is behind the applied index, because it is written only with entries.
func TestRestartWithAppliedIndexAboveStoredCommitIndex(t *testing.T) {
	requireScriptPasses(t, 3, 3, func(s *simulation, key keys.RangeKey) {
		require.True(t, s.writeAmong(key, 1, 0, 2).isSuccess())
		r := s.nodes[1].findReplica(key)
		states, _, err := s.nodes[1].logs.loadStates()
		require.NoError(t, err)
		require.Less(t, states[r.rangeID].commit, r.applied.Index)
		require.NoError(t, s.nodes[1].db.Flush())
		s.nodes[1].restartStore()
		require.Equal(t, r.applied.Index, s.nodes[1].findReplica(key).log.commit)
	})
}

func TestLeadershipGoesOnlyToReplicaThatAppliedLog(t *testing.T) {
	requireScriptPasses(t, 3, 3, func(s *simulation, key keys.RangeKey) {
		s.nodes[2].isDiskSlow = true
		s.writeAmong(key, 1, 0, 2)
		outcome := s.nodes[1].startChange(key, &pb.ChangeRangeRequest{TransferToStoreId: s.nodes[2].storeID})
		for range transferTimeoutTicks + 1 {
			require.True(t, s.writeAmong(key, 1, 0, 2).isSuccess(), "commands continue while the target lags")
			s.runTicks(1, 0, 1, 2)
		}
		require.Error(t, outcome.err)
		require.True(t, s.nodes[1].isLeaderOf(key))
		s.nodes[2].isDiskSlow = false
		s.moveLeader(key, 2)
	})
}

// runManyRanges runs script on 30 quiescent ranges.
func runManyRanges(t *testing.T, script func(*simulation)) {
	s := newSimulation(1, 3)
	require.Nil(t, s.runScript(func() {
		s.bootstrapRanges(3, 30)
		s.runTicks(2*quiesceTicks, 0, 1, 2)
		s.messageCount = 0
		script(s)
	}))
}

func (n *simulatedNode) countLeaderships() (count int) {
	for _, report := range n.ListReplicas() {
		if report.Location.LeaderStoreId == n.storeID {
			count++
		}
	}
	return count
}

func TestIdleRangesSendNothing(t *testing.T) {
	runManyRanges(t, func(s *simulation) {
		s.runTicks(2*descriptorQueryTicks, 0, 1, 2)
		require.Zero(t, s.messageCount)
		for _, node := range s.nodes {
			require.Equal(t, 10, node.countLeaderships())
			require.False(t, slices.ContainsFunc(node.registry.listRoutes(), func(entry route) bool { return entry.replica.isTicking.Load() }))
		}
	})
}

// A follower is cut off and returns. Only the range that it has missed a write of wakes.
func TestFollowerOutageWakesOnlyLaggingRanges(t *testing.T) {
	runManyRanges(t, func(s *simulation) {
		for index := range 30 {
			s.moveLeader(makeTestKey(100*index), 0)
		}
		s.writeAmong(makeTestKey(0), 0, 1)
		for range 3 * silenceTicks {
			s.runTicks(1, 0, 1)
			s.runTicks(1, 2)
			s.inFlight = nil
		}
		s.messageCount, s.blockedRangeID = 0, s.nodes[0].findReplica(makeTestKey(0)).rangeID
		s.runTicks(2*silenceTicks, 0, 1, 2)
		require.Zero(t, s.messageCount)
		s.blockedRangeID = 0
		s.runTicks(2*heartbeatTicks, 0, 1, 2)
		require.NoError(t, checkConvergence(s.getStores()))
	})
}

func TestFailoverServesWaitingRangesFirst(t *testing.T) {
	runManyRanges(t, func(s *simulation) {
		key := makeTestKey(0)
		s.moveLeader(key, 0)
		s.runTicks(suspicionTicks, 1, 2)
		outcome := s.nodes[2].startWrite(key)
		s.runTicks(1, 1, 2)
		if !outcome.isSuccess() {
			outcome = s.writeAmong(key, 2, 1)
		}
		require.True(t, outcome.isSuccess())
		require.LessOrEqual(t, s.nodes[1].countLeaderships()+s.nodes[2].countLeaderships(), 21)

		s.runTicks(silenceTicks-suspicionTicks, 1, 2)
		require.Equal(t, 30, s.nodes[1].countLeaderships()+s.nodes[2].countLeaderships())
	})
}

func TestResumedStoreDeposesNoLeader(t *testing.T) {
	runManyRanges(t, func(s *simulation) {
		s.runTicks(100, 1, 2)
		reports := s.nodes[1].ListReplicas()
		s.runTicks(1, 0)
		s.runTicks(50, 0, 1, 2)
		for index, report := range s.nodes[0].ListReplicas() {
			require.True(t, report.Location.EqualVT(reports[index].Location))
		}
	})
}

func TestOneWayPartitionFailsOver(t *testing.T) {
	for name, isLost := range map[string]func(simulatedBatch) bool{
		"node 0 cannot send":    func(next simulatedBatch) bool { return next.from == 0 },
		"node 0 cannot receive": func(next simulatedBatch) bool { return next.to == 0 },
	} {
		runManyRanges(t, func(s *simulation) {
			for range silenceTicks + 3 {
				s.runTicks(1, 0)
				s.runTicks(1, 1, 2)
				s.inFlight = slices.DeleteFunc(s.inFlight, isLost)
				for _, other := range []int{1, 2} {
					s.deliverOneWay(0, other)
					s.inFlight = slices.DeleteFunc(s.inFlight, isLost)
					s.deliverOneWay(other, 0)
					s.inFlight = slices.DeleteFunc(s.inFlight, isLost)
				}
			}
			require.Equal(t, 30, s.nodes[1].countLeaderships()+s.nodes[2].countLeaderships(), name)
		})
	}
}

func TestStalledDiskFailsOver(t *testing.T) {
	runManyRanges(t, func(s *simulation) {
		s.nodes[0].logWriter.startTick.Store(s.nodes[0].getTick())
		s.runTicks(diskStallTicks+2, 0, 1, 2)
		require.Equal(t, 30, s.nodes[1].countLeaderships()+s.nodes[2].countLeaderships())
		s.nodes[0].logWriter.startTick.Store(0)
		s.checkLiveness(makeTestKey(0))
	})
}

// No election could finish, so the leaders stay and go on serving reads.
func TestLeadersStayWhenAllDisksStall(t *testing.T) {
	runManyRanges(t, func(s *simulation) {
		for _, node := range s.nodes {
			node.logWriter.startTick.Store(node.getTick())
		}
		s.runTicks(5*diskStallTicks, 0, 1, 2)
		require.Zero(t, s.messageCount)
		outcome := s.findLeader(makeTestKey(0)).startRead(makeTestKey(0))
		s.deliverAll(0, 1, 2)
		require.True(t, outcome.isSuccess())
	})
}

func TestQueuedCommandsShareOneEntryAndFewMessages(t *testing.T) {
	requireScriptPasses(t, 3, 3, func(s *simulation, key keys.RangeKey) {
		r := s.nodes[1].findReplica(key)
		lastIndex, messageCount := r.log.last.index, s.messageCount
		for range maxEntryCommandCount - 1 {
			s.nodes[1].startWrite(key)
		}
		require.Equal(t, listResult{length: maxEntryCommandCount}, s.writeAmong(key, 1, 0, 2).listResult)
		require.Equal(t, lastIndex+1, r.log.last.index)
		require.Equal(t, messageCount+4, s.messageCount, "one append and one response per follower")
	})
}

// Raft repeats a probe, with its entries, after every heartbeat response, and every read causes one.
func TestReadsDoNotMultiplyProbesOfLaggingFollower(t *testing.T) {
	requireScriptPasses(t, 3, 3, func(s *simulation, key keys.RangeKey) {
		s.nodes[2].isDiskSlow = true
		s.writeAmong(key, 1, 0)
		s.nodes[1].startChange(key, &pb.ChangeRangeRequest{TransferToStoreId: s.nodes[0].storeID})
		s.deliverAll(0, 1)
		require.True(t, s.nodes[0].isLeaderOf(key))
		s.inFlight = nil
		s.runTicks(1, 0, 1, 2)
		appendCount := s.appendCount
		for range 100 {
			outcome := s.nodes[0].startRead(key)
			s.deliverAll(0, 1, 2)
			require.True(t, outcome.isSuccess())
		}
		require.LessOrEqual(t, s.appendCount-appendCount, 1)

		// A read that needs this follower is delayed by at most a tick.
		outcome := s.nodes[0].startRead(key)
		s.deliverAll(0, 2)
		s.runTicks(1, 0, 2)
		require.True(t, outcome.isSuccess())
	})
}

// A store that is behind on all its ranges must still answer their leaders and candidates, so no
// replica may keep a worker until its backlog is applied.
func TestReplicaWithBacklogYieldsItsWorker(t *testing.T) {
	requireScriptPasses(t, 3, 3, func(s *simulation, key keys.RangeKey) {
		s.nodes[2].isDiskSlow = true
		for range 16 {
			startProposal(s.nodes[1].Store, key, make([]byte, 100<<10), func(listResult) {})
			s.deliverAll(0, 1, 2)
		}
		s.nodes[2].isDiskSlow = false
		var maxEntryCount uint64
		s.nodes[2].scheduler.handle = func(r *replica) {
			previousIndex := r.applied.Index
			r.processInbox()
			maxEntryCount = max(maxEntryCount, r.applied.Index-previousIndex)
		}
		s.runUntil(func() bool {
			return s.nodes[2].findReplica(key).applied.Index == s.nodes[1].findReplica(key).applied.Index
		})
		require.EqualValues(t, 1, maxEntryCount)
	})
}

// resetConnections makes each of senders fail to reach target once.
func (s *simulation) resetConnections(target int, senders ...int) {
	s.isConnectionReset = func(from, to int) bool { return to == target && slices.Contains(senders, from) }
	for _, sender := range senders {
		s.nodes[sender].transport.sendHeartbeats()
		s.nodes[sender].runUntilIdle()
	}
	s.isConnectionReset = nil
}

func TestResetConnectionsFailOverWithoutATimeout(t *testing.T) {
	requireScriptPasses(t, 3, 3, func(s *simulation, key keys.RangeKey) {
		require.True(t, s.writeAmong(key, 1, 0, 2).isSuccess())
		s.resetConnections(1, 0, 2)
		require.True(t, s.writeAmong(key, 2, 0).isSuccess())
	})
}

func TestOneResetConnectionDeposesNoLeader(t *testing.T) {
	requireScriptPasses(t, 3, 3, func(s *simulation, key keys.RangeKey) {
		term := s.nodes[1].findReplica(key).log.term
		s.resetConnections(1, 2)
		s.writeAmong(key, 2, 0, 1)
		s.runTicks(4*silenceTicks, 0, 1, 2)
		require.True(t, s.nodes[1].isLeaderOf(key))
		require.Equal(t, term, s.nodes[1].findReplica(key).log.term)
	})
}

func TestHandOverWaitsForASuccessorThatIsBrieflySuspect(t *testing.T) {
	requireScriptPasses(t, 3, 3, func(s *simulation, key keys.RangeKey) {
		s.resetConnections(0, 1)
		s.resetConnections(2, 1)
		r := s.nodes[1].findReplica(key)
		require.Nil(t, r.chooseSuccessor(0))
		require.True(t, r.continueHandOver())
		s.runTicks(3, 0, 1, 2)
		require.True(t, r.continueHandOver())
		s.runTicks(2, 0, 1, 2)
		require.False(t, s.nodes[1].isLeaderOf(key))
		require.False(t, r.continueHandOver())
	})
}
