package archivestore_test

import (
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/volumefile"
)

// failDisk makes every operation fail in the directory of member, and returns after the node has noticed.
func (c *testCluster) failDisk(member *pb.VolumeMember) {
	node := c.nodes[member.Address]
	for _, report := range node.Service.ListDisks() {
		if report.DiskId == member.DiskId {
			node.fileSystem.SetInterceptor(func(_ volumefile.Operation, path string) error {
				if strings.HasPrefix(path, report.Path) {
					return syscall.EIO
				}
				return nil
			})
		}
	}
	c.restartNode(member.Address, nil)
}

func runWithTwoDisksPerNode(t *testing.T, test func(*testing.T, *testCluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 8, "/first", "/second")
		time.Sleep(3 * time.Second)
		test(t, c)
	})
}

func TestRebuiltDisksLeaveTheListingComplete(t *testing.T) {
	runWithTwoDisksPerNode(t, func(t *testing.T, c *testCluster) {
		blob := c.writeBlob("blob", smallSize)
		for _, member := range blob.members {
			c.failDisk(member)
			c.requireHealthyAfter(time.Minute)
		}
		c.isMetadataDown.Store(true)
		c.isControllerSilent.Store(true)
		for _, address := range c.addresses {
			c.restartNode(address, nil)
		}
		listing := listBlobs(t, c.newReader())
		require.True(t, listing.IsComplete)
		require.Empty(t, listing.Failures)
		requireReadable(t, c.newReader(), blob)

		// Disks that have worked again may have new members.
		for _, member := range blob.members {
			c.nodes[member.Address].fileSystem.SetInterceptor(nil)
		}
		c.restartNode(blob.members[0].Address, nil)
		time.Sleep(time.Minute)
		for _, member := range blob.members {
			c.failDisk(member)
		}
		listing = listBlobs(t, c.newReader())
		require.False(t, listing.IsComplete)
		require.Len(t, listing.Failures, len(blob.members))
	})
}

func TestDisksWithTheLastCopiesNeverCountAsRebuilt(t *testing.T) {
	runWithTwoDisksPerNode(t, func(t *testing.T, c *testCluster) {
		blob := c.writeBlob("blob", smallSize)
		for _, member := range blob.members {
			c.stopNode(member.Address)
		}
		for _, member := range blob.members {
			c.failDisk(member)
		}
		time.Sleep(time.Hour)
		listing := listBlobs(t, c.newReader())
		require.Empty(t, listing.Blobs)
		require.False(t, listing.IsComplete)
	})
}
