// Package crashfs provides tests with an in-memory file system that can be cloned while a store writes to it.
package crashfs

import (
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// FS is a crashable vfs.MemFS. Link, Lock and ReuseForWrite of that type take a read lock twice, and deadlock
// if CrashClone requests the write lock in between, so mutex keeps it from overlapping them.
type FS struct {
	*vfs.MemFS
	mutex sync.Mutex
}

// NewFS returns an empty file system.
func NewFS() *FS { return &FS{MemFS: vfs.NewCrashableMem()} }

// CrashClone returns the state of the file system after a crash.
func (fs *FS) CrashClone(config vfs.CrashCloneCfg) *FS {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	return &FS{MemFS: fs.MemFS.CrashClone(config)}
}

// Link implements vfs.FS.
func (fs *FS) Link(oldPath, newPath string) error {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	return fs.MemFS.Link(oldPath, newPath)
}

// Lock implements vfs.FS.
func (fs *FS) Lock(path string) (io.Closer, error) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	return fs.MemFS.Lock(path)
}

// ReuseForWrite implements vfs.FS.
func (fs *FS) ReuseForWrite(oldPath, newPath string, category vfs.DiskWriteCategory) (vfs.File, error) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	return fs.MemFS.ReuseForWrite(oldPath, newPath, category)
}
