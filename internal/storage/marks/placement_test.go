package marks

import (
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/volumefile"
	"github.com/rangestore/rangestore/internal/witness"
)

// maskedDisks has one disk for each character of its mask, which is "x" for a failed one.
type maskedDisks struct {
	fakeDisks
	mask atomic.Value
}

func (d *maskedDisks) ListDisks() (reports []*pb.DiskReport) {
	for index, state := range d.mask.Load().(string) {
		reports = append(reports, &pb.DiskReport{Path: fmt.Sprint("/disk-", index), DiskId: uint64(index + 1), IsFailed: state == 'x'})
	}
	return reports
}

// startWithMask returns the boot number that a witness knows after a start, or 0 if it abstains.
func startWithMask(t *testing.T, fileSystem volumefile.FS, mask string) (number uint64) {
	options, disks := makeOptions(t, fileSystem, fakeDisks{}), &maskedDisks{fakeDisks: fakeDisks{clusterID: 1}}
	disks.mask.Store(mask)
	options.Disks = disks
	runInBubble(t, options, func(t *testing.T, k *Keeper) {
		if k.waitForLoad(t.Context()) == nil {
			number = k.table.ListBoots()[0].Number
		}
	})
	return number
}

// registerBootsWithMasks registers one more boot after each change of the disks of a running node, and returns the disks after a crash.
func registerBootsWithMasks(t *testing.T, masks ...string) (image *volumefile.MemoryFS) {
	fileSystem, disks := volumefile.NewMemoryFS(), &maskedDisks{fakeDisks: fakeDisks{clusterID: 1}}
	options := makeOptions(t, fileSystem, fakeDisks{})
	disks.mask.Store(strings.Repeat(".", len(masks[0])))
	options.Disks = disks
	runInBubble(t, options, func(t *testing.T, k *Keeper) {
		require.NoError(t, k.waitForLoad(t.Context()))
		for index, mask := range masks {
			disks.mask.Store(mask)
			time.Sleep(2 * diskCheckInterval)
			require.NoError(t, registerBootNumber(t, k, uint64(index+1)))
		}
		image = fileSystem.CloneAfterCrash(nil)
	})
	return image
}

func TestWitnessWithFailedDisksAnswersOnlyFromACurrentFile(t *testing.T) {
	for _, c := range []struct {
		history, maskAtStart string
		isAnswering          bool
	}{
		{"xx..", "xx..", true},
		{".... xx..", "xx..", true},
		{".... ..xx", "..xx", true},
		{"... xx.", "xx.", true},
		{".... x...", "xx..", true},
		{".....", "...xx", true},
		{".....", "x..x.", true},
		{".....", "xx...", false},
		{".... xx..", "..xx", false},
		{"..... xx...", "..xx.", false},
		{"... x.. .x.", ".xx", false},
	} {
		masks, expected := strings.Fields(c.history), uint64(0)
		if c.isAnswering {
			expected = uint64(len(masks))
		}
		require.Equal(t, expected, startWithMask(t, registerBootsWithMasks(t, masks...), c.maskAtStart), "%+v", c)
	}
}

func TestReadErrorOnOneWitnessFileLeavesTheOther(t *testing.T) {
	for unreadablePrefix, expected := range map[string]uint64{"/disk-0": 1, "/disk-1": 1, "/disk-": 0} {
		image := registerBootsWithMasks(t, "..")
		image.SetInterceptor(func(operation volumefile.Operation, path string) error {
			if operation == volumefile.OperationRead && strings.HasPrefix(path, unreadablePrefix) {
				return syscall.EIO
			}
			return nil
		})
		require.Equal(t, expected, startWithMask(t, image, ".."), unreadablePrefix)
	}
}

// runWithMask starts a node, which returns its entry and then registers the boot with number, unless that is 0. entry is nil if it abstains.
func runWithMask(t *testing.T, fileSystem volumefile.FS, mask string, number uint64) (entry *pb.BootEntry) {
	options, disks := makeOptions(t, fileSystem, fakeDisks{}), &maskedDisks{fakeDisks: fakeDisks{clusterID: 1}}
	disks.mask.Store(mask)
	options.Disks = disks
	runInBubble(t, options, func(t *testing.T, k *Keeper) {
		response, _ := k.registerBoot(t.Context(), &pb.BootRequest{Entry: &pb.BootEntry{StoreId: 5}, IsReadOnly: true})
		if entry = response.GetEntry(); entry != nil && number != 0 {
			require.NoError(t, registerBootNumber(t, k, number))
		}
	})
	return entry
}

// Any disks fail while the node runs, and it then starts twice with any disks. A shorter mask omits a directory.
func TestReturnedDiskConfirmsNoOutdatedBoot(t *testing.T) {
	for _, masks := range [][]string{{"..", ".x", "x.", "."}, {"...", "..x", ".x.", "x..", ".xx", "x.x", "xx."}} {
		for _, first := range masks {
			if len(first) < len(masks[0]) {
				continue // A running node keeps its directories.
			}
			image := registerBootsWithMasks(t, masks[0], first)
			for index := range len(masks) * len(masks) {
				fileSystem, number, starts := image.CloneAfterCrash(nil), uint64(2), []string{masks[index/len(masks)], masks[index%len(masks)]}
				for _, mask := range starts {
					if entry := runWithMask(t, fileSystem, mask, number+1); entry != nil {
						require.True(t, entry.Number == number || entry.MayBeOutdated, "%s, then starts with %q", first, starts)
						number++
					}
				}
			}
		}
	}
}

