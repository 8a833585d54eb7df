package replica

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
)

// exchangeProbes delivers the batches with term probes, and runs no replica.
func (s *simulation) exchangeProbes(indexes ...int) {
	s.connected = indexes
	for _, index := range indexes {
		s.nodes[index].prober.sendProbes()
	}
	isDeliverable := func(next simulatedBatch) bool { return hasProbes(next.batch) && s.areConnected(next.from, next.to) }
	for range 2 {
		for _, next := range extractItems(&s.inFlight, isDeliverable) {
			s.nodes[next.to].receiveBatch(next.batch)
		}
	}
	for _, index := range indexes {
		s.nodes[index].readQueue.drainItems()
	}
}

func TestReadWaitsForNoWorkerMutexOrApply(t *testing.T) {
	requireScriptPasses(t, 3, 3, func(s *simulation, key keys.RangeKey) {
		require.True(t, s.writeAmong(key, 1, 0, 2).isSuccess())
		s.nodes[1].applyPermits.setLimit(0)
		committed := s.writeAmong(key, 1, 0, 2)
		require.True(t, s.nodes[1].findReplica(key).hasPendingApply())
		for _, node := range s.nodes {
			node.findReplica(key).mutex.Lock()
		}
		outcome := s.nodes[1].startRead(key)
		s.exchangeProbes(1, 0)
		for _, node := range s.nodes {
			node.findReplica(key).mutex.Unlock()
		}
		require.Equal(t, requestOutcome{listResult{length: 1}, true}, *outcome)
		require.False(t, committed.isAnswered)
	})
}

// Node 0 has voted for node 2, and its status is all that a probe sees.
func TestDeposedLeaderGetsNoProbeConfirmed(t *testing.T) {
	requireScriptPasses(t, 3, 3, func(s *simulation, key keys.RangeKey) {
		s.electLeader(key, 2, 0)
		require.True(t, s.writeAmong(key, 2, 0).isSuccess())
		require.True(t, s.startCallerRead(s.nodes[1], key, getLocalDescriptor(s.nodes[1], key)).askAllVoters().isRefuted)
		outcome := s.nodes[1].startRead(key)
		s.exchangeProbes(0, 1, 2)
		require.False(t, outcome.isAnswered)
		s.deliverAll(0, 1, 2)
		require.True(t, outcome.isAnswered)
		require.Error(t, outcome.err)
	})
}

func TestRestoredDiskConfirmsNoProbe(t *testing.T) {
	requireScriptPasses(t, 3, 3, func(s *simulation, key keys.RangeKey) {
		require.True(t, s.writeAmong(key, 1, 0, 2).isSuccess())
		image := s.nodes[0].takeImage()
		s.electLeader(key, 2, 0)
		require.True(t, s.writeAmong(key, 2, 0).isSuccess())
		s.nodes[0].restartFrom(image)
		require.True(t, s.startCallerRead(s.nodes[1], key, getLocalDescriptor(s.nodes[1], key)).askAllVoters().isRefuted)
		outcome := s.nodes[1].startRead(key)
		s.exchangeProbes(0, 1)
		require.False(t, outcome.isAnswered)
	})
}

// The followers apply a split before the leader does, and the right side takes a write, while the left side keeps its term.
func TestLeaderWithUnappliedSplitSendsNoProbe(t *testing.T) {
	requireScriptPasses(t, 3, 3, func(s *simulation, key keys.RangeKey) {
		s.nodes[1].applyPermits.setLimit(0)
		s.nodes[1].startSplit(key)
		s.runTicks(4*campaignStaggerTicks, 0, 1, 2)
		require.NotEqual(t, s.nodes[1].findReplica(key).rangeID, s.nodes[0].findReplica(key).rangeID)
		s.electLeader(key, 0, 2)
		s.runTicks(silenceTicks/2, 0, 1, 2)
		require.True(t, slices.ContainsFunc([][]int{{0, 2}, {2, 0}}, func(group []int) bool { return s.writeAmong(key, group...).isSuccess() }))
		require.Nil(t, s.startCallerRead(s.nodes[1], key, getLocalDescriptor(s.nodes[1], key)).askAllVoters().result)
		outcome := s.nodes[1].startRead(key)
		s.exchangeProbes(0, 1, 2)
		require.False(t, outcome.isAnswered)
	})
}

func TestLostProbeFallsBackToReadIndex(t *testing.T) {
	requireScriptPasses(t, 3, 3, func(s *simulation, key keys.RangeKey) {
		outcome := s.nodes[1].startRead(key)
		s.deliverAll(1)
		s.inFlight = nil
		later := s.nodes[1].startRead(key)
		s.runTicks(probeTimeoutTicks, 0, 1, 2)
		require.True(t, outcome.isSuccess() && later.isSuccess())
		require.Zero(t, s.nodes[1].requestSize.Load())
	})
}

func TestOnlyReadIndexUsesHeartbeats(t *testing.T) {
	for _, usesReadIndex := range []bool{true, false} {
		requireScriptPasses(t, 3, 3, func(s *simulation, key keys.RangeKey) {
			hasHeartbeat := false
			s.isMessageLost = func(_ int, m message) bool {
				hasHeartbeat = hasHeartbeat || m.GetType() == raftpb.MsgHeartbeat
				return false
			}
			s.nodes[1].usesReadIndex = usesReadIndex
			outcome := s.nodes[1].startRead(key)
			s.deliverAll(0, 1, 2)
			require.True(t, outcome.isSuccess())
			require.Equal(t, usesReadIndex, hasHeartbeat)
		})
	}
}

// The messages of a Ready can leave before the wakeup ends.
func TestStatusDoesNotLagBehindAReady(t *testing.T) {
	requireScriptPasses(t, 3, 3, func(s *simulation, key keys.RangeKey) {
		leader, follower := s.nodes[1].findReplica(key), s.nodes[0].findReplica(key)
		require.True(t, leader.getStatus().canProbe)
		leader.updateUnderMutex(func() {
			require.NoError(t, leader.proposeControl(&pb.RangeControl{Generation: leader.record.Range.Generation}, false, func(error) {}))
			leader.handleReady()
			require.False(t, leader.getStatus().canProbe)
		})
		follower.updateUnderMutex(func() {
			term := follower.log.term + 1
			follower.raiseTerm(term)
			follower.handleReady()
			require.Equal(t, term, follower.getStatus().term)
		})
	})
}

// probeOldLeader lets the other nodes elect a leader and write key, and then reads it on the old one, which only term probes reach.
func (m *modelRun) probeOldLeader(key keys.RangeKey) {
	old := m.findLeader(key)
	if old == nil {
		return
	}
	others := slices.DeleteFunc(m.pathRandom.Perm(len(m.nodes)), func(index int) bool { return index == old.index })
	m.electLeader(key, others[0], others[1:]...)
	m.writeAmong(key, others...)
	old.startRead(key)
	m.countCallerRead(m.startCallerRead(old, key, getLocalDescriptor(old, key)).askAllVoters())
	m.exchangeProbes(m.listAll()...)
}
