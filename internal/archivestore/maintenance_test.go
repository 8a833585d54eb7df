package archivestore_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/archivestore"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/volumefile"
)

func TestRepairKeepsBlobsAndIsNotBlockedByPartialOnes(t *testing.T) {
	runInSimulatedTime(t, 8, func(t *testing.T, c *testCluster) {
		partial, large, small := c.writeBlob("partial", largeSize), c.writeBlob("large", largeSize), c.writeBlob("small", smallSize)
		c.deleteShards(partial, 3, 4, 5, 6)
		c.nodes[partial.members[0].Address].fileSystem.FlipBit(partial.getMemberPath(0), 20_000, 0)
		_, err := c.store.ReadBlob(t.Context(), partial.Blob)
		require.ErrorIs(t, err, archivestore.ErrUnreadable)
		c.requireHealthyAfter(10 * time.Second)

		for _, address := range c.addresses {
			c.restartNode(address, volumefile.NewMemoryFS())
			require.NoError(t, c.nodes[address].Service.SetClusterID(clusterID))
			c.requireHealthyAfter(10 * time.Second)
		}
		for _, blob := range []testBlob{large, small} {
			requireReadable(t, c.newReader(), blob)
			require.True(t, findBlob(t, c.store, blob).IsFullyStored)
		}
	})
}

func TestStaleMemberWithTheLastCopyRestoresIt(t *testing.T) {
	runInSimulatedTime(t, 3, func(t *testing.T, c *testCluster) {
		blob := c.writeBlob("blob", smallSize)
		c.writeBlob("keeps the volume from being removed", smallSize)
		// The record moves slot 2 to a new, empty node, and the other members are as if restored from old images.
		added := c.startNode("", volumefile.NewMemoryFS())
		record, err := c.GetVolume(t.Context(), blob.Address.VolumeId)
		require.NoError(t, err)
		record.Members[2] = &pb.VolumeMember{DiskId: added.OpenMember(t, 0, record.Id, 2, true).DiskId, Address: added.Address}
		c.deleteShards(blob, 0, 1)
		c.stopNode(blob.members[2].Address)
		record.Generation, record.IsSealed = record.Generation+1, true
		require.NoError(t, c.PutVolume(t.Context(), record))
		for _, member := range blob.members {
			c.restartNode(member.Address, nil)
		}
		requireReadable(t, c.store, blob)

		c.requireHealthyAfter(2 * time.Minute)
		requireReadable(t, c.newReader(), blob)
	})
}

func TestEmptySealedVolumesAreRemoved(t *testing.T) {
	runInSimulatedTime(t, 3, func(t *testing.T, c *testCluster) {
		kept := c.writeBlob("kept", smallSize)
		var image *volumefile.MemoryFS
		for index := range 5 {
			c.restartNode(c.addresses[0], nil)
			deleted := c.writeBlob(fmt.Sprint("deleted ", index), smallSize)
			image = c.nodes[c.addresses[1]].fileSystem.CloneAfterCrash(nil)
			require.NoError(t, c.store.DeleteBlobs(t.Context(), []archivestore.Blob{deleted.Blob}))
		}
		requireOnlyKeptBlob := func() {
			for _, blob := range listBlobs(t, c.store).Blobs {
				if blob.Name != kept.Name {
					require.NoError(t, c.store.DeleteBlobs(t.Context(), []archivestore.Blob{blob.Blob}))
				}
			}
			c.requireHealthyAfter(90 * time.Second)
			require.Len(t, c.listArchiveVolumes(), 2)
			require.Len(t, listBlobs(t, c.store).Blobs, 1)
			requireReadable(t, c.store, kept)
		}
		requireOnlyKeptBlob()

		// Only the owner of the names can tell that a member of a removed volume has no needed blob.
		c.restartNode(c.addresses[1], image)
		c.requireHealthyAfter(30 * time.Second)
		require.Equal(t, "deleted 4", listBlobs(t, c.store).Blobs[0].Name)
		requireOnlyKeptBlob()
	})
}

