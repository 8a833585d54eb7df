package repair_test

import (
	"bytes"
	"errors"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/storage/repair"
)

func TestScanEndsTheUnreadRecordsOfAnUnreadableTrailer(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.openVolume(1, 2)
	chunks := append(c.storeChunks(2, smallSize), c.storeChunks(1, smallSize)...)
	crashImage := c.saveImage(0)
	content, err := os.ReadFile(c.getMemberPath(0))
	require.NoError(t, err)
	c.restartAllNodes()
	c.nodes[0].fileSystem.unreadableBytes.Store(new(content[len(content)-64:]))
	c.restartNode(0, crashImage)
	c.repairSlotUntilSuccess(0, 0)
	c.requireComplete(chunks...)
	require.Contains(t, c.repairSlotUntilSuccess(0, 0).SkippedCause, "has unreadable records")
	planner, _ := c.startPlanner(c)
	c.waitUntilHealthy(planner)
	c.requireComplete(chunks...)
}

func TestChunkWithoutAnyCopyIsReported(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.openVolume(1, 2)
	chunk := c.storeChunks(1, smallSize)[0]
	for index := range c.nodes {
		c.stopNode(index)
	}
	content, err := os.ReadFile(c.getMemberPath(0))
	require.NoError(t, err)
	require.NoError(t, os.Truncate(c.getMemberPath(0), int64(bytes.Index(content, chunk.reference.Owner.RangeKey))))
	c.startNode(0)
	c.restartNode(1, "")
	c.restartNode(2, "")
	c.sealRecord()
	c.advanceUptime(commitFloor + time.Second)
	for _, slot := range []int{0, 1, 2, 0} {
		c.repairSlotUntilSuccess(slot, slot)
	}
	c.waitUntil("a sweep reaches the members", func() bool { return c.sweepVolume(0).Volume.IsSwept })
	planner, _ := c.startPlanner(c)
	c.waitForCause(planner, "lacks 1 referenced chunks")
	requireDegraded(t, planner)
	c.releaseChunk(chunk)
	c.waitUntilHealthy(planner)
}

func TestIncompleteFormerMemberReplacesItsUnreachableSuccessor(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.openVolume(2, 1)
	chunks := c.storeChunks(2, codedSize)
	c.requireRepair(0, 3)
	c.deleteShard(0, chunks[0])
	c.setUnreachable(1, 3)
	require.Contains(t, c.requireRepair(0, 0).SkippedCause, "is referenced")
	c.requireFormerMembers(3)
	require.Equal(t, 1, c.countShards(0))

	c.setUnreachable()
	planner, _ := c.startPlanner(c)
	c.waitUntilHealthy(planner)
	c.requireComplete(chunks...)
}

func TestScanEndsAnEntryWhoseDeletionRecordWasTruncated(t *testing.T) {
	t.Parallel()
	const cause = "has no readable header"
	c := newCluster(t, 3)
	c.openVolume(1, 2)
	chunks := c.storeChunks(2, smallSize)
	c.restartAllNodes()
	c.sealRecord()
	// The state after such a truncation: the footer lists a deleted shard, whose header is gone.
	c.releaseChunk(chunks[0])
	c.deleteShard(1, chunks[0])
	c.deleteShard(2, chunks[0])
	c.flipShardBit(0, chunks[0], headerDistance)
	c.setUnreachable(2)
	require.Contains(t, c.repairSlotUntilSuccess(0, 0).SkippedCause, cause)

	c.setUnreachable()
	planner, _ := c.startPlanner(c)
	c.waitUntilHealthy(planner)
	c.requireComplete(chunks[1])
}

// Every member is damaged, so none can be the complete source of another.
func TestScanEndsAnUnreadableEntryThatAllMembersHave(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.openVolume(1, 2)
	chunks := c.storeChunks(2, smallSize)
	c.restartAllNodes()
	for index := range c.nodes {
		c.flipShardBit(index, chunks[0], headerDistance)
	}
	planner, _ := c.startPlanner(c)
	c.waitForCause(planner, "has no readable header")
	requireDegraded(t, planner)
	c.releaseChunk(chunks[0])
	c.waitUntilHealthy(planner)
	c.requireComplete(chunks[1])
}

func TestUnreferencedVolumeIsRebuiltWithoutSources(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.openVolume(2, 1)
	chunk := c.storeChunks(1, codedSize)[0]
	c.restartNode(0, "")
	c.restartNode(1, "")
	planner, _ := c.startPlanner(c)
	requireDegraded(t, planner)
	c.releaseChunk(chunk)
	c.waitUntilHealthy(planner)
}

func TestFormerMemberIsDroppedOnlyAfterAScanOfItsRecord(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.openVolume(1, 2)
	chunks := c.storeChunks(3, smallSize)
	c.requireRepair(0, 3)
	c.requireFormerMembers(0)
	require.NoError(t, c.requestStaleMemberAction(0, pb.StaleMemberAction_STALE_MEMBER_ACTION_KEEP))
	release := &pb.StaleMemberRequest{DiskId: c.nodes[0].diskID, VolumeId: volumeID, Generation: 1,
		Action: pb.StaleMemberAction_STALE_MEMBER_ACTION_RELEASE}
	_, err := repair.DropStaleMember.Call(t.Context(), c.client, c.nodes[0].address, release)
	require.ErrorIs(t, err, object.Conflict)
	require.Equal(t, len(chunks), c.countShards(0))

	planner, _ := c.startPlanner(c)
	c.waitUntil("the member is released", func() bool {
		return len(c.getRecord().FormerMembers) == 0 && planner.GetStatus().IsLoaded
	})
	c.waitUntil("the member is dropped", func() bool {
		_, err := c.getMemberInfo(0)
		return errors.Is(err, object.NoSuchMember)
	})
}
