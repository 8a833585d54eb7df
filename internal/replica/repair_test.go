package replica

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rangestore/rangestore/internal/crashfs"
	"github.com/rangestore/rangestore/internal/keys"
)

// damageReplica blocks the replica on node 0, or invalidates it and deletes its records.
func (m *modelRun) damageReplica(key keys.RangeKey) {
	r := m.nodes[0].findReplica(key)
	if r == nil {
		return
	}
	r.updateUnderMutex(func() {
		if !r.applied.IsDamaged && m.random.IntN(2) == 0 {
			requireNoError(r.markDamaged(r.applied.CloneVT()))
			return
		}
		r.invalidateRecords()
		for _, bound := range getColumnBounds(r.span) {
			requireNoError(r.store.db.DeleteRange(bound.Start, bound.End, pebble.NoSync))
		}
	})
}

// Node 0 is damaged again and again, during elections, splits, moves and crashes. Each schedule must be
// safe throughout, and end with equal replicas.
func TestModelCheckWithDamagedReplicas(t *testing.T) {
	for offset := range *scheduleCount / 2 {
		seed := *firstSeed + offset
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			runDamageSchedule(t, seed, (*modelRun).damageReplica)
		})
	}
}

func runDamageSchedule(t *testing.T, seed uint64, causeDamage func(*modelRun, keys.RangeKey)) {
	m := &modelRun{simulation: newSimulation(seed, 4), voterCount: 3, victims: []int{0}, hasFixedVictim: true, coverage: &modelCoverage{}}
	m.images, m.keys = make([][]*crashfs.FS, len(m.nodes)), []keys.RangeKey{makeTestKey(0), makeTestKey(1), makeTestKey(2)}
	startDamage := func(_ *simulatedNode, key keys.RangeKey) { causeDamage(m, key) }
	events := []func(*simulatedNode, keys.RangeKey){
		m.writeKey, m.writeKey, m.writeKey, m.readKey, startDamage, startDamage, m.startRandomCampaign, m.crashNodes,
		m.advanceTicks, m.advanceTicks, m.dropOrDuplicateBatches, m.splitRange, m.changeVoters, m.transferLeadership,
		(*simulatedNode).forceTruncation,
	}
	require.Nil(t, m.runScript(func() {
		m.bootstrapRanges(m.voterCount, 1)
		for range 80 {
			m.runPhase(events[m.random.IntN(len(events))])
		}
		m.checkLiveness(m.keys...)
	}))
}

// Node 0 has every truncated entry, and answers a delayed append of the leader's previous term.
func TestDamagedLeaderIgnoresAResponseToItsPreviousTerm(t *testing.T) {
	requireScriptPasses(t, 3, 3, func(s *simulation, key keys.RangeKey) {
		require.True(t, s.writeAmong(key, 1, 0).isSuccess())
		s.nodes[1].forceTruncation(key)
		s.nodes[1].startWrite(key)
		s.deliverAll(1)
		leader, follower := s.nodes[1].findReplica(key), s.nodes[0].findReplica(key)
		leader.updateUnderMutex(leader.invalidateRecords)
		leader.updateUnderMutex(func() { leader.raiseTerm(leader.log.term + 1) })
		s.deliverAll(1)
		s.inFlight = nil
		s.isMessageLost = func(_ int, m message) bool { return m.GetType() == raftpb.MsgApp }
		s.electLeader(key, 1, 0)
		require.True(t, leader.isLeader())
		delayed := newRaftMessage(raftpb.MsgApp, leader.replicaID, follower.replicaID, leader.log.term-1)
		follower.updateUnderMutex(func() { follower.stepRaft(delayed) })
		s.deliverAll(0, 1)
	})
}

// The snapshot has several chunks, so it is ingested, and writes continue while it is sent. This needs real time:
// in simulated time, no write would start while the snapshot uses the CPU.
func TestLargeReplicaIsRepairedUnderLoad(t *testing.T) {
	t.Parallel()
	c, key := &damageCluster{testCluster: newLoopbackCluster(t, 3, newMemoryFS), t: t}, makeTestKey(0)
	c.bootstrapRanges(1, 100)
	for index := range 20 {
		c.appendToKey(makeTestKey(index), make([]byte, 300<<10))
	}
	node := c.waitForLeader(key)
	r := node.getStore().registry.findByKey(key)
	r.updateUnderMutex(r.invalidateRecords)
	waitUntil(t, func() error {
		if c.appendToKey(key, nil); node.getStore().DescribeIntegrity().RepairCount == 0 {
			return fmt.Errorf("store %d has repaired no replica", node.index)
		}
		return nil
	})
	c.waitForConvergence()
	node.crashStore(0, nil)
	node.startStore()
	c.waitForConvergence()
}
