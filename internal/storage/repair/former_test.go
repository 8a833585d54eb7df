package repair_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/object"
)

func TestFormerMembersRestoreAVolumeWithTooFewRecordedMembers(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		dataCount, parityCount, formerCount int
		erasedIndexes                       []int
	}{
		"copies":             {1, 2, 1, []int{1, 2, 3}},
		"code":               {2, 1, 1, []int{1, 3}},
		"two former members": {2, 1, 2, []int{2, 3, 4}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 5)
			c.openVolume(test.dataCount, test.parityCount)
			chunks := c.storeChunks(2, map[int]int{1: smallSize, 2: codedSize}[test.dataCount])
			for slot := range test.formerCount {
				c.requireRepair(slot, 3+slot)
			}
			for _, index := range test.erasedIndexes {
				c.restartNode(index, "")
			}
			planner, _ := c.startPlanner(&decommissionView{deadNodeView{cluster: c}})
			c.waitUntilRemovable(planner)
			c.waitUntilHealthy(planner)
			c.requireComplete(chunks...)
		})
	}
}

func TestFormerMemberThatLacksAChunkSuppliesTheOthers(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.openVolume(2, 1)
	chunks := c.storeChunks(3, codedSize)
	c.requireRepair(0, 3)
	c.deleteShard(0, chunks[0])
	c.restartNode(1, "")
	c.restartNode(3, "")
	require.Contains(t, c.repairSlotUntilSuccess(0, 0).SkippedCause, "is referenced")
	c.repairSlotUntilSuccess(1, 1)
	c.requireComplete(chunks[1:]...)
}

func TestFormerMemberThatLacksAChunkIsNotCompleteWhileTheRecordedMemberIsUnreachable(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.openVolume(2, 1)
	chunks := c.storeChunks(3, codedSize)
	c.requireRepair(0, 3)
	c.deleteShard(0, chunks[0])
	c.restartNode(1, "")
	c.setUnreachable(3)
	result := c.repairSlotUntilSuccess(0, 0)
	require.Contains(t, result.SkippedCause, "is referenced")
	require.Zero(t, result.CompleteSlots)
	c.requireFormerMembers(3) // Node 3 has one of the last two shards of chunks[0].

	c.setUnreachable()
	planner, _ := c.startPlanner(c)
	c.waitUntilHealthy(planner)
	c.requireComplete(chunks...)
}

func TestVolumeWithoutAnAnsweringMemberKeepsItsRecord(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	c.openVolume(1, 2)
	c.storeChunks(1, smallSize)
	c.requireRepair(0, 3)
	generation := c.getRecord().Generation
	c.setUnreachable(1, 2, 3)
	_, err := c.repairSlot(0, 4)
	require.ErrorIs(t, err, object.ServiceUnavailable, "the recorded members may return")

	c.setUnreachable()
	for index := 1; index <= 3; index++ {
		c.restartNode(index, "")
	}
	_, err = c.repairSlot(0, 4)
	require.ErrorIs(t, err, object.ServiceUnavailable, "the target has no shard")
	require.Equal(t, generation, c.getRecord().Generation)
}

func TestFormerMemberThatReturnsToItsSlotDisplacesNoData(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.openVolume(1, 2)
	c.storeChunks(1, smallSize)
	c.requireRepair(0, 3)
	c.setUnreachable(1, 2, 3)
	require.EqualValues(t, 0b110, c.requireRepair(0, 0).UnreachableSlots, "it must not count as complete")
	c.requireFormerMembers(3)
}

func TestFormerMemberRestoresAVolumeWhoseDisksLackTheirMemberFiles(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		dataCount, parityCount, chunkSize int
		restoredIndexes                   []int
	}{
		"copies": {1, 2, smallSize, []int{1, 2, 3}},
		"code":   {2, 1, codedSize, []int{1, 3}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 5)
			emptyImages := map[int]string{}
			for _, index := range test.restoredIndexes {
				emptyImages[index] = c.saveImage(index)
			}
			c.openVolume(test.dataCount, test.parityCount)
			chunks := c.storeChunks(2, test.chunkSize)
			c.requireRepair(0, 3)
			for index, image := range emptyImages {
				c.restartNode(index, image)
			}
			planner, _ := c.startPlanner(&decommissionView{deadNodeView{cluster: c}})
			c.waitUntilRemovable(planner)
			c.waitUntilHealthy(planner)
			c.requireComplete(chunks...)
		})
	}
}

func TestUncommittedChunkDoesNotKeepAFormerMemberOutOfItsSlot(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.openVolume(2, 1)
	chunks := c.storeChunks(2, codedSize)
	uncommitted := c.storePartialChunk(codedSize, 0, 1, 2)
	c.requireRepair(0, 3)
	c.deleteShard(0, uncommitted)
	c.restartNode(1, "")
	c.setUnreachable(3)
	require.True(t, c.requireRepair(0, 0).NeedsScan)
	c.requireFormerMembers(3)
	c.repairSlotUntilSuccess(1, 1)
	c.requireComplete(chunks...)

	c.commitChunk(uncommitted) // The replaced member has one of its last two shards.
	c.setUnreachable()
	planner, _ := c.startPlanner(c)
	c.waitUntilHealthy(planner)
	c.requireComplete(append(chunks, uncommitted)...)
}
