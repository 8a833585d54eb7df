package repair_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/storage"
	"github.com/rangestore/rangestore/internal/volumefile"
)

// startWithFooterOnFirstNode returns chunks in ID order. The write ID of each is in its header and in the index page of the first
// node. That of the first chunk is in the footer record too.
func startWithFooterOnFirstNode(t *testing.T) (*cluster, []*testChunk) {
	return startWithFooterOnFirstOfNodes(t, 3)
}

func startWithFooterOnFirstOfNodes(t *testing.T, nodeCount int) (*cluster, []*testChunk) {
	c := newCluster(t, nodeCount)
	c.openVolume(1, 2)
	chunks := c.storeChunks(3, 16*smallSize)
	slices.SortFunc(chunks, func(left, right *testChunk) int {
		return bytes.Compare(left.reference.WriteId, right.reference.WriteId)
	})
	_, err := rpc.SealMember.Call(t.Context(), c.client, c.nodes[0].address, c.getMemberID(0))
	require.NoError(t, err)
	// ConfirmRepair returns after the footer is written.
	_, err = storage.ConfirmRepair.Call(t.Context(), c.client, c.nodes[0].address, &pb.ConfirmRepairRequest{Member: c.getMemberID(0)})
	require.NoError(t, err)
	return c, chunks
}

func TestRecordThatTheListingOfARebuildLosesIsKept(t *testing.T) {
	t.Parallel()
	c, chunks := startWithFooterOnFirstNode(t)
	c.deleteShard(1, chunks[0])
	c.restartNode(1, c.nodes[1].directory)
	c.restartNode(2, "")
	c.nodes[0].fileSystem.unreadableBytes.Store(&chunks[0].reference.WriteId)
	c.repairSlotUntilSuccess(2, 2)
	require.Contains(t, c.repairSlotUntilSuccess(0, 0).SkippedCause, "has unreadable records")

	c.nodes[0].fileSystem.unreadableBytes.Store(nil)
	planner, _ := c.startPlanner(c)
	c.waitUntilHealthy(planner)
	c.requireComplete(chunks...)
}

// A load from the footer record reads neither the index page nor the header, so it shows no loss.
func TestRereadReportsRecordsBehindAnUnreadableIndexPage(t *testing.T) {
	t.Parallel()
	c, chunks := startWithFooterOnFirstNode(t)
	c.nodes[0].fileSystem.unreadableBytes.Store(&chunks[1].reference.WriteId)
	_, err := rpc.ListShards.Call(t.Context(), c.client, c.nodes[0].address, &pb.ListShardsRequest{Member: c.getMemberID(0), Limit: 1})
	require.NoError(t, err)
	info, err := storage.RereadMember.Call(t.Context(), c.client, c.nodes[0].address, c.getMemberID(0))
	require.NoError(t, err)
	require.True(t, info.HasUnreadRecords)

	c.nodes[0].fileSystem.unreadableBytes.Store(nil)
	require.Empty(t, c.requireRepair(0, 0).SkippedCause)
	c.requireComplete(chunks...)
}

// startWithNeededShardOnRepairTarget returns a coded volume whose first chunk needs the former member of slot 0 on the first node.
// That node is the only target for slot 1.
func startWithNeededShardOnRepairTarget(t *testing.T) (*cluster, []*testChunk) {
	c := newCluster(t, 4)
	c.openVolume(2, 1)
	chunks := c.storeChunks(3, codedSize)
	c.requireRepair(0, 3)
	c.flipShardBit(3, chunks[0], codedSize/4)
	c.setUnreachable(1)
	return c, chunks
}

func TestRepairKeepsTheTargetsMemberWhileANeededShardHasAReadError(t *testing.T) {
	t.Parallel()
	c, chunks := startWithNeededShardOnRepairTarget(t)
	c.nodes[0].fileSystem.unreadableBytes.Store(new(chunks[0].content[1000:1064]))
	_, err := c.repairSlot(1, 0)
	require.ErrorIs(t, err, object.ShardDamaged)

	c.nodes[0].fileSystem.unreadableBytes.Store(nil)
	require.Empty(t, c.requireRepair(1, 0).SkippedCause)
	c.requireComplete(chunks...)
}

func TestShardWithAWrongChecksumDoesNotBlockTheOnlyRepairTarget(t *testing.T) {
	t.Parallel()
	c, chunks := startWithNeededShardOnRepairTarget(t)
	c.flipBit(0, chunks[0].content[1000:])
	require.Contains(t, c.requireRepair(1, 0).SkippedCause, "is referenced")
	c.requireComplete(chunks[1:]...)
}

