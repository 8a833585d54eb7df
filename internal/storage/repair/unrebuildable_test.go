package repair_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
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
)

// deadNodeView is a cluster in which some nodes are past the repair delay.
type deadNodeView struct {
	*cluster
	deadSet          atomic.Uint64
	isDecommissioned atomic.Bool
}

func (v *deadNodeView) setDead(indexes ...int) {
	var deadSet uint64
	for _, index := range indexes {
		deadSet |= 1 << index
	}
	v.deadSet.Store(deadSet)
	v.setUnreachable(indexes...)
}

func (v *deadNodeView) ListStorageNodes() []*pb.NodeStatus {
	statuses := v.cluster.ListStorageNodes()
	for index, status := range statuses {
		if v.deadSet.Load()&(1<<index) != 0 {
			status.IsLive, status.SilenceUs = false, (2 * time.Hour).Microseconds()
			if v.isDecommissioned.Load() {
				status.State = pb.NodeState_NODE_STATE_DECOMMISSIONED
			}
		}
	}
	return statuses
}

// waitUntilMovedOff waits until the test's volume has no member on the nodes at indexes.
func (c *cluster) waitUntilMovedOff(indexes ...int) {
	c.waitUntil("the members are replaced", func() bool {
		return !slices.ContainsFunc(c.getRecord().Members, func(member *pb.VolumeMember) bool {
			return slices.ContainsFunc(indexes, func(index int) bool { return c.nodes[index].diskID == member.DiskId })
		})
	})
}

func (c *cluster) waitForCause(planner *volumeplanner.Planner, expected string) {
	c.waitUntil("the status has the cause "+expected, func() bool {
		status := planner.GetStatus()
		return status.DegradedCount > 0 && strings.Contains(status.BlockingCause, expected)
	})
}

func (c *cluster) getMemberPath(index int) string {
	paths, err := filepath.Glob(filepath.Join(c.nodes[index].directory, "*", fmt.Sprintf("%012d-*.member", volumeID)))
	require.NoError(c.t, err)
	require.Len(c.t, paths, 1)
	return paths[0]
}

// flipShardBit inverts a bit of the chunk's record on the node at index, distance bytes after the start of
// its owner key, and reads the shard so that the node notices. A second call undoes the first.
func (c *cluster) flipShardBit(index int, chunk *testChunk, distance int) {
	path := c.getMemberPath(index)
	content, err := os.ReadFile(path)
	require.NoError(c.t, err)
	offset := bytes.Index(content, chunk.reference.Owner.RangeKey)
	require.Positive(c.t, offset)
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(c.t, err)
	_, err = file.WriteAt([]byte{content[offset+distance] ^ 1}, int64(offset+distance))
	require.NoError(c.t, errors.Join(err, file.Sync(), file.Close()))
	request := &pb.ReadShardRequest{Member: c.getMemberID(index), Chunk: chunk.getID()}
	c.waitUntil("the node answers", func() bool {
		_, _, err := rpc.ReadShard.CallWithPayload(c.t.Context(), c.client, c.nodes[index].address, request, buffer.Slice{})
		return err == nil || errors.Is(err, object.ShardDamaged)
	})
}

const (
	headerDistance  = -1
	payloadDistance = 500
)

func (c *cluster) restartAllNodes() {
	for index, n := range c.nodes {
		c.restartNode(index, n.directory)
	}
}

func TestVolumeWithTwoDeadHoldersRegainsItsCopiesAfterARestart(t *testing.T) {
	t.Parallel()
	for _, isCompared := range []bool{false, true} {
		t.Run(fmt.Sprint("compared=", isCompared), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 5)
			c.openVolume(1, 2)
			chunks := c.storeChunks(5, smallSize)
			c.restartAllNodes()
			view := &deadNodeView{cluster: c}
			if !isCompared {
				view.setDead(1, 2)
			}
			planner, _ := c.startPlanner(view)
			if isCompared {
				c.waitUntilHealthy(planner)
				view.setDead(1, 2)
			}
			c.waitUntilMovedOff(1, 2)
			c.requireComplete(chunks...)
			c.waitUntilHealthy(planner)
			c.waitUntilReleased()
		})
	}
}

