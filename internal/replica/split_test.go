package replica

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
)

func (n *simulatedNode) startSplit(key keys.RangeKey) *changeOutcome {
	return n.startChange(key, &pb.ChangeRangeRequest{SplitKey: key})
}

// Node 2 promises a term for the right side before it applies the split. The split must keep it,
// also across a restart.
func TestSplitKeepsTermPromisedForRightSide(t *testing.T) {
	requireScriptPasses(t, 3, 3, func(s *simulation, key keys.RangeKey) {
		leftID := s.nodes[1].findReplica(key).rangeID
		s.nodes[1].startSplit(key)
		s.deliverAll(0, 1)
		s.inFlight, s.blockedRangeID = nil, leftID
		rightID := s.nodes[1].findReplica(key).rangeID
		s.nodes[0].restartStore()
		s.deliverAll(0, 1, 2)
		require.False(t, s.nodes[0].findReplica(key).recovery.isBlocking, "node 2 answers for the replica that it lacks")
		promisedTerm := s.nodes[0].findReplica(key).recovery.fenceTerm

		s.nodes[2].restartStore()
		s.inFlight, s.blockedRangeID = nil, rightID
		s.runUntil(func() bool { return s.nodes[2].findReplica(key).rangeID == rightID })
		require.GreaterOrEqual(t, s.nodes[2].findReplica(key).log.term, promisedTerm)
		s.blockedRangeID = 0
	})
}

// The range state of an object range holds its version counter and its commit floor. A right side
// that started without them would reuse version IDs, and accept writes whose chunks are deleted.
func TestBothSidesOfSplitKeepRangeState(t *testing.T) {
	requireScriptPasses(t, 3, 3, func(s *simulation, key keys.RangeKey) {
		for range 3 {
			require.True(t, s.writeAmong(key, 1, 0, 2).isSuccess())
		}
		s.nodes[1].startSplit(key)
		s.runTicks(heartbeatTicks, 0, 1, 2)
		s.nodes[2].restartStore()
		for _, node := range s.nodes {
			routes := node.registry.listRoutes()
			require.Len(t, routes, 2)
			for _, entry := range routes {
				require.EqualValues(t, 3, entry.replica.machine.(*appendMachine).commandCount)
			}
		}
	})
}

// A store on which the right side has come and gone must still give the left side the records that a split writes.
func TestSplitWithRemovedRightSideWritesOnlyTheLeftSide(t *testing.T) {
	requireScriptPasses(t, 3, 3, func(s *simulation, key keys.RangeKey) {
		left := keys.Span{Start: keys.SpaceObject.GetSpan().Start, End: key}
		leftKey := keys.AppendRecordKey(nil, keys.ColumnPart, left.Start)
		for _, node := range s.nodes {
			node.findReplica(key).machine.(*appendMachine).onSplit = func(batch *pebble.Batch, splitKey keys.RangeKey) error {
				return errors.Join(batch.Set(leftKey, nil, nil), batch.Set(keys.AppendRecordKey(nil, keys.ColumnPart, splitKey), nil, nil))
			}
		}
		s.nodes[1].startSplit(key)
		s.deliverAll(0, 1)
		late, right := s.nodes[2], s.nodes[1].findReplica(key)
		late.registry.tombstones[right.rangeID] = &pb.TombstoneRecord{ReplicaId: late.findReplica(key).replicaID, Range: right.record.Range}
		s.runUntil(func() bool { return late.findReplica(key) == nil })

		records, err := dumpRecords(late.Store, keys.SpaceObject.GetSpan())
		require.NoError(t, err)
		require.Equal(t, map[string]string{string(leftKey): ""}, records)
		delete(late.registry.tombstones, right.rangeID)
	})
}

