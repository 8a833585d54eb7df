package repair_test

import (
	"bytes"
	"os"
	"slices"
	"testing"

	"github.com/rangestore/rangestore/internal/controller/volumeplanner"
	"github.com/stretchr/testify/require"
)

// commitDuringScan starts a planner whose first scan has to wait for the commit of chunk.
func (c *cluster) commitDuringScan(chunk *testChunk) *volumeplanner.Planner {
	c.runningWrites.RLock()
	defer c.runningWrites.RUnlock()
	planner, _ := c.startPlanner(c)
	requireDegraded(c.t, planner)
	c.commitChunk(chunk)
	return planner
}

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

func TestChunkLostBeforeItsCommitIsReportedBeforeTheCommitFloor(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	chunk := c.commitChunkAfterItsLoss()
	planner, _ := c.startPlanner(c)
	c.waitForCause(planner, "referenced")
	c.releaseChunk(chunk)
	c.waitUntilHealthy(planner)
}

func TestTruncatedLastCopyIsReportedOnlyOnceItIsReferenced(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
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
		require.Empty(t, c.repairSlotUntilSuccess(slot, slot).SkippedCause)
	}
	require.False(t, c.hasDamagedMember(0, 1, 2), "an uncommitted torn shard is an interrupted write")

	planner := c.commitDuringScan(chunk)
	c.waitForCause(planner, "referenced")
	c.releaseChunk(chunk)
	c.waitUntilHealthy(planner)
	c.requireComplete(intact...)
}

func TestScanDoesNotReportATruncatedCopyThatIsNeverCommitted(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.openVolume(1, 2)
	intact := c.storeChunks(1, smallSize)
	chunk := c.storePartialChunk(smallSize, 1)
	c.stopNode(1)
	c.truncatePayload(1, chunk)
	c.startNode(1)
	c.restartAllNodes()
	c.sealRecord()
	planner, _ := c.startPlanner(c)
	c.waitUntilHealthy(planner)
	require.False(t, c.hasDamagedMember(0, 1, 2))
	c.requireComplete(intact...)
}

func TestTruncatedCopyIsRebuiltFromTheOthers(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.openVolume(1, 2)
	chunk := c.storeChunks(1, smallSize)[0]
	c.stopNode(0)
	c.truncatePayload(0, chunk)
	c.startNode(0)
	c.sealRecord()
	planner, _ := c.startPlanner(c)
	c.waitUntilHealthy(planner)
	c.requireComplete(chunk)
}

func TestTruncatedCopyIsReportedAfterItsMemberHasMoved(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.openVolume(1, 2)
	intact := c.storeChunks(1, smallSize)
	chunk := c.newChunk(smallSize)
	require.NoError(t, c.writeCopy(0, chunk))
	c.stopNode(0)
	c.truncatePayload(0, chunk)
	c.startNode(0)
	c.sealRecord()
	require.Empty(t, c.repairSlotUntilSuccess(0, 3).SkippedCause)
	require.False(t, c.hasDamagedMember(1, 2, 3), "an uncommitted torn shard is an interrupted write")

	c.commitChunk(chunk)
	planner, _ := c.startPlanner(c)
	c.waitForCause(planner, "referenced")
	c.releaseChunk(chunk)
	c.waitUntilHealthy(planner)
	c.requireComplete(intact...)
}
