package repair_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/knownissue"
	"github.com/rangestore/rangestore/internal/pb"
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

func TestKnownIssueFinalizationDuringAWriteHidesAFailedDisk(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.isThirdVersion.Store(true)
	c.openVolume(1, 2)
	_, image := c.storeChunkAndFailLastDisk(smallSize)
	require.EqualValues(t, 0b11, c.compareSlot(0).CompleteSlots)
	c.isThirdVersion.Store(false)
	c.restartNode(2, image)
	result := c.compareSlot(2, 0, 1)
	require.Equal(t, 1, c.countShards(2))
	knownissue.RequireSymptom(t, result.IncompleteSlots == 0 && c.countShards(0) == 0, "members that lack an uncommitted chunk stay complete")
}
