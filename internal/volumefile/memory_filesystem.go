package volumefile

import (
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
)

// Operation classifies the calls that a MemoryFS interceptor sees.
type Operation string

// The intercepted operations. OperationWrite includes truncation, hole punching and directory changes.
const (
	OperationRead  Operation = "read"
	OperationWrite Operation = "write"
	OperationSync  Operation = "sync"
)

const sectorSize = 512

// MemoryFS is an FS for tests that can crash, fail, stall, fill up and corrupt data.
type MemoryFS struct {
	interceptor atomic.Pointer[func(Operation, string) error]

	mutex              sync.Mutex
	capacity           int64
	files, syncedFiles map[string]*inode
	lockedDirectories  map[string]bool
	openFileCount      int
}

// block is immutable once an inode refers to it. nil is a hole.
type block = [BlockSize]byte

type inode struct {
	size, syncedSize int64
	blocks           map[int64]*block
	// syncedBlocks holds the durable content of the blocks that changed since the last sync.
	syncedBlocks map[int64]*block
}

func newInode() *inode { return &inode{blocks: map[int64]*block{}, syncedBlocks: map[int64]*block{}} }

func (n *inode) setBlock(index int64, content *block) {
	if _, isDirty := n.syncedBlocks[index]; !isDirty {
		n.syncedBlocks[index] = n.blocks[index]
	}
	if n.blocks[index] = content; content == nil {
		delete(n.blocks, index)
	}
}

// NewMemoryFS returns an empty file system with a capacity of 1 TiB.
func NewMemoryFS() *MemoryFS {
	return &MemoryFS{capacity: 1 << 40, files: map[string]*inode{}, syncedFiles: map[string]*inode{}, lockedDirectories: map[string]bool{}}
}

// SetCapacity sets the size in bytes beyond which writes fail with ENOSPC.
func (m *MemoryFS) SetCapacity(capacity int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.capacity = capacity
}

// SetInterceptor installs a function that runs before each operation. It may block, call the
// methods that are not part of FS, and return an error to fail the operation. nil removes it.
func (m *MemoryFS) SetInterceptor(interceptor func(operation Operation, path string) error) {
	m.interceptor.Store(&interceptor)
}

// GetOpenFileCount returns the number of files that are opened and not closed.
func (m *MemoryFS) GetOpenFileCount() int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.openFileCount
}

// CloneAfterCrash returns what a power loss would leave now. A nil random drops everything that is
// not synced. Otherwise each unsynced sector, file size and directory may or may not survive.
func (m *MemoryFS) CloneAfterCrash(random *rand.Rand) *MemoryFS {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	survival := 0.0
	if random == nil {
		random = rand.New(rand.NewPCG(0, 0))
	} else {
		survival = []float64{0.2, 0.5, 0.9, 0.99, 1}[random.IntN(5)]
	}
	files := m.syncedFiles
	if random.Float64() < survival {
		files = m.files
	}
	clone := NewMemoryFS()
	clone.capacity = m.capacity
	for _, path := range slices.Sorted(maps.Keys(files)) {
		clone.files[path] = files[path].cloneAfterCrash(random, survival)
	}
	clone.syncedFiles = maps.Clone(clone.files)
	return clone
}

func (n *inode) cloneAfterCrash(random *rand.Rand, survival float64) *inode {
	clone := newInode()
	clone.size = n.size
	if random.Float64() >= survival {
		clone.size = n.syncedSize
		if survival > 0 && n.size > n.syncedSize {
			clone.size += alignDown(random.Int64N(n.size - n.syncedSize))
		}
	}
	clone.syncedSize, clone.blocks = clone.size, maps.Clone(n.blocks)
	for _, index := range slices.Sorted(maps.Keys(n.syncedBlocks)) {
		var torn block
		for start := 0; start < BlockSize; start += sectorSize {
			source := n.syncedBlocks[index]
			if random.Float64() < survival {
				source = n.blocks[index]
			}
			if source != nil {
				copy(torn[start:start+sectorSize], source[start:])
			}
		}
		clone.blocks[index] = &torn
	}
	maps.DeleteFunc(clone.blocks, func(index int64, _ *block) bool { return index*BlockSize >= clone.size })
	return clone
}

