package marks

import (
	"context"
	"maps"
	"path/filepath"
	"slices"
	"sync"

	"github.com/rangestore/rangestore/internal/pb"
)

// placementFileName is on every working disk. Its one frame tells a current witness file from one that the node has abandoned.
const placementFileName = "witness-placement"

// placementKey changes if the disk needs a new placement file.
type placementKey struct {
	diskKey
	clusterID uint64
}

// getPlacement returns the disks that accept writes, and for each whether it holds a copy. It returns nil if none does.
func (k *Keeper) getPlacement() map[placementKey]bool {
	if k.copies[0].file == nil && k.copies[1].file == nil {
		return nil
	}
	placement, clusterID := map[placementKey]bool{}, k.options.Disks.GetClusterID()
	for _, disk := range k.listWorkingDisks() {
		if _, isBusy := k.busyDisks.Load(getDiskKey(disk)); !isBusy {
			placement[placementKey{getDiskKey(disk), clusterID}] = k.hasFileIn(disk.Path)
		}
	}
	return placement
}

func (k *Keeper) hasPlacementChanged() bool {
	placement := k.getPlacement()
	return placement != nil && !maps.Equal(placement, k.placement)
}

// writePlacement follows a sync of the copies. A disk that fails keeps an earlier generation, and so does not count at the next start.
func (k *Keeper) writePlacement() {
	if placement := k.syncMergesAndGetPlacement(); placement != nil && !maps.Equal(placement, k.placement) {
		k.storePlacement(placement)
	}
}

// syncMergesAndGetPlacement follows a sync of the copies, and repeats it if a disk has been merged since that began.
func (k *Keeper) syncMergesAndGetPlacement() map[placementKey]bool {
	for {
		if placement := k.getPlacement(); !k.hasUnwrittenMerge.Load() {
			return placement
		}
		k.writeMarks(true)
	}
}

// copyTableToAllDisks follows the last sync of a process, so that the next one has a current file whichever directories it omits.
// That one writes a later placement before it acknowledges a sync.
func (k *Keeper) copyTableToAllDisks() {
	placement := k.syncMergesAndGetPlacement()
	targets := slices.DeleteFunc(slices.Collect(maps.Keys(placement)), func(key placementKey) bool { return placement[key] })
	if len(targets) == 0 {
		return
	}
	frames, isWritten := k.encodeTable(), make([]bool, len(targets))
	var writes sync.WaitGroup
	for index, key := range targets {
		writes.Go(func() { isWritten[index] = k.replaceFile(key.diskKey, fileName, frames) })
	}
	writes.Wait()
	for index, key := range targets {
		placement[key] = isWritten[index]
		if _, isBusy := k.busyDisks.Load(key.diskKey); isBusy {
			delete(placement, key)
		}
	}
	k.storePlacement(placement)
}

// replaceFile reports whether the file with name on disk durably holds frames.
func (k *Keeper) replaceFile(disk diskKey, name string, frames []*pb.WitnessFrame) bool {
	c := &fileCopy{disk: &pb.DiskReport{DiskId: disk.id, Path: disk.path}}
	k.runWrite(c, func(ctx context.Context) (*markFile, error) {
		return createFile(ctx, k.options.FS, filepath.Join(disk.path, name), frames)
	})
	c.closeFile()
	return !c.isFailing
}

func (k *Keeper) storePlacement(placement map[placementKey]bool) {
	k.placement = placement
	k.mutex.Lock()
	k.placementGeneration++
	generation := k.placementGeneration
	k.mutex.Unlock()
	directoryCount := uint32(len(k.options.Disks.ListDisks()))
	var writes sync.WaitGroup
	for key, hasCopy := range k.placement {
		frames := []*pb.WitnessFrame{{ClusterId: key.clusterID,
			Placement: &pb.WitnessPlacement{Generation: generation, DiskCount: uint32(len(k.placement)), HasCopy: hasCopy, DirectoryCount: directoryCount}}}
		writes.Go(func() { k.replaceFile(key.diskKey, placementFileName, frames) })
	}
	writes.Wait()
}

// readPlacement returns nil if directory has no readable placement of this cluster.
func (k *Keeper) readPlacement(directory string) *pb.WitnessPlacement {
	frames, _ := readFrames(k.options.FS, filepath.Join(directory, placementFileName)) // The disk then vouches for no file.
	if len(frames) == 0 || frames[0].ClusterId != k.options.Disks.GetClusterID() {
		return nil
	}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.placementGeneration = max(k.placementGeneration, frames[0].Placement.GetGeneration())
	return frames[0].Placement
}
