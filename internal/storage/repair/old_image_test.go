package repair_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/controller/volumeplanner"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/storage/repair"
)

const absentIndex = 2

// overdueNodeView is a cluster whose node at absentIndex is past the repair delay while isAbsent is set.
type overdueNodeView struct {
	*cluster
	isAbsent, isDecommissioned atomic.Bool
}

func (v *overdueNodeView) ListStorageNodes() []*pb.NodeStatus {
	statuses := v.cluster.ListStorageNodes()
	if v.isAbsent.Load() {
		statuses[absentIndex].IsLive, statuses[absentIndex].SilenceUs = false, (2 * time.Hour).Microseconds()
	}
	if v.isDecommissioned.Load() {
		statuses[absentIndex].State = pb.NodeState_NODE_STATE_DECOMMISSIONED
	}
	return statuses
}

func (v *overdueNodeView) disconnectNode() {
	v.isAbsent.Store(true)
	v.setUnreachable(absentIndex)
}

func (v *overdueNodeView) reconnectNode() {
	v.setUnreachable()
	v.isAbsent.Store(false)
}

func (v *overdueNodeView) waitUntilReplaced(planner *volumeplanner.Planner) {
	absent := v.nodes[absentIndex]
	v.waitUntil("the absent member is replaced", func() bool {
		status := planner.GetStatus()
		return status.IsLoaded && status.MemberCounts[absent.address] == 0 && status.RunningRepairCount == 0
	})
}

func (c *cluster) waitUntilReleased() {
	c.waitUntil("the record has no former member", func() bool { return len(c.getRecord().FormerMembers) == 0 })
}

// requireDegraded observes planner for long enough that every comparison would have ended.
func requireDegraded(t *testing.T, planner *volumeplanner.Planner) {
	t.Helper()
	require.Never(t, func() bool {
		status := planner.GetStatus()
		return status.IsLoaded && status.DegradedCount == 0
	}, 3*time.Second, 20*time.Millisecond, "the status is healthy")
}

// startWithOldMajority returns a cluster in which only the disconnected node has the last chunk.
func startWithOldMajority(t *testing.T) (*overdueNodeView, []*testChunk) {
	c := newCluster(t, 4)
	c.openVolume(1, 2)
	chunks := c.storeChunks(3, smallSize)
	firstImage, secondImage := c.saveImage(0), c.saveImage(1)
	chunks = append(chunks, c.storeChunks(1, smallSize)...)
	view := &overdueNodeView{cluster: c}
	view.disconnectNode()
	c.restartNode(0, firstImage)
	c.restartNode(1, secondImage)
	return view, chunks
}

func TestVolumeIsDegradedUntilItsOnlyCurrentMemberReturns(t *testing.T) {
	t.Parallel()
	view, chunks := startWithOldMajority(t)
	planner, stop := view.startPlanner(view)
	view.waitUntilReplaced(planner)
	requireDegraded(t, planner)
	stop()

	planner, _ = view.startPlanner(view)
	requireDegraded(t, planner)
	view.waitUntil("the status names the node", func() bool {
		return strings.Contains(planner.GetStatus().BlockingCause, view.nodes[absentIndex].address)
	})

	view.reconnectNode()
	view.waitUntilHealthy(planner)
	view.requireComplete(chunks...)
}

// The returning disk is the only possible target of another repair, so it is never dropped.
func TestFormerMemberThatReentersItsVolumeCompletesTheOthers(t *testing.T) {
	t.Parallel()
	view, chunks := startWithOldMajority(t)
	view.requireRepair(absentIndex, 3)
	view.reconnectNode()
	view.requireRepair(0, absentIndex)

	planner, _ := view.startPlanner(view)
	view.waitUntilHealthy(planner)
	view.requireComplete(chunks...)
	view.waitUntilReleased()
}

