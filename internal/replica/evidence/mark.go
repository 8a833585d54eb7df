package evidence

import (
	"errors"
	"fmt"
	"hash/crc64"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

const kernelBootIDPath = "/proc/sys/kernel/random/boot_id"

// Mark states that a numbered boot of a store has synced its writes up to Sequence. BootID is 0 if there is none.
type Mark struct{ BootID, Number, Sequence uint64 }

// Page holds the mark of one store in memory that outlives the process, but not the host's kernel. Updates are
// plain stores, which cannot fail. The methods of a nil Page do nothing.
type Page struct {
	words *pageWords
	// mapping is nil for a page on the heap. It holds the file's lock.
	mapping []byte
}

// pageWords is the content of the file, in the byte order of the host.
type pageWords struct{ kernelBootID, bootID, number, sequence atomic.Uint64 }

// NewHeapPage returns a page for a simulated host.
func NewHeapPage() *Page { return &Page{words: &pageWords{}} }

// OpenPage maps the file of storeID in directory, and creates it if necessary. It fails unless directory is on a tmpfs,
// because any other file system can be restored together with the store. It also fails while the page is open elsewhere.
func OpenPage(directory string, storeID uint64) (*Page, error) {
	kernelBootID, err := os.ReadFile(kernelBootIDPath)
	if err != nil {
		return nil, err
	}
	var fileSystem unix.Statfs_t
	if err := unix.Statfs(directory, &fileSystem); err != nil || fileSystem.Type != unix.TMPFS_MAGIC {
		return nil, errors.Join(fmt.Errorf("directory %q is not on a tmpfs", directory), err)
	}
	path := filepath.Join(directory, fmt.Sprintf("rangestore-%016x.mark", storeID))
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	// The directory is usually writable by every user.
	if info, err := file.Stat(); err != nil || int(info.Sys().(*syscall.Stat_t).Uid) != os.Geteuid() {
		return nil, errors.Join(fmt.Errorf("file %q does not belong to user %d", file.Name(), os.Geteuid()), err)
	}
	// The mapping references the open file description, so the lock outlives the descriptor.
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, fmt.Errorf("lock %q, which a copy of the store may be using: %w", file.Name(), err)
	}
	size := int(unsafe.Sizeof(pageWords{}))
	// A store to an unallocated page of a full tmpfs would raise SIGBUS.
	if err := unix.Fallocate(int(file.Fd()), 0, 0, int64(size)); err != nil {
		return nil, fmt.Errorf("allocate %q: %w", file.Name(), err)
	}
	mapping, err := unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map %q: %w", file.Name(), err)
	}
	page := &Page{words: (*pageWords)(unsafe.Pointer(&mapping[0])), mapping: mapping}
	if digest := crc64.Checksum(kernelBootID, crc64.MakeTable(crc64.ECMA)); page.words.kernelBootID.Load() != digest {
		page.words.bootID.Store(0)
		page.words.kernelBootID.Store(digest)
	}
	return page, nil
}

// ReadMark returns the zero Mark if the page has none.
func (p *Page) ReadMark() Mark {
	if p == nil || p.words.bootID.Load() == 0 {
		return Mark{}
	}
	return Mark{p.words.bootID.Load(), p.words.number.Load(), p.words.sequence.Load()}
}

// WriteMark leaves a mark that the disk has reached, or none, if the process is killed during the call.
func (p *Page) WriteMark(mark Mark) {
	if p == nil {
		return
	}
	if p.words.bootID.Load() != mark.BootID {
		p.words.bootID.Store(0)
	}
	p.words.sequence.Store(mark.Sequence)
	p.words.number.Store(mark.Number)
	p.words.bootID.Store(mark.BootID)
}

// Close unmaps the page, and keeps its file.
func (p *Page) Close() error {
	if p == nil || p.mapping == nil {
		return nil
	}
	mapping := p.mapping
	p.mapping = nil
	return unix.Munmap(mapping)
}
