package repair_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// takeMaxSeekCount returns the most seeks of any disk since the previous call.
func (c *cluster) takeMaxSeekCount(nodeCount int) (maxCount int64) {
	for _, n := range c.nodes[:nodeCount] {
		maxCount = max(maxCount, n.diskModel.TakeUsage().SeekCount)
	}
	return maxCount
}

func TestComparisonAndSweepTakeNoSeekPerShard(t *testing.T) {
	t.Parallel()
	const chunkCount = 100
	c := newCluster(t, 4)
	c.openVolume(1, 2)
	chunks := c.storeChunks(chunkCount, 320<<10)
	c.sealRecord()
	c.restartAllNodes()
	c.takeMaxSeekCount(3)
	// The monitor and the scrubber's state cost a few seeks at times that the test does not control.
	const maxSeekCount = chunkCount / 4

	c.requireRepair(0, 0)
	require.Less(t, c.takeMaxSeekCount(3), int64(maxSeekCount), "comparison")
	c.advanceUptime(2 * commitFloor)
	require.True(t, c.sweepVolume(0).Volume.IsSwept)
	require.Less(t, c.takeMaxSeekCount(3), int64(maxSeekCount), "sweep")
	c.requireRepair(2, 3)
	require.Less(t, c.takeMaxSeekCount(2), int64(maxSeekCount), "members that a move only lists")
	c.requireComplete(chunks...)
}

// After a restart of all nodes no member is complete, so the comparison asks each one.
func TestComparisonOfEqualMembersReadsNoHeader(t *testing.T) {
	t.Parallel()
	const chunkCount = 1000
	c := newCluster(t, 3)
	c.openVolume(1, 2)
	c.storeChunks(chunkCount, 64<<10)
	c.sealRecord()
	c.restartAllNodes()
	for index, n := range c.nodes {
		require.Equal(t, chunkCount, c.countShards(index))
		n.diskModel.TakeUsage()
	}
	require.True(t, c.requireRepair(0, 0).NeedsScan)
	for _, n := range c.nodes {
		// The header table has 100 bytes per shard. The monitor reads a few blocks at times that the test does not control.
		require.Less(t, n.diskModel.TakeUsage().TransferredBytes, int64(50*chunkCount))
	}
}
