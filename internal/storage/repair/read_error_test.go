package repair_test

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/storage"
)

// startWithFooterOnFirstNode returns chunks in ID order. The write ID of each is in its header and in the index page of the first
// node. That of the first chunk is in the footer record too.
func startWithFooterOnFirstNode(t *testing.T) (*cluster, []*testChunk) {
	c := newCluster(t, 3)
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
	c.requireUnchecked()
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

// A refused discard is no skipped chunk, which would keep the member damaged as long as the errors last.
func TestUnreadRecordIsDiscardedOnceAWholeMajorityAnswers(t *testing.T) {
	t.Parallel()
	c, chunks := startWithFooterOnFirstNode(t)
	for index := range c.nodes {
		c.deleteShard(index, chunks[1])
	}
	c.restartAllNodes()
	c.nodes[0].fileSystem.unreadableBytes.Store(&chunks[1].reference.WriteId)
	c.restartNode(0, c.nodes[0].directory)
	c.setUnreachable(2)
	require.Contains(t, c.repairSlotUntilSuccess(0, 0).SkippedCause, "has unreadable records")
	require.False(t, c.getRecord().HasSkippedChunks)

	c.setUnreachable()
	c.waitUntil("the repair skips nothing", func() bool { return c.repairSlotUntilSuccess(0, 0).SkippedCause == "" })
}
