package witnessstore

import (
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/volumefile"
	"github.com/rangestore/rangestore/internal/witness"
)

var testFence = witness.MakeFence(keys.GetFullSpan(), witness.GetNextRebuildEpoch(0))

// writeDiskFile writes a file as the previous release does.
func (n *testNode) writeDiskFile(diskIndex int, name string, frame *pb.WitnessFrame) {
	frame.ClusterId = 1
	require.NoError(n.t, replaceFile(n.t.Context(), n.fileSystem, filepath.Join(getDiskPath(diskIndex), name), []*pb.WitnessFrame{frame}))
}

func (n *testNode) writePlacement(diskIndex int, generation uint64, hasCopy bool) {
	n.writeDiskFile(diskIndex, placementFileName, &pb.WitnessFrame{Placement: &pb.WitnessPlacement{Generation: generation, HasCopy: hasCopy}})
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
	n.writePlacement(1, 1, true)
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

func TestGrantWithTheIDOfAReturningDiskHasTheFence(t *testing.T) { testReturningDisks(t, 3) }

func TestGrantWithTheIDOfADiskWithoutAWitnessFileHasTheFence(t *testing.T) { testReturningDisks(t, 2) }

// The first fencedDiskCount disks have the fence, and all have a placement file. The node has since run on only disk 4.
// A replacement is empty.
func testReturningDisks(t *testing.T, fencedDiskCount int) {
	for _, diskMasks := range [][]string{{"xxx.", "...."}, {"xxx.", "xx..", ".x.."}, {"xx..", "x..."}, {"xxx.", "xxr.", "xx..", "...."}} {
		t.Run(fmt.Sprint(diskMasks), func(t *testing.T) {
			n := newTestNode(t, diskMasks[0])
			n.version = clusterversion.Version4
			for diskIndex := range 4 {
				n.writePlacement(diskIndex, 1, diskIndex < fencedDiskCount || diskIndex == 3)
			}
			for diskIndex := range fencedDiskCount {
				n.writeDiskFile(diskIndex, diskFileName, makeBootFrame(1))
			}
			n.writeDiskFile(3, diskFileName, &pb.WitnessFrame{Boots: makeBootFrame(3).Boots})
			n.fileSystem.SetInterceptor(func(_ volumefile.Operation, path string) error {
				if index := strings.IndexByte(n.diskMask.Load().(string), 'r'); index >= 0 && strings.HasPrefix(path, getDiskPath(index)) {
					return fs.ErrNotExist
				}
				return nil
			})
			n.runBoot(func(t *testing.T, s *Store) {
				var grantedIDs []uint64
				for _, diskMask := range diskMasks {
					n.diskMask.Store(diskMask)
					for range 3 {
						grant, err := s.grantLease(t.Context(), &pb.TierLeaseRequest{})
						require.NoError(t, err)
						grantedIDs = grant.DiskIds
						require.Contains(t, grantedIDs, uint64(4))
						if slices.ContainsFunc(grantedIDs, func(id uint64) bool { return id >= 1 && id <= 3 }) {
							require.Len(t, grant.Fences, 1, "disk mask %s, granted IDs %v", diskMask, grantedIDs)
						}
						time.Sleep(diskCheckInterval)
						synctest.Wait()
					}
				}
				lastMask := diskMasks[len(diskMasks)-1]
				for diskIndex := range fencedDiskCount {
					require.Equal(t, lastMask[diskIndex] == '.', slices.Contains(grantedIDs, uint64(diskIndex+1)), "disk %d", diskIndex+1)
				}
				require.Equal(t, fencedDiskCount == 3 || lastMask == "....", slices.Contains(grantedIDs, 3))
				require.Equal(t, slices.Contains(diskMasks, "xxr."), slices.Contains(grantedIDs, replacementDiskID), "an empty replacement is usable")
			})
		})
	}
}

// outdatedPlacements are those of a disk whose witness file the previous release has stopped writing before generation 2.
var outdatedPlacements = map[string]*pb.WitnessPlacement{
	"the file of a clean stop":       {Generation: 2},
	"the file of a disk that failed": {Generation: 1, HasCopy: true},
}

// The previous release has stored the fence on disks 1 and 2, and crashed. Disk 3 has an earlier file, and disk 4 has none.
func newNodeWithOutdatedFile(t *testing.T, diskMask string, placement *pb.WitnessPlacement, hasCurrentFiles bool) *testNode {
	n := newTestNode(t, diskMask)
	n.version = clusterversion.Version4
	for diskIndex := range 2 {
		if hasCurrentFiles {
			n.writeDiskFile(diskIndex, diskFileName, makeBootFrame(2))
			n.writePlacement(diskIndex, 2, true)
		}
	}
	n.writeDiskFile(2, diskFileName, &pb.WitnessFrame{Boots: makeBootFrame(1).Boots})
	n.writePlacement(2, placement.Generation, placement.HasCopy)
	n.writePlacement(3, 2, false)
	return n
}

func TestOutdatedWitnessFileGetsNoDiskIntoAGrantWithoutTheFence(t *testing.T) {
	for name, placement := range outdatedPlacements {
		t.Run(name, func(t *testing.T) {
			n := newNodeWithOutdatedFile(t, "xx..", placement, true)
			n.runBoot(func(t *testing.T, s *Store) {
				time.Sleep(time.Minute)
				_, err := s.grantLease(t.Context(), &pb.TierLeaseRequest{})
				require.Error(t, err)
				n.diskMask.Store("....")
				time.Sleep(2 * loadRetryInterval)
				grant, err := s.grantLease(t.Context(), &pb.TierLeaseRequest{})
				require.NoError(t, err)
				require.Subset(t, grant.DiskIds, []uint64{1, 2, 3, 4})
				require.Len(t, grant.Fences, 1)
			})
		})
	}
}

// The node has a state, because it has run on only the added disk 5.
func TestLateDiskWithAnOutdatedWitnessFileIsInNoGrantWithoutTheFence(t *testing.T) {
	for name, placement := range outdatedPlacements {
		t.Run(name, func(t *testing.T) {
			n := newNodeWithOutdatedFile(t, "xxxx.", placement, true)
			n.runBoot(func(t *testing.T, s *Store) {
				for _, diskMask := range []string{"xxx..", "xx...", "....."} {
					n.diskMask.Store(diskMask)
					time.Sleep(2 * diskCheckInterval)
					grant, err := s.grantLease(t.Context(), &pb.TierLeaseRequest{})
					require.NoError(t, err)
					require.Equal(t, diskMask == ".....", len(grant.Fences) == 1)
					require.Equal(t, diskMask == ".....", slices.Contains(grant.DiskIds, 3), "disk mask %s", diskMask)
				}
			})
		})
	}
}

func TestOutdatedWitnessFileDoesNotReplaceLostOnes(t *testing.T) {
	for name, placement := range outdatedPlacements {
		t.Run(name, func(t *testing.T) {
			n := newNodeWithOutdatedFile(t, "....", placement, false)
			n.lease.Store(&pb.TierLease{DurationUs: 1, Fences: []*pb.Mark{testFence}})
			n.runBoot(func(t *testing.T, s *Store) {
				time.Sleep(2 * witness.LeaseDuration)
				grant, err := s.grantLease(t.Context(), &pb.TierLeaseRequest{})
				require.NoError(t, err)
				require.Len(t, grant.Fences, 1)
			})
		})
	}
}

func TestWitnessWhoseFilesWereLostBeforeTheMigrationWaitsForTheFencesOfALease(t *testing.T) {
	n := newTestNode(t, ".")
	n.writePlacement(0, 1, true)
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

// The data disk is restored from cluster version 4, and the state directory is not. Version 0 means that no controller answers.
func TestStateWithASetIsDiscardedOnlyIfAControllerHasVersion4(t *testing.T) {
	for _, version := range []clusterversion.Version{0, clusterversion.Version4, clusterversion.Latest} {
		n, copyPath := newTestNode(t, "o"), getDiskPath(0)+"/"+diskFileName
		n.version = clusterversion.Version4
		n.submitClaims(makeClaims(1, 1, 5)...)
		image := n.readFile(copyPath)

		n.version = clusterversion.Latest
		set := &pb.WitnessSet{Version: 1, Members: []*pb.WitnessMember{{Address: "storage:1", Id: n.getID()}}}
		n.runBoot(func(t *testing.T, s *Store) {
			_, err := s.exchangeState(t.Context(), &pb.WitnessExchange{State: &pb.WitnessState{Stamp: &pb.WitnessStamp{Set: set}}})
			require.NoError(t, err)
		})
		n.submitClaims(makeClaims(1, 1, 9)...)

		n.version = version
		n.writeFile(copyPath, image)
		n.runBoot(func(t *testing.T, s *Store) {
			hasConflict := func(index uint64) bool {
				response, err := s.submitClaims(t.Context(), &pb.WitnessRequest{Claims: makeClaims(1, 1, index), IsReadOnly: true})
				require.NoError(t, err)
				return len(response.Conflicts) > 0
			}
			require.True(t, hasConflict(4), "version %d", version)
			require.Equal(t, version != clusterversion.Version4, hasConflict(5), "version %d", version)
			require.Equal(t, version != clusterversion.Version4, s.hasWitnessSet(), "version %d", version)
		})
	}
}
