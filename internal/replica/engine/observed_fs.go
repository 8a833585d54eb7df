package engine

import (
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rangestore/rangestore/internal/diskerror"
)

// maxFailureDuration is how long file operations may keep failing before the store stops. A pause of that length ends a series.
const maxFailureDuration = 5 * time.Second

// fileFailures is the latest series of failed file operations that prove no damage.
type fileFailures struct {
	mutex           sync.Mutex
	last            error
	firstAt, lastAt time.Time
}

// addFailure returns the duration of the series.
func (f *fileFailures) addFailure(err error) time.Duration {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	now := time.Now()
	if now.Sub(f.lastAt) > maxFailureDuration {
		f.firstAt = now
	}
	f.last, f.lastAt = err, now
	return now.Sub(f.firstAt)
}

func (f *fileFailures) getLastFailure() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.last
}

// observeError stops the store, with its files intact, if it cannot use them: the other replicas then serve its
// ranges. It returns err. A read that proves damage is not a system error here, because checkedFS has converted it.
func (e *Engine) observeError(err error) error {
	if !diskerror.IsSystemError(err) || errors.Is(err, fs.ErrNotExist) {
		return err
	}
	class := diskerror.ClassifyError(err)
	if class == diskerror.OutOfSpace {
		e.haltEngine(err)
	}
	if duration := e.failures.addFailure(err); class == diskerror.Refused || duration >= maxFailureDuration {
		e.fail(fmt.Errorf("the files in %s are not accessible; remove the cause, and start the node again: %w", e.directory, err))
	}
	time.Sleep(corruptionRetryDelay)
	return err
}

// observedFS passes each error to observe before Pebble sees it, which may drop it, retry forever or panic.
// Link is exempt, because Pebble copies a file that it cannot link. Pebble compares file systems, so it needs a pointer.
type observedFS struct {
	vfs.FS
	observe func(error) error
	reads   *ReadMonitor
}

func (o *observedFS) wrapFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, o.observe(err)
	}
	return observedFile{file, o.observe, o.reads}, nil
}

func (o *observedFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	defer o.reads.BeginRead().Add(-1)
	return o.wrapFile(o.FS.Open(path, options...))
}

func (o *observedFS) OpenDir(path string) (vfs.File, error) { return o.wrapFile(o.FS.OpenDir(path)) }

func (o *observedFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return o.wrapFile(o.FS.Create(path, category))
}

func (o *observedFS) ReuseForWrite(oldPath, newPath string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return o.wrapFile(o.FS.ReuseForWrite(oldPath, newPath, category))
}

func (o *observedFS) Rename(oldPath, newPath string) error {
	return o.observe(o.FS.Rename(oldPath, newPath))
}

func (o *observedFS) Remove(path string) error { return o.observe(o.FS.Remove(path)) }

func (o *observedFS) List(path string) ([]string, error) {
	names, err := o.FS.List(path)
	return names, o.observe(err)
}

func (o *observedFS) Stat(path string) (vfs.FileInfo, error) {
	info, err := o.FS.Stat(path)
	return info, o.observe(err)
}

type observedFile struct {
	vfs.File
	observe func(error) error
	reads   *ReadMonitor
}

func (f observedFile) Read(destination []byte) (int, error) {
	count, err := f.File.Read(destination)
	return count, f.observe(err)
}

func (f observedFile) ReadAt(destination []byte, offset int64) (int, error) {
	defer f.reads.BeginRead().Add(-1)
	count, err := f.File.ReadAt(destination, offset)
	return count, f.observe(err)
}

func (f observedFile) Write(content []byte) (int, error) {
	count, err := f.File.Write(content)
	return count, f.observe(err)
}

func (f observedFile) Stat() (vfs.FileInfo, error) {
	info, err := f.File.Stat()
	return info, f.observe(err)
}

func (f observedFile) Sync() error { return f.observe(f.File.Sync()) }

func (f observedFile) SyncData() error { return f.observe(f.File.SyncData()) }

func (f observedFile) SyncTo(length int64) (bool, error) {
	isFullSync, err := f.File.SyncTo(length)
	return isFullSync, f.observe(err)
}

func (f observedFile) Close() error { return f.observe(f.File.Close()) }
