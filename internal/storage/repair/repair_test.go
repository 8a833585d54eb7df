package repair_test

import (
	"bytes"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/storage/repair"
	"github.com/rangestore/rangestore/internal/volume"
)

const (
	smallSize = 1000
	codedSize = 130 << 10
)

// A member on an old disk lacks a committed chunk. If the two members that hold it are only paused,
// a repair that trusted the one inventory it can list would forget them and lose the chunk.
func TestRepairDoesNotTrustAnOldDiskWhileTheOtherMembersArePaused(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	c.openVolume(1, 2)
	chunks := c.storeChunks(3, smallSize)
	image := c.saveImage(0)
	chunks = append(chunks, c.storeChunks(3, smallSize)...)
	c.restartNode(0, image)
	c.setUnreachable(1, 2)

	require.EqualValues(t, 0b110, c.requireRepair(0, 0).UnreachableSlots, "the old disk must not pass its comparison")
	require.EqualValues(t, 0b100, c.requireRepair(1, 3).UnreachableSlots, "nor may its copy")
	c.requireRepair(2, 4)
	c.requireFormerMembers(1, 2)

	c.setUnreachable(1)
	require.NoError(t, c.dropStaleMember(2))
	c.requireFormerMembers(1)
	c.requireComplete(chunks...)
}

// With a code, a majority can list a chunk and still have too few shards, because one of them is on
// an old disk. The chunk looks like a partial write, but the paused members hold the rest.
func TestCodedChunkThatLooksPartialIsRestoredFromTheReplacedMembers(t *testing.T) {
	t.Parallel()
	for name, isCommitted := range map[string]bool{"committed": true, "commit in flight": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 10)
			c.openVolume(4, 3)
			image := c.saveImage(0)
			chunk := c.newChunk(codedSize)
			require.NoError(t, c.writeChunk(t.Context(), chunk))
			if isCommitted {
				c.commitChunk(chunk)
			}
			c.restartNode(0, image)
			c.setUnreachable(4, 5, 6)

			for slot := 4; slot < 7; slot++ {
				result := c.requireRepair(slot, slot+3)
				require.True(t, result.NeedsScan || result.CompleteSlots == 0, "the target must not count as complete")
				require.Equal(t, isCommitted, result.SkippedCause != "")
			}
			c.requireFormerMembers(4, 5, 6)

			c.setUnreachable(5, 6)
			require.NoError(t, c.dropStaleMember(4))
			c.commitChunk(chunk)
			c.requireComplete(chunk)
		})
	}
}

// If repair listed a member that still accepts writes, a chunk could be acknowledged by the old
// members and commit after the listing, and the replacement would lack it.
func TestNoChunkCanCommitWithoutReachingTheReplacement(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.openVolume(1, 2)
	// Only the gateway reaches member 2, so repair cannot seal it.
	c.setUnreachable(2)
	early, late := c.newChunk(smallSize), c.newChunk(smallSize)
	require.NoError(t, c.writeCopy(0, early))
	require.NoError(t, c.writeCopy(1, early))
	var lateErrors []error
	c.runLocked(func() {
		c.beforePut = func(*pb.Volume) error { // Between the listing and the swap.
			lateErrors = []error{c.writeCopy(0, late), c.writeCopy(1, late), c.writeCopy(2, late)}
			return nil
		}
	})
	c.requireRepair(2, 3)
	require.ErrorIs(t, lateErrors[0], object.MemberSealed)
	require.ErrorIs(t, lateErrors[1], object.MemberSealed)
	require.NoError(t, lateErrors[2])

	require.NoError(t, c.writeCopy(2, early), "the last acknowledgment arrives after the swap")
	c.commitChunk(early)
	c.requireComplete(early)
}

func TestPartialWritesDoNotDelayRepairOfThreeWipedDisks(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 7)
	c.openVolume(4, 3)
	chunks := c.storeChunks(20, codedSize)
	c.storePartialChunk(codedSize, 0, 1, 3)
	c.storePartialChunk(codedSize, 0, 3, 4, 5)
	inFlight := c.storePartialChunk(codedSize, 0, 1, 2, 3, 4, 5, 6)
	for index, n := range c.nodes {
		// The survivors restart too, so none has a full history.
		if image := n.directory; index < 3 {
			c.restartNode(index, "")
		} else {
			c.restartNode(index, image)
		}
	}
	for index := range 3 {
		c.requireRepair(index, index)
	}
	c.commitChunk(inFlight)
	c.requireComplete(append(chunks, inFlight)...)
	require.Equal(t, 23, c.countShards(3), "repair deletes nothing that is undecided")
}

