package repair_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/storage/repair"
)

func (c *cluster) dropStaleMember(index int) error {
	_, err := repair.DropStaleMember.Call(c.t.Context(), c.client, c.nodes[index].address, c.getMemberID(index))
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

// Two of three disks are old, so their majority lacks a chunk, and so does the member that replaces
// the third while it is away. That is more than repair tolerates, but the last copy must survive it.
func TestLastCopyOnReplacedMemberIsCopiedBack(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.openVolume(1, 2)
	chunks := c.storeChunks(3, smallSize)
	firstImage, secondImage := c.saveImage(0), c.saveImage(1)
	chunks = append(chunks, c.storeChunks(1, smallSize)...)
	c.restartNode(0, firstImage)
	c.restartNode(1, secondImage)
	c.setUnreachable(2)
	c.requireRepair(2, 3)
	c.setUnreachable()

	require.NoError(t, c.dropStaleMember(2))
	c.requireComplete(chunks...)
}

// One shard of a coded chunk cannot complete the recorded members, but it may be needed to read it.
func TestReplacedMemberWithShardOfReferencedChunkIsKept(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.openVolume(2, 1)
	chunks := c.storeChunks(4, codedSize)
	c.requireRepair(2, 3)
	c.deleteShard(3, chunks[0])

	require.ErrorContains(t, c.dropStaleMember(2), "is referenced")
	require.Equal(t, 4, c.countShards(2))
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
	var delayedSwap *pb.Volume
	c.runLocked(func() {
		c.beforePut = func(record *pb.Volume) error {
			delayedSwap = record
			return object.ServiceUnavailable
		}
	})
	_, err := c.repairSlot(0, 3)
	require.ErrorIs(t, err, object.ServiceUnavailable)
	c.runLocked(func() { c.beforePut = nil })

	require.NoError(t, c.dropStaleMember(3))
	require.ErrorIs(t, c.PutVolume(t.Context(), delayedSwap), object.Conflict)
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
