package replica

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/rangestore/rangestore/internal/diskerror"
)

const rereadInterval = 250 * time.Millisecond

// ErrReadableAgain is wrapped by the error of a store that has stopped because of read errors that have ended.
// Once it is closed, Open continues with its files.
var ErrReadableAgain = errors.New("the store's files are readable again")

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

// rereadFile reads a whole file from the disk, or lists a directory.
func rereadFile(fileSystem vfs.FS, path string) error {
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

// waitForReadableFiles precedes a quarantine for damage that was first found at failedAt. It returns true once the files
// at paths can be read, and false if there are none or Options.MayQuarantine allows the quarantine.
func (s *Store) waitForReadableFiles(paths []string, failedAt time.Time) (areReadable bool, err error) {
	if len(paths) == 0 || s.options.MayQuarantine == nil {
		return false, nil
	}
	s.logger.Error("metadata files cannot be read; the store resumes when they can, and is quarantined only if every range serves without it",
		"paths", paths[:min(len(paths), maxReportedCount)])
	for len(paths) > 0 {
		time.Sleep(rereadInterval)
		if s.isClosed.Load() {
			return false, fs.ErrClosed
		}
		if isAllowed, err := s.options.MayQuarantine(time.Since(failedAt)); isAllowed || err != nil {
			return false, err
		}
		paths = slices.DeleteFunc(paths, func(path string) bool {
			err := rereadFile(s.options.FS, path)
			return err == nil || errors.Is(err, fs.ErrNotExist)
		})
	}
	return true, nil
}

// loadOrQuarantine is loadRecords that sets a corrupt store aside, and creates a new one.
func (s *Store) loadOrQuarantine() error {
	cause := s.loadRecords()
	for failedAt := time.Now(); isCorruption(cause); cause = s.loadRecords() {
		areReadable, err := s.waitForReadableFiles(s.engine.failedPaths.takePaths(), failedAt)
		if err != nil || areReadable && s.engine.isHalted() {
			return errors.Join(err, cause)
		}
		if s.engine.abandonDatabase(); areReadable {
			continue
		}
		path, err := s.engine.quarantineDirectory(s.options.Clock.GetWall())
		if err != nil {
			return err
		}
		s.logger.Error("set a corrupt store aside; the node rejoins empty", "path", path, "error", cause)
		return s.loadRecords()
	}
	return cause
}

// handleCorruption decides the fate of a store that damage has stopped, and reports it.
func (s *Store) handleCorruption(cause error, paths []string) {
	switch areReadable, err := s.waitForReadableFiles(paths, time.Now()); {
	case err != nil:
	case areReadable:
		s.reportFailure(errors.Join(ErrReadableAgain, cause))
	default:
		s.reportFailure(errors.Join(cmp.Or(s.engine.markCorrupt(), ErrQuarantined), cause))
	}
}

// GetNewestQuarantine returns the path of the newest quarantined store of any cluster, or "".
func (s *Store) GetNewestQuarantine() string {
	names, _ := s.engine.fs.List(s.engine.directory) // The result is only a hint.
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, quarantinePrefix) })
	if len(names) == 0 {
		return ""
	}
	return s.engine.getPath(slices.Max(names))
}