func TestRepairKeepsTheTargetsUnreadableMemberWhileTheOthersAreDamaged(t *testing.T) {
	t.Parallel()
	c, chunks := startWithNeededShardOnRepairTarget(t)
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

func TestReplacedMemberWithAReadErrorInTheHeaderOfALastCopyIsKept(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.openVolume(1, 2)
	chunks := c.storeChunks(2, smallSize)
	c.requireRepair(0, 3)
	for index := 1; index < 4; index++ {
		c.deleteShard(index, chunks[0])
		c.restartNode(index, c.nodes[index].directory)
	}
	c.failHeaderReads(0, chunks[0])
	c.waitUntil("the drop reaches the members", func() bool {
		err := c.dropStaleMember(0)
		require.Error(t, err)
		return errors.Is(err, object.ShardDamaged)
	})

	c.nodes[0].fileSystem.unreadableBytes.Store(nil)
	c.waitUntil("the member is dropped", func() bool { return c.dropStaleMember(0) == nil })
	c.requireComplete(chunks...)
}

// The new members skip the chunk for its header. Then the index page fails too, and no member lists it.
func TestSkippedChunkThatReadErrorsHideLaterIsKept(t *testing.T) {
	t.Parallel()
	for name, slots := range map[string][]int{"holder first": {0}, "others first": {1, 2, 0}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, chunks := startWithFooterOnFirstNode(t)
			c.failHeaderReads(0, chunks[0])
			c.restartNode(1, "")
			c.restartNode(2, "")
			for slot := 1; slot < 3; slot++ {
				require.Contains(t, c.repairSlotUntilSuccess(slot, slot).SkippedCause, "has no readable header")
			}
			c.nodes[0].fileSystem.unreadableBytes.Store(&chunks[0].reference.WriteId)
			for _, slot := range slots {
				c.repairSlotUntilSuccess(slot, slot)
			}

			c.nodes[0].fileSystem.unreadableBytes.Store(nil)
			planner, _ := c.startPlanner(c)
			c.waitUntilHealthy(planner)
			c.requireComplete(chunks...)
		})
	}
}

// A refused discard is no skipped chunk, which would keep the member damaged as long as the errors last. A member with a full
// history has every quarantined chunk too.
func TestUnreadRecordIsDiscardedOnceACompleteMemberAnswers(t *testing.T) {
	t.Parallel()
	c, chunks := startWithFooterOnFirstNode(t)
	c.runLocked(func() { c.isQuarantining = true })
	for index := range c.nodes {
		c.deleteShard(index, chunks[1])
	}
	c.restartNode(1, c.nodes[1].directory)
	c.nodes[0].fileSystem.unreadableBytes.Store(&chunks[1].reference.WriteId)
	c.restartNode(0, c.nodes[0].directory)
	c.setUnreachable(2)
	require.Contains(t, c.repairSlotUntilSuccess(0, 0).SkippedCause, "has unreadable records")
	require.False(t, c.getRecord().HasSkippedChunks)

	c.setUnreachable()
	c.waitUntil("the repair skips nothing", func() bool { return c.repairSlotUntilSuccess(0, 0).SkippedCause == "" })
}

// startWithUnreadLastCopy restores the first two nodes from old images. It returns an image of the third, whose only copy of one
// chunk has a read error.
func startWithUnreadLastCopy(t *testing.T, nodeCount int) (_ *cluster, _ []*testChunk, crashImage string) {
	c := newCluster(t, nodeCount)
	c.openVolume(1, 2)
	chunks := c.storeChunks(3, smallSize)
	firstImage, secondImage := c.saveImage(0), c.saveImage(1)
	hidden := c.storeChunks(1, smallSize)[0]
	chunks = append(append(chunks, hidden), c.storeChunks(1, smallSize)...)
	crashImage = c.saveImage(2)
	c.restartNode(0, firstImage)
	c.restartNode(1, secondImage)
	c.nodes[2].fileSystem.unreadableBytes.Store(&hidden.reference.Owner.RangeKey)
	return c, chunks, crashImage
}

func TestOldMajorityDoesNotOutvoteAnUnreadRecord(t *testing.T) {
	t.Parallel()
	c, chunks, crashImage := startWithUnreadLastCopy(t, 3)
	c.restartNode(2, crashImage)
	for _, slot := range []int{2, 0, 1} {
		result := c.repairSlotUntilSuccess(slot, slot)
		require.Contains(t, result.SkippedCause, c.nodes[2].address+" has unreadable records")
		require.Zero(t, result.CompleteSlots)
		require.Equal(t, len(chunks)-1, c.countShards(slot), "the readable chunks regain their copies")
	}

	c.nodes[2].fileSystem.unreadableBytes.Store(nil)
	c.restartAllNodes()
	planner, _ := c.startPlanner(c)
	c.waitUntilHealthy(planner)
	c.requireComplete(chunks...)
}

// The old images are compared while the only current disk is missing.
func TestMissingDiskThatReturnsKeepsItsUnreadRecord(t *testing.T) {
	t.Parallel()
	c, chunks, crashImage := startWithUnreadLastCopy(t, 3)
	c.restartNode(2, "")
	planner, _ := c.startPlanner(c)
	c.waitForCause(planner, "lacks 2 referenced chunks")
	c.restartNode(2, crashImage)
	c.waitForCause(planner, "has unreadable records")
	requireDegraded(t, planner)

	c.nodes[2].fileSystem.unreadableBytes.Store(nil)
	c.waitUntilHealthy(planner)
	c.requireComplete(chunks...)
}

