package archivestore_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/archivestore"
	"github.com/rangestore/rangestore/internal/archivestore/archivetest"
	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/volumefile"
)

func TestClientAndFakeHaveTheSameContract(t *testing.T) {
	runInSimulatedTime(t, 8, func(t *testing.T, c *testCluster) {
		for _, store := range []archivestore.Store{c.store, &archivetest.Store{}} {
			var written []archivestore.Blob
			for _, size := range []int{0, 1, largeSize, archivestore.MaxBlobSize} {
				blob, err := store.WriteBlob(t.Context(), fmt.Sprintf("%0*d", archivestore.MaxNameSize, size), bytes.Repeat([]byte{'x'}, size))
				require.NoError(t, err)
				data, err := store.ReadBlob(t.Context(), blob)
				require.NoError(t, err)
				require.True(t, string(data) == strings.Repeat("x", size))
				written = append(written, blob)
			}
			expected := archivestore.Listing{IsComplete: true}
			for _, blob := range written {
				expected.Blobs = append(expected.Blobs, archivestore.ListedBlob{Blob: blob, IsFullyStored: true})
				for _, changed := range []archivestore.Blob{{Name: "other", Size: blob.Size}, {Name: blob.Name, Size: 2 * largeSize}} {
					changed.Address = blob.Address
					_, err := store.ReadBlob(t.Context(), changed)
					require.ErrorIs(t, err, archivestore.ErrUnreadable)
				}
			}
			require.Equal(t, expected, listBlobs(t, store))

			for name, size := range map[string]int{"": 1, "é": 1, strings.Repeat("x", 201): 1, "large": archivestore.MaxBlobSize + 1} {
				_, err := store.WriteBlob(t.Context(), name, make([]byte, size))
				require.ErrorIs(t, err, object.InvalidArgument)
			}
			for range 2 {
				require.NoError(t, store.DeleteBlobs(t.Context(), written))
				require.Empty(t, listBlobs(t, store).Blobs)
			}
			_, err := store.ReadBlob(t.Context(), written[0])
			require.ErrorIs(t, err, archivestore.ErrUnreadable)
		}
	})
}

func TestArchiveVolumesDoNotRaiseTheHighestVolumeID(t *testing.T) {
	runInSimulatedTime(t, 4, func(t *testing.T, c *testCluster) {
		requireReadable(t, c.store, c.writeBlob("first", smallSize))
		require.Less(t, c.nodes[c.addresses[0]].Service.GetHighestVolumeID(), uint64(100))
	})
}

func TestRestartedStorageNodesSufficeAfterThreeAreErased(t *testing.T) {
	for _, size := range []int{smallSize, largeSize} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			runInSimulatedTime(t, 8, func(t *testing.T, c *testCluster) {
				blob := c.writeBlob("blob", size)
				c.isMetadataDown.Store(true)
				for _, address := range c.addresses {
					c.restartNode(address, c.nodes[address].fileSystem.CloneAfterCrash(nil))
				}
				for _, member := range blob.members[:3] {
					c.restartNode(member.Address, volumefile.NewMemoryFS())
				}
				discovery, err := archivestore.DiscoverStorageNodes(t.Context(), c.transport, c.addresses)
				require.NoError(t, err)
				_, wrappedKey := getClusterKey()
				require.Equal(t, [][]byte{wrappedKey}, discovery.WrappedKeys)
				require.EqualValues(t, clusterID, discovery.ClusterID)

				reader := c.newReader()
				requireReadable(t, reader, blob)
				listing := listBlobs(t, reader)
				require.True(t, listing.IsComplete)
				require.Len(t, listing.Failures, 3)
				require.False(t, listing.Blobs[0].IsFullyStored)

				c.stopNode(blob.members[3].Address)
				require.False(t, listBlobs(t, reader).IsComplete)
				_, err = reader.ReadBlob(t.Context(), blob.Blob)
				require.ErrorIs(t, err, object.ServiceUnavailable)

				c.restartNode(blob.members[3].Address, volumefile.NewMemoryFS())
				_, err = reader.ReadBlob(t.Context(), blob.Blob)
				require.ErrorIs(t, err, archivestore.ErrUnreadable)

				require.NoError(t, c.nodes[blob.members[3].Address].Service.SetClusterID(clusterID+1))
				_, err = archivestore.DiscoverStorageNodes(t.Context(), c.transport, c.addresses)
				require.ErrorIs(t, err, object.Conflict)
			})
		})
	}
}

func TestListingClassifiesUnreadableBlobs(t *testing.T) {
	runInSimulatedTime(t, 8, func(t *testing.T, c *testCluster) {
		whole, partial := c.writeBlob("whole", largeSize), c.writeBlob("partial", largeSize)
		c.isMetadataDown.Store(true)
		c.deleteShards(partial, 0)
		require.False(t, findBlob(t, c.store, partial).IsFullyStored)
		c.deleteShards(partial, 1, 2, 3)
		c.stopNode(whole.members[0].Address)
		require.Equal(t, archivestore.Partial, findBlob(t, c.store, partial).State)

		for _, member := range whole.members[1:4] {
			c.restartNode(member.Address, volumefile.NewMemoryFS())
		}
		require.Equal(t, archivestore.Unavailable, findBlob(t, c.store, whole).State)
		c.restartNode(whole.members[0].Address, volumefile.NewMemoryFS())
		require.Equal(t, archivestore.Lost, findBlob(t, c.store, whole).State)
	})
}