// A power loss after a split, which is not synced, leaves both sides or neither.
func TestCrashDuringSplitLeavesWholeRanges(t *testing.T) {
	rangeCounts := map[int]bool{}
	for seed := range uint64(16) {
		requireScriptPasses(t, 3, 3, func(s *simulation, key keys.RangeKey) {
			s.writeAmong(key, 1, 0, 2)
			s.nodes[1].startSplit(key)
			s.deliverOneWay(1, 0)
			s.deliverOneWay(0, 1)
			s.nodes[0].isDiskSlow = seed%2 == 0 // Otherwise the right side's vote syncs the split.
			s.deliverAll(0, 1)
			require.Len(t, s.nodes[0].ListReplicas(), 2)
			s.nodes[0].restartFrom(s.nodes[0].fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(seed, 0))}))
			reports := s.nodes[0].ListReplicas()
			rangeCounts[len(reports)] = true
			require.EqualValues(t, keys.SpaceObject.GetSpan().End, reports[len(reports)-1].Location.Range.EndKey)
		})
	}
	require.Equal(t, map[int]bool{1: true, 2: true}, rangeCounts)
}

// A read is confirmed, and before it runs its key moves to a range that another store leads.
func TestConfirmedReadIsNotServedAcrossSplit(t *testing.T) {
	requireScriptPasses(t, 3, 3, func(s *simulation, key keys.RangeKey) {
		s.nodes[1].areReadersBusy = true
		outcome := s.nodes[1].startRead(key)
		s.deliverAll(0, 1, 2)
		s.nodes[1].startSplit(key)
		s.deliverAll(0, 1, 2)
		s.electLeader(key, 2, 0)
		require.True(t, s.writeAmong(key, 2, 0).isSuccess())

		s.nodes[1].areReadersBusy = false
		s.deliverAll(1)
		require.False(t, outcome.isSuccess(), "the left side's confirmation does not cover the key")
	})
}

// A command is appended behind the split that moves its key. It runs once, on the right side.
func TestCommandBehindSplitMovesToRightSide(t *testing.T) {
	requireScriptPasses(t, 3, 3, func(s *simulation, key keys.RangeKey) {
		s.nodes[1].startSplit(key)
		s.deliverAll(1)
		require.Equal(t, listResult{length: 1}, s.writeAmong(key, 1, 0, 2).listResult)
		require.Len(t, s.nodes[1].ListReplicas(), 2)
	})
}

// The leader is deposed before it applies its split, so no store creates the right side as leader.
func TestRightSideElectsLeaderWhenSplitRacesLeaderChange(t *testing.T) {
	requireScriptPasses(t, 3, 3, func(s *simulation, key keys.RangeKey) {
		s.nodes[1].startSplit(key)
		s.deliverOneWay(1, 0)
		s.inFlight = nil
		s.nodes[1].restartStore()
		s.runTicks(8*campaignStaggerTicks, 0, 1, 2)
		require.Len(t, s.nodes[0].ListReplicas(), 2)
		require.NotNil(t, s.findLeader(key))
	})
}

// A follower that is slow to apply a split gets the right side from that split, not from a snapshot.
func TestLaggingSplitCausesNoSnapshot(t *testing.T) {
	requireScriptPasses(t, 3, 3, func(s *simulation, key keys.RangeKey) {
		s.nodes[2].isDiskSlow = true
		s.nodes[1].startSplit(key)
		for range 4 * heartbeatTicks {
			require.True(t, s.writeAmong(key, 1, 0, 2).isSuccess())
			s.runTicks(1, 0, 1, 2)
		}
		require.Len(t, s.nodes[2].ListReplicas(), 1)
		s.checkLiveness(key)
		require.Zero(t, s.snapshotChunkCount)
	})
}

// Only nodes 0 and 1 have the right side when node 0 dies. Node 2 must get it without a leader.
func TestCandidateSendsSnapshotToVoterWithoutReplica(t *testing.T) {
	requireScriptPasses(t, 3, 3, func(s *simulation, key keys.RangeKey) {
		s.nodes[1].startSplit(key)
		s.runTicks(2*silenceTicks, 0, 1)
		s.writeAmong(keys.SpaceObject.GetSpan().Start, 1, 0)
		s.nodes[1].forceTruncation(keys.SpaceObject.GetSpan().Start)
		s.nodes[1].startChange(key, &pb.ChangeRangeRequest{TransferToStoreId: s.nodes[0].storeID})
		s.deliverAll(0, 1)
		require.True(t, s.nodes[0].isLeaderOf(key))
		s.inFlight = nil
		s.runTicks(100, 1, 2)
		require.True(t, s.writeAmong(key, 1, 2).isSuccess() || s.writeAmong(key, 2, 1).isSuccess())
	})
}

