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
