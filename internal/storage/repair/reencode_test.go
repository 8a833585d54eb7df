package repair_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/storage/repair"
)

const targetVolumeID = 2

// startReencoding returns a cluster with large chunks in a sealed, replicated volume, whose write IDs are
// behind the floor, and an open 2+2 target.
func startReencoding(t *testing.T, chunkCount int) (*cluster, []*testChunk) {
	c := newCluster(t, 4)
	c.openVolume(1, 2)
	chunks := c.storeChunks(chunkCount, codedSize)
	c.storeChunks(3, smallSize)
	c.storePartialChunk(codedSize, 0, 1, 2)
	c.openTarget()
	return c, chunks
}

// openTarget seals the test's volume, lets the floor pass its writes, and opens a 2+2 target.
func (c *cluster) openTarget() {
	t := c.t
	c.sealRecord()
	c.advanceUptime(2 * commitFloor)
	target := &pb.Volume{
		Id: targetVolumeID, Generation: 1, Code: &pb.RedundancyCode{DataCount: 2, ParityCount: 2}, ReencodingUptimeUs: c.GetTime().UptimeUs,
	}
	for slot, n := range c.nodes[:4] {
		request := &pb.OpenMemberRequest{Member: &pb.MemberID{DiskId: n.diskID, VolumeId: target.Id}, BootId: n.bootID, Slot: uint32(slot)}
		_, err := rpc.OpenMember.Call(t.Context(), c.client, n.address, request)
		require.NoError(t, err)
		target.Members = append(target.Members, &pb.VolumeMember{DiskId: n.diskID, Address: n.address})
	}
	require.NoError(t, c.PutVolume(t.Context(), target))
}

func (c *cluster) reencodeVolume(targetID uint64) (*pb.VolumeTaskResult, error) {
	request := &pb.ReencodeVolumeRequest{VolumeId: volumeID, TargetVolumeId: targetID}
	return repair.ReencodeVolume.Call(c.t.Context(), c.client, c.nodes[0].address, request)
}

// sweepTarget returns the stored bytes of one member before the sweep.
func (c *cluster) sweepTarget() int64 {
	result, err := repair.SweepVolume.Call(c.t.Context(), c.client, c.nodes[1].address, &pb.SweepVolumeRequest{VolumeId: targetVolumeID})
	assert.NoError(c.t, err)
	return result.GetMemberSize()
}

func (c *cluster) requireReferencedIn(expectedID uint64, chunks []*testChunk) {
	for _, chunk := range chunks {
		c.runLocked(func() { chunk.volumeID = c.referenced[object.WriteID(chunk.reference.WriteId)] })
		require.Equal(c.t, expectedID, chunk.volumeID)
	}
	c.requireComplete(chunks...)
}

func TestReencodedShardsSurviveASweepBeforeTheirMove(t *testing.T) {
	t.Parallel()
	c, chunks := startReencoding(t, 12)
	request := &pb.SweepVolumeRequest{VolumeId: volumeID, RecordsLargeCopies: true}
	_, err := repair.SweepVolume.Call(t.Context(), c.client, c.nodes[0].address, request)
	require.NoError(t, err)
	require.True(t, c.getRecord().HasLargeCopies, "the sweep finds what no gateway has reported")
	c.flipBit(0, chunks[0].content)
	c.runLocked(func() { c.beforeMove = func(*pb.MoveChunk) { c.sweepTarget() } })

	result, err := c.reencodeVolume(targetVolumeID)
	require.NoError(t, err)
	require.Equal(t, result.CopiedBytes, result.ReencodedBytes)
	c.requireReferencedIn(targetVolumeID, chunks)
	require.Equal(t, len(chunks)+3, c.countShards(1), "only the owner range deletes the copies")

	result, err = c.reencodeVolume(0)
	require.NoError(t, err)
	require.Zero(t, result.CopiedBytes)
	require.False(t, c.getRecord().HasLargeCopies)
}

func TestMoveThatArrivesAfterTheSweepLeavesTheCopiesReferenced(t *testing.T) {
	t.Parallel()
	c, chunks := startReencoding(t, 1)
	c.runLocked(func() {
		c.beforeMove = func(*pb.MoveChunk) {
			c.advanceUptime(commitFloor + time.Second)
			assert.Positive(t, c.sweepTarget())
		}
	})
	result, err := c.reencodeVolume(targetVolumeID)
	require.NoError(t, err)
	require.Zero(t, result.ReencodedBytes)
	require.Zero(t, c.sweepTarget())
	c.requireReferencedIn(volumeID, chunks)
}

