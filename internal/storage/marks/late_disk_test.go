package marks

import (
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/volumefile"
	"github.com/rangestore/rangestore/internal/witness"
)

// mountedDisks has one directory for each character of diskIDs, which is the ID of its disk, or 0 if it cannot be opened.
type mountedDisks struct {
	fakeDisks
	diskIDs atomic.Value
}

func (d *mountedDisks) ListDisks() (reports []*pb.DiskReport) {
	for index, digit := range d.diskIDs.Load().(string) {
		reports = append(reports, &pb.DiskReport{Path: fmt.Sprint("/disk-", index), DiskId: uint64(digit - '0'), IsFailed: digit == '0'})
	}
	return reports
}

// Disks 1 and 2 have the fence, and disk 3 only their placement. The node has since run on only disk 4. Disk 5 is empty.
func TestGrantOmitsTheIDOfADiskUntilItsFencesAreMerged(t *testing.T) {
	for _, states := range [][]string{{"0004", "1234"}, {"0004", "0034", "1034"}, {"0034", "0234"}, {"0004", "0054", "0034", "1234"}} {
		t.Run(fmt.Sprint(states), func(t *testing.T) {
			fileSystem := registerBootsWithMasks(t, "...")
			fence := witness.MakeFence(keys.GetFullSpan(), witness.GetNextRebuildEpoch(0))
			for _, path := range []string{"/disk-0/witness", "/disk-1/witness"} {
				file, err := createFile(t.Context(), fileSystem, path, []*pb.WitnessFrame{{ClusterId: 1, Marks: []*pb.Mark{fence}}})
				require.NoError(t, err)
				require.NoError(t, file.Close())
			}
			for range 3 {
				runWithoutPeers(t, fileSystem, "/disk-3")
			}
			options, disks := makeOptions(t, fileSystem, fakeDisks{}), &mountedDisks{fakeDisks: fakeDisks{clusterID: 1}}
			disks.diskIDs.Store(states[0])
			options.Disks = disks
			fileSystem.SetInterceptor(func(_ volumefile.Operation, path string) error {
				if disks.diskIDs.Load() == "0054" && strings.HasPrefix(path, "/disk-2") {
					return fs.ErrNotExist
				}
				return nil
			})
			runInBubble(t, options, func(t *testing.T, k *Keeper) {
				var grantedIDs []uint64
				for _, state := range states {
					disks.diskIDs.Store(state)
					for range 3 {
						grant, err := k.grantLease(t.Context(), &pb.TierLeaseRequest{})
						require.NoError(t, err)
						grantedIDs = grant.DiskIds
						require.Contains(t, grantedIDs, uint64(4))
						if slices.ContainsFunc(grantedIDs, func(id uint64) bool { return id >= 1 && id <= 3 }) {
							require.Len(t, grant.Fences, 1, "disks %s", state)
						}
						time.Sleep(loadRetryInterval)
					}
				}
				require.Contains(t, grantedIDs, uint64(3))
				require.Equal(t, slices.Contains(states, "0054"), slices.Contains(grantedIDs, 5), "an empty replacement is usable")
			})
		})
	}
}

// Disks 1 and 2 have the fence, and open after a load from disks 4 and 5. They are inaccessible after the next crash.
func TestFencesOfALateDiskAreDurableBeforeItsPlacement(t *testing.T) {
	for _, isMergedDuringWrite := range []bool{false, true} {
		t.Run(fmt.Sprint("isMergedDuringWrite=", isMergedDuringWrite), func(t *testing.T) {
			fileSystem := registerBootsWithMasks(t, "...")
			fence := witness.MakeFence(keys.GetFullSpan(), witness.GetNextRebuildEpoch(0))
			for _, path := range []string{"/disk-0/witness", "/disk-1/witness"} {
				file, err := createFile(t.Context(), fileSystem, path, []*pb.WitnessFrame{{ClusterId: 1, Marks: []*pb.Mark{fence}}})
				require.NoError(t, err)
				require.NoError(t, file.Close())
			}
			runWithoutPeers(t, fileSystem, "/disk-3", "/disk-4")
			options, disks := makeOptions(t, fileSystem, fakeDisks{}), &mountedDisks{fakeDisks: fakeDisks{clusterID: 1}}
			disks.diskIDs.Store("00045")
			options.Disks = disks
			var image *volumefile.MemoryFS
			runInBubble(t, options, func(t *testing.T, k *Keeper) {
				require.NoError(t, registerBootNumber(t, k, 2))
				if isMergedDuringWrite {
					fileSystem.SetInterceptor(func(volumefile.Operation, string) error {
						if disks.diskIDs.CompareAndSwap("00045", "12345") {
							time.Sleep(loadRetryInterval / 5)
						}
						return nil
					})
					time.Sleep(loadRetryInterval * 9 / 10)
				} else {
					disks.diskIDs.Store("12345")
					time.Sleep(2 * loadRetryInterval)
				}
				require.NoError(t, registerBootNumber(t, k, 3))
				require.Len(t, k.listUsableDisks(), 5)
				image = fileSystem.CloneAfterCrash(nil)
			})
			options = makeOptions(t, image, fakeDisks{})
			disks.diskIDs.Store("00345")
			options.Disks = disks
			runInBubble(t, options, func(t *testing.T, k *Keeper) {
				grant, err := k.grantLease(t.Context(), &pb.TierLeaseRequest{})
				require.NoError(t, err)
				require.Contains(t, grant.DiskIds, uint64(3))
				require.Len(t, grant.Fences, 1)
			})
		})
	}
}