func TestVolumeWithoutDisksIsRemovedUntilOneReturns(t *testing.T) {
	runInSimulatedTime(t, 3, func(t *testing.T, c *testCluster) {
		blob := c.writeBlob("blob", smallSize)
		image := c.nodes[c.addresses[0]].fileSystem.CloneAfterCrash(nil)
		for _, address := range c.addresses {
			c.stopNode(address)
		}
		// The cluster also has one object volume, which is rebuilt empty once its disks are gone.
		requireUnavailableCount := func(expected uint64, delay time.Duration) {
			t.Helper()
			time.Sleep(delay)
			require.Equal(t, expected, c.planner.GetStatus().UnavailableCount)
		}
		requireUnavailableCount(2, time.Hour)
		for _, address := range c.addresses {
			c.restartNode(address, volumefile.NewMemoryFS())
			require.NoError(t, c.nodes[address].Service.SetClusterID(clusterID))
		}
		requireUnavailableCount(0, 30*time.Second)

		c.restartNode(c.addresses[0], image)
		requireUnavailableCount(0, 30*time.Second)
		c.stopNode(c.addresses[0])
		requireReadable(t, c.newReader(), blob)
	})
}

func TestMemberThatIsNeverIdleStaysSmall(t *testing.T) {
	runInSimulatedTime(t, 3, func(t *testing.T, c *testCluster) {
		kept := c.writeBlob("kept", smallSize)
		for range 600 {
			require.NoError(t, c.store.DeleteBlobs(t.Context(), []archivestore.Blob{c.writeBlob("tail", smallSize).Blob}))
			time.Sleep(100 * time.Millisecond)
		}
		require.Len(t, c.listArchiveVolumes(), 1)
		file, err := c.nodes[kept.members[0].Address].fileSystem.OpenFile(kept.getMemberPath(0))
		require.NoError(t, err)
		size, _, err := file.GetSize()
		require.NoError(t, err)
		require.Less(t, size, int64(2<<20))
		requireReadable(t, c.store, kept)

		report := c.nodes[c.addresses[0]].Service.ListDisks()[0]
		require.Zero(t, report.StoredBytes)
		require.InDelta(t, smallSize, report.ArchiveBytes, 200)
	})
}

// A crash during a deletion on a full disk leaves deallocated shards in the footer.
func TestDeallocatedShardsAreRestoredOrDropped(t *testing.T) {
	for name, memberCount := range map[string]int{"two members": 2, "all members": 3} {
		t.Run(name, func(t *testing.T) {
			runInSimulatedTime(t, 3, func(t *testing.T, c *testCluster) {
				deleted, kept := c.writeBlob("deleted", smallSize), c.writeBlob("kept", smallSize)
				for _, address := range c.addresses {
					c.stopNode(address)
				}
				for slot, member := range deleted.members[:memberCount] {
					file, err := c.nodes[member.Address].fileSystem.OpenFile(deleted.getMemberPath(slot))
					require.NoError(t, err)
					require.NoError(t, errors.Join(file.PunchHole(volumefile.BlockSize, volumefile.BlockSize), file.Sync(), file.Close()))
				}
				for _, address := range c.addresses {
					c.restartNode(address, nil)
				}
				listBlobs(t, c.newReader())
				c.requireHealthyAfter(time.Minute)
				requireReadable(t, c.newReader(), kept)
				if memberCount < len(c.addresses) {
					require.True(t, findBlob(t, c.store, deleted).IsFullyStored)
				}
			})
		})
	}
}

// A damaged deletion record revives a blob whose payload is deallocated. After a restart, no member is known to be complete.
func TestDamagedShardOfADeletedBlobDoesNotBlockRepair(t *testing.T) {
	runInSimulatedTime(t, 3, func(t *testing.T, c *testCluster) {
		deleted, kept := c.writeBlob("deleted", smallSize), c.writeBlob("kept", smallSize)
		c.deleteShards(deleted, 1, 2)
		for _, address := range c.addresses {
			c.stopNode(address)
		}
		c.nodes[deleted.members[0].Address].fileSystem.FlipBit(deleted.getMemberPath(0), volumefile.BlockSize+smallSize/2, 0)
		for _, address := range c.addresses {
			c.restartNode(address, nil)
		}
		c.requireHealthyAfter(time.Minute)
		requireReadable(t, c.newReader(), kept)
		require.Len(t, listBlobs(t, c.newReader()).Blobs, 1)
	})
}
