package repair_test

import (
	"bytes"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const shortMissingShardInterval = 10 * time.Millisecond

// truncatePayload cuts the member file of the stopped node at index inside its copy of chunk.
func (c *cluster) truncatePayload(index int, chunk *testChunk) {
	content, err := os.ReadFile(c.getMemberPath(index))
	require.NoError(c.t, err)
	offset := bytes.Index(content, chunk.content)
	require.Positive(c.t, offset)
	require.NoError(c.t, os.Truncate(c.getMemberPath(index), int64(offset+len(chunk.content)/2)))
}

func (c *cluster) hasDamagedMember(indexes ...int) bool {
	return slices.ContainsFunc(indexes, func(index int) bool {
		info, err := c.getMemberInfo(index)
		require.NoError(c.t, err)
		return info.IsDamaged
	})
}

// waitForQueries returns after the owner ranges have answered count further queries.
func (c *cluster) waitForQueries(count int) {
	c.runLocked(func() { count += c.queryCount })
	c.waitUntil("the workers query the owner ranges", func() (isReached bool) {
		c.runLocked(func() { isReached = c.queryCount >= count })
		return isReached
	})
}

func TestChunkLostBeforeItsCommitIsReportedBeforeTheCommitFloor(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.missingShardInterval = shortMissingShardInterval
	chunk := c.commitChunkAfterItsLoss()
	for _, index := range []int{1, 2, 3} {
		c.waitUntil("the member reports the chunk", func() bool { return c.hasDamagedMember(index) })
	}
	planner, _ := c.startPlanner(c)
	c.waitForCause(planner, "is referenced")
	c.releaseChunk(chunk)
	c.waitUntilHealthy(planner)
}

func TestTruncatedLastCopyIsReportedOnlyOnceItIsReferenced(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.missingShardInterval = shortMissingShardInterval
	c.openVolume(1, 2)
	intact := c.storeChunks(1, smallSize)
	chunk := c.storePartialChunk(smallSize, 0, 1, 2)
	c.stopNode(0)
	c.truncatePayload(0, chunk)
	c.startNode(0)
	c.restartNode(1, "")
	c.restartNode(2, "")
	c.sealRecord()
	for _, slot := range []int{0, 1, 2} {
		c.repairSlotUntilSuccess(slot, slot)
	}
	c.waitForQueries(3)
	require.False(t, c.hasDamagedMember(0, 1, 2), "an uncommitted torn shard is an interrupted write")

	c.commitChunk(chunk)
	c.waitUntil("the truncated member reports the chunk", func() bool { return c.hasDamagedMember(0) })
	planner, _ := c.startPlanner(c)
	c.waitForCause(planner, "is referenced")
	c.releaseChunk(chunk)
	c.waitUntilHealthy(planner)
	c.requireComplete(intact...)
}

func TestReportedTruncatedCopyIsRebuiltFromTheOthers(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.missingShardInterval = shortMissingShardInterval
	c.openVolume(1, 2)
	chunk := c.storeChunks(1, smallSize)[0]
	c.stopNode(0)
	c.truncatePayload(0, chunk)
	c.startNode(0)
	c.sealRecord()
	c.waitUntil("the truncated member reports the chunk", func() bool { return c.hasDamagedMember(0) })
	planner, _ := c.startPlanner(c)
	c.waitUntilHealthy(planner)
	c.requireComplete(chunk)
}

func TestTruncatedCopyIsReportedAfterItsMemberHasMoved(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.missingShardInterval = shortMissingShardInterval
	c.openVolume(1, 2)
	intact := c.storeChunks(1, smallSize)
	chunk := c.newChunk(smallSize)
	require.NoError(t, c.writeCopy(0, chunk))
	c.stopNode(0)
	c.truncatePayload(0, chunk)
	c.startNode(0)
	c.sealRecord()
	c.repairSlotUntilSuccess(0, 3)
	c.waitForQueries(3)
	require.False(t, c.hasDamagedMember(1, 2, 3), "an uncommitted torn shard is an interrupted write")

	c.commitChunk(chunk)
	for _, index := range []int{1, 2, 3} {
		c.waitUntil("the recorded member reports the chunk", func() bool { return c.hasDamagedMember(index) })
	}
	planner, _ := c.startPlanner(c)
	c.waitForCause(planner, "is referenced")
	c.releaseChunk(chunk)
	c.waitUntilHealthy(planner)
	c.requireComplete(intact...)
}