func TestListingReadsOneMemberOfEachChangedVolume(t *testing.T) {
	runInSimulatedTime(t, 8, func(t *testing.T, c *testCluster) {
		requireReadable(t, c.store, c.writeBlob("small", smallSize))
		large := c.writeBlob("large", largeSize)
		c.listRequestCount.Store(0)
		requireReadable(t, c.store, large, large)
		require.EqualValues(t, 1, c.listRequestCount.Load())
	})
}

// alterShard inverts one bit of a shard, and stores it with valid checksums.
func (c *testCluster) alterShard(blob testBlob, slot int) {
	ctx, address, member := c.t.Context(), blob.members[slot].Address, blob.getMemberID(slot)
	page, err := rpc.ListShards.Call(ctx, c.transport, address, &pb.ListShardsRequest{Member: member})
	require.NoError(c.t, err)
	read := &pb.ReadShardRequest{Member: member, Chunk: &pb.ChunkID{WriteId: blob.Address.WriteId}}
	_, shard, err := rpc.ReadShard.CallWithPayload(ctx, c.transport, address, read, buffer.Slice{})
	require.NoError(c.t, err)
	require.False(c.t, bytes.Contains(blob.data, shard.Bytes[100:132]), "slot %d has plaintext", slot)
	shard.Bytes[100+slot] ^= 1
	write := &pb.WriteShardRequest{Member: member, Header: page.Shards[0].Header, IsRepair: true}
	_, _, err = rpc.WriteShard.CallWithPayload(ctx, c.transport, address, write, shard)
	require.NoError(c.t, err)
}

func TestAlteredShardsAreNeverReturned(t *testing.T) {
	runInSimulatedTime(t, 8, func(t *testing.T, c *testCluster) {
		for _, size := range []int{smallSize, largeSize} {
			blob := c.writeBlob("blob", size)
			for slot := range 3 {
				c.alterShard(blob, slot)
				requireReadable(t, c.newReader(), blob)
			}
			c.alterShard(blob, 3)
			_, err := c.store.ReadBlob(t.Context(), blob.Blob)
			require.ErrorIs(t, err, archivestore.ErrUnreadable)
		}
	})
}

func TestReadSurvivesOldDamagedAndHungMembers(t *testing.T) {
	runInSimulatedTime(t, 8, func(t *testing.T, c *testCluster) {
		images := map[string]*volumefile.MemoryFS{}
		for address, node := range c.nodes {
			images[address] = node.fileSystem.CloneAfterCrash(nil)
		}
		blob := c.writeBlob("blob", largeSize)
		c.isMetadataDown.Store(true)
		c.restartNode(blob.members[0].Address, images[blob.members[0].Address])
		c.nodes[blob.members[1].Address].fileSystem.FlipBit(blob.getMemberPath(1), 20_000, 0)
		c.delayedAddress.Store(blob.members[2].Address)
		reader := c.newReader()
		for _, maxDuration := range []time.Duration{time.Second, 100 * time.Millisecond} {
			startedAt := time.Now()
			requireReadable(t, reader, blob)
			require.Less(t, time.Since(startedAt), maxDuration)
		}

		c.delayedAddress.Store("")
		c.isMetadataDown.Store(false)
		c.requireHealthyAfter(40 * time.Second)
		require.True(t, findBlob(t, reader, blob).IsFullyStored)
	})
}

func TestWritesNeedNoControllerToAvoidAnyNode(t *testing.T) {
	runInSimulatedTime(t, 8, func(t *testing.T, c *testCluster) {
		time.Sleep(15 * time.Second)
		require.LessOrEqual(t, len(c.listArchiveVolumes()), 3)
		c.isMetadataDown.Store(true)
		requireTimelyWrites := func() {
			for _, size := range []int{smallSize, largeSize} {
				startedAt := time.Now()
				blob := c.writeBlob("blob", size)
				require.Less(t, time.Since(startedAt), 3*time.Second)
				requireReadable(t, c.newReader(), blob)
			}
		}
		for _, address := range c.addresses {
			c.pausedAddress.Store(address)
			requireTimelyWrites()
			c.pausedAddress.Store("")
			time.Sleep(2 * requestDelay)
		}
		c.stopNode(c.writeBlob("blob", smallSize).members[0].Address)
		requireTimelyWrites()
	})
}

func TestWritesContinueOnDisksThatRefuseClientsAndRepairs(t *testing.T) {
	runInSimulatedTime(t, 3, func(t *testing.T, c *testCluster) {
		setAvailableBytes := func(address string, size int64) {
			capacity, available, err := c.nodes[address].fileSystem.GetSpace("/disk")
			require.NoError(t, err)
			c.nodes[address].fileSystem.SetCapacity(capacity - available + size)
		}
		for _, address := range c.addresses {
			filler, err := c.nodes[address].fileSystem.CreateFile("/disk/filler")
			require.NoError(t, err)
			require.NoError(t, filler.WriteAt([][]byte{volumefile.AllocateBlocks(32 << 20)}, 0))
			setAvailableBytes(address, 600<<10)
			c.restartNode(address, nil)
		}
		time.Sleep(5 * time.Second)
		require.Contains(t, c.planner.GetStatus().WriteFailure, "full")
		blob := c.writeBlob("three copies", largeSize)
		require.True(t, findBlob(t, c.newReader(), blob).IsFullyStored)

		setAvailableBytes(c.addresses[0], 0)
		reduced := c.writeBlob("two copies", smallSize)
		require.True(t, findBlob(t, c.store, reduced).IsFullyStored)
		requireReadable(t, c.newReader(), blob, reduced)
	})
}
