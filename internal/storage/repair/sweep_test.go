package repair_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/storage/repair"
)

// sweepVolume runs a sweep on node 1.
func (c *cluster) sweepVolume(checkedDigest uint64) *pb.VolumeTaskResult {
	c.t.Helper()
	request := &pb.SweepVolumeRequest{VolumeId: volumeID, CheckedDigest: checkedDigest}
	result, err := repair.SweepVolume.Call(c.t.Context(), c.client, c.nodes[1].address, request)
	require.NoError(c.t, err)
	return result
}

// takeRequestCounts returns the CheckChunks queries and AdvanceFloor commands since the previous call.
func (c *cluster) takeRequestCounts() (counts [2]int) {
	c.runLocked(func() { counts, c.queryCount, c.advanceCount = [2]int{c.queryCount, c.advanceCount}, 0, 0 })
	return counts
}

func (c *cluster) sealRecord() {
	record := c.getRecord()
	record.Generation, record.IsSealed = record.Generation+1, true
	require.NoError(c.t, c.PutVolume(c.t.Context(), record))
}

func TestSweepOfAnOpenVolumeDeletesOnlyOrphansBehindTheFloor(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.openVolume(1, 2)
	chunks := c.storeChunks(300, smallSize)
	c.storePartialChunk(smallSize, 0, 1, 2)
	c.storePartialChunk(smallSize, 2)
	slowWrite := c.newChunk(smallSize)
	c.advanceUptime(time.Hour)
	inFlight := c.storePartialChunk(smallSize, 0, 1, 2)

	result := c.sweepVolume(0)
	require.GreaterOrEqual(t, result.NextSweepDelayUs, (commitFloor - time.Hour).Microseconds())
	require.Equal(t, [2]int{0, 0}, c.takeRequestCounts(), "the floor has passed no chunk")

	c.advanceUptime(commitFloor - time.Minute)
	c.sweepVolume(0)
	c.commitChunk(inFlight)
	chunks = append(chunks, inFlight)
	for index := range c.nodes {
		require.Equal(t, len(chunks), c.countShards(index))
	}
	require.LessOrEqual(t, c.takeRequestCounts()[1], 2, "only ranges with an orphan advance their floor")

	c.advanceUptime(time.Hour)
	result = c.sweepVolume(0)
	require.Equal(t, [2]int{rangeCount, 0}, c.takeRequestCounts(), "one query per range")
	require.EqualValues(t, 1, c.sweepVolume(result.CheckedDigest).Volume.Generation)
	require.Equal(t, [2]int{0, 0}, c.takeRequestCounts(), "an unchanged volume is not checked again")

	// The volume is still open, and a chunk that arrives behind the checked ones is found.
	require.NoError(t, c.writeCopy(0, slowWrite))
	c.sweepVolume(result.CheckedDigest)
	require.Equal(t, len(chunks), c.countShards(0))
	c.requireComplete(chunks...)
}

func TestSweepIsRecordedOnlyWhenEveryMemberAndChunkIsChecked(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.openVolume(1, 2)
	chunks := c.storeChunks(5, smallSize)
	c.storePartialChunk(smallSize, 0, 2)
	image := c.saveImage(0)
	c.sealRecord()
	require.False(t, c.sweepVolume(0).Volume.IsSwept, "the chunks are undecided")

	c.advanceUptime(commitFloor + time.Second)
	c.setUnreachable(2)
	result := c.sweepVolume(c.sweepVolume(0).CheckedDigest)
	require.False(t, result.Volume.IsSwept, "a member is unreachable")
	require.Equal(t, len(chunks), c.countShards(0))
	c.setUnreachable()
	require.True(t, c.sweepVolume(result.CheckedDigest).Volume.IsSwept)
	require.Equal(t, len(chunks), c.countShards(2))

	// An old disk brings the orphan back, and its comparison schedules another sweep.
	c.restartNode(0, image)
	require.False(t, c.requireRepair(0, 0).Volume.IsSwept)
	require.True(t, c.sweepVolume(0).Volume.IsSwept)
	require.Equal(t, len(chunks), c.countShards(0))
	c.requireComplete(chunks...)
}

// commitChunkAfterItsLoss commits a chunk with 1 of 2 required shards, after repair has found every member complete.
func (c *cluster) commitChunkAfterItsLoss() *testChunk {
	c.openVolume(2, 2)
	chunk := c.storePartialChunk(codedSize, 0)
	c.restartAllNodes()
	for slot := range c.nodes {
		c.waitUntil("a repair omits the chunk", func() bool {
			result := c.repairSlotUntilSuccess(slot, slot)
			return result.SkippedCause == "" && result.UnreachableSlots == 0
		})
	}
	c.commitChunk(chunk)
	return chunk
}

func TestSweepReportsAChunkThatWasCommittedAfterItsLoss(t *testing.T) {
	t.Parallel()
	runWithBothControllers(t, 4, func(t *testing.T, c *cluster) {
		chunk := c.commitChunkAfterItsLoss()
		c.advanceUptime(commitFloor + time.Second)
		c.waitUntil("a sweep reaches the members", func() bool { return c.sweepVolume(0).Volume.IsSwept })
		for index := range c.nodes {
			info, err := c.getMemberInfo(index)
			require.NoError(t, err)
			require.Equal(t, index > 0, info.IsDamaged, "slot %d", index)
		}
		planner, _ := c.startPlanner(c)
		c.waitForCause(planner, "is referenced")
		c.releaseChunk(chunk)
		c.waitUntilHealthy(planner)
	})
}

func TestSweepDoesNotReportAChunkWithUnreachableShards(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.openVolume(2, 2)
	c.commitChunk(c.storePartialChunk(codedSize, 0, 2, 3))
	c.advanceUptime(commitFloor + time.Second)
	c.setUnreachable(2, 3)
	c.sweepVolume(0)
	require.Zero(t, c.countShards(1))
}
