package engine

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/rangestore/rangestore/internal/diskerror"
)

// failedPaths is the set of files for which the operating system has reported damage. Unlike a wrong checksum, that can pass,
// and can affect the disks of all replicas at once.
type failedPaths struct {
	mutex sync.Mutex
	paths map[string]bool
}

// recordError returns err.
func (f *failedPaths) recordError(err error) error {
	if failure, hasPath := errors.AsType[*fs.PathError](err); hasPath && diskerror.IsSystemError(err) && diskerror.IsDamage(err) &&
		!errors.Is(err, fs.ErrNotExist) {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		if f.paths == nil {
			f.paths = map[string]bool{}
		}
		f.paths[failure.Path] = true
	}
	return err
}

func (f *failedPaths) takePaths() []string {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	paths := slices.Sorted(maps.Keys(f.paths))
	f.paths = nil
	return paths
}

// RereadFile reads a whole file from the disk, or lists a directory.
func RereadFile(fileSystem vfs.FS, path string) error {
	info, err := fileSystem.Stat(path)
	if err != nil {
		return err
	}
	if info.IsDir() {
		_, err := fileSystem.List(path)
		return err
	}
	file, err := fileSystem.Open(path)
	if err != nil {
		return err
	}
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd {
		_ = unix.Fadvise(int(descriptor), 0, 0, unix.FADV_DONTNEED) // It is only advice.
	}
	_, err = io.Copy(io.Discard, io.NewSectionReader(file, 0, info.Size()))
	return errors.Join(err, file.Close())
}

// TakeFailedPaths returns the files for which the operating system has reported damage since the last call.
func (e *Engine) TakeFailedPaths() []string { return e.failedPaths.takePaths() }
