package volumefile

import (
	"sync"
	"time"
)

const (
	// modelReadAhead is what a drive's own cache holds on either side of its last transfer.
	modelReadAhead = 64 << 10
	// modelRequestSize is the largest request of the block layer.
	modelRequestSize = 512 << 10
	// A sync of an extended file commits the file system's journal.
	modelSyncSeekCount, modelSyncOperationCount = 2, 9
)

// DiskModel describes one device. A zero field costs no time.
type DiskModel struct {
	SeekTime                            time.Duration
	BytesPerSecond, OperationsPerSecond int64
}

// DiskUsage is the work that a ModelFS has done. BusyTime is what its DiskModel needs for that.
type DiskUsage struct {
	SeekCount, OperationCount, TransferredBytes int64
	BusyTime                                    time.Duration
}

// ModelFS is an FS for tests that charges the operations of another FS to one disk arm, in order of
// arrival. It has an unbounded page cache without read-ahead. Opening a file for the first time is a seek.
type ModelFS struct {
	FS
	// IsDelaying makes each operation take its modeled time, which suits a fake clock.
	IsDelaying bool
	model      DiskModel

	mutex sync.Mutex
	usage DiskUsage
	// The arm is at armOffset of armPath from idleAt on.
	armPath   string
	armOffset int64
	idleAt    time.Time
	// cachedBlocks has an entry for each file whose inode is cached.
	cachedBlocks map[string]map[int64]bool
}

// NewModelFS returns a ModelFS with empty caches.
func NewModelFS(base FS, model DiskModel) *ModelFS {
	return &ModelFS{FS: base, model: model, cachedBlocks: map[string]map[int64]bool{}}
}

// TakeUsage returns the usage since its last call, and empties the caches.
func (m *ModelFS) TakeUsage() DiskUsage {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	usage := m.usage
	m.usage, m.armPath = DiskUsage{}, ""
	clear(m.cachedBlocks)
	return usage
}

// chargeRequest calls getCost under the mutex, and queues the request that it describes.
func (m *ModelFS) chargeRequest(getCost func() (seekCount, operationCount, size int64)) {
	m.mutex.Lock()
	seekCount, operationCount, size := getCost()
	duration := time.Duration(seekCount) * m.model.SeekTime
	if m.model.BytesPerSecond > 0 {
		duration += time.Duration(size) * time.Second / time.Duration(m.model.BytesPerSecond)
	}
	if m.model.OperationsPerSecond > 0 {
		duration = max(duration, time.Duration(operationCount)*time.Second/time.Duration(m.model.OperationsPerSecond))
	}
	m.usage = DiskUsage{m.usage.SeekCount + seekCount, m.usage.OperationCount + operationCount,
		m.usage.TransferredBytes + size, m.usage.BusyTime + duration}
	delay := max(0, time.Until(m.idleAt)) + duration
	m.idleAt = time.Now().Add(delay)
	m.mutex.Unlock()
	if m.IsDelaying && duration > 0 {
		time.Sleep(delay)
	}
}

func (m *ModelFS) moveArm(path string, offset, size int64) (seekCount, operationCount, transferredBytes int64) {
	if path != m.armPath || max(offset-m.armOffset, m.armOffset-offset) > modelReadAhead {
		seekCount = 1
	}
	m.armPath, m.armOffset = path, offset+size
	return seekCount, (size + modelRequestSize - 1) / modelRequestSize, size
}

func (m *ModelFS) getCachedBlocks(path string) map[int64]bool {
	if m.cachedBlocks[path] == nil {
		m.cachedBlocks[path] = map[int64]bool{}
	}
	return m.cachedBlocks[path]
}

func (m *ModelFS) chargeSync() {
	m.chargeRequest(func() (int64, int64, int64) {
		m.armPath = ""
		return modelSyncSeekCount, modelSyncOperationCount, 0
	})
}

// SyncDirectory implements FS.
func (m *ModelFS) SyncDirectory(path string) error {
	m.chargeSync()
	return m.FS.SyncDirectory(path)
}

// CreateFile implements FS.
func (m *ModelFS) CreateFile(path string) (File, error) {
	file, err := m.FS.CreateFile(path)
	return modelFile{file, m, path}, err
}

// OpenFile implements FS.
func (m *ModelFS) OpenFile(path string) (File, error) {
	m.chargeRequest(func() (int64, int64, int64) {
		if m.cachedBlocks[path] != nil {
			return 0, 0, 0
		}
		m.cachedBlocks[path] = map[int64]bool{}
		return m.moveArm("inode of "+path, 0, BlockSize)
	})
	file, err := m.FS.OpenFile(path)
	return modelFile{file, m, path}, err
}

type modelFile struct {
	File
	disk *ModelFS
	path string
}

// loadRange charges one read from the first to the last block of a range that is not cached.
func (f modelFile) loadRange(offset, length int64) {
	f.disk.chargeRequest(func() (int64, int64, int64) {
		cached, start, end := f.disk.getCachedBlocks(f.path), int64(-1), int64(0)
		for block := alignDown(offset); block < offset+length; block += BlockSize {
			if !cached[block] {
				if cached[block], end = true, block+BlockSize; start < 0 {
					start = block
				}
			}
		}
		if start < 0 {
			return 0, 0, 0
		}
		return f.disk.moveArm(f.path, start, end-start)
	})
}

func (f modelFile) Prefetch(offset, length int64) { f.loadRange(offset, length) }

func (f modelFile) ReadAt(destination []byte, offset int64) (int, error) {
	f.loadRange(offset, int64(len(destination)))
	return f.File.ReadAt(destination, offset)
}

func (f modelFile) ReadDirectAt(destination []byte, offset int64) (int, error) {
	count, err := f.File.ReadDirectAt(destination, offset)
	if count > 0 {
		f.disk.chargeRequest(func() (int64, int64, int64) { return f.disk.moveArm(f.path, offset, int64(count)) })
	}
	return count, err
}

func (f modelFile) WriteAt(segments [][]byte, offset int64) error {
	f.disk.chargeRequest(func() (int64, int64, int64) { return f.disk.moveArm(f.path, offset, int64(SumLengths(segments))) })
	return f.File.WriteAt(segments, offset)
}

func (f modelFile) Sync() error {
	f.disk.chargeSync()
	return f.File.Sync()
}
