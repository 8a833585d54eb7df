package repair_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// The member stands for an old image of a disk that returns after its volume was emptied and retired.
func TestShardsOfARetiredVolumeAreAdoptedAndSwept(t *testing.T) {
	t.Parallel()
	for _, isReferenced := range []bool{false, true} {
		t.Run(fmt.Sprintf("referenced=%t", isReferenced), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 3)
			c.openVolume(1, 2)
			chunks := c.storeChunks(3, smallSize)
			c.restartNode(1, "")
			c.restartNode(2, "")
			c.advanceUptime(2 * commitFloor)
			if !isReferenced {
				c.runLocked(func() { clear(c.referenced) })
			}
			require.NoError(t, c.PutVolume(t.Context(), &pb.Volume{Id: volumeID, Generation: 2, IsSealed: true, IsSwept: true}))
			planner, _ := c.startPlanner(c)
			c.waitUntil("the member is adopted", func() bool { return len(c.getRecord().Members) > 0 })
			c.waitUntilHealthy(planner)
			if isReferenced {
				// The planner may have reported its health before it read the adopted record.
				c.waitUntil("every slot is filled", func() bool {
					return !slices.ContainsFunc(c.getRecord().Members, func(member *pb.VolumeMember) bool { return member.DiskId == 0 })
				})
				c.waitUntilHealthy(planner)
				c.requireComplete(chunks...)
			} else {
				for index := range c.nodes {
					c.waitUntil("the shards are deleted", func() bool {
						// The planner may already have removed the emptied member.
						info, err := c.getMemberInfo(index)
						return errors.Is(err, object.NoSuchMember) || err == nil && info.ShardCount == 0
					})
				}
			}
		})
	}
}

// startWithRetiredMember returns a cluster in which only the first node has a member of a tombstone, with one chunk.
func startWithRetiredMember(t *testing.T) (*cluster, *testChunk) {
	c := newCluster(t, 3)
	c.openVolume(1, 2)
	chunk := c.storeChunks(1, smallSize)[0]
	c.restartNode(1, "")
	c.restartNode(2, "")
	require.NoError(t, c.PutVolume(t.Context(), &pb.Volume{Id: volumeID, Generation: 2, IsSealed: true, IsSwept: true}))
	return c, chunk
}

func TestDamagedMemberOfARetiredVolumeIsDroppedUnlessItsChunkIsReferenced(t *testing.T) {
	t.Parallel()
	c, chunk := startWithRetiredMember(t)
	c.flipShardBit(0, chunk, payloadDistance)
	c.restartNode(0, c.nodes[0].directory)
	planner, _ := c.startPlanner(c)
	c.waitForCause(planner, "is referenced")

	c.releaseChunk(chunk)
	require.NoError(t, c.requestStaleMemberAction(0, pb.StaleMemberAction_STALE_MEMBER_ACTION_KEEP))
	_, err := c.getMemberInfo(0)
	require.ErrorIs(t, err, object.NoSuchMember)
}

func TestUnreadableMemberOfARetiredVolumeIsDroppedOnlyIfNothingCanNeedIt(t *testing.T) {
	t.Parallel()
	c, chunk := startWithRetiredMember(t)
	c.failHeaderReads(0, chunk)
	require.ErrorContains(t, c.requestStaleMemberAction(0, pb.StaleMemberAction_STALE_MEMBER_ACTION_KEEP), "last copy of a chunk")
	c.quarantineLastCopy(chunk)
	require.ErrorContains(t, c.requestStaleMemberAction(0, pb.StaleMemberAction_STALE_MEMBER_ACTION_RELEASE), "end-quarantine")

	c.runLocked(func() { c.isQuarantining = false })
	c.startPlanner(c)
	c.waitUntil("the member is dropped", func() bool {
		_, err := c.getMemberInfo(0)
		return errors.Is(err, object.NoSuchMember)
	})
}