// The planner errs: it names an old image as complete.
func TestFalselyCompleteMemberDoesNotOutvoteAnUnreadRecord(t *testing.T) {
	t.Parallel()
	for _, hasEarlierController := range []bool{true, false} {
		t.Run(fmt.Sprint("hasEarlierController=", hasEarlierController), func(t *testing.T) {
			t.Parallel()
			c, chunks, crashImage := startWithUnreadLastCopy(t, 3)
			c.hasEarlierController = hasEarlierController
			c.restartNode(2, "")
			c.compareSlot(0)
			c.restartNode(2, crashImage)
			result := c.compareSlot(2, 0)
			require.Contains(t, result.SkippedCause, "has unreadable records")
			require.EqualValues(t, 0b01, result.IncompleteSlots)

			c.nodes[2].fileSystem.unreadableBytes.Store(nil)
			planner, _ := c.startPlanner(c)
			c.waitUntilHealthy(planner)
			c.requireComplete(chunks...)
			require.Empty(t, c.getRecord().UncomparedDiskIds)
		})
	}
}

func TestRepairReportsTheUnreadRecordsOfAnotherMember(t *testing.T) {
	t.Parallel()
	c, _, crashImage := startWithUnreadLastCopy(t, 3)
	c.restartNode(2, crashImage)
	c.waitUntil("the repair of slot 0 reports unread records", func() bool { return c.repairSlotUntilSuccess(0, 0).HasUnreadRecords })
}

func TestReplacedDiskThatReturnsKeepsItsUnreadRecord(t *testing.T) {
	t.Parallel()
	for name, isUnreachable := range map[string]bool{"missing": false, "unreachable, then missing": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, chunks, crashImage := startWithUnreadLastCopy(t, 4)
			c.restartNode(2, "")
			if isUnreachable {
				c.setUnreachable(2)
			}
			c.repairSlotUntilSuccess(2, 3)
			c.setUnreachable()
			planner, stop := c.startPlanner(c)
			c.waitForCause(planner, "lacks 2 referenced chunks")
			c.restartNode(2, crashImage)
			c.waitForCause(planner, "lacks 1 referenced chunks")
			requireDegraded(t, planner)
			// The worker keeps the member even if a planner asks for its drop.
			stop()
			require.ErrorContains(t, c.dropStaleMember(2), "has unreadable records")
			require.ErrorContains(t, c.requestStaleMemberAction(2, pb.StaleMemberAction_STALE_MEMBER_ACTION_KEEP), "has unreadable records")
			planner, _ = c.startPlanner(c)

			c.nodes[2].fileSystem.unreadableBytes.Store(nil)
			c.waitUntilHealthy(planner)
			c.requireComplete(chunks...)
			c.waitUntilReleased()
			require.Empty(t, c.getRecord().UncomparedDiskIds)
		})
	}
}

func TestLastShardOfAQuarantinedChunkSurvivesAReadError(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.openVolume(1, 2)
	unreadable, corrupt := c.storePartialChunk(codedSize, 0), c.storePartialChunk(codedSize, 0)
	c.runLocked(func() { c.isQuarantining = true })
	c.releaseChunk(unreadable)
	c.restartAllNodes()
	require.Equal(t, 2, c.countShards(0))
	c.flipShardBit(0, corrupt, payloadDistance)
	c.nodes[0].fileSystem.unreadableBytes.Store(new(unreadable.content[codedSize/2:][:64]))
	request := &pb.ReadShardRequest{Member: c.getMemberID(0), Chunk: unreadable.getID()}
	_, _, err := rpc.ReadShard.CallWithPayload(t.Context(), c.client, c.nodes[0].address, request, buffer.Slice{})
	require.ErrorIs(t, err, object.ShardDamaged)
	require.Contains(t, c.requireRepair(0, 0).SkippedCause, "is quarantined")
	require.Equal(t, 1, c.countShards(0), "only the shard with a wrong checksum is deleted")

	c.nodes[0].fileSystem.unreadableBytes.Store(nil)
	planner, _ := c.startPlanner(c)
	c.waitUntilHealthy(planner)
	c.requireComplete(unreadable)
}

func TestBadSectorIsRebuiltAfterACrashOfAllNodes(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.openVolume(2, 1)
	chunks := append(c.storeChunks(1, codedSize), c.storeChunks(2, codedSize)...)
	c.storePartialChunk(codedSize, 1)
	crashImage := c.saveImage(0)
	content, err := os.ReadFile(c.getMemberPath(0)) // After a restart, the reclaimer rewrites the file.
	require.NoError(t, err)
	c.restartAllNodes()
	// The rebuilt record has another header checksum, so it is readable.
	c.nodes[0].fileSystem.unreadableBytes.Store(new(content[volumefile.BlockSize:][:64]))
	c.restartNode(0, crashImage)
	info, err := c.getMemberInfo(0)
	require.NoError(t, err)
	require.True(t, info.HasUnreadRecords)
	require.Empty(t, c.repairSlotUntilSuccess(0, 0).SkippedCause)
	planner, _ := c.startPlanner(c)
	c.waitUntilHealthy(planner)
	c.requireComplete(chunks...)
}