func TestFormerMemberThatCannotReturnIsReleasedOnlyWithItsLastCopy(t *testing.T) {
	t.Parallel()
	for name, removeDisk := range map[string]func(*overdueNodeView){
		"decommissioned node": func(view *overdueNodeView) { view.isDecommissioned.Store(true) },
		"erased disk": func(view *overdueNodeView) {
			view.restartNode(absentIndex, "")
			view.reconnectNode()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			view, chunks := startWithOldMajority(t)
			planner, _ := view.startPlanner(view)
			view.waitUntilReplaced(planner)
			removeDisk(view)
			view.waitForCause(planner, "lacks 1 referenced chunks")
			require.Len(t, view.getRecord().FormerMembers, 1)
			view.releaseChunk(chunks[len(chunks)-1])
			view.waitUntilHealthy(planner)
			view.waitUntilReleased()
		})
	}
}

// No survivor has a full history, but both were compared with all members in their current boot.
func TestSingleFailureAfterClusterRestartEndsHealthy(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.openVolume(1, 2)
	chunks := c.storeChunks(3, smallSize)
	for index, n := range c.nodes {
		c.restartNode(index, n.directory)
	}
	view := &overdueNodeView{cluster: c}
	planner, _ := c.startPlanner(view)
	c.waitUntilHealthy(planner)

	view.disconnectNode()
	view.waitUntilReplaced(planner)
	c.waitUntilHealthy(planner)
	c.requireComplete(chunks...)
}

// A member that is compared with a complete one is complete too, so a rolling restart needs no absent member.
func TestRollingRestartBesideAnAbsentNodeKeepsACompleteMember(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.openVolume(1, 2)
	chunks := c.storeChunks(3, smallSize)
	c.setUnreachable(absentIndex)
	completeBootIDs := make([]uint64, 3)
	repairSlot := func(slot, index int) *pb.VolumeTaskResult {
		request := &pb.RepairMemberRequest{Target: c.getMemberID(index), Generation: c.getRecord().Generation, Slot: uint32(slot), CompleteBootIds: completeBootIDs}
		result, err := repair.RepairMember.Call(t.Context(), c.client, c.nodes[index].address, request)
		require.NoError(t, err)
		return result
	}
	for index, n := range c.nodes[:2] {
		c.restartNode(index, n.directory)
		require.Zero(t, repairSlot(index, index).UnreachableSlots)
		completeBootIDs[index] = n.bootID
	}
	require.Empty(t, repairSlot(absentIndex, 3).Volume.FormerMembers)
	c.requireComplete(chunks...)

	c.setUnreachable(3)
	for index, n := range c.nodes[:2] {
		c.restartNode(index, n.directory)
	}
	require.Len(t, repairSlot(absentIndex, absentIndex).Volume.FormerMembers, 1, "the boots in the request have ended")
}

// A repair in place withdraws the comparison of its disk. Unless that is recorded again, the next
// controller knows no complete member.
func TestHealedMembersAreKnownToBeCompleteAfterFailover(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.openVolume(1, 2)
	chunks := c.storeChunks(3, smallSize)
	for index, n := range c.nodes {
		c.restartNode(index, n.directory)
	}
	view := &overdueNodeView{cluster: c}
	planner, stop := c.startPlanner(view)
	for index, n := range c.nodes[:2] {
		isComparisonRecorded := func() bool { return c.isComparisonRecorded(index) }
		c.waitUntil("the comparison is recorded", isComparisonRecorded)
		repairedBytes := planner.GetStatus().RepairedBytes
		c.flipBit(index, chunks[index].content)
		request := &pb.ReadShardRequest{Member: c.getMemberID(index), Chunk: chunks[index].getID()}
		_, _, err := rpc.ReadShard.CallWithPayload(t.Context(), c.client, n.address, request, buffer.Slice{})
		require.ErrorIs(t, err, object.ShardDamaged)
		c.waitUntil("the shard is rewritten", func() bool { return planner.GetStatus().RepairedBytes > repairedBytes })
		c.waitUntil("the comparison is recorded again", isComparisonRecorded)
	}
	stop()

	view.disconnectNode()
	planner, _ = c.startPlanner(view)
	view.waitUntilReplaced(planner)
	c.waitUntilHealthy(planner)
	c.requireComplete(chunks...)
}
