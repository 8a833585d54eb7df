package marks

import (
	"context"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/volumefile"
	"github.com/rangestore/rangestore/internal/witness"
)

// Nodes a and b had a fence and the mark of a range that is down. Node a reaches a controller and c, and only later b.
func TestWitnessWithoutItsFileAnswersOnlyWithTheMarksOfItsPeers(t *testing.T) {
	for _, fault := range []string{"read error", "deletion"} {
		t.Run(fault, func(t *testing.T) {
			fileSystem, claims := volumefile.NewMemoryFS(), makeClaims(1, 1, 10)
			options := makeOptions(t, fileSystem, fakeDisks{1, []string{"/"}})
			runKeeperWithOptions(t, options, claims)
			if fault == "deletion" {
				require.NoError(t, fileSystem.RemoveFile("/"+fileName))
			}
			fileSystem.SetInterceptor(func(operation volumefile.Operation, _ string) error {
				if fault == "read error" && operation == volumefile.OperationRead {
					return syscall.EIO
				}
				return nil
			})
			var isConnected atomic.Bool
			fence := witness.MakeFence(keys.Span{Start: keys.MakeObjectKey(9, ""), End: keys.MakeObjectKey(10, "")}, witness.GetNextRebuildEpoch(0))
			options.GetClusterVersion = func() clusterversion.Version { return clusterversion.Latest }
			options.GetContacts = func() *pb.Contacts { return &pb.Contacts{StorageNodes: makeStorageSet("a", "b", "c").Nodes} }
			options.FetchMarks = func(_ context.Context, address string) ([]*pb.Mark, error) {
				switch {
				case address == "c":
					return nil, nil
				case address == "b" && isConnected.Load():
					return []*pb.Mark{witness.MakeMark(claims[0]), fence}, nil
				default:
					return nil, syscall.ETIMEDOUT
				}
			}
			runInBubble(t, options, func(t *testing.T, k *Keeper) {
				time.Sleep(3 * abstentionTimeout)
				require.Error(t, k.waitForLoad(t.Context()))
				isConnected.Store(true)
				time.Sleep(2 * loadRetryInterval)
				response, err := k.submitClaims(t.Context(), &pb.WitnessRequest{Claims: makeClaims(1, 1, 9), IsReadOnly: true})
				require.NoError(t, err)
				require.Len(t, response.Conflicts, 1)
				grant, err := k.grantLease(t.Context(), &pb.TierLeaseRequest{})
				require.NoError(t, err)
				require.Len(t, grant.Fences, 1)
			})
		})
	}
}

// runWithoutPeers starts a node that reaches no peer, and registers the next boot. It returns the boot number that the node
// had loaded, and its disks after a crash. image is nil if it abstains. fileSystem is left as after a clean stop.
func runWithoutPeers(t *testing.T, fileSystem *volumefile.MemoryFS, directories ...string) (number uint64, image *volumefile.MemoryFS) {
	options := makeOptions(t, fileSystem, fakeDisks{1, directories})
	options.GetContacts = func() *pb.Contacts { return &pb.Contacts{} }
	runInBubble(t, options, func(t *testing.T, k *Keeper) {
		if response, err := k.registerBoot(t.Context(), &pb.BootRequest{Entry: &pb.BootEntry{StoreId: 5}, IsReadOnly: true}); err == nil {
			number = response.Entry.GetNumber()
			require.NoError(t, registerBootNumber(t, k, number+1))
			image = fileSystem.CloneAfterCrash(nil)
		}
	})
	return number, image
}

func TestEveryDiskHasACurrentFileAfterACleanStop(t *testing.T) {
	directories := []string{"/a", "/b", "/c", "/d"}
	for _, remaining := range directories {
		fileSystem := volumefile.NewMemoryFS()
		runWithoutPeers(t, fileSystem, directories...)
		number, _ := runWithoutPeers(t, fileSystem, remaining)
		require.EqualValues(t, 1, number, remaining)
	}
}

func TestWitnessWithOnlyAnAbandonedFileAbstains(t *testing.T) {
	fileSystem := volumefile.NewMemoryFS()
	runWithoutPeers(t, fileSystem, "/b", "/c")
	_, image := runWithoutPeers(t, fileSystem, "/a", "/b", "/c")
	number, image := runWithoutPeers(t, image, "/new-a", "/new-b", "/c")
	require.Zero(t, number)
	require.Nil(t, image)
}

func TestWitnessAnswersAfterAPartialWriteOfItsPlacement(t *testing.T) {
	for earlierStartCount := range uint64(2) {
		fileSystem := volumefile.NewMemoryFS()
		for range earlierStartCount {
			runWithoutPeers(t, fileSystem, "/a", "/b", "/c")
		}
		fileSystem.SetInterceptor(func(_ volumefile.Operation, path string) error {
			if path == "/a/witness-placement.new" || path == "/b/witness-placement.new" {
				return syscall.EIO
			}
			return nil
		})
		_, image := runWithoutPeers(t, fileSystem, "/a", "/b", "/c")
		number, _ := runWithoutPeers(t, image, "/a", "/b", "/c")
		require.Equal(t, earlierStartCount+1, number)
	}
}
