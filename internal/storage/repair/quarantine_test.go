package repair_test

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/storage/repair"
)

func TestStaleMemberRestoresNoDeletedQuarantinedParts(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.openVolume(1, 2)
	chunk := c.storeChunks(1, smallSize)[0]
	c.setUnreachable(2)
	c.requireRepair(2, 3)
	c.setChunkState(chunk, pb.ChunkState_CHUNK_STATE_QUARANTINED)
	memberIndexes := []int{0, 1, 3}
	for _, index := range memberIndexes {
		c.deleteShard(index, chunk)
		require.Zero(t, c.countShards(index))
	}
	c.setUnreachable()
	c.waitUntil("the stale member is dropped", func() bool { return c.dropStaleMember(2) == nil })
	for _, index := range memberIndexes {
		require.Zero(t, c.countShards(index))
	}
}

// No part record references a quarantined chunk, so the scan verifies the old images without it.
func TestQuarantinedChunkOfAFormerMemberIsCopiedBeforeItsRelease(t *testing.T) {
	t.Parallel()
	view, chunks := startWithOldMajority(t)
	view.runLocked(func() { view.isQuarantining = true })
	view.releaseChunk(chunks[len(chunks)-1])
	planner, _ := view.startPlanner(view)
	view.waitUntilReplaced(planner)
	view.waitUntilHealthy(planner)

	view.reconnectNode()
	view.waitUntil("the former member is dropped", func() bool {
		_, err := view.getMemberInfo(absentIndex)
		return errors.Is(err, object.NoSuchMember)
	})
	view.requireComplete(chunks...)
}

// quarantineDamages make the chunk unreadable on the first node: its whole record, or only its header.
var quarantineDamages = map[string]func(*cluster, *testChunk){
	"record": func(c *cluster, chunk *testChunk) {
		c.nodes[0].fileSystem.unreadableBytes.Store(&chunk.reference.WriteId)
	},
	"header": func(c *cluster, chunk *testChunk) { c.failHeaderReads(0, chunk) },
}

// quarantineLastCopy leaves chunk, without a reference, on the first node only.
func (c *cluster) quarantineLastCopy(chunk *testChunk, otherIndexes ...int) {
	c.runLocked(func() { c.isQuarantining = true })
	c.releaseChunk(chunk)
	for _, index := range otherIndexes {
		c.deleteShard(index, chunk)
	}
}

// Read errors hide the only copy of a quarantined chunk, and a scan finds every referenced chunk without it.
func TestUnreadableQuarantinedChunkIsKeptUntilItsQuarantineEnds(t *testing.T) {
	t.Parallel()
	for name, addDamage := range quarantineDamages {
		for _, isErrorPermanent := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/permanent=%t", name, isErrorPermanent), func(t *testing.T) {
				t.Parallel()
				c, chunks := startWithFooterOnFirstNode(t)
				c.quarantineLastCopy(chunks[1], 1, 2)
				addDamage(c, chunks[1])
				c.restartAllNodes()
				planner, _ := c.startPlanner(c)
				c.waitForCause(planner, "rangestore range end-quarantine")
				requireDegraded(t, planner)

				if isErrorPermanent {
					c.runLocked(func() { c.isQuarantining = false })
					chunks = slices.Delete(chunks, 1, 2)
				} else {
					c.nodes[0].fileSystem.unreadableBytes.Store(nil)
				}
				c.waitUntilHealthy(planner)
				for index := range c.nodes {
					c.waitUntil("the members agree", func() bool { return c.countShards(index) == len(chunks) })
				}
				c.requireComplete(chunks...)
			})
		}
	}
}

