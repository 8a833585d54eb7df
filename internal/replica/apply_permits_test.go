package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
)

func (r *replica) getApplyLag() int { return int(r.log.commit - r.applied.Index) }

func TestFollowerOfAPacedStoreAppliesSeveralEntriesAtOnce(t *testing.T) {
	requireScriptPasses(t, 3, 3, func(s *simulation, key keys.RangeKey) {
		follower := s.nodes[2].findReplica(key)
		s.runTicks(heartbeatTicks, 0, 1, 2)
		s.nodes[2].rounds.duration.Store(int64(maxRoundDuration))
		// An entry carries the commit index of its predecessor.
		for expectedLag := range maxDeferredEntryCount {
			require.True(t, s.writeAmong(key, 1, 0, 2).isSuccess())
			require.Equal(t, expectedLag, follower.getApplyLag())
			require.Zero(t, s.nodes[0].findReplica(key).getApplyLag(), "a store that is not paced applies at once")
		}
		s.writeAmong(key, 1, 0, 2)
		require.Zero(t, follower.getApplyLag())

		s.writeAmong(key, 1, 0, 2)
		require.Equal(t, 1, follower.getApplyLag())
		appliedIndex := follower.applied.Index
		s.runTicks(1, 2)
		require.Equal(t, appliedIndex+1, follower.applied.Index, "a tick ends the deferral")

		startProposal(s.nodes[1].Store, key, make([]byte, maxAppliedSizePerWakeup), func(listResult) {})
		s.deliverAll(0, 1, 2)
		s.writeAmong(key, 1, 0, 2)
		require.Zero(t, follower.getApplyLag(), "a large entry is not deferred")
	})
}
