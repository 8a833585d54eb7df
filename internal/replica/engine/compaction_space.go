package engine

import (
	"errors"
	"fmt"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rangestore/rangestore/internal/diskerror"
)

const (
	compactionCategory vfs.DiskWriteCategory = "pebble-compaction"
	// A compaction checks the free space after each spaceCheckSize bytes. compactionReserveSize covers the WAL, a flush and a restart.
	spaceCheckSize        = 1 << 20
	compactionReserveSize = minOpenSpace + 16*spaceCheckSize
	// stalledReserveSize applies instead once writes wait for a compaction, because the engine halts if that fails.
	stalledReserveSize   = 16 * spaceCheckSize
	compactionRetryDelay = 2 * time.Second
)

var errCompactionDeferred = errors.New("a compaction exceeds the free space, and will be retried")

// compactionFS fails a compaction before it fills the disk. Pebble then deletes its outputs, and keeps its inputs.
type compactionFS struct {
	vfs.FS
	// retryTime is set from a failure until a compaction has written its outputs. Pebble would retry one of L0 without a delay.
	retryTime atomic.Pointer[time.Time]
	// While isWriteStalled, writes wait for a compaction if getL0Fill returns at least 1. Pebble reports only the first reason of a stall.
	isWriteStalled atomic.Bool
	getL0Fill      func() float64
	// isL0Draining is set from such a wait until L0 is half empty, because the next few flushes would stall writes again.
	isL0Draining atomic.Bool
	// hasFailedInStall means that an output that was created in the current stall did not fit.
	hasFailedInStall atomic.Bool
}

func (c *compactionFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category != compactionCategory {
		return c.FS.Create(path, category)
	}
	if retryTime := c.retryTime.Load(); retryTime != nil {
		time.Sleep(time.Until(*retryTime))
	}
	file := &compactionFile{fs: c, directory: c.PathDir(path)}
	if isWriteStalled := c.isWriteStalled.Load(); isWriteStalled || c.isL0Draining.Load() {
		fill := c.getL0Fill()
		file.isStalled = isWriteStalled && fill >= 1
		file.isDraining = file.isStalled || c.isL0Draining.Load() && fill > 0.5
		c.isL0Draining.Store(file.isDraining)
	}
	var err error
	if file.File, err = c.FS.Create(path, category); err != nil {
		return nil, file.convertError(err)
	}
	return file, nil
}

// convertError hides a lack of space from observeError, which would halt the engine.
func (f *compactionFile) convertError(err error) error {
	if !diskerror.IsOutOfSpace(err) {
		return err
	}
	if f.isStalled {
		f.fs.hasFailedInStall.Store(true)
	}
	f.fs.retryTime.Store(new(time.Now().Add(compactionRetryDelay)))
	return errCompactionDeferred
}

// getL0Fill returns the sublevels of L0 as a fraction of those that stall writes. It takes Pebble's mutex, which event callbacks hold.
func (e *Engine) getL0Fill() float64 {
	if !e.isOpen.Load() {
		return 0
	}
	return float64(e.DB.Metrics().Levels[0].Sublevels) / float64(e.options.L0StopWritesThreshold)
}

// failIfStalledForSpace stops a store whose writes wait for a compaction that does not fit.
func (e *Engine) failIfStalledForSpace() {
	if e.compactionFS.isWriteStalled.Load() && e.compactionFS.hasFailedInStall.Load() {
		e.haltEngine(fmt.Errorf("%w: writes wait for a compaction that exceeds the free space, and may need more than the minimum for a start", syscall.ENOSPC))
	}
}

type compactionFile struct {
	vfs.File
	fs        *compactionFS
	directory string
	// isStalled means that writes waited for a compaction when the file was created. isDraining is isL0Draining at that time.
	isStalled, isDraining bool
	// permittedSize is the number of bytes until the next check.
	permittedSize int
}

func (f *compactionFile) Write(content []byte) (int, error) {
	if f.permittedSize -= len(content); f.permittedSize < 0 {
		reserveSize := uint64(compactionReserveSize)
		if f.isDraining {
			reserveSize = stalledReserveSize
		}
		if usage, err := f.fs.GetDiskUsage(f.directory); err == nil && usage.AvailBytes < reserveSize {
			return 0, f.convertError(syscall.ENOSPC)
		}
		f.permittedSize = spaceCheckSize
	}
	count, err := f.File.Write(content)
	return count, f.convertError(err)
}

func (f *compactionFile) Sync() error { return f.convertError(f.File.Sync()) }

func (f *compactionFile) SyncData() error { return f.convertError(f.File.SyncData()) }

func (f *compactionFile) SyncTo(length int64) (bool, error) {
	isFullSync, err := f.File.SyncTo(length)
	return isFullSync, f.convertError(err)
}

func (f *compactionFile) Close() error { return f.convertError(f.File.Close()) }
