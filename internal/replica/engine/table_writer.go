package engine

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

// TableWriter stages tables that replace the content of some key ranges when they are ingested.
// Each table carries the range tombstone for its own part, because ingested tables must not overlap.
type TableWriter struct {
	engine *Engine
	name   string
	// bounds is what no finished table covers yet.
	bounds   []pebble.KeyRange
	paths    []string
	table    *sstable.Writer
	dataSize int
}

// NewTableWriter returns a writer that replaces the ascending bounds. name must be unique in SnapshotDirectory.
func NewTableWriter(e *Engine, name string, bounds []pebble.KeyRange) *TableWriter {
	return &TableWriter{engine: e, name: name, bounds: bounds}
}

func (w *TableWriter) openTable() error {
	if w.table != nil {
		return nil
	}
	path := w.engine.GetPath(SnapshotDirectory, fmt.Sprintf("%s-%d.sst", w.name, len(w.paths)))
	file, err := w.engine.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	options := w.engine.options.Clone()
	options.EnsureDefaults()
	// Periodic syncs keep a large table from delaying the log's fsync when it is closed.
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: options.BytesPerSync})
	w.paths, w.dataSize = append(w.paths, path), 0
	w.table = sstable.NewWriter(objstorageprovider.NewFileWritable(file), options.MakeWriterOptions(len(options.Levels)-1, w.engine.DB.TableFormat()))
	return nil
}

// closeTable finishes the table that covers the first bound up to end.
func (w *TableWriter) closeTable(end []byte) error {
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

// PutRecord adds a record. Keys must ascend.
func (w *TableWriter) PutRecord(key, value []byte) error {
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

// FinishBounds follows the last PutRecord, and covers the remaining bounds.
func (w *TableWriter) FinishBounds() error {
	for len(w.bounds) > 0 {
		if err := w.closeTable(w.bounds[0].End); err != nil {
			return err
		}
	}
	return nil
}

// PutBatch adds a table with the records of batch, whose keys ascend and are outside the bounds.
func (w *TableWriter) PutBatch(batch *pebble.Batch) error {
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

// IngestTables adds the finished tables to the engine atomically.
func (w *TableWriter) IngestTables() error { return w.engine.DB.Ingest(context.Background(), w.paths) }

// RemoveFiles ignores errors: ingested files are gone, and the next Open empties the directory.
func (w *TableWriter) RemoveFiles() {
	if w.table != nil {
		_ = w.table.Close()
	}
	for _, path := range w.paths {
		_ = w.engine.FS.Remove(path)
	}
}

// ExportTable durably creates a table at path, in a subdirectory of Options.Directory, with the records that fill adds in ascending order.
// The table is staged under stagingName.
func (e *Engine) ExportTable(stagingName, path string, fill func(addRecord func(key, value []byte) error) error) error {
	w, directory := NewTableWriter(e, stagingName, nil), e.FS.PathDir(path)
	defer w.RemoveFiles()
	if err := w.openTable(); err != nil {
		return err
	}
	if err := fill(w.table.Set); err != nil {
		return err
	}
	err := errors.Join(w.table.Close(), e.FS.MkdirAll(directory, 0o700), e.syncDirectory(e.directory))
	if w.table = nil; err != nil {
		return err
	}
	return errors.Join(e.FS.Rename(w.paths[0], path), e.syncDirectory(directory))
}
