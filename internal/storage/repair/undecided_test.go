package repair_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/knownissue"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/storage/repair"
)

// runBeforeAndAfterFinalization runs test on nodeCount nodes at cluster version 3, and at the latest one.
func runBeforeAndAfterFinalization(t *testing.T, nodeCount int, test func(*testing.T, *cluster)) {
	for _, isThirdVersion := range []bool{true, false} {
		t.Run(fmt.Sprint("isThirdVersion=", isThirdVersion), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, nodeCount)
			c.isThirdVersion.Store(isThirdVersion)
			test(t, c)
		})
	}
}

// compareSlot repairs slot in place for a planner that takes completeSlots for complete.
func (c *cluster) compareSlot(slot int, completeSlots ...int) (result *pb.VolumeTaskResult) {
	request := &pb.RepairMemberRequest{Target: c.getMemberID(slot), Slot: uint32(slot), CompleteBootIds: make([]uint64, len(c.nodes))}
	for _, completeSlot := range completeSlots {
		request.CompleteBootIds[completeSlot] = c.nodes[completeSlot].bootID
	}
	c.waitUntil("a repair reaches the members", func() bool {
		request.Generation = c.getRecord().Generation
		result, _ = repair.RepairMember.Call(c.t.Context(), c.client, c.nodes[slot].address, request)
		return result != nil
	})
	return result
}

// storeChunkAndFailLastDisk writes an uncommitted chunk. Then the first two members become old images, and the disk of
// the last one fails. It returns the image of that disk.
func (c *cluster) storeChunkAndFailLastDisk(size int) (*testChunk, string) {
	firstImage, secondImage := c.saveImage(0), c.saveImage(1)
	chunk, lastSlot := c.newChunk(size), len(c.getRecord().Members)-1
	require.NoError(c.t, c.writeChunk(c.t.Context(), chunk))
	currentImage := c.saveImage(lastSlot)
	c.restartNode(lastSlot, "")
	c.restartNode(0, firstImage)
	c.restartNode(1, secondImage)
	return chunk, currentImage
}

// The drop follows the finalization, so the cluster version does not show that the record omits the failed disk.
func TestReplacedDiskRestoresTheLastCopyOfAnUncommittedChunk(t *testing.T) {
	t.Parallel()
	runBeforeAndAfterFinalization(t, 4, func(t *testing.T, c *cluster) {
		c.openVolume(1, 2)
		chunk, image := c.storeChunkAndFailLastDisk(smallSize)
		c.requireRepair(2, 3)
		c.isThirdVersion.Store(false)
		c.restartNode(2, image)
		require.NoError(t, c.dropStaleMember(2))
		c.commitChunk(chunk)
		c.requireComplete(chunk)
	})
}

func TestRepairTargetRestoresAnUncommittedChunkOfItsFormerSlot(t *testing.T) {
	t.Parallel()
	runBeforeAndAfterFinalization(t, 6, func(t *testing.T, c *cluster) {
		c.openVolume(2, 2)
		chunk, lastImage := c.storeChunkAndFailLastDisk(codedSize)
		thirdImage := c.saveImage(2)
		c.restartNode(2, "")
		c.requireRepair(2, 4)
		c.requireRepair(3, 5)
		c.restartNode(2, thirdImage)
		c.restartNode(3, lastImage)
		c.requireRepair(0, 3)
		require.NoError(t, c.dropStaleMember(2))
		c.commitChunk(chunk)
		c.requireComplete(chunk)
	})
}

func TestDiskThatReturnsInPlaceRestoresAnUncommittedChunk(t *testing.T) {
	t.Parallel()
	runBeforeAndAfterFinalization(t, 3, func(t *testing.T, c *cluster) {
		c.openVolume(1, 2)
		chunk, image := c.storeChunkAndFailLastDisk(smallSize)
		require.EqualValues(t, 0b11, c.compareSlot(0).CompleteSlots)
		c.restartNode(2, image)
		require.EqualValues(t, 0b11, c.compareSlot(2, 0, 1).IncompleteSlots)
		planner, _ := c.startPlanner(c)
		c.waitUntilHealthy(planner)
		c.commitChunk(chunk)
		c.requireComplete(chunk)
	})
}

func TestUncommittedChunkOfAReturnedDiskIsNeededWhileAnotherHolderIsUnreachable(t *testing.T) {
	t.Parallel()
	runBeforeAndAfterFinalization(t, 4, func(t *testing.T, c *cluster) {
		c.openVolume(2, 2)
		_, image := c.storeChunkAndFailLastDisk(codedSize)
		require.Empty(t, c.compareSlot(0).SkippedCause)
		c.restartNode(3, image)
		c.setUnreachable(2)
		require.EqualValues(t, 0b11, c.compareSlot(3, 0, 1, 2).IncompleteSlots)
		require.Contains(t, c.compareSlot(1, 0, 2).SkippedCause, "may still be committed")
	})
}

// The members that lack the chunk would withdraw each other's comparisons until the commit floor.
func TestInterruptedWriteWithTooFewShardsWithdrawsNoComparison(t *testing.T) {
	t.Parallel()
	runBeforeAndAfterFinalization(t, 4, func(t *testing.T, c *cluster) {
		c.openVolume(2, 2)
		chunk, image := c.storeChunkAndFailLastDisk(codedSize)
		c.deleteShard(2, chunk)
		c.restartNode(2, c.nodes[2].directory)
		c.compareSlot(0)
		c.restartNode(3, image)
		result := c.compareSlot(3, 0, 1, 2)
		require.Zero(t, result.IncompleteSlots)
		require.Empty(t, result.SkippedCause)
	})
}

