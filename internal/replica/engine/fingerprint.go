package engine

import (
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// fingerprintSize is read from each end of a table: its first records, and its index, properties and footer.
const fingerprintSize = 4096

// tableFingerprints binds each table's content to its file number. Pebble's block checksums also accept
// the content of another table.
type tableFingerprints struct {
	mutex    sync.Mutex
	byNumber map[uint64]uint32
}

func (t *tableFingerprints) copyFingerprints() map[uint64]uint32 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return maps.Clone(t.byNumber)
}

func (t *tableFingerprints) forgetTable(number uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.byNumber, number)
}

// verifyTable records the fingerprint of a table that has none, as in format 1. It returns the time of the
// file's last modification before the check.
func (t *tableFingerprints) verifyTable(number uint64, file sstable.ReadableFile) (modifiedAtNs int64, err error) {
	info, err := file.Stat()
	if err != nil {
		return 0, err
	}
	digest, size := crc32.New(castagnoliTable), min(info.Size(), fingerprintSize)
	for _, offset := range []int64{0, info.Size() - size} {
		if _, err := io.CopyN(digest, io.NewSectionReader(file, offset, size), size); err != nil {
			return 0, err
		}
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if expected, isKnown := t.byNumber[number]; isKnown && expected != digest.Sum32() {
		return 0, fmt.Errorf("the table has fingerprint %08x, expected %08x", digest.Sum32(), expected)
	}
	t.byNumber[number] = digest.Sum32()
	return info.ModTime().UnixNano(), nil
}

// openedTable fails every read once another content has been written over the table.
type openedTable struct {
	checkedFile
	number        uint64
	fingerprints  *tableFingerprints
	damagedBlocks *damagedBlocks
	modifiedAtNs  atomic.Int64
}

func (f *openedTable) verifyContent() error {
	modifiedAtNs, err := f.fingerprints.verifyTable(f.number, f.File)
	f.modifiedAtNs.Store(modifiedAtNs)
	return classifyReadError(f.path, err)
}

// ReadAt treats a short read as damage, because the reader of a table knows its size.
func (f *openedTable) ReadAt(destination []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(destination, offset)
	if err == nil {
		err = f.damagedBlocks.checkRead(f.number, offset, destination)
	}
	if err != nil {
		return count, classifyReadError(f.path, err)
	}
	info, err := f.Stat()
	if err == nil && info.ModTime().UnixNano() != f.modifiedAtNs.Load() {
		err = f.verifyContent()
	}
	return count, err
}

// createdTable takes the fingerprint before the MANIFEST can refer to the table.
type createdTable struct {
	vfs.File
	onClose func()
}

func (f createdTable) Close() error {
	defer f.onClose()
	return f.File.Close()
}
