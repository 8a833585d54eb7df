package repair_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/storage/repair"
)

// runWithBothControllers runs test on nodeCount nodes with the requests of a controller of cluster version 4, and of this one.
func runWithBothControllers(t *testing.T, nodeCount int, test func(*testing.T, *cluster)) {
	for _, hasEarlierController := range []bool{true, false} {
		t.Run(fmt.Sprint("hasEarlierController=", hasEarlierController), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, nodeCount)
			c.hasEarlierController = hasEarlierController
			test(t, c)
		})
	}
}

// compareSlot repairs slot in place for a planner that takes completeSlots for complete.
func (c *cluster) compareSlot(slot int, completeSlots ...int) (result *pb.VolumeTaskResult) {
	request := &pb.RepairMemberRequest{Target: c.getMemberID(slot), Slot: uint32(slot), CompleteBootIds: make([]uint64, len(c.nodes))}
	request.ReliesOnScan = !c.hasEarlierController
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

func TestReplacedDiskRestoresTheLastCopyOfAnUncommittedChunk(t *testing.T) {
	t.Parallel()
	runWithBothControllers(t, 4, func(t *testing.T, c *cluster) {
		c.openVolume(1, 2)
		chunk, image := c.storeChunkAndFailLastDisk(smallSize)
		c.requireRepair(2, 3)
		c.restartNode(2, image)
		require.NoError(t, c.dropStaleMember(2))
		c.commitChunk(chunk)
		c.requireComplete(chunk)
	})
}

func TestRepairTargetRestoresAnUncommittedChunkOfItsFormerSlot(t *testing.T) {
	t.Parallel()
	runWithBothControllers(t, 6, func(t *testing.T, c *cluster) {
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
	runWithBothControllers(t, 3, func(t *testing.T, c *cluster) {
		c.openVolume(1, 2)
		chunk, image := c.storeChunkAndFailLastDisk(smallSize)
		require.EqualValues(t, 0b100, c.compareSlot(0).UnreachableSlots, "the old images must not count as complete")
		c.restartNode(2, image)
		c.waitUntilHealthy(c.commitDuringScan(chunk))
		c.requireComplete(chunk)
	})
}

// The request names the two old images as complete, as a planner does after a comparison of cluster version 4.
func TestRepairNamesTheFalselyCompleteMembers(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		dataCount, size int
		unreachable     []int
		isQuarantined   bool
	}{
		"referenced copy":                    {dataCount: 1, size: smallSize},
		"quarantined copy":                   {dataCount: 1, size: smallSize, isQuarantined: true},
		"referenced shards":                  {dataCount: 2, size: codedSize},
		"referenced shards, one unreachable": {dataCount: 2, size: codedSize, unreachable: []int{2}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			lastSlot := test.dataCount + 1
			runWithBothControllers(t, lastSlot+1, func(t *testing.T, c *cluster) {
				c.openVolume(test.dataCount, 2)
				chunk, image := c.storeChunkAndFailLastDisk(test.size)
				if test.isQuarantined {
					c.setChunkState(chunk, pb.ChunkState_CHUNK_STATE_QUARANTINED)
				} else {
					c.commitChunk(chunk)
				}
				c.restartNode(lastSlot, image)
				c.setUnreachable(test.unreachable...)
				require.EqualValues(t, 0b11, c.compareSlot(lastSlot, 0, 1).IncompleteSlots)
				for _, n := range c.nodes[:2] {
					compared, err := repair.ExchangeComparedBoot.Call(t.Context(), c.client, n.address, &pb.ComparedBoot{DiskId: n.diskID})
					require.NoError(t, err)
					require.EqualValues(t, repair.WithdrawnBootID, compared.BootId)
				}
			})
		})
	}
}

func TestUncommittedChunkOfAReturnedDiskIsNeededWhileAnotherHolderIsUnreachable(t *testing.T) {
	t.Parallel()
	runWithBothControllers(t, 4, func(t *testing.T, c *cluster) {
		c.openVolume(2, 2)
		_, image := c.storeChunkAndFailLastDisk(codedSize)
		c.restartNode(3, image)
		c.setUnreachable(2)
		// The planner takes the third member for complete, but it does not answer.
		result := c.compareSlot(1, 2)
		require.True(t, result.NeedsScan || strings.Contains(result.SkippedCause, "may still be committed"), "result: %v", result)
	})
}

// The complete member has a shard of the chunk, and the failed disks may have the others.
func TestOmittedUncommittedChunkRequiresAScan(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.openVolume(2, 2)
	c.storePartialChunk(codedSize, 0, 2, 3)
	c.restartNode(1, c.nodes[1].directory)
	c.restartNode(2, "")
	c.restartNode(3, "")
	require.True(t, c.repairSlotUntilSuccess(2, 2).NeedsScan)
	require.Len(t, c.getRecord().FormerMembers, 1)
}

// The members that lack the chunk would withdraw each other's comparisons until the commit floor.
func TestInterruptedWriteWithTooFewShardsWithdrawsNoComparison(t *testing.T) {
	t.Parallel()
	runWithBothControllers(t, 4, func(t *testing.T, c *cluster) {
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

func TestMissedDeletionOfAnOldChunkWithdrawsNoComparison(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.openVolume(1, 2)
	chunk := c.newChunk(smallSize)
	require.NoError(t, c.writeChunk(t.Context(), chunk))
	c.advanceUptime(2 * commitFloor)
	c.setChunkState(chunk, pb.ChunkState_CHUNK_STATE_UNDECIDED) // A garbage record owns it.
	for slot := range 2 {
		c.deleteShard(slot, chunk)
		c.restartNode(slot, c.nodes[slot].directory)
	}
	require.Zero(t, c.compareSlot(2, 0, 1).IncompleteSlots)
}

func TestInterruptedWriteDoesNotStallARepairBesideADeadNode(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 8)
	c.openVolume(4, 3)
	chunks := c.storeChunks(2, codedSize)
	c.storePartialChunk(codedSize, 0, 1, 2)
	c.restartAllNodes()
	view := &deadNodeView{cluster: c}
	view.setDead(6)
	planner, _ := c.startPlanner(view)
	c.waitUntilMovedOff(6)
	c.waitUntilHealthy(planner)
	c.requireComplete(chunks...)
}

func TestComparisonOfAllMembersRequiresAScan(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.openVolume(1, 2)
	c.storeChunks(1, smallSize)
	c.restartAllNodes()
	require.True(t, c.compareSlot(0).NeedsScan)
	c.waitUntil("a complete member suffices", func() bool { return !c.compareSlot(0, 1).NeedsScan })
}

func TestInterruptedWriteDoesNotStallARepairAfterARollingRestart(t *testing.T) {
	t.Parallel()
	runWithBothControllers(t, 8, func(t *testing.T, c *cluster) {
		const deadSlot, targetIndex = 6, 7
		c.openVolume(4, 3)
		c.storePartialChunk(codedSize, 0, 1, 2)
		request := &pb.RepairMemberRequest{Target: c.getMemberID(targetIndex), Slot: deadSlot, CompleteBootIds: make([]uint64, len(c.nodes))}
		for slot := range deadSlot { // After a rolling upgrade, the members are complete only by a comparison.
			c.restartNode(slot, c.nodes[slot].directory)
			request.CompleteBootIds[slot] = c.nodes[slot].bootID
		}
		request.ReliesOnScan = !c.hasEarlierController
		c.setUnreachable(deadSlot)
		var result *pb.VolumeTaskResult
		c.waitUntil("a repair reaches the members", func() bool {
			request.Generation = c.getRecord().Generation
			result, _ = repair.RepairMember.Call(t.Context(), c.client, c.nodes[targetIndex].address, request)
			return result != nil
		})
		require.Empty(t, result.SkippedCause)
		require.Zero(t, result.IncompleteSlots)
		require.False(t, result.NeedsScan)
	})
}

func TestStaleMemberRestoresNoDeletedParts(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.openVolume(1, 2)
	chunk := c.storeChunks(1, smallSize)[0]
	c.setUnreachable(2)
	c.requireRepair(2, 3)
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
