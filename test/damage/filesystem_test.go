package damage

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rangestore/rangestore/internal/volumefile"
)

// diskFaults keeps the faults of a node's disks as files in a directory, so that they outlive the node's process.
type diskFaults struct{ directory string }

// badSectors is a byte range of one inode. Reads that overlap it fail until one write covers it.
type badSectors struct {
	Start, End int64
	Errno      syscall.Errno
}

// sectorFile stores at path the badSectors of the inode that was opened as dataPath, if it has any.
type sectorFile struct{ path, dataPath string }

func (f diskFaults) getSectorFile(path string) sectorFile {
	var status syscall.Stat_t
	_ = syscall.Stat(path, &status) // A missing file gets inode 0, which has no bad sectors.
	return sectorFile{filepath.Join(f.directory, "bad-sectors-"+strconv.FormatUint(status.Ino, 10)), path}
}

// getStallPath names a file whose existence blocks the creation of tables.
func (f diskFaults) getStallPath() string { return filepath.Join(f.directory, "stall-tables") }

// getCompactionFaultPath names a file whose existence fails every compaction that writes a table.
func (f diskFaults) getCompactionFaultPath() string {
	return filepath.Join(f.directory, "fail-compactions")
}

func (s sectorFile) saveSectors(sectors badSectors) error {
	encoded, err := json.Marshal(sectors)
	return errors.Join(err, os.WriteFile(s.path, encoded, 0o600))
}

func (s sectorFile) loadSectors() (sectors badSectors, exists bool) {
	encoded, err := os.ReadFile(s.path)
	return sectors, err == nil && json.Unmarshal(encoded, &sectors) == nil
}

// readAt calls read, and fails like the kernel: it returns the bytes before the first bad sector, and an error.
func (s sectorFile) readAt(read func([]byte, int64) (int, error), destination []byte, offset int64) (int, error) {
	count, err := read(destination, offset)
	if sectors, exists := s.loadSectors(); exists && offset < sectors.End && offset+int64(count) > sectors.Start {
		count = int(max(0, sectors.Start-offset))
		clear(destination[count:])
		return count, &fs.PathError{Op: "read", Path: s.dataPath, Err: sectors.Errno}
	}
	return count, err
}

func (s sectorFile) recordWrite(offset, length int64) {
	if sectors, exists := s.loadSectors(); exists && offset <= sectors.Start && offset+length >= sectors.End {
		_ = os.Remove(s.path)
	}
}

type metadataFS struct {
	vfs.FS
	faults diskFaults
}

func (m metadataFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if _, err := os.Stat(m.faults.getCompactionFaultPath()); err == nil && category == "pebble-compaction" {
		time.Sleep(pollInterval) // Pebble retries without a delay.
		return nil, errors.New("the test postpones compactions")
	}
	for ; strings.HasSuffix(path, ".sst"); time.Sleep(pollInterval) {
		if _, err := os.Stat(m.faults.getStallPath()); err != nil {
			break
		}
	}
	file, err := m.FS.Create(path, category)
	if err != nil {
		return nil, err
	}
	return unreservedFile{file}, nil
}

// unreservedFile saves the 70 MiB that Pebble reserves for each WAL.
type unreservedFile struct{ vfs.File }

func (unreservedFile) Preallocate(_, _ int64) error { return nil }

func (m metadataFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := m.FS.Open(path, options...)
	if err != nil {
		return nil, err
	}
	return &metadataFile{File: file, sectors: m.faults.getSectorFile(path)}, nil
}

type metadataFile struct {
	vfs.File
	sectors sectorFile
	offset  int64
}

func (f *metadataFile) ReadAt(destination []byte, offset int64) (int, error) {
	return f.sectors.readAt(f.File.ReadAt, destination, offset)
}

func (f *metadataFile) Read(destination []byte) (int, error) {
	count, err := f.ReadAt(destination, f.offset)
	if f.offset += int64(count); count > 0 {
		return count, nil
	}
	return 0, err
}

// Fd hides the descriptor, so that no read bypasses ReadAt.
func (*metadataFile) Fd() uintptr { return vfs.InvalidFd }

type storageFS struct {
	volumefile.OSFS
	faults diskFaults
}

func (s storageFS) CreateFile(path string) (volumefile.File, error) {
	file, err := s.OSFS.CreateFile(path)
	if err != nil {
		return nil, err
	}
	sectors := s.faults.getSectorFile(path)
	_ = os.Remove(sectors.path) // The file was truncated.
	return storageFile{file, sectors}, nil
}

func (s storageFS) OpenFile(path string) (volumefile.File, error) {
	file, err := s.OSFS.OpenFile(path)
	if err != nil {
		return nil, err
	}
	return storageFile{file, s.faults.getSectorFile(path)}, nil
}

type storageFile struct {
	volumefile.File
	sectors sectorFile
}

func (f storageFile) ReadAt(destination []byte, offset int64) (int, error) {
	return f.sectors.readAt(f.File.ReadAt, destination, offset)
}

func (f storageFile) ReadDirectAt(destination []byte, offset int64) (int, error) {
	count, err := f.sectors.readAt(f.File.ReadDirectAt, destination, offset)
	if err != nil {
		return 0, err // A direct read fails as a whole.
	}
	return count, nil
}

func (f storageFile) WriteAt(segments [][]byte, offset int64) error {
	var length int64
	for _, segment := range segments {
		length += int64(len(segment))
	}
	f.sectors.recordWrite(offset, length)
	return f.File.WriteAt(segments, offset)
}

func (f storageFile) PunchHole(offset, length int64) error {
	f.sectors.recordWrite(offset, length)
	return f.File.PunchHole(offset, length)
}
