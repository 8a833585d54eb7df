package marks

import (
	"context"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"sync"

	"github.com/rangestore/rangestore/internal/pb"
)

// fileCopy is one of the two files that a node keeps on different disks, so that it stays a witness if a disk fails while it is down.
type fileCopy struct {
	file *markFile
	// disk holds file. Each failure moves the file to the next disk.
	disk         *pb.DiskReport
	failureCount int
	isFailing    bool
}

type diskKey struct {
	id   uint64
	path string
}

func getDiskKey(disk *pb.DiskReport) diskKey { return diskKey{disk.DiskId, disk.Path} }

func (c *fileCopy) closeFile() {
	if c.file != nil {
		_ = c.file.Close() // The file is synced, or is about to be replaced.
		c.file = nil
	}
}

func (k *Keeper) closeFiles() {
	for index := range k.copies {
		k.copies[index].closeFile()
	}
}

// closeFilesOnFailedDisks lets those disks be unmounted, and has the table written to others.
func (k *Keeper) closeFilesOnFailedDisks() {
	for index := range k.copies {
		if c := &k.copies[index]; c.file != nil && !slices.ContainsFunc(k.listWorkingDisks(), func(disk *pb.DiskReport) bool {
			return disk.DiskId == c.disk.DiskId && disk.BootId == c.disk.BootId
		}) {
			c.closeFile()
			k.isFailing = true
		}
	}
}

// writeMarks appends the changed marks to each file, or rewrites the whole table if that is new, large, outdated or has failed.
func (k *Keeper) writeMarks(shouldSync bool) {
	hasUnwrittenMerge := k.hasUnwrittenMerge.Swap(false)
	encoding := k.selectEncoding()
	isOutdated := encoding != k.encoding
	k.encoding = encoding
	k.mutex.Lock()
	marks, boots := slices.Collect(maps.Values(k.unwritten)), slices.Collect(maps.Values(k.unwrittenBoots))
	if hasUnwrittenMerge {
		marks = k.table.ListMarks()
	}
	sets := k.unwrittenSets
	k.unwrittenSets = nil
	clear(k.unwrittenBoots)
	clear(k.unwritten)
	k.mutex.Unlock()
	if isOutdated {
		k.closeFiles()
	}
	isDue, changes := len(marks)+len(boots) > 0 || sets != nil || k.isFailing || isOutdated, k.encodeFrames(marks, boots, sets)
	encodeTable := sync.OnceValue(k.encodeTable)
	if isDue && len(changes) == 0 && len(encodeTable()) == 0 {
		k.isFailing = false // There is nothing to store.
		return
	}
	hadFile, hasFile, hasNewFile := k.copies[0].file != nil || k.copies[1].file != nil, false, false
	for index := range k.copies {
		c := &k.copies[index]
		if file := c.file; isDue && (file == nil || file.needsRewrite()) {
			hasNewFile = k.rewriteCopy(c, encodeTable) || hasNewFile
		} else if file != nil {
			k.runWrite(c, func(context.Context) (*markFile, error) {
				if err := file.appendFrames(changes); err != nil || !shouldSync {
					return file, err
				}
				return file, file.Sync()
			})
		}
		for retryCount := 0; shouldSync && c.isFailing && retryCount < len(k.listWorkingDisks()); retryCount++ {
			hasNewFile = k.rewriteCopy(c, encodeTable) || hasNewFile
		}
		hasFile = hasFile || c.file != nil
	}
	if k.isFailing = (isDue || hadFile) && !hasFile; hasNewFile {
		k.removePlainFiles()
	}
	if shouldSync {
		k.writePlacement()
	}
}

func (k *Keeper) encodeTable() []*pb.WitnessFrame {
	k.mutex.Lock()
	marks, boots, sets := k.table.ListMarks(), k.table.ListBoots(), k.storageSets
	k.mutex.Unlock()
	return k.encodeFrames(marks, boots, sets)
}

// rewriteCopy reports whether it has created a file. It does nothing without a disk that the other copy does not use.
func (k *Keeper) rewriteCopy(c *fileCopy, encodeTable func() []*pb.WitnessFrame) bool {
	c.closeFile()
	disks := slices.DeleteFunc(k.listWorkingDisks(), func(disk *pb.DiskReport) bool {
		_, isBusy := k.busyDisks.Load(getDiskKey(disk))
		return isBusy || k.hasFileIn(disk.Path)
	})
	if len(disks) == 0 {
		return false
	}
	if k.hasUnwrittenMerge.Load() {
		encodeTable = k.encodeTable // The cached frames may lack the fences of the file that they replace.
	}
	disk, frames := disks[c.failureCount%len(disks)], encodeTable()
	c.disk = disk
	k.runWrite(c, func(ctx context.Context) (*markFile, error) {
		return createFile(ctx, k.options.FS, filepath.Join(disk.Path, fileName), frames)
	})
	return c.file != nil
}

func (k *Keeper) hasFileIn(directory string) bool {
	return slices.ContainsFunc(k.copies[:], func(c fileCopy) bool { return c.file != nil && c.disk.Path == directory })
}

// runWrite makes the result of write the file of c, or leaves it without one. After writeTimeout it abandons write and its file.
func (k *Keeper) runWrite(c *fileCopy, write func(context.Context) (*markFile, error)) {
	ctx, cancel := context.WithTimeout(context.Background(), writeTimeout)
	defer cancel()
	type outcome struct {
		file *markFile
		err  error
	}
	finished, key := make(chan outcome), getDiskKey(c.disk)
	k.busyDisks.Store(key, true)
	go func() {
		file, err := write(ctx)
		k.busyDisks.Delete(key)
		select {
		case finished <- outcome{file, err}:
		case <-ctx.Done():
			if file != nil {
				_ = file.Close() // Another file replaces it.
			}
		}
	}()
	var result outcome
	select {
	case result = <-finished:
	case <-ctx.Done():
		result.err = fmt.Errorf("a write has not finished within %v", writeTimeout)
	}
	if c.file = result.file; result.err != nil {
		if !c.isFailing {
			k.options.Logger.Warn("writing the witness file failed, and will be retried", "directory", key.path, "error", result.err)
		}
		c.failureCount++
		c.closeFile()
	}
	c.isFailing = result.err != nil
}
