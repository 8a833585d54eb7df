package witnessstore

import (
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/pb"
)

// Disks 1 and 2 have the fence, and open late. They are inaccessible after the next crash.
func TestFenceOfALateDiskOutlastsACrash(t *testing.T) {
	n := newTestNode(t, "xxx.")
	n.version = clusterversion.Version4
	for diskIndex := range 4 {
		n.writePlacement(diskIndex, 1, diskIndex != 2)
	}
	n.writeDiskFile(0, diskFileName, makeBootFrame(1))
	n.writeDiskFile(1, diskFileName, makeBootFrame(1))
	n.writeDiskFile(3, diskFileName, &pb.WitnessFrame{Boots: makeBootFrame(2).Boots})
	requireFencedGrant := func(t *testing.T, s *Store, expectedDiskID uint64) {
		grant, err := s.grantLease(t.Context(), &pb.TierLeaseRequest{})
		require.NoError(t, err)
		require.Contains(t, grant.DiskIds, expectedDiskID)
		require.Len(t, grant.Fences, 1)
	}
	n.runCrashingBoot(func(t *testing.T, s *Store) {
		n.diskMask.Store("....")
		time.Sleep(2 * diskCheckInterval)
		synctest.Wait()
		requireFencedGrant(t, s, 3)
	})
	n.diskMask.Store("xx..")
	n.runBoot(func(t *testing.T, s *Store) { requireFencedGrant(t, s, 4) })
}

// The unreadable file may have a later boot.
func TestReadErrorOnOneDiskFileLeavesTheFenceOfTheOther(t *testing.T) {
	for unreadableIndex := range 2 {
		n := newTestNode(t, "..")
		n.writeDiskFile(0, diskFileName, makeBootFrame(3))
		n.writeDiskFile(1, diskFileName, makeBootFrame(3))
		n.failOperations(getDiskPath(unreadableIndex), syscall.EIO)
		n.runBoot(func(t *testing.T, s *Store) {
			grant, err := s.grantLease(t.Context(), &pb.TierLeaseRequest{})
			require.NoError(t, err)
			require.Len(t, grant.Fences, 1)
			require.NotContains(t, grant.DiskIds, uint64(unreadableIndex+1))
			entry := readBoot(t, s).Entry
			require.True(t, entry.EqualVT(&pb.BootEntry{StoreId: 5, Number: 2}), "disk index %d: %v", unreadableIndex, entry)
		})
	}
}