// FlipBit durably inverts one bit of an existing file.
func (m *MemoryFS) FlipBit(path string, offset int64, bit int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var changed block
	blocks := m.files[path].blocks
	if current := blocks[offset/BlockSize]; current != nil {
		changed = *current
	}
	changed[offset%BlockSize] ^= 1 << bit
	blocks[offset/BlockSize] = &changed
}

// runOperation runs the interceptor, and then body under the mutex.
func (m *MemoryFS) runOperation(operation Operation, path string, body func() error) (err error) {
	if interceptor := m.interceptor.Load(); interceptor != nil && *interceptor != nil {
		err = (*interceptor)(operation, path)
	}
	if err == nil {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		err = body()
	}
	if err != nil {
		return &fs.PathError{Op: string(operation), Path: path, Err: err}
	}
	return nil
}

// MakeDirectory implements FS. Every directory exists implicitly.
func (m *MemoryFS) MakeDirectory(path string) error {
	return m.runOperation(OperationWrite, path, func() error { return nil })
}

type closerFunc func() error

func (f closerFunc) Close() error { return f() }

// LockDirectory implements FS.
func (m *MemoryFS) LockDirectory(path string) (io.Closer, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.lockedDirectories[path] {
		return nil, fmt.Errorf("directory %q is in use", path)
	}
	m.lockedDirectories[path] = true
	return closerFunc(func() error {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		delete(m.lockedDirectories, path)
		return nil
	}), nil
}

// ListDirectory implements FS.
func (m *MemoryFS) ListDirectory(directory string) (names []string, err error) {
	err = m.runOperation(OperationRead, directory, func() error {
		for _, path := range slices.Sorted(maps.Keys(m.files)) {
			if relative, isInside := strings.CutPrefix(path, filepath.Clean(directory)+"/"); isInside {
				name, _, _ := strings.Cut(relative, "/")
				names = append(names, name)
			}
		}
		names = slices.Compact(names)
		return nil
	})
	return names, err
}

// SyncDirectory implements FS.
func (m *MemoryFS) SyncDirectory(directory string) error {
	return m.runOperation(OperationSync, directory, func() error {
		isInside := func(path string, _ *inode) bool { return filepath.Dir(path) == filepath.Clean(directory) }
		maps.DeleteFunc(m.syncedFiles, isInside)
		for path, node := range m.files {
			if isInside(path, node) {
				m.syncedFiles[path] = node
			}
		}
		return nil
	})
}

// CreateFile implements FS.
func (m *MemoryFS) CreateFile(path string) (file File, err error) {
	err = m.runOperation(OperationWrite, path, func() error {
		m.files[path] = newInode()
		m.openFileCount++
		file = &memoryFile{fs: m, path: path, inode: m.files[path]}
		return nil
	})
	return file, err
}

// OpenFile implements FS.
func (m *MemoryFS) OpenFile(path string) (file File, err error) {
	err = m.runOperation(OperationRead, path, func() error {
		if m.files[path] == nil {
			return fs.ErrNotExist
		}
		m.openFileCount++
		file = &memoryFile{fs: m, path: path, inode: m.files[path]}
		return nil
	})
	return file, err
}

// RenameFile implements FS.
func (m *MemoryFS) RenameFile(oldPath, newPath string) error {
	return m.runOperation(OperationWrite, oldPath, func() error {
		if m.files[oldPath] == nil {
			return fs.ErrNotExist
		}
		m.files[newPath] = m.files[oldPath]
		delete(m.files, oldPath)
		return nil
	})
}

// RemoveFile implements FS.
func (m *MemoryFS) RemoveFile(path string) error {
	return m.runOperation(OperationWrite, path, func() error {
		if m.files[path] == nil {
			return fs.ErrNotExist
		}
		delete(m.files, path)
		return nil
	})
}

// GetDevice implements FS.
func (*MemoryFS) GetDevice(string) (uint64, error) { return 0, nil }

// GetSpace implements FS.
func (m *MemoryFS) GetSpace(path string) (capacity, available int64, err error) {
	err = m.runOperation(OperationRead, path, func() error {
		capacity, available = m.capacity, m.getAvailable()
		return nil
	})
	return capacity, available, err
}

