package repair_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/knownissue"
	"github.com/rangestore/rangestore/internal/pb"
)

// TestKnownIssueReclaimedPartStaysQuarantined obtains this chunk state from a recovered range.
func TestKnownIssueStaleMemberRestoresDeletedQuarantinedParts(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.openVolume(1, 2)
	chunk := c.storeChunks(1, smallSize)[0]
	c.setUnreachable(2)
	c.requireRepair(2, 3)
	c.requireUnchecked()
	c.setChunkState(chunk, pb.ChunkState_CHUNK_STATE_QUARANTINED)
	memberIndexes := []int{0, 1, 3}
	for _, index := range memberIndexes {
		c.deleteShard(index, chunk)
		require.Zero(t, c.countShards(index))
	}
	c.setUnreachable()
	c.waitUntil("the stale member is dropped", func() bool { return c.dropStaleMember(2) == nil })
	shardCount := 0
	for _, index := range memberIndexes {
		shardCount += c.countShards(index)
	}
	knownissue.RequireSymptom(t, shardCount == len(memberIndexes), "the drop of a stale member copies a deleted chunk to every member")
}
