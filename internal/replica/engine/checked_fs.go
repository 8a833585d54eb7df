package engine

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/rangestore/rangestore/internal/diskerror"
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// IsCorruption reports whether err proves damage to a file or a record.
func IsCorruption(err error) bool {
	return (errors.Is(err, ErrCorrupt) || pebble.IsCorruptionError(err)) && diskerror.IsDamage(err)
}

// classifyReadError converts a failed read into Pebble's corruption error, which Pebble reports with
// the table. The result does not wrap err, because Pebble treats a missing file as fatal.
func classifyReadError(path string, err error) error {
	if !diskerror.IsDamage(err) || IsCorruption(err) {
		return err
	}
	return fmt.Errorf("%w: read %s: %s", pebble.ErrCorruption, path, err.Error())
}

// FileKind is the part of a Pebble file's name before and after its number.
type FileKind struct{ prefix, suffix string }

// The kinds of Pebble's numbered files.
var (
	manifestKind = FileKind{prefix: "MANIFEST-"}
	WALKind      = FileKind{suffix: ".log"}
	TableKind    = FileKind{suffix: ".sst"}
)

// FormatName returns the name of the file with number.
func (k FileKind) FormatName(number uint64) string {
	return fmt.Sprintf("%s%06d%s", k.prefix, number, k.suffix)
}

// ParseName is the inverse of FormatName.
func (k FileKind) ParseName(name string) (number uint64, isMatch bool) {
	number, err := strconv.ParseUint(strings.TrimSuffix(strings.TrimPrefix(name, k.prefix), k.suffix), 10, 64)
	return number, err == nil && name == k.FormatName(number)
}

// checkedFS classifies failed reads, verifies the identity of tables, and tracks what Pebble appends to its MANIFEST and WAL.
type checkedFS struct {
	vfs.FS
	inventory *inventory
}

func (c checkedFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := c.FS.Open(path, options...)
	if err != nil {
		return nil, classifyReadError(path, err)
	}
	number, isTable := TableKind.ParseName(c.PathBase(path))
	if !isTable {
		return checkedFile{file, path}, nil
	}
	table := &openedTable{checkedFile: checkedFile{file, path}, number: number, fingerprints: &c.inventory.fingerprints,
		damagedBlocks: &c.inventory.engine.damagedBlocks}
	if err := table.verifyContent(); err != nil {
		_ = file.Close() // It was only read.
		return nil, err
	}
	return table, nil
}

// recordTable takes the fingerprint of a new table. After a failure, Pebble's first read of the table does.
func (c checkedFS) recordTable(path string) {
	if file, err := c.Open(path); err == nil {
		_ = file.Close() // It was only read.
	}
}

func (c checkedFS) Link(oldPath, newPath string) error {
	defer c.recordTable(newPath)
	return c.FS.Link(oldPath, newPath)
}

func (c checkedFS) Remove(path string) error {
	if number, isTable := TableKind.ParseName(c.PathBase(path)); isTable {
		defer c.inventory.fingerprints.forgetTable(number)
	}
	return c.FS.Remove(path)
}

func (c checkedFS) List(path string) ([]string, error) {
	names, err := c.FS.List(path)
	return names, classifyReadError(path, err)
}

func (c checkedFS) Stat(path string) (vfs.FileInfo, error) {
	info, err := c.FS.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return info, classifyReadError(path, err)
}

func (c checkedFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := c.FS.Create(path, category)
	if err != nil {
		return nil, err
	}
	if _, isTable := TableKind.ParseName(c.PathBase(path)); isTable {
		return createdTable{file, func() { c.recordTable(path) }}, nil
	}
	return c.inventory.trackFile(file, c.PathBase(path))
}

// ReuseForWrite tolerates the loss of the obsolete WAL.
func (c checkedFS) ReuseForWrite(oldPath, newPath string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if c.inventory.engine.isPurgingWALs.Load() {
		return c.Create(newPath, category) // purgeWALs deletes oldPath.
	}
	file, err := c.FS.ReuseForWrite(oldPath, newPath, category)
	if errors.Is(err, fs.ErrNotExist) {
		return c.Create(newPath, category)
	} else if err != nil {
		return nil, err
	}
	return c.inventory.trackFile(file, c.PathBase(newPath))
}

type checkedFile struct {
	vfs.File
	path string
}

func (f checkedFile) Read(destination []byte) (int, error) {
	count, err := f.File.Read(destination)
	if errors.Is(err, io.EOF) {
		return count, err
	}
	return count, classifyReadError(f.path, err)
}

func (f checkedFile) ReadAt(destination []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(destination, offset)
	if errors.Is(err, io.EOF) {
		return count, err
	}
	return count, classifyReadError(f.path, err)
}

func (f checkedFile) Stat() (vfs.FileInfo, error) {
	info, err := f.File.Stat()
	return info, classifyReadError(f.path, err)
}

// appendedFile is a MANIFEST or a WAL that Pebble has open, and reads only at the next start.
type appendedFile struct {
	vfs.File
	name  string
	inode uint64
	// onSync, if set, is part of each sync.
	onSync func(size int64) error

	mutex    sync.Mutex
	size     int64
	checksum uint32
}

// getInode returns 0 on a file system without inodes.
func getInode(info vfs.FileInfo) uint64 {
	if statistics, isUnix := info.Sys().(*syscall.Stat_t); isUnix {
		return statistics.Ino
	}
	return 0
}

// getName returns "" for nil: Pebble may continue without a new MANIFEST until its first edit.
func (f *appendedFile) getName() string {
	if f == nil {
		return ""
	}
	return f.name
}

// getContent returns the size and the CRC-32C of all finished writes.
func (f *appendedFile) getContent() (size int64, checksum uint32) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.size, f.checksum
}

func (f *appendedFile) Write(content []byte) (int, error) {
	size, checksum := f.getContent()
	checksum = crc32.Update(checksum, castagnoliTable, content)
	count, err := f.File.Write(content)
	if err == nil {
		f.mutex.Lock()
		f.size, f.checksum = size+int64(count), checksum
		f.mutex.Unlock()
	}
	return count, err
}

func (f *appendedFile) Sync() error {
	size, _ := f.getContent()
	if err := f.File.Sync(); err != nil || f.onSync == nil {
		return err
	}
	return f.onSync(size)
}
