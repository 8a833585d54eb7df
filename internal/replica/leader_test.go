package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
)

// Node 3 returns with an image from before its replica. The leader's first heartbeats of that boot are lost.
func TestRestoredStoreLagsUntilItsMissingReplicaIsRefilled(t *testing.T) {
	requireScriptPasses(t, 3, 4, func(s *simulation, key keys.RangeKey) {
		image, leader := s.nodes[3].takeImage(), s.startMove(key)
		s.runTicks(2*leaderTimeoutTicks, s.listAll()...)
		require.True(t, leader.isQuiescent)
		s.nodes[3].restartFrom(image)
		s.blockedRangeID = leader.rangeID
		s.runTicks(2*quiesceTicks+1, s.listAll()...)
		require.Equal(t, []uint64{s.nodes[3].storeID}, leader.getStatus().laggingStoreIDs)
		s.blockedRangeID = 0
		s.runTicks(2*leaderTimeoutTicks, s.listAll()...)
		require.NoError(t, checkConvergence(s.getStores()))
		require.Empty(t, s.findLeader(key).findReplica(key).getStatus().laggingStoreIDs)
	})
}

func TestFollowerThatStaysOneEntryBehindIsLagging(t *testing.T) {
	requireScriptPasses(t, 3, 3, func(s *simulation, key keys.RangeKey) {
		leader := s.nodes[1].findReplica(key)
		s.nodes[2].isDiskSlow = true
		require.True(t, s.writeAmong(key, 1, 0, 2).isSuccess())
		s.runTicks(maxStalledTicks/2, s.listAll()...)
		require.Empty(t, leader.getStatus().laggingStoreIDs)
		s.runTicks(maxStalledTicks, s.listAll()...)
		require.Equal(t, []uint64{s.nodes[2].storeID}, leader.getStatus().laggingStoreIDs)
		s.nodes[2].isDiskSlow = false
		s.runTicks(1, s.listAll()...)
		require.Empty(t, leader.getStatus().laggingStoreIDs)
	})
}
