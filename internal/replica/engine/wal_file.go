package engine

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	walCategory vfs.DiskWriteCategory = "pebble-wal"
	// walFillSize is the number of zeros by which a WAL file grows.
	walFillSize = 512 << 10
	// Zeros double the bytes written, which costs more than it saves once a sync has maxFilledSyncSize of them.
	maxFilledSyncSize = 96 << 10
)

var zeroPage [4096]byte

// zeroFillingFS extends WAL files with zeros ahead of their records. A sync of overwritten blocks
// needs no file system metadata, and takes half as long as that of an append. Pebble gets the same
// effect only once it recycles full-sized files, and it reads zeros as the end of a log.
type zeroFillingFS struct{ vfs.FS }

func (z zeroFillingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := z.FS.Create(name, category)
	if err != nil || category != walCategory {
		return file, err
	}
	return &walFile{File: file}, nil
}

func (z zeroFillingFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := z.FS.ReuseForWrite(oldName, newName, category)
	if err != nil {
		return file, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &walFile{File: file, size: info.Size()}, nil
}

type walFile struct {
	vfs.File
	offset, size int64
	// syncedOffset is the offset at the last sync, which wrote lastSyncSize bytes.
	syncedOffset, lastSyncSize int64
}

// Preallocate allocates nothing. Pebble asks for a full memtable's size for each WAL, also for the small memtables that follow a
// start, and their sum exceeds the space that a full disk keeps for deletions.
func (f *walFile) Preallocate(_, _ int64) error { return nil }

// SyncData is what Pebble calls after the writes of a commit, on the same goroutine.
func (f *walFile) SyncData() error {
	f.syncedOffset, f.lastSyncSize = f.offset, f.offset-f.syncedOffset
	return f.File.SyncData()
}

func (f *walFile) Write(content []byte) (int, error) {
	if end := f.offset + int64(len(content)); end > f.size && max(f.lastSyncSize, end-f.syncedOffset) < maxFilledSyncSize {
		// Page by page, so that the page cache does not later write back one large folio per record.
		for f.size = end; f.size < end+walFillSize; {
			count, err := f.WriteAt(zeroPage[f.size%int64(len(zeroPage)):], f.size)
			if f.size += int64(count); err != nil {
				return 0, err
			}
		}
	}
	count, err := f.File.Write(content)
	f.offset += int64(count)
	return count, err
}
