package marks

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/volumefile"
)

func startKeeper(t *testing.T, k *Keeper) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		k.Run(ctx)
	}()
	return func() { cancel(); <-finished }
}

func registerBootNumber(t *testing.T, k *Keeper, number uint64) error {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := k.registerBoot(ctx, &pb.BootRequest{Entry: &pb.BootEntry{StoreId: 5, Number: number, BootId: number}})
	return err
}

// runInBubble runs a Keeper in simulated time. The server in options stays outside the bubble.
func runInBubble(t *testing.T, options Options, test func(*testing.T, *Keeper)) {
	synctest.Test(t, func(t *testing.T) {
		k := New(options)
		defer startKeeper(t, k)()
		test(t, k)
	})
}

func TestFileMovesOffADiskThatHangs(t *testing.T) {
	fileSystem := volumefile.NewMemoryFS()
	runInBubble(t, makeOptions(t, fileSystem, fakeDisks{1, []string{"/first", "/second"}}), func(t *testing.T, k *Keeper) {
		require.NoError(t, registerBootNumber(t, k, 1))
		resumed := make(chan struct{})
		defer close(resumed)
		fileSystem.SetInterceptor(func(_ volumefile.Operation, path string) error {
			if strings.HasPrefix(path, "/first") {
				<-resumed
			}
			return nil
		})
		require.NoError(t, registerBootNumber(t, k, 2))
		require.NoError(t, registerBootNumber(t, k, 3))
	})
}

func TestBootsAreRegisteredAfterRestartsOnAFullDisk(t *testing.T) {
	fileSystem := volumefile.NewMemoryFS()
	for restart := range uint64(4) {
		runInBubble(t, makeOptions(t, fileSystem, fakeDisks{1, []string{"/"}}), func(t *testing.T, k *Keeper) {
			for number := range uint64(20) {
				require.NoError(t, registerBootNumber(t, k, 20*restart+number+1))
				if capacity, available, _ := fileSystem.GetSpace("/"); restart+number == 0 {
					fileSystem.SetCapacity(capacity - available)
				}
			}
		})
	}
}

func TestWitnessAbstainsWhileItsFileIsUnreadable(t *testing.T) {
	for name, isPermanent := range map[string]bool{"temporary": false, "permanent": true} {
		t.Run(name, func(t *testing.T) {
			fileSystem, disks := volumefile.NewMemoryFS(), fakeDisks{1, []string{"/"}}
			runKeeperWithOptions(t, makeOptions(t, fileSystem, disks), makeClaims(1, 1, 10))
			fileSystem.SetInterceptor(func(operation volumefile.Operation, _ string) error {
				if operation == volumefile.OperationRead {
					return syscall.EIO
				}
				return nil
			})
			var version atomic.Uint32
			options := makeOptions(t, fileSystem, disks)
			options.GetClusterVersion = version.Load
			runInBubble(t, options, func(t *testing.T, k *Keeper) {
				time.Sleep(time.Hour)
				rolledBack := &pb.WitnessRequest{Claims: makeClaims(1, 1, 9), IsReadOnly: true}
				_, err := k.submitClaims(t.Context(), rolledBack)
				require.ErrorContains(t, err, "cannot read its witness file")
				require.True(t, k.IsWitnessUnavailable())
				if isPermanent {
					version.Store(clusterversion.Latest)
				} else {
					fileSystem.SetInterceptor(nil)
				}
				time.Sleep(time.Minute)
				response, err := k.submitClaims(t.Context(), rolledBack)
				require.NoError(t, err)
				require.Equal(t, isPermanent, len(response.Conflicts) == 0)
				require.False(t, k.IsWitnessUnavailable())
			})
		})
	}
}

// failedFirstDisk reports the first working directory as failed.
type failedFirstDisk struct{ Disks }

func (d failedFirstDisk) ListDisks() []*pb.DiskReport {
	reports := d.Disks.ListDisks()
	reports[slices.IndexFunc(reports, func(disk *pb.DiskReport) bool { return !disk.IsFailed })].IsFailed = true
	return reports
}

func TestWitnessKeepsItsMarksWhenItsFirstDiskFailsWhileItIsDown(t *testing.T) {
	disks := fakeDisks{1, []string{t.TempDir(), t.TempDir(), t.TempDir()}}
	runKeeper(t, disks, makeClaims(1, 1, 10)...)
	options := makeOptions(t, nil, disks)
	options.Disks = failedFirstDisk{disks}
	require.Len(t, runKeeperWithOptions(t, options, makeClaims(1, 1, 9)), 1)
}

// registerBootsAroundWriteErrors leaves boot 1 in failingDirectory, and registers boot 2. It returns the disks after a crash.
func registerBootsAroundWriteErrors(t *testing.T, disks fakeDisks, failingDirectory string) (image *volumefile.MemoryFS) {
	fileSystem := volumefile.NewMemoryFS()
	runInBubble(t, makeOptions(t, fileSystem, disks), func(t *testing.T, k *Keeper) {
		require.NoError(t, registerBootNumber(t, k, 1))
		fileSystem.SetInterceptor(func(_ volumefile.Operation, path string) error {
			if strings.HasPrefix(path, failingDirectory) {
				return syscall.EIO
			}
			return nil
		})
		require.NoError(t, registerBootNumber(t, k, 2))
		image = fileSystem.CloneAfterCrash(nil)
	})
	return image
}

func TestBootIsOnTwoDisksAfterAWriteErrorOnAThird(t *testing.T) {
	disks := fakeDisks{1, []string{"/first", "/second", "/third"}}
	options := makeOptions(t, registerBootsAroundWriteErrors(t, disks, "/second"), disks)
	options.Disks = failedFirstDisk{disks}
	runInBubble(t, options, func(t *testing.T, k *Keeper) {
		require.NoError(t, k.waitForLoad(t.Context()))
		require.EqualValues(t, 2, k.table.ListBoots()[0].Number)
	})
}

func TestWitnessAbstainsWhileBothCurrentFilesMayBeOnFailedDisks(t *testing.T) {
	image := registerBootsAroundWriteErrors(t, fakeDisks{1, []string{"/first", "/second", "/third"}}, "/second")
	disks := fakeDisks{1, []string{"/first", "/third", "/second"}}
	options := makeOptions(t, image, disks)
	options.Disks = failedFirstDisk{failedFirstDisk{disks}}
	options.GetClusterVersion = func() clusterversion.Version { return 0 }
	runInBubble(t, options, func(t *testing.T, k *Keeper) {
		require.ErrorContains(t, k.waitForLoad(t.Context()), "cannot read its witness file")
	})
}
