// Package spool keeps the bytes of slow uploads in temporary files.
//
// Invariants:
//
//  1. A file has no name once it holds a byte, so it ends with its process.
//  2. A file is encrypted under a random key that is never stored. Its bytes are returned only if they are authentic.
//  3. No file is created where the open ones could then leave the file system with less than its reserve.
package spool

import (
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/clusterkey"
)

// BlockSize is the unit of encryption. It divides the size of every append but the last.
const BlockSize = 16 << 10

const (
	// The reserve is a tenth of the file system, up to maxReserveSize.
	maxReserveSize = 4 << 30
	// maxOperationCount bounds the threads that a slow disk can block.
	maxOperationCount = 32
	blocksPerTransfer = 16
)

// Spool creates files. It is safe for concurrent use.
type Spool struct {
	directories []string
	operations  chan struct{}
	// storedSize counts the bytes in open files, and promisedSize those that they may still receive.
	storedSize, promisedSize atomic.Int64
}

// New returns a Spool that creates each file in the first of directories that has room.
func New(directories []string) *Spool {
	return &Spool{directories: directories, operations: make(chan struct{}, maxOperationCount)}
}

// GetSize returns the bytes in open files.
func (s *Spool) GetSize() int64 { return s.storedSize.Load() }

func (s *Spool) runOperation(operation func() error) error {
	s.operations <- struct{}{}
	defer func() { <-s.operations }()
	return operation()
}

// File is not safe for concurrent use.
type File struct {
	spool          *Spool
	file           *os.File
	aead           cipher.AEAD
	size, capacity int
}

// CreateFile returns an empty file for at most capacity bytes.
func (s *Spool) CreateFile(capacity int) (*File, error) {
	promisedSize := s.promisedSize.Add(int64(capacity))
	failures := errors.New("no spool directory is usable")
	for _, directory := range s.directories {
		var file *os.File
		err := s.runOperation(func() (err error) {
			file, err = createUnnamedFile(directory, promisedSize)
			return err
		})
		if err == nil {
			return &File{spool: s, file: file, aead: clusterkey.NewEphemeralCipher(), capacity: capacity}, nil
		}
		failures = fmt.Errorf("%w; %w", failures, err)
	}
	s.promisedSize.Add(-int64(capacity))
	return nil, failures
}

func createUnnamedFile(directory string, promisedSize int64) (*os.File, error) {
	var statistics unix.Statfs_t
	if err := unix.Statfs(directory, &statistics); err != nil {
		return nil, &os.PathError{Op: "statfs", Path: directory, Err: err}
	}
	availableSize := int64(statistics.Bavail) * statistics.Bsize
	reserveSize := min(int64(statistics.Blocks)*statistics.Bsize/10, maxReserveSize)
	if availableSize < reserveSize+promisedSize {
		return nil, fmt.Errorf("%q has %d bytes available, expected at least %d", directory, availableSize, reserveSize+promisedSize)
	}
	file, err := os.CreateTemp(directory, "rangestore-spool-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func (f *File) getStoredSize(size int) int {
	return size + (size+BlockSize-1)/BlockSize*f.aead.Overhead()
}

func (f *File) makeNonce(offset int) []byte {
	return binary.BigEndian.AppendUint64(make([]byte, f.aead.NonceSize()-8, f.aead.NonceSize()), uint64(offset))
}

// AppendBytes adds data. After an error the file keeps its earlier bytes, and may only be read and closed.
func (f *File) AppendBytes(data []byte) error {
	return f.spool.runOperation(func() error {
		scratch := buffer.Get(f.getStoredSize(min(len(data), blocksPerTransfer*BlockSize)))
		defer scratch.Release()
		end := f.size
		for step := range slices.Chunk(data, blocksPerTransfer*BlockSize) {
			stored, storedOffset := scratch.Bytes[:0], f.getStoredSize(end)
			for block := range slices.Chunk(step, BlockSize) {
				stored, end = f.aead.Seal(stored, f.makeNonce(end), block, nil), end+len(block)
			}
			if _, err := f.file.WriteAt(stored, int64(storedOffset)); err != nil {
				return err
			}
		}
		f.size = end
		f.spool.storedSize.Add(int64(len(data)))
		f.spool.promisedSize.Add(-int64(len(data)))
		return nil
	})
}

// ReadBytes copies all bytes to the start of destination.
func (f *File) ReadBytes(destination []byte) error {
	return f.spool.runOperation(func() error {
		scratch := buffer.Get(f.getStoredSize(blocksPerTransfer * BlockSize))
		defer scratch.Release()
		for content := destination[:0:f.size]; len(content) < f.size; {
			stored := scratch.Bytes[:f.getStoredSize(min(f.size-len(content), blocksPerTransfer*BlockSize))]
			_, err := f.file.ReadAt(stored, int64(f.getStoredSize(len(content))))
			if err != nil {
				return fmt.Errorf("read spool file at offset %d: %w", len(content), err)
			}
			for block := range slices.Chunk(stored, f.getStoredSize(BlockSize)) {
				offset := len(content)
				if content, err = f.aead.Open(content, f.makeNonce(offset), block, nil); err != nil {
					return fmt.Errorf("decrypt spool file at offset %d: %w", offset, err)
				}
			}
		}
		return nil
	})
}

// Close discards the file. It does nothing on nil.
func (f *File) Close() {
	if f != nil {
		_ = f.spool.runOperation(f.file.Close) // Nothing depends on the content any more.
		f.spool.storedSize.Add(-int64(f.size))
		f.spool.promisedSize.Add(int64(f.size - f.capacity))
	}
}
