package engine

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// haltOnError returns only nil.
func (e *Engine) haltOnError(err error) error {
	if err != nil {
		e.haltEngine(fmt.Errorf("the write-ahead log in %s cannot be written; check the disk, and start the node again: %w", e.directory, err))
	}
	return nil
}

// haltingFS passes the errors of a WAL rotation to halt. Pebble would panic with its mutex released, and name no cause.
type haltingFS struct {
	vfs.FS
	halt func(error) error
}

func (h *haltingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := h.FS.Create(path, category)
	if category != walCategory {
		return file, err
	}
	return haltingFile{file, h.halt}, h.halt(err)
}

func (h *haltingFS) ReuseForWrite(oldPath, newPath string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := h.FS.ReuseForWrite(oldPath, newPath, category)
	return haltingFile{file, h.halt}, h.halt(err)
}

func (h *haltingFS) OpenDir(path string) (vfs.File, error) {
	directory, err := h.FS.OpenDir(path)
	if err != nil {
		return nil, err
	}
	return haltingFile{directory, h.halt}, nil
}

// haltingFile is a WAL or its directory.
type haltingFile struct {
	vfs.File
	halt func(error) error
}

func (f haltingFile) Write(content []byte) (int, error) {
	count, err := f.File.Write(content)
	return count, f.halt(err)
}

func (f haltingFile) Stat() (vfs.FileInfo, error) {
	info, err := f.File.Stat()
	return info, f.halt(err)
}

func (f haltingFile) Sync() error { return f.halt(f.File.Sync()) }

func (f haltingFile) SyncData() error { return f.halt(f.File.SyncData()) }

func (f haltingFile) Close() error { return f.halt(f.File.Close()) }
