package repair_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// Slot 2 is complete, and slot 0 is an undamaged old image. The second shard of a chunk is in the target's unreadable file.
func TestRepairKeepsTheTargetsUnreadableMemberUntilEnoughMembersAreComplete(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.openVolume(2, 1)
	chunks := c.storeChunks(3, codedSize)
	c.requireRepair(0, 3)
	c.deleteShard(3, chunks[0])
	c.restartNode(3, c.nodes[3].directory)
	c.restartNode(1, "")
	c.restartUnreadable(0)
	c.waitUntil("the repair reaches the members", func() bool {
		_, err := c.repairSlot(1, 0)
		require.Error(t, err)
		return strings.Contains(err.Error(), "has unreadable records")
	})

	c.endReadErrors()
	require.Empty(t, c.repairSlotUntilSuccess(1, 0).SkippedCause)
	c.requireComplete(chunks...)
}

// Slot 0 is unreachable, and of the other members only slot 2 has a shard of the quarantined chunk.
func TestRepairKeepsTheTargetsMemberWhileAQuarantinedChunkNeedsIt(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	c.openVolume(2, 2)
	chunks := c.storeChunks(2, codedSize)
	c.requireRepair(0, 4)
	for _, index := range []int{1, 3, 4} {
		c.deleteShard(index, chunks[0])
		c.restartNode(index, c.nodes[index].directory)
	}
	c.setChunkState(chunks[0], pb.ChunkState_CHUNK_STATE_QUARANTINED)
	c.setUnreachable(4)
	c.waitUntil("the repair reaches the members", func() bool {
		_, err := c.repairSlot(1, 0)
		require.Error(t, err)
		return object.GetCode(err) == object.ShardDamaged
	})
	require.Equal(t, len(chunks), c.countShards(0))

	c.setUnreachable()
	require.Empty(t, c.repairSlotUntilSuccess(1, 0).SkippedCause)
	c.requireComplete(chunks...)
}
