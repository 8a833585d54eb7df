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
