package volumefile

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/rangestore/rangestore/internal/mountpoint"
)

// BlockSize is the alignment of every write and direct read: in the file, in memory and in length.
const BlockSize = 4096

// FS is the file system under a disk directory.
type FS interface {
	// MakeDirectory durably creates path and its parents.
	MakeDirectory(path string) error
	// LockDirectory fails if path is locked, and otherwise locks it until the result is closed.
	LockDirectory(path string) (io.Closer, error)
	ListDirectory(path string) ([]string, error)
	// SyncDirectory makes the creations, renames and removals in path durable.
	SyncDirectory(path string) error
	// CreateFile creates or truncates a file.
	CreateFile(path string) (File, error)
	OpenFile(path string) (File, error)
	RenameFile(oldPath, newPath string) error
	RemoveFile(path string) error
	// GetSpace excludes from both values the blocks that are reserved for other users.
	GetSpace(path string) (capacity, available int64, err error)
	// GetMountDistance returns how many levels path, which need not exist, is below its mount point.
	GetMountDistance(path string) (int, error)
	// GetDevice returns the number that all paths of one file system share on this host, or 0 if it has none.
	GetDevice(path string) (uint64, error)
}

// File is an open file. Its methods may be called concurrently.
type File interface {
	// ReadAt reads through the page cache.
	io.ReaderAt
	io.Closer
	// Prefetch starts loading a range into the page cache. ReadAt then triggers no read-ahead, which
	// would load the neighboring shards of other objects.
	Prefetch(offset, length int64)
	// ReadDirectAt reads aligned blocks from the device. It returns a short count at the end of the file.
	ReadDirectAt(destination []byte, offset int64) (int, error)
	// WriteAt writes the concatenation of aligned segments.
	WriteAt(segments [][]byte, offset int64) error
	Sync() error
	Truncate(size int64) error
	// PunchHole deallocates aligned blocks, which then read as zeros.
	PunchHole(offset, length int64) error
	GetSize() (size, allocated int64, err error)
	// GetSizeAt returns the size of the file at path, or an error unless that is this file.
	GetSizeAt(path string) (int64, error)
}

// AllocateBlocks returns zeroed, aligned memory of size bytes, rounded up to whole blocks.
func AllocateBlocks(size int) []byte {
	size = alignUp(size)
	memory := make([]byte, size+BlockSize)
	start := int(-getAddress(memory) % BlockSize)
	return memory[start : start+size : start+size]
}

func getAddress(memory []byte) uintptr { return uintptr(unsafe.Pointer(unsafe.SliceData(memory))) }

func alignDown[T int | int64](value T) T { return value &^ (BlockSize - 1) }

func alignUp[T int | int64](value T) T { return alignDown(value + BlockSize - 1) }

// OSFS is the operating system's file system. It writes with direct I/O; see journal/decisions/direct-io.md.
type OSFS struct{}

// MakeDirectory implements FS.
func (o OSFS) MakeDirectory(path string) error {
	path = filepath.Clean(path)
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := o.MakeDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return o.SyncDirectory(filepath.Dir(path))
}

// LockDirectory implements FS.
func (OSFS) LockDirectory(path string) (io.Closer, error) {
	directory, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(directory.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("directory %q is in use: flock: %w", path, err), directory.Close())
	}
	return directory, nil
}

// ListDirectory implements FS.
func (OSFS) ListDirectory(path string) ([]string, error) {
	directory, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	return directory.Readdirnames(0)
}

// SyncDirectory implements FS.
func (OSFS) SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// CreateFile implements FS.
func (OSFS) CreateFile(path string) (File, error) { return openOSFile(path, os.O_CREATE|os.O_TRUNC) }

// OpenFile implements FS.
func (OSFS) OpenFile(path string) (File, error) { return openOSFile(path, 0) }

// RenameFile implements FS.
func (OSFS) RenameFile(oldPath, newPath string) error { return os.Rename(oldPath, newPath) }

// RemoveFile implements FS.
func (OSFS) RemoveFile(path string) error { return os.Remove(path) }

// GetDevice implements FS.
func (OSFS) GetDevice(path string) (uint64, error) {
	var status unix.Stat_t
	if err := unix.Stat(path, &status); err != nil {
		return 0, &fs.PathError{Op: "stat", Path: path, Err: err}
	}
	return status.Dev, nil
}