func TestVolumeRegainsItsCopiesAfterTwoHoldersWereDecommissioned(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	c.openVolume(1, 2)
	chunks := c.storeChunks(5, smallSize)
	c.restartAllNodes()
	view := &deadNodeView{cluster: c}
	view.setDead(1, 2)
	view.isDecommissioned.Store(true)
	planner, _ := c.startPlanner(view)
	c.waitUntilMovedOff(1, 2)
	c.waitUntilHealthy(planner)
	c.requireComplete(chunks...)
}

// The chunk is deleted on the other members, and no owner range can be asked about it.
func TestOwnerlessChunkThatTheOtherMembersLackIsRemoved(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.openVolume(1, 2)
	chunks := c.storeChunks(5, smallSize)
	orphan := c.storePartialChunk(smallSize, 0)
	c.restartAllNodes()
	c.flipShardBit(0, orphan, headerDistance)
	view := &deadNodeView{cluster: c}
	planner, _ := c.startPlanner(view)
	c.waitUntilHealthy(planner)
	require.Equal(t, len(chunks), c.countShards(0))

	view.setDead(1)
	c.waitUntilMovedOff(1)
	c.waitUntilHealthy(planner)
	c.requireComplete(chunks...)
}

// Every copy of one chunk is damaged, and then two of the three holders fail permanently.
func TestLostChunkDoesNotBlockTheRepairOfTheOthers(t *testing.T) {
	t.Parallel()
	for cause, distance := range map[string]int{"has no readable header": headerDistance, "is referenced": payloadDistance} {
		t.Run(cause, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 5)
			c.openVolume(1, 2)
			chunks := c.storeChunks(5, smallSize)
			c.restartAllNodes()
			for index := range 3 {
				c.flipShardBit(index, chunks[0], distance)
			}
			view := &deadNodeView{cluster: c}
			view.isDecommissioned.Store(true)
			planner, stop := c.startPlanner(view)
			view.setDead(1)
			c.waitUntilMovedOff(1)
			view.setDead(1, 2)
			c.waitUntilMovedOff(1, 2)
			c.requireComplete(chunks[1:]...)
			c.waitForCause(planner, cause)
			stop()

			planner, _ = c.startPlanner(view)
			c.waitForCause(planner, cause)
			requireDegraded(t, planner)
			c.flipShardBit(0, chunks[0], distance) // The failure of the last copy was transient.
			c.waitUntilHealthy(planner)
			c.requireComplete(chunks...)
			require.False(t, c.getRecord().HasSkippedChunks)
		})
	}
}

// With three of seven members dead, one flipped bit leaves a chunk with too few shards until one returns.
func TestChunkBeyondReconstructionIsRestoredWhenAReplacedMemberReturns(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 10)
	c.openVolume(4, 3)
	chunks := c.storeChunks(5, codedSize)
	c.flipShardBit(0, chunks[0], payloadDistance)
	view := &deadNodeView{cluster: c}
	view.setDead(4, 5, 6)
	planner, _ := c.startPlanner(view)
	c.waitUntilMovedOff(4, 5, 6)
	c.requireComplete(chunks[1:]...)
	c.requireFormerMembers(4, 5, 6)
	c.waitForCause(planner, "is referenced")

	view.setDead()
	c.waitUntilHealthy(planner)
	c.requireComplete(chunks...)
}

