package engine

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// The memtables are charged to the cache.
	temporaryMemTableSize = 32 << 20
	temporaryCacheSize    = 4 * temporaryMemTableSize
)

// OpenTemporary creates a Pebble instance without a WAL at name in SnapshotDirectory. The result supports only DB, NewTableWriter
// and RemoveTemporary.
func (e *Engine) OpenTemporary(name string) (*Engine, error) {
	options := &pebble.Options{FS: e.FS, Logger: e.options.Logger, FormatMajorVersion: pebbleFormat, DisableWAL: true,
		CacheSize: temporaryCacheSize, MemTableSize: temporaryMemTableSize, L0StopWritesThreshold: e.options.L0StopWritesThreshold,
		// The read that meets damage fails.
		EventListener: &pebble.EventListener{BackgroundError: e.options.EventListener.BackgroundError,
			DataCorruption: func(pebble.DataCorruptionInfo) {}},
	}
	db, err := pebble.Open(e.GetPath(SnapshotDirectory, name), options)
	if err != nil {
		return nil, fmt.Errorf("open a temporary database: %w", err)
	}
	return &Engine{DB: db, options: options, FS: e.FS, directory: e.directory}, nil
}

// RemoveTemporary closes and deletes the instance that OpenTemporary has created at name.
func (e *Engine) RemoveTemporary(name string) error {
	return errors.Join(e.DB.Close(), e.FS.RemoveAll(e.GetPath(SnapshotDirectory, name)))
}