// GetSpace implements FS.
func (OSFS) GetSpace(path string) (capacity, available int64, err error) {
	var statistics unix.Statfs_t
	if err := unix.Statfs(path, &statistics); err != nil {
		return 0, 0, &fs.PathError{Op: "statfs", Path: path, Err: err}
	}
	available = int64(statistics.Bavail) * statistics.Bsize
	return int64(statistics.Blocks-statistics.Bfree)*statistics.Bsize + available, available, nil
}

// GetMountDistance implements FS.
func (OSFS) GetMountDistance(path string) (int, error) {
	position, err := mountpoint.GetPosition(path)
	return position.Distance, err
}

// osFile has one descriptor for cached reads and one for direct I/O.
type osFile struct {
	*os.File
	direct *os.File
	// opened identifies the inode.
	opened fs.FileInfo
}

func openOSFile(path string, flags int) (File, error) {
	cached, err := os.OpenFile(path, os.O_RDWR|flags, 0o600)
	if err != nil {
		return nil, err
	}
	opened, err := cached.Stat()
	if err != nil {
		return nil, errors.Join(err, cached.Close())
	}
	direct, err := os.OpenFile(path, os.O_RDWR|selectDirectFlag(cached), 0)
	if errors.Is(err, unix.EINVAL) { // The file system has no direct I/O.
		direct, err = os.OpenFile(path, os.O_RDWR, 0)
	}
	if err != nil {
		return nil, errors.Join(err, cached.Close())
	}
	return &osFile{File: cached, direct: direct, opened: opened}, nil
}

// selectDirectFlag returns 0 if direct I/O needs a larger alignment than BlockSize, as on a disk with 16 KiB sectors.
func selectDirectFlag(file *os.File) int {
	var status unix.Statx_t
	err := unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_DIOALIGN, &status)
	if err == nil && max(status.Dio_offset_align, status.Dio_mem_align) > BlockSize {
		return 0
	}
	return unix.O_DIRECT
}

// callDirect runs a system call on the direct descriptor, and repeats it if a signal interrupts it.
func (f *osFile) callDirect(operation string, call func(descriptor int) error) error {
	for {
		switch err := call(int(f.direct.Fd())); {
		case err == nil:
			return nil
		case !errors.Is(err, unix.EINTR):
			return &fs.PathError{Op: operation, Path: f.Name(), Err: err}
		}
	}
}

func (f *osFile) Prefetch(offset, length int64) {
	for end := offset + length; offset < end; offset += prefetchSize { // Linux shortens a longer request.
		_ = unix.Fadvise(int(f.Fd()), offset, min(end-offset, prefetchSize), unix.FADV_WILLNEED) // It is only advice.
	}
}

func (f *osFile) ReadDirectAt(destination []byte, offset int64) (count int, err error) {
	err = f.callDirect("pread", func(descriptor int) (err error) {
		count, err = unix.Pread(descriptor, destination, offset)
		return err
	})
	return max(count, 0), err
}

func (f *osFile) WriteAt(segments [][]byte, offset int64) error {
	// Linux refuses a direct write that has an empty segment.
	segments = slices.DeleteFunc(slices.Clone(segments), func(segment []byte) bool { return len(segment) == 0 })
	return f.callDirect("pwritev", func(descriptor int) error {
		for len(segments) > 0 {
			count, err := unix.Pwritev(descriptor, segments, offset)
			if err != nil {
				return err
			}
			offset += int64(count)
			for len(segments) > 0 && count >= len(segments[0]) {
				count -= len(segments[0])
				segments = segments[1:]
			}
			if count > 0 {
				segments[0] = segments[0][count:]
			}
		}
		return nil
	})
}

func (f *osFile) Sync() error { return f.callDirect("fdatasync", unix.Fdatasync) }

func (f *osFile) PunchHole(offset, length int64) error {
	return f.callDirect("fallocate", func(descriptor int) error {
		return unix.Fallocate(descriptor, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, length)
	})
}

func (f *osFile) GetSize() (size, allocated int64, err error) {
	var statistics unix.Stat_t
	err = f.callDirect("fstat", func(descriptor int) error { return unix.Fstat(descriptor, &statistics) })
	return statistics.Size, statistics.Blocks * 512, err
}

func (f *osFile) GetSizeAt(path string) (int64, error) {
	current, err := os.Stat(path)
	if err != nil {
		return 0, err
	}
	if !os.SameFile(current, f.opened) {
		return 0, errFileReplaced
	}
	return current.Size(), nil
}

func (f *osFile) Close() error { return errors.Join(f.File.Close(), f.direct.Close()) }