func TestEntryMayBeOutdatedUntilABootRegisters(t *testing.T) {
	fileSystem := registerBootsWithMasks(t, "..")
	require.False(t, runWithMask(t, fileSystem, "..", 0).MayBeOutdated)
	require.True(t, runWithMask(t, fileSystem, ".", 0).MayBeOutdated)
	runKeeperWithOptions(t, makeOptions(t, fileSystem, fakeDisks{1, []string{"/disk-0"}}), makeClaims(1, 1, 10))
	require.True(t, runWithMask(t, fileSystem, ".", 2).MayBeOutdated, "the placement omits the second disk by now")
	require.False(t, runWithMask(t, fileSystem, ".", 0).MayBeOutdated)
}

// joiningDisks has no cluster ID until the test sets one.
type joiningDisks struct {
	maskedDisks
	joinedClusterID atomic.Uint64
}

func (d *joiningDisks) GetClusterID() uint64 { return d.joinedClusterID.Load() }

func TestWitnessWithAnEmptyDiskWaitsForItsOtherDisks(t *testing.T) {
	options, disks := makeOptions(t, registerBootsWithMasks(t, ".."), fakeDisks{}), &joiningDisks{}
	disks.mask.Store("xx.")
	options.Disks = disks
	runInBubble(t, options, func(t *testing.T, k *Keeper) {
		require.Error(t, k.waitForLoad(t.Context()))
		disks.joinedClusterID.Store(1)
		time.Sleep(2 * loadRetryInterval)
		require.Error(t, k.waitForLoad(t.Context()))
		disks.mask.Store("...")
		time.Sleep(2 * loadRetryInterval)
		require.NoError(t, k.waitForLoad(t.Context()))
		require.Len(t, k.table.ListBoots(), 1)
	})
}

// volumeDisks reports highestVolumeID, which is 0 without a volume.
type volumeDisks struct {
	Disks
	highestVolumeID uint64
}

func (d volumeDisks) GetHighestVolumeID() uint64 { return d.highestVolumeID }

func TestAdmissionEndsOnlyTheAbstentionOfANodeWithEmptyDisks(t *testing.T) {
	for _, c := range []struct {
		fileSystem               *volumefile.MemoryFS
		highestVolumeID          uint64
		isAdmission, isAnswering bool
	}{
		{volumefile.NewMemoryFS(), 0, true, true},
		{volumefile.NewMemoryFS(), 0, false, false},
		{volumefile.NewMemoryFS(), 7, true, false},
		{registerBootsWithMasks(t, "..."), 0, true, false},
	} {
		options, disks := makeOptions(t, c.fileSystem, fakeDisks{}), &maskedDisks{fakeDisks: fakeDisks{clusterID: 1}}
		disks.mask.Store("xx.")
		options.Disks = volumeDisks{disks, c.highestVolumeID}
		runInBubble(t, options, func(t *testing.T, k *Keeper) {
			require.Error(t, k.waitForLoad(t.Context()))
			request := &pb.WitnessRequest{IsReadOnly: true, IsAdmission: c.isAdmission}
			_, _ = k.submitClaims(t.Context(), request) // The first request may precede the end of the load.
			time.Sleep(2 * loadRetryInterval)
			_, err := k.submitClaims(t.Context(), request)
			require.Equal(t, c.isAnswering, err == nil, "%+v", c)
		})
	}
}

func TestAdmittedNodeReadsALateDiskBeforeItGrantsWithItsID(t *testing.T) {
	fileSystem, disks := volumefile.NewMemoryFS(), &joiningDisks{}
	fence := witness.MakeFence(keys.GetFullSpan(), witness.GetNextRebuildEpoch(0))
	file, err := createFile(t.Context(), fileSystem, "/disk-0/witness",
		[]*pb.WitnessFrame{{ClusterId: 1, Marks: []*pb.Mark{fence}, Boots: []*pb.BootEntry{{StoreId: 5, Number: 1}}}})
	require.NoError(t, err)
	require.NoError(t, file.Close())
	options := makeOptions(t, fileSystem, fakeDisks{})
	disks.mask.Store("x.")
	options.Disks = volumeDisks{disks, 0}
	runInBubble(t, options, func(t *testing.T, k *Keeper) {
		_, _ = k.submitClaims(t.Context(), &pb.WitnessRequest{IsReadOnly: true, IsAdmission: true}) // It may precede the end of the load.
		time.Sleep(5 * loadRetryInterval / 2)
		disks.joinedClusterID.Store(1)
		disks.mask.Store("..")
		grant, err := k.grantLease(t.Context(), &pb.TierLeaseRequest{})
		require.NoError(t, err)
		require.Equal(t, []uint64{2}, grant.DiskIds)
		time.Sleep(loadRetryInterval)
		grant, err = k.grantLease(t.Context(), &pb.TierLeaseRequest{})
		require.NoError(t, err)
		require.Equal(t, []uint64{1, 2}, grant.DiskIds)
		require.Len(t, grant.Fences, 1)
		require.Empty(t, k.table.ListBoots())
	})
}
