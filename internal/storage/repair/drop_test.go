package repair_test

import (
	"fmt"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/storage/repair"
)

// dropStaleMember relies on the comparison alone, as the drop of an archive member does.
func (c *cluster) dropStaleMember(index int) error {
	return c.requestStaleMemberAction(index, pb.StaleMemberAction_STALE_MEMBER_ACTION_COMPARE)
}

func (c *cluster) requestStaleMemberAction(index int, action pb.StaleMemberAction) error {
	request := &pb.StaleMemberRequest{DiskId: c.nodes[index].diskID, VolumeId: volumeID, Action: action}
	c.runLocked(func() { request.Generation = c.records[volumeID].GetGeneration() })
	_, err := repair.DropStaleMember.Call(c.t.Context(), c.client, c.nodes[index].address, request)
	return err
}

func TestMemberIsDroppedOnlyWhenReplacedAndAllOthersAnswer(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.openVolume(1, 2)
	chunks := c.storeChunks(3, smallSize)
	require.NoError(t, c.dropStaleMember(0))
	require.Equal(t, 3, c.countShards(0), "the record names the member")

	c.requireRepair(0, 3)
	c.setUnreachable(3)
	require.ErrorContains(t, c.dropStaleMember(0), "2 of its 3 recorded members answer")
	c.setUnreachable()
	require.NoError(t, c.dropStaleMember(0))
	_, err := c.getMemberInfo(0)
	require.ErrorIs(t, err, object.NoSuchMember)
	c.requireComplete(chunks...)
}

func (c *cluster) checkTierLease() error {
	if c.lacksTierLease.Load() {
		return object.NewError(object.ServiceUnavailable, "no tier lease")
	}
	return nil
}

// The record of the current tier may still name the member that a replaced tier has moved.
func TestMemberIsNotDroppedWithoutATierLease(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.openVolume(1, 2)
	c.storeChunks(3, smallSize)
	c.lacksTierLease.Store(true)
	c.requireRepair(0, 3)
	require.ErrorContains(t, c.dropStaleMember(0), "no tier lease")
	require.Equal(t, 3, c.countShards(0))
	c.lacksTierLease.Store(false)
	require.NoError(t, c.dropStaleMember(0))
}

// startWithLastCopyOnStaleMember replaces the member at absentIndex from a majority of old disks, which
// lack the last chunk. That is more than repair tolerates, but the last copy must survive it.
func startWithLastCopyOnStaleMember(t *testing.T) (*cluster, []*testChunk) {
	view, chunks := startWithOldMajority(t)
	view.requireRepair(absentIndex, 3)
	view.reconnectNode()
	return view.cluster, chunks
}

func TestLastCopyOnReplacedMemberIsCopiedBack(t *testing.T) {
	t.Parallel()
	c, chunks := startWithLastCopyOnStaleMember(t)
	require.NoError(t, c.dropStaleMember(absentIndex))
	c.requireComplete(chunks...)
}

func TestStaleMemberThatCannotBeListedIsKept(t *testing.T) {
	t.Parallel()
	c, chunks := startWithLastCopyOnStaleMember(t)
	stale := c.nodes[absentIndex]
	stale.fileSystem.isOutOfDescriptors.Store(true)
	c.restartNode(absentIndex, stale.directory)
	require.ErrorContains(t, c.dropStaleMember(absentIndex), syscall.EMFILE.Error())
	require.Len(t, c.getRecord().FormerMembers, 1)

	stale.fileSystem.isOutOfDescriptors.Store(false)
	require.NoError(t, c.dropStaleMember(absentIndex))
	c.requireComplete(chunks...)
}

// One failed read marks a shard as damaged, although the next read may succeed.
func TestDamagedShardOfStaleMemberIsReadAgainBeforeTheDrop(t *testing.T) {
	t.Parallel()
	for _, isTransient := range []bool{false, true} {
		t.Run(fmt.Sprintf("transient=%t", isTransient), func(t *testing.T) {
			t.Parallel()
			c, chunks := startWithLastCopyOnStaleMember(t)
			last := chunks[len(chunks)-1]
			c.flipBit(absentIndex, last.content)
			request := &pb.ReadShardRequest{Member: c.getMemberID(absentIndex), Chunk: last.getID()}
			_, _, err := rpc.ReadShard.CallWithPayload(t.Context(), c.client, c.nodes[absentIndex].address, request, buffer.Slice{})
			require.ErrorIs(t, err, object.ShardDamaged)
			require.ErrorContains(t, c.dropStaleMember(absentIndex), "is referenced")
			if isTransient {
				c.flipBit(absentIndex, slices.Concat([]byte{last.content[0] ^ 1}, last.content[1:]))
			} else {
				c.releaseChunk(last)
				chunks = chunks[:len(chunks)-1]
			}
			require.NoError(t, c.dropStaleMember(absentIndex))
			c.requireComplete(chunks...)
		})
	}
}

