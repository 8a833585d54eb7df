package witnessstore

import (
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/witness"
)

var testFence = witness.MakeFence(keys.GetFullSpan(), witness.GetNextRebuildEpoch(0))

// writeDiskFile writes a file as the previous release does.
func (n *testNode) writeDiskFile(diskIndex int, name string, frame *pb.WitnessFrame) {
	frame.ClusterId = 1
	require.NoError(n.t, replaceFile(n.t.Context(), n.fileSystem, filepath.Join(getDiskPath(diskIndex), name), []*pb.WitnessFrame{frame}))
}

func makeBootFrame(number uint64) *pb.WitnessFrame {
	return &pb.WitnessFrame{Marks: []*pb.Mark{testFence}, Boots: []*pb.BootEntry{{StoreId: 5, Number: number, BootId: 10 + number}}}
}

func makeStorageSet(addresses ...string) *pb.StorageSet {
	set := &pb.StorageSet{}
	for _, address := range addresses {
		set.Nodes = append(set.Nodes, &pb.NamedAddress{Address: address})
	}
	return set
}

func TestFilesOnTheDataDisksMigrateAndAreDeletedWithTheFirstSet(t *testing.T) {
	n := newTestNode(t, "..")
	n.writeDiskFile(0, diskFileName, makeBootFrame(2))
	n.writeDiskFile(1, diskFileName, makeBootFrame(3))
	n.writeDiskFile(1, placementFileName, &pb.WitnessFrame{})
	n.runCrashingBoot(func(t *testing.T, s *Store) {
		require.EqualValues(t, 13, readBoot(t, s).Entry.BootId)
		_, err := s.exchangeState(t.Context(), &pb.WitnessExchange{State: &pb.WitnessState{Stamp: &pb.WitnessStamp{Set: &pb.WitnessSet{Version: 1}}}})
		require.NoError(t, err)
		time.Sleep(2 * diskCheckInterval)
		for _, disk := range n.ListDisks() {
			names, err := n.fileSystem.ListDirectory(disk.Path)
			require.NoError(t, err)
			require.Empty(t, names)
		}
	})
	n.runBoot(func(t *testing.T, s *Store) {
		require.EqualValues(t, 13, readBoot(t, s).Entry.BootId)
		require.Error(t, s.CheckAnswer(keys.MakeSystemKey(), 1))
	})
}

// The files are those of a release without placements, and a failed disk may have a later boot.
func TestMigrationBesideFailedDisksAnswersAtOnceButConfirmsNoBoot(t *testing.T) {
	for diskMask, mayBeOutdated := range map[string]bool{"...xx": false, "..": true} {
		n, frame := newTestNode(t, diskMask), makeBootFrame(3)
		frame.Boots[0].MayBeOutdated = mayBeOutdated
		n.writeDiskFile(0, diskFileName, frame)
		n.runBoot(func(t *testing.T, s *Store) {
			require.False(t, describeWitness(s).IsWitnessUnavailable)
			entry := readBoot(t, s).Entry
			require.True(t, entry.EqualVT(&pb.BootEntry{StoreId: 5, Number: 2}), "%s: %v", diskMask, entry)
			require.NoError(t, registerBootNumber(t, s, 3))
			require.EqualValues(t, 13, readBoot(t, s).Entry.BootId)
		})
	}
}

func TestDataDisksStayCurrentAtVersion4(t *testing.T) {
	n := newTestNode(t, "...")
	n.version = clusterversion.Version4
	n.runCrashingBoot(func(t *testing.T, s *Store) {
		require.NoError(t, registerBootNumber(t, s, 1))
		synctest.Wait()
		storeFence(t, s, keys.GetFullSpan())
		synctest.Wait()
	})
	for _, disk := range n.ListDisks() {
		frames, err := readFrames(n.fileSystem, filepath.Join(disk.Path, diskFileName))
		require.NoError(t, err)
		require.True(t, frames[0].Marks[0].EqualVT(testFence), disk.Path)
		require.EqualValues(t, 11, frames[1].Boots[0].BootId, disk.Path)
	}

	// The previous release has run meanwhile.
	n.writeDiskFile(2, diskFileName, makeBootFrame(2))
	n.runBoot(func(t *testing.T, s *Store) { require.EqualValues(t, 12, readBoot(t, s).Entry.BootId) })
}

