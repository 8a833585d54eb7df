package repair_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

func TestStaleMemberRestoresNoDeletedQuarantinedParts(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.openVolume(1, 2)
	chunk := c.storeChunks(1, smallSize)[0]
	c.setUnreachable(2)
	c.requireRepair(2, 3)
	c.setChunkState(chunk, pb.ChunkState_CHUNK_STATE_QUARANTINED)
	memberIndexes := []int{0, 1, 3}
	for _, index := range memberIndexes {
		c.deleteShard(index, chunk)
		require.Zero(t, c.countShards(index))
	}
	c.setUnreachable()
	c.waitUntil("the stale member is dropped", func() bool { return c.dropStaleMember(2) == nil })
	for _, index := range memberIndexes {
		require.Zero(t, c.countShards(index))
	}
}

// No part record references a quarantined chunk, so the scan verifies the old images without it.
func TestQuarantinedChunkOfAFormerMemberIsCopiedBeforeItsRelease(t *testing.T) {
	t.Parallel()
	view, chunks := startWithOldMajority(t)
	view.runLocked(func() { view.isQuarantining = true })
	view.releaseChunk(chunks[len(chunks)-1])
	planner, _ := view.startPlanner(view)
	view.waitUntilReplaced(planner)
	view.waitUntilHealthy(planner)

	view.reconnectNode()
	view.waitUntil("the former member is dropped", func() bool {
		_, err := view.getMemberInfo(absentIndex)
		return errors.Is(err, object.NoSuchMember)
	})
	view.requireComplete(chunks...)
}

// Read errors hide the only copy of a quarantined chunk, and a scan finds every referenced chunk without it.
func TestKnownIssueUnreadableQuarantinedChunkIsDiscarded(t *testing.T) {
	t.Parallel()
	c, chunks := startWithFooterOnFirstNode(t)
	c.releaseChunk(chunks[1])
	c.setChunkState(chunks[1], pb.ChunkState_CHUNK_STATE_QUARANTINED)
	c.deleteShard(1, chunks[1])
	c.deleteShard(2, chunks[1])
	c.nodes[0].fileSystem.unreadableBytes.Store(&chunks[1].reference.WriteId)
	c.restartAllNodes()
	planner, stop := c.startPlanner(c)
	c.waitUntilHealthy(planner)
	stop()

	c.nodes[0].fileSystem.unreadableBytes.Store(nil)
	for index := range c.nodes {
		c.repairSlotUntilSuccess(index, index)
		require.Equal(t, 2, c.countShards(index))
	}
	c.requireComplete(chunks[0], chunks[2])
}
