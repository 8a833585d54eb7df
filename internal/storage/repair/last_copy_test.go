package repair_test

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/controller/volumeplanner"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/volume"
)

// restartUnreadable restarts the nodes at indexes with member files that fail every read.
func (c *cluster) restartUnreadable(indexes ...int) {
	for _, index := range indexes {
		c.nodes[index].fileSystem.isUnreadable.Store(true)
		c.restartNode(index, c.nodes[index].directory)
	}
}

func (c *cluster) endReadErrors() {
	for _, n := range c.nodes {
		n.fileSystem.isUnreadable.Store(false)
	}
}

// repairSlotUntilSuccess lets the workers replace their connections to restarted nodes.
func (c *cluster) repairSlotUntilSuccess(slot, index int) (result *pb.VolumeTaskResult) {
	c.waitUntil("a repair reaches the members", func() bool {
		result, _ = c.repairSlot(slot, index)
		return result != nil
	})
	return result
}

func TestReadErrorsThatReachOneMemberAfterAnotherLoseNothing(t *testing.T) {
	t.Parallel()
	for _, code := range []struct{ dataCount, parityCount, size int }{{1, 2, smallSize}, {2, 2, codedSize}, {4, 3, codedSize}} {
		t.Run(fmt.Sprint("dataCount=", code.dataCount), func(t *testing.T) {
			t.Parallel()
			memberCount := code.dataCount + code.parityCount
			c := newCluster(t, memberCount)
			c.openVolume(code.dataCount, code.parityCount)
			chunks := c.storeChunks(5, code.size)
			c.restartAllNodes()
			// The first member was set aside, and its rebuild has been interrupted.
			path := c.getMemberPath(0)
			c.stopNode(0)
			require.NoError(t, os.Rename(path, path+".unreadable"))
			require.NoError(t, os.WriteFile(path, nil, 0o600))
			c.startNode(0)
			for index := 1; index < memberCount; index++ {
				c.restartUnreadable(index)
				_, _ = c.repairSlot(index, index) // Whatever it does must lose nothing.
			}
			c.endReadErrors()
			planner, _ := c.startPlanner(c)
			c.waitUntilHealthy(planner)
			c.requireComplete(chunks...)
		})
	}
}

func TestMemberThatWasSetAsideSuppliesTheLastCopy(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.openVolume(1, 2)
	chunks := c.storeChunks(1, smallSize)
	c.flipShardBit(0, chunks[0], payloadDistance)
	c.restartUnreadable(1, 2)
	for index := 1; index < 3; index++ {
		require.NotEmpty(t, c.repairSlotUntilSuccess(index, index).SkippedCause)
	}
	c.endReadErrors()
	planner, _ := c.startPlanner(c)
	c.waitUntilHealthy(planner)
	c.requireComplete(chunks...)
}

// The new member is rebuilt from an old image, because the only current one is unreadable.
func TestUnreadableMemberIsKeptWhileNoOtherIsKnownToBeComplete(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.openVolume(1, 2)
	chunks := c.storeChunks(2, smallSize)
	image := c.saveImage(0)
	chunks = append(chunks, c.storeChunks(1, smallSize)...)
	c.restartNode(0, image)
	c.restartNode(1, "")
	c.restartUnreadable(2)
	c.repairSlotUntilSuccess(1, 1)
	c.repairSlotUntilSuccess(2, 3)
	require.ErrorContains(t, c.dropStaleMember(2), "has unreadable records")

	c.endReadErrors()
	require.NoError(t, c.dropStaleMember(2))
	c.requireComplete(chunks...)
}

func TestComparisonCompletesAnotherMemberThatLacksAReferencedChunk(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.openVolume(1, 2)
	chunks := c.storeChunks(3, smallSize)
	c.restartAllNodes()
	planner, _ := c.startPlanner(c)
	c.waitUntilHealthy(planner)
	c.deleteShard(0, chunks[0])
	c.deleteShard(1, chunks[1])
	c.restartNode(2, c.nodes[2].directory)
	c.waitUntilHealthy(planner)
	c.requireComplete(chunks...)
}

// startWithLastCopyOnFirstNode returns a cluster in which the other copies of its chunk are damaged.
func startWithLastCopyOnFirstNode(t *testing.T) (*cluster, []*testChunk) {
	c := newCluster(t, 4)
	c.openVolume(1, 2)
	chunks := c.storeChunks(1, smallSize)
	c.flipShardBit(1, chunks[0], payloadDistance)
	c.flipShardBit(2, chunks[0], payloadDistance)
	return c, chunks
}

// waitUntilRemovable waits until the node at index 0 can be removed.
func (c *cluster) waitUntilRemovable(planner *volumeplanner.Planner) {
	c.waitUntil("the node can be removed", func() bool { return planner.CheckRemoval(c.nodes[0].address) == nil })
}

// decommissionView is a cluster whose first node is being decommissioned.
type decommissionView struct{ deadNodeView }

func (v *decommissionView) ListStorageNodes() []*pb.NodeStatus {
	statuses := v.deadNodeView.ListStorageNodes()
	statuses[0].State = pb.NodeState_NODE_STATE_DECOMMISSIONING
	return statuses
}

func TestSilentNodeWithTheLastCopyIsNotRemoved(t *testing.T) {
	t.Parallel()
	c, chunks := startWithLastCopyOnFirstNode(t)
	view := &decommissionView{deadNodeView{cluster: c}}
	view.setDead(0)
	planner, _ := c.startPlanner(view)
	c.waitUntil("the member is replaced", func() bool {
		status := planner.GetStatus()
		return status.IsLoaded && status.MemberCounts[c.nodes[0].address] == 0
	})
	require.ErrorContains(t, planner.CheckRemoval(c.nodes[0].address), "1 volume members remain")

	view.setDead()
	c.waitUntilRemovable(planner)
	c.requireComplete(chunks...)
}

