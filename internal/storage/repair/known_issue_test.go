package repair_test

import (
	"bytes"
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/knownissue"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

func TestKnownIssueUnreadableTrailerKeepsAVolumeDegraded(t *testing.T) {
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
	const cause = "has unreadable records"
	isDegraded := strings.Contains(c.repairSlotUntilSuccess(0, 0).SkippedCause, cause)
	knownissue.RequireSymptom(t, isDegraded, "the volume stays degraded, although every member has every chunk")
	planner, _ := c.startPlanner(c)
	c.waitForCause(planner, cause)

	c.stopNode(0)
	c.nodes[0].fileSystem.unreadableBytes.Store(nil)
	c.restartNode(0, "")
	c.waitUntilHealthy(planner)
	c.requireComplete(chunks...)
}

func TestKnownIssueChunkWithoutAnyCopyIsNotReported(t *testing.T) {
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
	isReported := false
	for slot := range c.nodes {
		var result *pb.VolumeTaskResult
		c.waitUntil("a repair reaches the members", func() bool {
			result = c.repairSlotUntilSuccess(slot, slot)
			return result.UnreachableSlots == 0
		})
		require.Zero(t, c.countShards(slot))
		info, err := c.getMemberInfo(slot)
		require.NoError(t, err)
		isReported = isReported || info.IsDamaged || result.SkippedCause != ""
	}
	knownissue.RequireSymptom(t, !isReported, "every member counts as complete, although a referenced chunk has no copy")
}

func TestKnownIssueIncompleteFormerMemberAwaitsItsSuccessor(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.openVolume(2, 1)
	chunks := c.storeChunks(2, codedSize)
	c.requireRepair(0, 3)
	c.deleteShard(0, chunks[0])
	c.setUnreachable(1, 3)
	_, err := c.repairSlot(0, 0)
	isRefused := errors.Is(err, object.ShardDamaged) && strings.Contains(err.Error(), "is referenced")
	knownissue.RequireSymptom(t, isRefused, "a former member stays out of the record, although it would make the other chunk readable")
}

func TestKnownIssueTruncatedDeletionRecordKeepsAVolumeDegraded(t *testing.T) {
	t.Parallel()
	const cause = "has no readable header"
	c := newCluster(t, 3)
	c.openVolume(1, 2)
	chunks := c.storeChunks(2, smallSize)
	c.restartAllNodes()
	c.sealRecord()
	// The state after such a truncation: the footer lists a deleted shard, whose header is gone.
	c.deleteShard(1, chunks[0])
	c.deleteShard(2, chunks[0])
	c.flipShardBit(0, chunks[0], headerDistance)
	c.setUnreachable(2)
	require.Contains(t, c.repairSlotUntilSuccess(0, 0).SkippedCause, cause)

	c.setUnreachable()
	for _, slot := range []int{0, 1, 2} {
		c.waitUntil("a repair reaches the members", func() bool { return c.repairSlotUntilSuccess(slot, slot).UnreachableSlots == 0 })
	}
	c.requireComplete(chunks[1])
	isDegraded := strings.Contains(c.repairSlotUntilSuccess(0, 0).SkippedCause, cause)
	knownissue.RequireSymptom(t, isDegraded, "a deleted chunk keeps the volume degraded, although every member answers")
}
