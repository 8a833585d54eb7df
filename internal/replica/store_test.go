package replica

import (
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
)

func TestCommandsSurviveFailoverAndRestart(t *testing.T) {
	t.Parallel()
	c, key := startTestCluster(t, 3, 4), makeTestKey(1)
	leader := c.waitForLeader(key)
	length := c.appendToKey(key, []byte("first"))
	leader.crash(0, nil)
	require.Greater(t, c.appendToKey(key, []byte("second")), length)
	leader.start()
	c.waitForConvergence()

	length = c.appendToKey(key, []byte("third"))
	for _, node := range c.nodes {
		node.crash(0, nil)
	}
	for _, node := range c.nodes {
		node.start()
	}
	require.Greater(t, c.appendToKey(key, []byte("fourth")), length)
	c.waitForConvergence()
}

// A store that was down while its range split many times and truncated its log returns through snapshots.
func TestRangesSplitBySizeWhileStoreIsDown(t *testing.T) {
	t.Parallel()
	const maxSize = 1 << 20
	c := startTestCluster(t, 3, 1)
	for _, s := range c.getStores() {
		s.SetRangeMaxSize(maxSize)
	}
	c.waitForConvergence()
	c.nodes[2].stop()
	var group sync.WaitGroup
	for worker := range 16 {
		group.Go(func() {
			for index := range 100 {
				c.appendToKey(makeTestKey(index*16+worker), make([]byte, 8<<10))
			}
		})
	}
	group.Wait()
	c.nodes[2].start()
	waitUntil(t, func() error {
		for _, report := range c.nodes[2].getStore().ListReplicas() {
			records, err := dumpRecords(c.nodes[2].getStore(), getSpan(report.Location.Range))
			require.NoError(t, err)
			if size := len(records) / 2 * (8 << 10); size > maxSize {
				return fmt.Errorf("a range has %d bytes", size)
			}
		}
		return checkConvergence(c.getStores())
	})
	require.GreaterOrEqual(t, len(c.nodes[2].getStore().ListReplicas()), 13)
}

// The range has several snapshot chunks, and its leader is among the replicas that move.
func TestChangeRangeMovesReplicasAndLeadership(t *testing.T) {
	t.Parallel()
	c, key := startTestCluster(t, 5, 1), makeTestKey(0)
	for index := range 20 {
		c.appendToKey(makeTestKey(index), make([]byte, 300<<10))
	}
	oldLeader, stores := c.waitForLeader(key), c.getStores()
	voters := makeVoters(stores[(oldLeader.index+1)%3], stores[3], stores[4])
	location := c.changeRange(key, &pb.ChangeRangeRequest{Voters: voters, TransferToStoreId: stores[4].storeID})
	require.Len(t, location.Range.Replicas, 3)
	require.True(t, isStable(location.Range))
	require.Equal(t, stores[4].storeID, location.LeaderStoreId)
	c.waitForConvergence()
	require.Empty(t, oldLeader.getStore().ListReplicas())

	c.changeRange(key, &pb.ChangeRangeRequest{Voters: makeVoters(oldLeader.getStore())})
	c.appendToKey(key, []byte("sole voter"))
	c.waitForConvergence()
	oldLeader.crash(0, nil)
	oldLeader.start()
	c.appendToKey(key, []byte("after restart"))
}