func TestGrantOmitsTheIDOfADiskUntilItsFencesAreMerged(t *testing.T) {
	n := newTestNode(t, ".x")
	n.writeDiskFile(1, diskFileName, makeBootFrame(3))
	n.runBoot(func(t *testing.T, s *Store) {
		n.diskMask.Store("..")
		grant, err := s.grantLease(t.Context(), &pb.TierLeaseRequest{})
		require.NoError(t, err)
		require.NotContains(t, grant.DiskIds, uint64(2))
		time.Sleep(2 * diskCheckInterval)
		grant, err = s.grantLease(t.Context(), &pb.TierLeaseRequest{})
		require.NoError(t, err)
		require.Contains(t, grant.DiskIds, uint64(2))
		require.Len(t, grant.Fences, 1)
		require.Zero(t, readBoot(t, s).Entry.BootId, "the node may have run without that disk")
	})
}

func TestWitnessWhoseFilesWereLostBeforeTheMigrationWaitsForTheFencesOfALease(t *testing.T) {
	n := newTestNode(t, ".")
	n.writeDiskFile(0, placementFileName, &pb.WitnessFrame{})
	n.runBoot(func(t *testing.T, s *Store) {
		time.Sleep(time.Minute)
		require.True(t, describeWitness(s).IsWitnessUnavailable)
		require.Zero(t, describeWitness(s).WitnessId)
	})
	n.lease.Store(&pb.TierLease{DurationUs: 1, Fences: []*pb.Mark{testFence}})
	n.runBoot(func(t *testing.T, s *Store) {
		time.Sleep(witness.LeaseDuration)
		require.True(t, describeWitness(s).IsWitnessUnavailable, "the lease may precede a fence that the node has lost")
		time.Sleep(witness.LeaseDuration)
		grant, err := s.grantLease(t.Context(), &pb.TierLeaseRequest{})
		require.NoError(t, err)
		require.Len(t, grant.Fences, 1)
	})
}

// Node d joins with the grants of b and c, and b crashes at once. A recovery then reaches a and b, while c and d are half of the new set.
func TestRestartedNodeKnowsAChangeOfTheStorageSet(t *testing.T) {
	n, current, next := newTestNode(t, "."), makeStorageSet("a", "b", "c"), makeStorageSet("a", "b", "c", "d")
	n.contacts = &pb.Contacts{StorageNodes: current.Nodes, ClusterVersion: clusterversion.Version4}
	listUnfencedQuorum := func(t *testing.T, s *Store) []string {
		response, err := s.storeFences(t.Context(), &pb.FenceRequest{})
		require.NoError(t, err)
		return witness.ListUnfencedQuorum(nil, map[string]*pb.WitnessFenceResponse{"a": {}, "b": response}, nil, witness.MarginNone)
	}
	n.runCrashingBoot(func(t *testing.T, s *Store) {
		_, err := s.grantLease(t.Context(), &pb.TierLeaseRequest{Sequence: 1, StorageSets: []*pb.StorageSet{current, next}})
		require.NoError(t, err)
	})
	n.runBoot(func(t *testing.T, s *Store) {
		require.Equal(t, []string{"c", "d"}, listUnfencedQuorum(t, s))
		// The change has failed.
		_, err := s.grantLease(t.Context(), &pb.TierLeaseRequest{Sequence: 2, StorageSets: []*pb.StorageSet{current}})
		require.NoError(t, err)
	})
	n.runBoot(func(t *testing.T, s *Store) { require.Nil(t, listUnfencedQuorum(t, s)) })
}

// An answer without IsUnregistered ends the effect of --destroyed-storage-nodes, which an erased node needs in order to join.
func TestBootResponseNamesDecommissionedWitnessesAndTheRegistration(t *testing.T) {
	for version, isUnregistered := range map[clusterversion.Version]bool{0: true, clusterversion.Version4: false} {
		n := newTestNode(t, ".")
		n.version, n.contacts = version, &pb.Contacts{StorageNodes: makeStorageSet("current:1").Nodes}
		n.runBoot(func(t *testing.T, s *Store) {
			entry := &pb.BootEntry{StoreId: 5, Number: 1, BootId: 10, WitnessAddresses: []string{"former:1", "current:1"}}
			response, err := s.registerBoot(t.Context(), &pb.BootRequest{Entry: entry})
			require.NoError(t, err)
			require.Equal(t, []string{"former:1"}, response.RemovedAddresses)
			require.Equal(t, isUnregistered, response.IsUnregistered, "cluster version %d", version)
		})
	}
}