func TestFormerMemberWithAnUnreadableQuarantinedChunkIsKept(t *testing.T) {
	t.Parallel()
	for name, addDamage := range quarantineDamages {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, chunks := startWithFooterOnFirstOfNodes(t, 4)
			c.requireRepair(0, 3)
			c.quarantineLastCopy(chunks[1], 1, 2, 3)
			addDamage(c, chunks[1])
			c.restartAllNodes()
			releaseMember := func() error {
				request := &pb.StaleMemberRequest{DiskId: c.nodes[0].diskID, VolumeId: volumeID,
					Action: pb.StaleMemberAction_STALE_MEMBER_ACTION_RELEASE, Generation: c.getRecord().Generation}
				_, err := repair.DropStaleMember.Call(t.Context(), c.client, c.nodes[0].address, request)
				return err
			}
			c.waitUntil("the release names the quarantine", func() bool {
				err := releaseMember()
				require.Error(t, err)
				return strings.Contains(err.Error(), "rangestore range end-quarantine")
			})

			c.nodes[0].fileSystem.unreadableBytes.Store(nil)
			c.waitUntil("the member is released", func() bool { return releaseMember() == nil })
			c.requireComplete(chunks...)
		})
	}
}

// The unreadable block is the whole last batch of the first node. That has the only copy of a quarantined chunk, which no digest shows.
func TestUnreadableLastBlockIsKeptWithoutDegradingItsVolume(t *testing.T) {
	t.Parallel()
	for _, isErrorPermanent := range []bool{false, true} {
		t.Run(fmt.Sprintf("permanent=%t", isErrorPermanent), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 3)
			c.openVolume(1, 2)
			chunks := append(c.storeChunks(2, smallSize), c.storeChunks(1, smallSize)...)
			crashImage := c.saveImage(0)
			content, err := os.ReadFile(c.getMemberPath(0))
			require.NoError(t, err)
			c.quarantineLastCopy(chunks[2], 1, 2)
			c.restartAllNodes()
			c.nodes[0].fileSystem.unreadableBytes.Store(new(content[len(content)-64:]))
			c.restartNode(0, crashImage)
			planner, _ := c.startPlanner(c)
			c.waitUntilHealthy(planner)
			require.Never(t, func() bool { return planner.GetStatus().DegradedCount > 0 }, 3*time.Second, 20*time.Millisecond)
			hasUnreadRecords := func() bool {
				info, err := c.getMemberInfo(0)
				require.NoError(t, err)
				return info.HasUnreadRecords
			}
			require.True(t, hasUnreadRecords())

			if isErrorPermanent {
				c.runLocked(func() { c.isQuarantining = false })
				chunks = chunks[:2]
			} else {
				c.nodes[0].fileSystem.unreadableBytes.Store(nil)
			}
			c.waitUntil("the block is read or discarded", func() bool { return !hasUnreadRecords() })
			for index := range c.nodes {
				c.waitUntil("the members agree", func() bool { return c.countShards(index) == len(chunks) })
			}
			c.waitUntilHealthy(planner)
			c.requireComplete(chunks...)
		})
	}
}

func TestHeartbeatTellsAnUnreadableLastBlockFromFurtherDamage(t *testing.T) {
	t.Parallel()
	for name, addDamage := range map[string]func(*cluster, *testChunk){
		"flipped bit":  func(c *cluster, chunk *testChunk) { c.flipShardBit(0, chunk, payloadDistance) },
		"removed file": func(c *cluster, _ *testChunk) { require.NoError(c.t, os.Remove(c.getMemberPath(0))) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 3)
			c.openVolume(1, 2)
			chunks := append(c.storeChunks(2, smallSize), c.storeChunks(1, smallSize)...)
			crashImage := c.saveImage(0)
			content, err := os.ReadFile(c.getMemberPath(0))
			require.NoError(t, err)
			c.nodes[0].fileSystem.unreadableBytes.Store(new(content[len(content)-64:]))
			c.restartNode(0, crashImage)
			getReport := func() *pb.DiskReport {
				_, _ = c.getMemberInfo(0) // It loads the member, or finds that its file is missing.
				return c.nodes[0].service.ListDisks()[0]
			}
			require.Equal(t, []uint64{volumeID}, getReport().UnreadOnlyVolumeIds)

			addDamage(c, chunks[0])
			c.waitUntil("the report shows further damage", func() bool { return len(getReport().UnreadOnlyVolumeIds) == 0 })
			require.Equal(t, []uint64{volumeID}, getReport().DamagedVolumeIds)
		})
	}
}