// GetMountDistance implements FS. Every directory is a mount point.
func (*MemoryFS) GetMountDistance(string) (int, error) { return 0, nil }

func (m *MemoryFS) getAvailable() int64 {
	available := m.capacity
	for _, node := range m.files {
		available -= int64(len(node.blocks)) * BlockSize
	}
	return max(available, 0)
}

type memoryFile struct {
	fs    *MemoryFS
	path  string
	inode *inode // nil once closed
}

func (f *memoryFile) runOperation(operation Operation, body func(*inode) error) error {
	return f.fs.runOperation(operation, f.path, func() error {
		if f.inode == nil {
			return fs.ErrClosed
		}
		return body(f.inode)
	})
}

func isAligned(memory []byte, offset int64) bool {
	return (int64(getAddress(memory))|int64(len(memory))|offset)%BlockSize == 0
}

func (f *memoryFile) readAvailable(destination []byte, offset int64) (count int, err error) {
	err = f.runOperation(OperationRead, func(node *inode) error {
		destination = destination[:max(0, min(int64(len(destination)), node.size-offset))]
		var hole block
		for count < len(destination) {
			position := offset + int64(count)
			content := node.blocks[position/BlockSize]
			if content == nil {
				content = &hole
			}
			count += copy(destination[count:], content[position%BlockSize:])
		}
		return nil
	})
	return count, err
}

func (f *memoryFile) ReadAt(destination []byte, offset int64) (int, error) {
	count, err := f.readAvailable(destination, offset)
	if err == nil && count < len(destination) {
		err = io.EOF
	}
	return count, err
}

func (*memoryFile) Prefetch(_, _ int64) {}

func (f *memoryFile) ReadDirectAt(destination []byte, offset int64) (int, error) {
	if !isAligned(destination, offset) {
		return 0, syscall.EINVAL
	}
	return f.readAvailable(destination, offset)
}

func (f *memoryFile) WriteAt(segments [][]byte, offset int64) error {
	return f.runOperation(OperationWrite, func(node *inode) error {
		available := f.fs.getAvailable()
		for _, segment := range segments {
			if !isAligned(segment, offset) {
				return syscall.EINVAL
			}
			for content := range slices.Chunk(segment, BlockSize) {
				if available -= BlockSize; available < 0 {
					return syscall.ENOSPC
				}
				node.setBlock(offset/BlockSize, new(block(content)))
				offset += BlockSize
				node.size = max(node.size, offset)
			}
		}
		return nil
	})
}

func (f *memoryFile) Sync() error {
	return f.runOperation(OperationSync, func(node *inode) error {
		node.syncedSize = node.size
		clear(node.syncedBlocks)
		return nil
	})
}

func (n *inode) removeBlocks(start, end int64) {
	for ; start < end; start += BlockSize {
		n.setBlock(start/BlockSize, nil)
	}
}

func (f *memoryFile) Truncate(size int64) error {
	return f.runOperation(OperationWrite, func(node *inode) error {
		node.removeBlocks(alignUp(size), node.size)
		node.size = size
		return nil
	})
}

func (f *memoryFile) PunchHole(offset, length int64) error {
	return f.runOperation(OperationWrite, func(node *inode) error {
		node.removeBlocks(offset, offset+length)
		return nil
	})
}

func (f *memoryFile) GetSize() (size, allocated int64, err error) {
	err = f.runOperation(OperationRead, func(node *inode) error {
		size, allocated = node.size, int64(len(node.blocks))*BlockSize
		return nil
	})
	return size, allocated, err
}

// GetSizeAt is not intercepted: the kernel has the inode of an open file in memory.
func (f *memoryFile) GetSizeAt(path string) (int64, error) {
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	if f.inode == nil || f.fs.files[path] != f.inode {
		return 0, errFileReplaced
	}
	return f.inode.size, nil
}

func (f *memoryFile) Close() error {
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	if f.inode == nil {
		return fs.ErrClosed
	}
	f.inode = nil
	f.fs.openFileCount--
	return nil
}