func TestDiskThatReturnsAfterFinalizationRestoresAnUncommittedChunk(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.isThirdVersion.Store(true)
	c.openVolume(1, 2)
	chunk, image := c.storeChunkAndFailLastDisk(smallSize)
	require.EqualValues(t, 0b11, c.compareSlot(0).CompleteSlots)
	c.isThirdVersion.Store(false)
	c.restartNode(2, image)
	require.EqualValues(t, 0b11, c.compareSlot(2, 0, 1).IncompleteSlots)
	planner, _ := c.startPlanner(c)
	c.waitUntilHealthy(planner)
	c.commitChunk(chunk)
	c.requireComplete(chunk)
}

func TestMissedDeletionOfAnOldChunkWithdrawsNoComparisonAfterFinalization(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.isThirdVersion.Store(true)
	c.openVolume(1, 2)
	chunk := c.newChunk(smallSize)
	require.NoError(t, c.writeChunk(t.Context(), chunk))
	c.isThirdVersion.Store(false)
	c.advanceUptime(2 * commitFloor)
	c.setChunkState(chunk, pb.ChunkState_CHUNK_STATE_UNDECIDED) // A garbage record owns it.
	for slot := range 2 {
		c.deleteShard(slot, chunk)
		c.restartNode(slot, c.nodes[slot].directory)
	}
	require.Zero(t, c.compareSlot(2, 0, 1).IncompleteSlots)
}

func TestNodeWithAStaleClusterVersionRecordsUncomparedDisks(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.openVolume(1, 2)
	c.isThirdVersion.Store(true)
	diskID := c.nodes[2].diskID
	c.storeChunkAndFailLastDisk(smallSize)
	c.compareSlot(0)
	require.Equal(t, []uint64{diskID}, c.getRecord().UncomparedDiskIds)
}

// compareWithAllMembers repairs slot in place until every member has answered.
func (c *cluster) compareWithAllMembers(slot int) {
	c.waitUntil("all members answer a comparison", func() bool {
		c.compareSlot(slot)
		page, _ := rpc.ListShards.Call(c.t.Context(), c.client, c.nodes[slot].address, &pb.ListShardsRequest{Member: c.getMemberID(slot)})
		return page.GetHasFullComparison()
	})
}

func TestKnownIssueInterruptedWriteStallsRepairWithoutAFullComparison(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 7)
	c.isThirdVersion.Store(true)
	c.openVolume(4, 3)
	c.storePartialChunk(codedSize, 0, 1, 2)
	for slot := 3; slot < 6; slot++ {
		c.restartNode(slot, c.nodes[slot].directory)
	}
	c.setUnreachable(6)
	isDegraded := strings.Contains(c.compareSlot(5, 0, 1, 2, 3, 4).SkippedCause, "has 3 of 4 required shards and may still be committed")
	knownissue.RequireSymptom(t, isDegraded, "a chunk that 2 complete members lack keeps the volume degraded")
}

func TestFullComparisonOfOldImagesIsNoEvidenceAgainstAReadableChunk(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.isThirdVersion.Store(true)
	c.openVolume(1, 2)
	c.storePartialChunk(smallSize, 2) // Equal inventories are not listed.
	oldImage := c.saveImage(2)
	_, currentImage := c.storeChunkAndFailLastDisk(smallSize)
	c.restartNode(2, oldImage)
	c.compareWithAllMembers(0)
	c.restartNode(2, currentImage)
	require.EqualValues(t, 0b01, c.compareSlot(2, 0).IncompleteSlots)
}

func TestInterruptedWriteDoesNotStallARepairAfterARollingRestart(t *testing.T) {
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
		if c.isThirdVersion.Load() {
			for slot := range deadSlot {
				c.compareWithAllMembers(slot)
			}
		}
		c.setUnreachable(deadSlot)
		var result *pb.VolumeTaskResult
		c.waitUntil("a repair reaches the members", func() bool {
			request.Generation = c.getRecord().Generation
			result, _ = repair.RepairMember.Call(t.Context(), c.client, c.nodes[targetIndex].address, request)
			return result != nil
		})
		require.Empty(t, result.SkippedCause)
		require.Zero(t, result.IncompleteSlots)
		c.requireUnchecked()
	})
}

func TestStaleMemberRestoresNoDeletedParts(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.openVolume(1, 2)
	chunk := c.storeChunks(1, smallSize)[0]
	c.setUnreachable(2)
	c.requireRepair(2, 3)
	c.requireUnchecked()
	c.setChunkState(chunk, pb.ChunkState_CHUNK_STATE_RECLAIMABLE) // Its upload has a tombstone.
	memberIndexes := []int{0, 1, 3}
	for _, index := range memberIndexes {
		c.deleteShard(index, chunk)
		require.Zero(t, c.countShards(index))
		c.restartNode(index, c.nodes[index].directory)
	}
	c.setUnreachable()
	c.waitUntil("the stale member is dropped", func() bool { return c.dropStaleMember(2) == nil })
	for _, index := range memberIndexes {
		require.Zero(t, c.countShards(index))
	}
}