func TestPartialWriteIsNeededOnlyWithoutProofThatItWasNeverAcknowledged(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 9)
	c.openVolume(4, 3)
	chunks := c.storeChunks(5, codedSize)
	c.storePartialChunk(codedSize, 0, 1, 2, 5, 6)
	c.setUnreachable(5, 6)
	// Members 3 and 4 have run since the volume opened, so they never acknowledged the chunk.
	require.False(t, c.requireRepair(6, 7).NeedsScan)

	c.restartNode(3, c.nodes[3].directory)
	c.restartNode(4, c.nodes[4].directory)
	require.True(t, c.requireRepair(5, 8).NeedsScan)
	c.requireFormerMembers(5, 6)
	require.Equal(t, len(chunks), c.countShards(8), "everything else is rebuilt meanwhile")

	c.advanceUptime(commitFloor + time.Second)
	result := c.requireRepair(5, 8)
	require.Zero(t, result.WrittenBytes)
	require.Empty(t, result.SkippedCause)
	c.requireComplete(chunks...)
}

func TestLastCopyWithAFullHistoryIsEnough(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	c.openVolume(1, 2)
	chunks := c.storeChunks(200, smallSize)
	c.setUnreachable(1, 2)
	c.requireRepair(1, 3)
	c.requireRepair(2, 4)
	c.requireComplete(chunks...)
}

func TestComparisonHealsOldDisksAndMissingMembers(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	imageWithoutMember := c.saveImage(1)
	c.openVolume(1, 2)
	chunks := c.storeChunks(100, smallSize)
	image := c.saveImage(0)
	chunks = append(chunks, c.storeChunks(300, smallSize)...)

	c.restartNode(2, c.nodes[2].directory)
	result := c.requireRepair(2, 2)
	require.EqualValues(t, 0b111, result.CompleteSlots, "equal digests vouch for every member")
	require.EqualValues(t, 1, result.Volume.Generation)

	c.restartNode(0, image)
	require.NotZero(t, c.requireRepair(0, 0).WrittenBytes)
	c.restartNode(1, imageWithoutMember)
	c.requireRepair(1, 1)
	c.requireComplete(chunks...)
}

// A member's file is lost after its disk was compared, and the repair that creates it anew is
// interrupted. The next controller must not take the comparison as proof that the member is complete.
func TestRecreatedMemberWithdrawsTheComparisonOfItsDisk(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.openVolume(1, 2)
	c.storeChunks(3, smallSize)
	exchangeBoot := func(bootID uint64) uint64 {
		compared, err := repair.ExchangeComparedBoot.Call(t.Context(), c.client, c.nodes[0].address, &pb.ComparedBoot{DiskId: c.nodes[0].diskID, BootId: bootID})
		require.NoError(t, err)
		return compared.BootId
	}
	require.EqualValues(t, 7, exchangeBoot(7))
	_, err := rpc.DropMember.Call(t.Context(), c.client, c.nodes[0].address, c.getMemberID(0))
	require.NoError(t, err)
	c.runLocked(func() {
		c.beforePut = func(*pb.Volume) error {
			c.setUnreachable(1, 2)
			return nil
		}
	})
	_, err = c.repairSlot(0, 0)
	require.Error(t, err)
	require.Zero(t, exchangeBoot(0))
}

func TestRepairToleratesConcurrentDeletions(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 8)
	c.openVolume(4, 3)
	chunks := c.storeChunks(120, codedSize)
	deleted, retained := chunks[:100], chunks[100:]
	var deleting sync.WaitGroup
	var deleteError error
	deleting.Go(func() {
		for batch := range slices.Chunk(deleted, 5) {
			var ids []*pb.ChunkID
			for _, chunk := range batch {
				c.runLocked(func() { delete(c.referenced, object.WriteID(chunk.reference.WriteId)) })
				ids = append(ids, chunk.getID())
			}
			if deleteError = c.gateway.DeleteChunks(t.Context(), volumeID, ids); deleteError != nil {
				return
			}
		}
	})
	c.requireRepair(0, 7)
	deleting.Wait()
	require.NoError(t, deleteError)
	c.requireComplete(retained...)

	c.advanceUptime(commitFloor + time.Second)
	require.True(t, c.sweepVolume(0).Volume.IsSwept)
	require.Equal(t, len(retained), c.countShards(7), "the sweep removes what was copied just before its deletion")
}

