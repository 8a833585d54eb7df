package repair_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/knownissue"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/storage/repair"
)

// The subtest at the latest cluster version is the control.
func TestKnownIssueInterruptedWriteStallsRepairBeforeFinalization(t *testing.T) {
	t.Parallel()
	runBeforeAndAfterFinalization(t, 8, func(t *testing.T, c *cluster) {
		const deadSlot, targetIndex = 6, 7
		c.openVolume(4, 3)
		c.storePartialChunk(codedSize, 0, 1, 2)
		request := &pb.RepairMemberRequest{Target: c.getMemberID(targetIndex), Slot: deadSlot, CompleteBootIds: make([]uint64, len(c.nodes))}
		for slot := range deadSlot { // After a rolling upgrade, the members are complete only by a comparison.
			c.restartNode(slot, c.nodes[slot].directory)
			request.CompleteBootIds[slot] = c.nodes[slot].bootID
		}
		c.setUnreachable(deadSlot)
		var result *pb.VolumeTaskResult
		c.waitUntil("a repair reaches the members", func() bool {
			request.Generation = c.getRecord().Generation
			result, _ = repair.RepairMember.Call(t.Context(), c.client, c.nodes[targetIndex].address, request)
			return result != nil
		})
		if !c.isThirdVersion.Load() {
			require.Empty(t, result.SkippedCause)
			return
		}
		isDegraded := strings.Contains(result.SkippedCause, "has 3 of 4 required shards and may still be committed")
		knownissue.RequireSymptom(t, isDegraded, "a chunk that 3 complete members lack keeps the volume degraded")
	})
}

func TestKnownIssueStaleMemberRestoresDeletedParts(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.openVolume(1, 2)
	chunk := c.storeChunks(1, smallSize)[0]
	c.setUnreachable(2)
	c.requireRepair(2, 3)
	c.requireUnchecked()
	// A deleted part has no fence, so its chunk is undecided until the commit floor.
	c.runLocked(func() { delete(c.referenced, object.WriteID(chunk.reference.WriteId)) })
	memberIndexes := []int{0, 1, 3}
	for _, index := range memberIndexes {
		c.deleteShard(index, chunk)
		require.Zero(t, c.countShards(index))
		c.restartNode(index, c.nodes[index].directory)
	}
	c.setUnreachable()
	c.waitUntil("the stale member is dropped", func() bool { return c.dropStaleMember(2) == nil })
	shardCount := 0
	for _, index := range memberIndexes {
		shardCount += c.countShards(index)
	}
	knownissue.RequireSymptom(t, shardCount == len(memberIndexes), "the drop of a stale member copies a deleted chunk to every member")
}
