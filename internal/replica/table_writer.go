package replica

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// maxTableDataSize bounds the index and the filter that a table's writer holds in memory.
const maxTableDataSize = 128 << 20

// tableWriter stages tables that replace the content of some key ranges when they are ingested.
// Each table carries the range tombstone for its own part, because ingested tables must not overlap.
type tableWriter struct {
	engine *engine
	name   string
	// bounds is what no finished table covers yet.
	bounds   []pebble.KeyRange
	paths    []string
	table    *sstable.Writer
	dataSize int
}

func newTableWriter(e *engine, name string, bounds []pebble.KeyRange) *tableWriter {
	return &tableWriter{engine: e, name: name, bounds: bounds}
}

func (w *tableWriter) openTable() error {
	if w.table != nil {
		return nil
	}
	path := w.engine.getPath(snapshotDirectory, fmt.Sprintf("%s-%d.sst", w.name, len(w.paths)))
	file, err := w.engine.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	options := w.engine.options.Clone()
	options.EnsureDefaults()
	// Periodic syncs keep a large table from delaying the log's fsync when it is closed.
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: options.BytesPerSync})
	w.paths, w.dataSize = append(w.paths, path), 0
	w.table = sstable.NewWriter(objstorageprovider.NewFileWritable(file), options.MakeWriterOptions(len(options.Levels)-1, w.engine.db.TableFormat()))
	return nil
}

// closeTable finishes the table that covers the first bound up to end.
func (w *tableWriter) closeTable(end []byte) error {
	if err := w.openTable(); err != nil {
		return err
	}
	err := errors.Join(w.table.DeleteRange(w.bounds[0].Start, end), w.table.Close())
	w.table, w.bounds[0].Start = nil, end
	if bytes.Equal(end, w.bounds[0].End) {
		w.bounds = w.bounds[1:]
	}
	return err
}

// putRecord adds a record. Keys must ascend.
func (w *tableWriter) putRecord(key, value []byte) error {
	for len(w.bounds) > 0 && bytes.Compare(key, w.bounds[0].End) >= 0 {
		if err := w.closeTable(w.bounds[0].End); err != nil {
			return err
		}
	}
	if len(w.bounds) == 0 || bytes.Compare(key, w.bounds[0].Start) < 0 {
		return fmt.Errorf("record %x is out of order or outside the replaced span", key)
	}
	if w.table != nil && w.dataSize >= maxTableDataSize {
		if err := w.closeTable(bytes.Clone(key)); err != nil {
			return err
		}
	}
	if err := w.openTable(); err != nil {
		return err
	}
	w.dataSize += len(key) + len(value)
	return w.table.Set(key, value)
}

func (w *tableWriter) finishBounds() error {
	for len(w.bounds) > 0 {
		if err := w.closeTable(w.bounds[0].End); err != nil {
			return err
		}
	}
	return nil
}

// putBatch adds a table with the records of batch, whose keys ascend and are outside the bounds.
func (w *tableWriter) putBatch(batch *pebble.Batch) error {
	if err := w.openTable(); err != nil {
		return err
	}
	for reader := batch.Reader(); ; {
		_, key, value, isValid, err := reader.Next()
		if isValid {
			err = w.table.Set(key, value)
		}
		if !isValid || err != nil {
			err, w.table = errors.Join(err, w.table.Close()), nil
			return err
		}
	}
}

func (w *tableWriter) ingestTables() error { return w.engine.db.Ingest(context.Background(), w.paths) }

// removeFiles ignores errors: ingested files are gone, and the next Open empties the directory.
func (w *tableWriter) removeFiles() {
	if w.table != nil {
		_ = w.table.Close()
	}
	for _, path := range w.paths {
		_ = w.engine.fs.Remove(path)
	}
}