func TestDamagedShardsAreRewrittenAndNeverCopied(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.openVolume(1, 2)
	chunks := c.storeChunks(4, smallSize)
	c.flipBit(0, chunks[0].content)
	c.flipBit(2, chunks[1].content)
	request := &pb.ReadShardRequest{Member: c.getMemberID(0), Chunk: chunks[0].getID()}
	_, _, err := rpc.ReadShard.CallWithPayload(t.Context(), c.client, c.nodes[0].address, request, buffer.Slice{})
	require.ErrorIs(t, err, object.ShardDamaged)

	require.EqualValues(t, len(chunks[0].content), c.requireRepair(0, 0).WrittenBytes)
	info, err := c.getMemberInfo(0)
	require.NoError(t, err)
	require.False(t, info.IsDamaged)
	// The move is the first to read the damaged shard of member 2.
	c.requireRepair(2, 3)
	c.requireComplete(chunks...)
}

// The planner omits IsUnreferenced while a quarantine covers the volume, because an empty member would pass for a copy.
func TestSlotIsFilledWithoutASourceOnlyIfTheRequestAllowsIt(t *testing.T) {
	t.Parallel()
	for name, slot := range map[string]uint32{"absent member": 0, "vacant slot": 2} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 3)
			c.openVolume(1, 1)
			record := c.getRecord().CloneVT()
			record.Generation, record.Code.ParityCount, record.Members = 2, 2, append(record.Members, &pb.VolumeMember{})
			require.NoError(t, c.PutVolume(t.Context(), record))
			c.setUnreachable(0, 1)
			request := &pb.RepairMemberRequest{Target: c.getMemberID(2), Generation: record.Generation, Slot: slot, OfflineSlots: 0b11, ReliesOnScan: true}
			_, err := repair.RepairMember.Call(t.Context(), c.client, c.nodes[2].address, request)
			require.ErrorContains(t, err, "none of the 3 members answers")
			require.Equal(t, record.Generation, c.getRecord().Generation)
			request.IsUnreferenced = true
			_, err = repair.RepairMember.Call(t.Context(), c.client, c.nodes[2].address, request)
			require.NoError(t, err)
		})
	}
}

func TestVacantSlotIsFilledOnADistinctNode(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.openVolume(1, 1)
	chunks := c.storeChunks(10, smallSize)
	record := c.getRecord()
	record.Generation, record.Code.ParityCount, record.Members = 2, 2, append(record.Members, &pb.VolumeMember{})
	require.NoError(t, c.PutVolume(t.Context(), record))

	_, err := c.repairSlot(2, 1)
	require.ErrorIs(t, err, object.Conflict)
	stale := &pb.RepairMemberRequest{Target: c.getMemberID(2), Generation: 1, Slot: 2}
	_, err = repair.RepairMember.Call(t.Context(), c.client, c.nodes[2].address, stale)
	require.ErrorIs(t, err, object.Conflict)
	c.requireRepair(2, 2)
	c.requireComplete(chunks...)
}

// A disk can leave a volume and enter it again in another slot. Its shards must not be taken for
// those of the other slot, by a reader with the former record or after the former disk is restored.
func TestShardOfAnotherSlotIsNeverUsed(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 8)
	c.openVolume(4, 3)
	chunks := c.storeChunks(5, codedSize)
	formerRecord, image := c.getRecord(), c.saveImage(0)
	c.requireRepair(0, 7)
	c.requireRepair(1, 0)
	c.requireComplete(chunks...)

	shardSize := volume.GetShardSize(formerRecord.Code, codedSize)
	shard, err := c.gateway.RebuildShard(t.Context(), formerRecord, chunks[0].getID(), codedSize, 2)
	require.NoError(t, err)
	require.True(t, bytes.Equal(chunks[0].content[2*shardSize:3*shardSize], shard.Bytes))

	c.restartNode(0, image)
	c.requireRepair(2, 1)
	c.requireRepair(1, 0)
	c.requireComplete(chunks...)
}
