package replica

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
)

// A read waits for the entries in flight, so a burst of small commands must not become one entry.
func TestBurstIsDividedIntoBoundedEntries(t *testing.T) {
	runInSimulatedTime(t, func(t *testing.T) {
		const commandCount = 20 * maxEntryCommandCount
		c, key := startTestCluster(t, 1, 1), makeTestKey(1)
		c.appendToKey(key, []byte("first"))
		s := c.waitForLeader(key).getStore()
		r := s.registry.findByKey(key)
		var answers sync.WaitGroup
		var failureCount atomic.Int64
		answers.Add(commandCount)
		r.mutex.Lock()
		firstIndex := r.applied.Index
		for range commandCount {
			s.Propose(key, []byte("x"), func(_ []byte, err error) {
				if err != nil {
					failureCount.Add(1)
				}
				answers.Done()
			})
		}
		r.mutex.Unlock()
		answers.Wait()
		require.Zero(t, failureCount.Load())
		r.mutex.Lock()
		defer r.mutex.Unlock()
		require.GreaterOrEqual(t, r.applied.Index-firstIndex, uint64(commandCount/maxEntryCommandCount))
	})
}

func TestBurstWaitsOnlyWhileQuorumLagsInApply(t *testing.T) {
	for laggingCount, expectedEntryCount := range map[int]uint64{1: 1, 2: 0} {
		requireScriptPasses(t, 3, 3, func(s *simulation, key keys.RangeKey) {
			for range 2 * maxApplyLag {
				require.True(t, s.writeAmong(key, 1, 0, 2).isSuccess())
			}
			r := s.nodes[1].findReplica(key)
			followers := slices.DeleteFunc(slices.Clone(r.members), func(m *raftMember) bool { return m.peer == nil })
			for _, m := range followers[:laggingCount] {
				m.applied = 1
			}
			lastIndex := r.log.last.index
			for range maxEntryCommandCount - 1 {
				s.nodes[1].startWrite(key)
			}
			outcome := s.writeAmong(key, 1, 0, 2)
			require.Equal(t, lastIndex+expectedEntryCount, r.log.last.index)
			s.checkLiveness(key)
			require.True(t, outcome.isSuccess())
		})
	}
}

// A follower that cannot keep up stalls the range as soon as the majority needs it. At a round trip of
// 50 ms, 2 MB is 40 MB/s, which is more than a range applies.
func TestDistantFollowerIsSentMegabytesPerRoundTrip(t *testing.T) {
	requireScriptPasses(t, 3, 3, func(s *simulation, key keys.RangeKey) {
		require.True(t, s.writeAmong(key, 1, 0, 2).isSuccess())
		for range 125 {
			startProposal(s.nodes[1].Store, key, make([]byte, 16_000), func(result listResult) { require.NoError(t, result.err) })
			s.deliverAll(0, 1)
		}
		s.deliverOneWay(1, 2)
		require.Equal(t, s.nodes[1].findReplica(key).log.last, s.nodes[2].findReplica(key).log.last)
	})
}