func TestDeadNodeIsRemovedOnceItsLostChunkIsDeleted(t *testing.T) {
	t.Parallel()
	c, chunks := startWithLastCopyOnFirstNode(t)
	view := &deadNodeView{cluster: c}
	view.setDead(0)
	planner, _ := c.startPlanner(view)
	c.waitUntilMovedOff(0)
	c.releaseChunk(chunks[0])
	c.waitUntilRemovable(planner)
	view.isDecommissioned.Store(true)
	c.waitUntilHealthy(planner)
}

func TestDiskThatReturnsAfterItsReplacementSuppliesTheLastCopy(t *testing.T) {
	t.Parallel()
	c, chunks := startWithLastCopyOnFirstNode(t)
	image := c.saveImage(0)
	c.restartNode(0, "")
	c.repairSlotUntilSuccess(0, 3)
	planner, _ := c.startPlanner(c)
	c.waitForCause(planner, "is referenced")

	c.restartNode(0, image)
	c.waitUntilHealthy(planner)
	c.requireComplete(chunks...)
}

func TestVolumeIsDegradedAfterAReadFindsAChunkOnNoMember(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.openVolume(1, 2)
	chunks := c.storeChunks(2, smallSize)
	lost := chunks[0]
	for index := range c.nodes {
		c.deleteShard(index, lost)
	}
	planner, _ := c.startPlanner(c)
	c.waitUntilHealthy(planner)
	reader := volume.NewClient(volume.Options{
		Client: c.client, Metadata: readOnlyMetadata{c.metadata}, Logger: discardLogger,
	})
	defer reader.Close()
	address := volume.ChunkAddress{VolumeID: volumeID, WriteID: object.WriteID(lost.reference.WriteId), Size: len(lost.content)}
	reader.ReportUnreadableChunk(address, lost.reference.Owner)
	c.waitForCause(planner, "has 0 of 1 required shards and is referenced")
	_, err := reader.ReadChunk(t.Context(), address, 0, 1)
	require.ErrorIs(t, err, object.InternalError)

	c.releaseChunk(lost)
	c.waitUntilHealthy(planner)
	c.requireComplete(chunks[1])
}

// failHeaderReads makes the header of chunk unreadable on the node at index, which notices it.
func (c *cluster) failHeaderReads(index int, chunk *testChunk) {
	c.waitUntil("the member is loaded", func() bool { return c.countShards(index) > 0 })
	c.nodes[index].fileSystem.unreadableBytes.Store(&chunk.reference.Owner.RangeKey)
	request := &pb.ReadShardRequest{Member: c.getMemberID(index), Chunk: chunk.getID()}
	_, _, err := rpc.ReadShard.CallWithPayload(c.t.Context(), c.client, c.nodes[index].address, request, buffer.Slice{})
	require.ErrorIs(c.t, err, object.ShardDamaged)
}

func TestReadErrorInTheHeaderOfALastCopyLosesNothing(t *testing.T) {
	t.Parallel()
	view, chunks := startWithOldMajority(t)
	view.reconnectNode()
	view.failHeaderReads(absentIndex, chunks[len(chunks)-1])
	view.repairSlotUntilSuccess(absentIndex, absentIndex)
	view.nodes[absentIndex].fileSystem.unreadableBytes.Store(nil)
	planner, _ := view.startPlanner(view)
	view.waitUntilHealthy(planner)
	view.requireComplete(chunks...)
}

func TestUncheckedMemberWithAReadErrorInAHeaderIsKept(t *testing.T) {
	t.Parallel()
	view, chunks := startWithOldMajority(t)
	view.repairSlotUntilSuccess(absentIndex, 3)
	view.requireFormerMembers(absentIndex)
	view.reconnectNode()
	view.failHeaderReads(absentIndex, chunks[len(chunks)-1])
	require.ErrorIs(t, view.dropStaleMember(absentIndex), object.ShardDamaged)
	view.nodes[absentIndex].fileSystem.unreadableBytes.Store(nil)
	planner, _ := view.startPlanner(view)
	view.waitUntilHealthy(planner)
	view.requireComplete(chunks...)
}

// Two disks of a 2+1 volume fail between the write of a chunk and its commit.
func TestFailedDisksMayHoldAChunkThatIsNotCommittedYet(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.openVolume(2, 1)
	chunk := c.storePartialChunk(codedSize, 0, 1, 2)
	c.restartNode(1, "")
	c.restartNode(2, "")
	_, err := c.repairSlot(1, 3)
	require.ErrorContains(t, err, "may still be committed")

	c.releaseChunk(chunk)
	require.Empty(t, c.requireRepair(1, 3).SkippedCause)
}

// An old image makes the write look interrupted, so the failed disk is replaced without the chunk.
func TestReplacedDiskRestoresAChunkThatIsNotCommittedYet(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.openVolume(2, 1)
	oldImage := c.saveImage(1)
	chunk := c.storePartialChunk(codedSize, 0, 1, 2)
	currentImage := c.saveImage(2)
	c.restartNode(1, oldImage)
	c.restartNode(2, "")
	c.requireRepair(2, 3)
	c.restartNode(2, currentImage)
	require.NoError(t, c.dropStaleMember(2))
	c.commitChunk(chunk)
	c.requireComplete(chunk)
}
