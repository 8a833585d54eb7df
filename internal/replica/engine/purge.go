package engine

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
)

const deletionPollInterval = 250 * time.Millisecond

// WaitForTableDeletion returns once the tables that are obsolete now are deleted. An open iterator delays that.
func (e *Engine) WaitForTableDeletion(ctx context.Context) error {
	names, err := e.FS.List(e.GetPath(PebbleDirectory))
	for ; err == nil; err = clock.WaitForDuration(ctx, deletionPollInterval) {
		// A table that was being written becomes live later.
		levels, err := e.DB.SSTables()
		if err != nil {
			return err
		}
		isLive := map[uint64]bool{}
		for _, table := range slices.Concat(levels...) {
			isLive[uint64(table.BackingSSTNum)] = true
		}
		names = slices.DeleteFunc(names, func(name string) bool {
			if number, isTable := TableKind.ParseName(name); !isTable || isLive[number] {
				return true
			}
			_, err := e.FS.Stat(e.GetPath(PebbleDirectory, name))
			return errors.Is(err, fs.ErrNotExist)
		})
		if len(names) == 0 {
			return nil
		}
		// Closing a file-only snapshot makes tables obsolete, but only the next flush or compaction deletes them.
		if err := e.DB.Flush(); err != nil {
			return err
		}
	}
	return err
}

// PurgeWALs flushes, and deletes the WAL files of all earlier writes. Pebble would keep them for reuse, and overwrite only their beginning.
func (e *Engine) PurgeWALs() error {
	e.isPurgingWALs.Store(true)
	defer e.isPurgingWALs.Store(false)
	// A rotation that began before the flag was set has ended after the first flush.
	err := e.DB.Flush()
	lastNumber, _ := WALKind.ParseName(e.GetWALName())
	if err := errors.Join(err, e.DB.Flush()); err != nil {
		return err
	}
	names, err := e.FS.List(e.GetPath(PebbleDirectory))
	for _, name := range names {
		if number, isWAL := WALKind.ParseName(name); isWAL && number <= lastNumber {
			if removalErr := e.FS.Remove(e.GetPath(PebbleDirectory, name)); !errors.Is(removalErr, fs.ErrNotExist) {
				err = errors.Join(err, removalErr)
			}
		}
	}
	return errors.Join(err, e.syncDirectory(e.GetPath(PebbleDirectory)))
}