// A repair seals the members before it lists them, and would miss a later shard.
func TestNoChunkMovesToATargetWithASealedMember(t *testing.T) {
	t.Parallel()
	c, chunks := startReencoding(t, 2)
	_, err := rpc.SealMember.Call(t.Context(), c.client, c.nodes[3].address, &pb.MemberID{DiskId: c.nodes[3].diskID, VolumeId: targetVolumeID})
	require.NoError(t, err)
	_, err = c.reencodeVolume(targetVolumeID)
	require.ErrorIs(t, err, object.MemberSealed)
	_, err = c.reencodeVolume(volumeID)
	require.ErrorIs(t, err, object.InvalidArgument)
	c.requireReferencedIn(volumeID, chunks)
}

func TestRaisedFloorEndsTheMovesToATarget(t *testing.T) {
	t.Parallel()
	c, chunks := startReencoding(t, 40)
	var moveCount atomic.Int64
	c.runLocked(func() {
		c.beforeMove = func(*pb.MoveChunk) { moveCount.Add(1) }
		for index := range c.floors {
			c.floors[index] = c.uptime.Microseconds() + 1
		}
	})
	result, err := c.reencodeVolume(targetVolumeID)
	require.NoError(t, err)
	require.Zero(t, result.ReencodedBytes)
	require.Less(t, moveCount.Load(), int64(len(chunks)/2))
	c.requireReferencedIn(volumeID, chunks)
}

// Slow disks delay the start of a task, and would do so in each attempt.
func TestLateTaskMovesChunksWhileTheirRangesAcceptThem(t *testing.T) {
	t.Parallel()
	c, chunks := startReencoding(t, 12)
	c.advanceUptime(commitFloor * 9 / 10)
	result, err := c.reencodeVolume(targetVolumeID)
	require.NoError(t, err)
	require.Equal(t, result.CopiedBytes, result.ReencodedBytes)
	c.requireReferencedIn(targetVolumeID, chunks)
}

func TestCodedChunksMoveToAnotherCode(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	c.openVolume(3, 2)
	chunks := c.storeChunks(12, codedSize) // Their sizes have every remainder by 3, so some last shards are padded.
	c.storePartialChunk(codedSize, 0, 1, 2, 3, 4)
	c.deleteShard(1, chunks[0])
	c.flipBit(0, chunks[1].content)
	for index := range 3 {
		c.deleteShard(index, chunks[2])
	}
	c.openTarget()

	result, err := c.reencodeVolume(targetVolumeID)
	require.NoError(t, err)
	require.Equal(t, result.CopiedBytes, result.ReencodedBytes)
	c.runLocked(func() { require.EqualValues(t, volumeID, c.referenced[object.WriteID(chunks[2].reference.WriteId)]) })
	c.requireReferencedIn(targetVolumeID, slices.Delete(chunks, 2, 3))
	require.Equal(t, 13, c.countShards(4), "only the owner range deletes the former shards")
}

// The owners of the chunks are in random order.
func TestChunksMoveInTheOrderOfTheMemberFiles(t *testing.T) {
	const maxMoveCount = 8
	t.Parallel()
	c, chunks := startReencoding(t, 40)
	var writeIDs, movedIDs []string
	for _, chunk := range chunks {
		writeIDs = append(writeIDs, string(chunk.reference.WriteId))
	}
	slices.Sort(writeIDs)
	c.runLocked(func() {
		c.beforeMove = func(move *pb.MoveChunk) {
			c.runLocked(func() { movedIDs = append(movedIDs, string(move.Chunk.WriteId)) })
		}
	})
	_, err := c.reencodeVolume(targetVolumeID)
	require.NoError(t, err)
	c.requireReferencedIn(targetVolumeID, chunks)
	for earlierCount, id := range movedIDs {
		require.Less(t, slices.Index(writeIDs, id), earlierCount+maxMoveCount)
	}
}

// A member seals itself when it is full. An error would hide the progress from the planner, and make it back off.
func TestMovesBeforeTheSealOfATargetAreReported(t *testing.T) {
	t.Parallel()
	c, chunks := startReencoding(t, 40)
	var moveCount atomic.Int64
	c.runLocked(func() {
		c.beforeMove = func(*pb.MoveChunk) {
			if moveCount.Add(1) >= 20 {
				_, err := rpc.SealMember.Call(t.Context(), c.client, c.nodes[3].address, &pb.MemberID{DiskId: c.nodes[3].diskID, VolumeId: targetVolumeID})
				assert.NoError(t, err)
			}
		}
	})
	result, err := c.reencodeVolume(targetVolumeID)
	require.NoError(t, err)
	var movedSize int64
	for _, chunk := range chunks {
		c.runLocked(func() { chunk.volumeID = c.referenced[object.WriteID(chunk.reference.WriteId)] })
		if chunk.volumeID == targetVolumeID {
			movedSize += int64(len(chunk.content))
		}
	}
	require.Equal(t, movedSize, result.ReencodedBytes)
	require.Less(t, result.ReencodedBytes, result.CopiedBytes)
	c.requireComplete(chunks...)
}