// The target of the repair holds slot 0 from before its replacement, and that replacement is lost too.
func TestRepairKeepsTheTargetsMemberOfAnotherSlotWhileAChunkNeedsIt(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.openVolume(2, 1)
	chunks := c.storeChunks(4, codedSize)
	c.requireRepair(0, 3)
	c.restartNode(3, "")
	c.restartNode(1, "")

	_, err := c.repairSlot(1, 0)
	require.ErrorIs(t, err, object.ShardDamaged)
	require.Equal(t, len(chunks), c.countShards(0))
}

// One shard of a coded chunk may be too few to complete the recorded members, but another may return.
func TestReplacedMemberWithShardOfReferencedChunkIsKept(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.openVolume(2, 1)
	chunks := c.storeChunks(4, codedSize)
	c.requireRepair(2, 3)
	for _, index := range []int{0, 1, 3} {
		c.deleteShard(index, chunks[0])
	}
	c.deleteShard(3, chunks[1])

	require.ErrorContains(t, c.dropStaleMember(2), "is referenced")
	require.Equal(t, 4, c.countShards(2))
	require.Equal(t, 4, c.countShards(3), "the shards are copied to the member of their slot")
	c.requireComplete(chunks[1:]...)
	c.runLocked(func() { clear(c.referenced) })
	require.NoError(t, c.dropStaleMember(2))
}

// To a metadata tier that has lost its state, every member looks stale and every chunk unreferenced.
func TestNothingIsDeletedWithoutAVolumeRecord(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.openVolume(1, 2)
	c.storeChunks(3, smallSize)
	c.runLocked(func() { clear(c.records); clear(c.referenced) })
	c.advanceUptime(2 * commitFloor)

	require.ErrorContains(t, c.dropStaleMember(0), "keeping 3 shards")
	_, err := repair.SweepVolume.Call(t.Context(), c.client, c.nodes[0].address, &pb.SweepVolumeRequest{VolumeId: volumeID})
	require.ErrorIs(t, err, object.NotFound)
	require.Equal(t, 3, c.countShards(0))
}

func TestDropFencesASwapThatIsStillInFlight(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.openVolume(1, 2)
	chunks := c.storeChunks(3, smallSize)
	var delayedSwap atomic.Pointer[pb.Volume]
	c.runLocked(func() {
		c.beforePut = func(record *pb.Volume) error {
			delayedSwap.Store(record)
			return object.ServiceUnavailable
		}
	})
	_, err := c.repairSlot(0, 3)
	require.ErrorIs(t, err, object.ServiceUnavailable)
	c.runLocked(func() { c.beforePut = nil })

	require.NoError(t, c.dropStaleMember(3))
	require.ErrorIs(t, c.PutVolume(t.Context(), delayedSwap.Load()), object.Conflict)
	c.requireComplete(chunks...)
}

func TestDropOfAnUnrecordedEmptyMemberFencesItsRecord(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	c.openMember(0, 0)
	require.NoError(t, c.dropStaleMember(0))
	_, err := c.getMemberInfo(0)
	require.ErrorIs(t, err, object.NoSuchMember)
	delayed := &pb.Volume{Id: volumeID, Generation: 1, Members: []*pb.VolumeMember{{DiskId: c.nodes[0].diskID}}}
	require.ErrorIs(t, c.PutVolume(t.Context(), delayed), object.Conflict)
}

func TestUncomparedStaleMemberRestoresChunksWhileAMemberIsAbsent(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.openVolume(1, 2)
	chunks := c.storeChunks(3, smallSize)
	c.requireRepair(0, 3)
	c.deleteShard(2, chunks[0])
	c.deleteShard(3, chunks[0])
	record := c.getRecord().CloneVT()
	record.Generation++
	record.UncomparedDiskIds = []uint64{c.getMemberID(0).DiskId}
	require.NoError(t, c.PutVolume(t.Context(), record))
	c.setUnreachable(1)
	require.ErrorContains(t, c.dropStaleMember(0), "2 of its 3 recorded members answer")
	for _, index := range []int{0, 2, 3} {
		require.Equal(t, 3, c.countShards(index), "node %d", index)
	}
}