// The stored header gives a size that the shards do not have.
func TestUndecodableChunkDoesNotBlockTheRepairOfTheOthers(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.openVolume(2, 1)
	chunks := c.storeChunks(3, codedSize)
	undecodable := c.newChunk(codedSize)
	header, shard := &pb.ShardHeader{Chunk: undecodable.reference, ChunkSize: codedSize}, buffer.Slice{Bytes: []byte("short")}
	for index := range 3 {
		request := &pb.WriteShardRequest{Member: c.getMemberID(index), Header: header}
		_, _, err := rpc.WriteShard.CallWithPayload(t.Context(), c.client, c.nodes[index].address, request, shard)
		require.NoError(t, err)
	}
	c.commitChunk(undecodable)
	c.setUnreachable(2)
	require.Contains(t, c.requireRepair(2, 3).SkippedCause, "is referenced")
	c.requireFormerMembers(2)
	c.requireComplete(chunks...)
}

// Nothing could be rebuilt, so a swap would only keep the members from serving when they return.
func TestMembersAreNotReplacedWhileTooFewAnswer(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.openVolume(2, 1)
	chunks := c.storeChunks(3, codedSize)
	c.setUnreachable(1, 2)
	_, err := c.repairSlot(2, 3)
	require.ErrorIs(t, err, object.ShardDamaged)
	require.EqualValues(t, 1, c.getRecord().Generation)
	c.requireComplete(chunks...)
}

// The only free node still has the member of another slot, with a shard of a chunk that is lost.
func TestLostChunkDoesNotBlockTheOnlyRepairTarget(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.openVolume(2, 1)
	chunks := c.storeChunks(4, codedSize)
	c.requireRepair(0, 3)
	c.deleteShard(3, chunks[0])
	c.deleteShard(2, chunks[0])
	c.setUnreachable(1)
	require.Contains(t, c.requireRepair(1, 0).SkippedCause, "is referenced")
	c.requireComplete(chunks[1:]...)

	c.setUnreachable()
	require.NoError(t, c.dropStaleMember(1))
	c.requireComplete(chunks...)
}

func TestLiveNodeIsNotRemovedBeforeItsUncheckedMemberIsCopied(t *testing.T) {
	t.Parallel()
	view, chunks := startWithOldMajority(t)
	view.requireRepair(absentIndex, 3)
	view.isAbsent.Store(false)
	view.setUnreachable(3)
	planner, _ := view.startPlanner(view)
	view.waitUntil("the records are loaded", func() bool { return planner.GetStatus().IsLoaded })
	require.ErrorContains(t, planner.CheckRemoval(view.nodes[absentIndex].address), "volume members remain")
	view.setUnreachable()
	view.waitUntilHealthy(planner)
	view.requireComplete(chunks...)
}

func TestMemberThatStaysUnreadableMovesToAnotherDisk(t *testing.T) {
	t.Parallel()
	for _, hasCompleteMember := range []bool{false, true} {
		t.Run(fmt.Sprint("hasCompleteMember=", hasCompleteMember), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 4)
			c.openVolume(1, 2)
			chunks := c.storeChunks(5, smallSize)
			if c.restartUnreadable(0); !hasCompleteMember {
				c.restartAllNodes()
			}
			planner, _ := c.startPlanner(c)
			c.waitUntilMovedOff(0)
			c.waitUntilHealthy(planner)
			c.requireComplete(chunks...)
			c.waitUntilReleased()
		})
	}
}

func TestMemberFileReplacedByAnOlderCopyIsCompleted(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.openVolume(1, 2)
	path := c.getMemberPath(0)
	older, err := os.ReadFile(path)
	require.NoError(t, err)
	chunks := c.storeChunks(5, smallSize)
	planner, _ := c.startPlanner(c)
	c.waitUntilHealthy(planner)
	require.NoError(t, errors.Join(os.WriteFile(path+".tmp", older, 0o600), os.Rename(path+".tmp", path)))
	c.waitUntil("the shards are rewritten", func() bool { return c.countShards(0) == len(chunks) })
	c.requireComplete(chunks...)
	stored, err := os.ReadFile(path)
	require.NoError(t, err)
	require.True(t, bytes.Contains(stored, chunks[0].content))
}