// One key cannot split. Its range is measured only each time it doubles, and other keys still split off.
func TestHugeKeyIsMeasuredLogarithmically(t *testing.T) {
	requireScriptPasses(t, 3, 3, func(s *simulation, key keys.RangeKey) {
		const maxSize = 16 << 10
		leader, measurementCount := s.nodes[1], 0
		leader.SetRangeMaxSize(maxSize)
		leader.measurementQueue.handle = func(job measurementJob) {
			measurementCount++
			leader.runMeasurement(job)
		}
		writeKilobyte := func(key keys.RangeKey) {
			leader.Propose(key, make([]byte, 1<<10), func(_ []byte, err error) { require.NoError(t, err) })
			s.deliverAll(0, 1, 2)
		}
		for range 16 * 32 {
			writeKilobyte(key)
		}
		require.Len(t, leader.ListReplicas(), 1)
		require.LessOrEqual(t, measurementCount, 6)

		for index := range 16 * 48 {
			writeKilobyte(makeTestKey(1 + index))
		}
		require.Greater(t, len(leader.ListReplicas()), 16)
		require.NotSame(t, leader.findReplica(key), leader.findReplica(makeTestKey(64)))
	})
}

func TestLoadSplitNeedsStableBalancedKey(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for name, testCase := range map[string]struct {
		rate        int
		chooseKey   func(sequence int) int
		shouldSplit bool
	}{
		"uniform":       {2 * loadSplitRate, func(int) int { return random.IntN(1000) }, true},
		"two keys":      {2 * loadSplitRate, func(sequence int) int { return 499 + sequence%2 }, true},
		"low rate":      {loadSplitRate / 2, func(int) int { return random.IntN(1000) }, false},
		"one key":       {4 * loadSplitRate, func(int) int { return 7 }, false},
		"dominant key":  {4 * loadSplitRate, func(int) int { return 500 + random.IntN(20)/19*(random.IntN(1000)-500) }, false},
		"ascending key": {4 * loadSplitRate, func(sequence int) int { return sequence }, false},
	} {
		var load loadState
		for sequence := range 10 * testCase.rate {
			load.advanceWindow(1 + uint64(sequence)*ticksPerSecond/uint64(testCase.rate))
			load.recordKey(makeTestKey(testCase.chooseKey(sequence)))
		}
		require.Equal(t, testCase.shouldSplit, load.splitKey != nil, name)
		if testCase.shouldSplit {
			require.True(t, bytes.Compare(makeTestKey(250), load.splitKey) < 0 && bytes.Compare(load.splitKey, makeTestKey(750)) < 0, name)
		}
	}
}

func TestLoadSplitNeedsSustainedLoad(t *testing.T) {
	for name, testCase := range map[string]struct {
		rate, busyTicks, idleTicks uint64
		shouldSplit                bool
	}{
		"bursts of 1 s":      {20 * loadSplitRate, ticksPerSecond, 2 * ticksPerSecond, false},
		"3 s at twice":       {2 * loadSplitRate, 3 * ticksPerSecond, 60 * ticksPerSecond, true},
		"5 s slightly above": {loadSplitRate * 6 / 5, 5 * ticksPerSecond, 5 * ticksPerSecond, false},
		"always above":       {loadSplitRate * 6 / 5, 1, 0, true},
	} {
		var load loadState
		random := rand.New(rand.NewPCG(1, 0))
		for tick := range 30 * ticksPerSecond {
			if tick%(testCase.busyTicks+testCase.idleTicks) >= testCase.busyTicks {
				continue
			}
			load.advanceWindow(1 + tick)
			for range testCase.rate / ticksPerSecond {
				load.recordKey(makeTestKey(random.IntN(1000)))
			}
		}
		require.Equal(t, testCase.shouldSplit, load.splitKey != nil, name)
	}
}

func TestHotRangeSplitsByLoad(t *testing.T) {
	requireScriptPasses(t, 3, 3, func(s *simulation, _ keys.RangeKey) {
		for range 5 * ticksPerSecond {
			for range 3 * loadSplitRate * readsPerCommand / 2 / ticksPerSecond {
				s.nodes[1].startRead(makeTestKey(s.random.IntN(1000)))
			}
			s.runTicks(1, 0, 1, 2)
		}
		require.Len(t, s.nodes[0].ListReplicas(), 2)
	})
}
