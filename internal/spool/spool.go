// Package spool keeps the bytes of slow uploads in temporary files.
//
// Invariants:
//
//  1. A file has no name once it holds a byte, so it ends with its process.
//  2. A file is encrypted under a random key that is never stored. Its bytes are returned only if they are authentic.
//  3. Space is charged to a file's owner as the file grows. No write begins beyond that owner's share of what the file
//     system has above its reserve.
//  4. No call waits for a file system without a timeout, and a directory gets no file while one of its operations is overdue.
package spool

import (
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/clusterkey"
)

// BlockSize is the unit of encryption. It divides the size of every append but the last.
const BlockSize = 16 << 10

const blocksPerTransfer = 16

// Spool creates files. It is safe for concurrent use.
type Spool struct {
	directories []*directory
}

// New returns a Spool that creates each file in the first of paths that has room and responds. It calls reportStall when
// a directory stops responding.
func New(paths []string, reportStall func(error)) *Spool {
	s := &Spool{}
	for _, path := range paths {
		s.directories = append(s.directories, newDirectory(path, reportStall))
	}
	return s
}

// GetSize returns the bytes in open files.
func (s *Spool) GetSize() (size int64) {
	for _, directory := range s.directories {
		size += directory.usage.GetSize()
	}
	return size
}

// File is not safe for concurrent use.
type File struct {
	owner     admission.Owner
	directory *directory
	file      *os.File
	aead      cipher.AEAD
	size      int
}

// CreateFile returns an empty file in the share of owner.
func (s *Spool) CreateFile(owner admission.Owner) (*File, error) {
	failures := errors.New("no spool directory is usable")
	for _, directory := range s.directories {
		file, err := directory.createFile(owner)
		if err == nil {
			return &File{owner: owner, directory: directory, file: file, aead: clusterkey.NewEphemeralCipher()}, nil
		}
		failures = fmt.Errorf("%w; %w", failures, err)
	}
	return nil, failures
}

func (f *File) getStoredSize(size int) int {
	return size + (size+BlockSize-1)/BlockSize*f.aead.Overhead()
}

func (f *File) makeNonce(offset int) []byte {
	return binary.BigEndian.AppendUint64(make([]byte, f.aead.NonceSize()-8, f.aead.NonceSize()), uint64(offset))
}

// AppendBytes adds data. After an error the file keeps its earlier bytes, and may only be read and closed.
func (f *File) AppendBytes(data []byte) error {
	if err := f.directory.chargeSpace(f.owner, int64(len(data)), growthFreeMultiple); err != nil {
		return err
	}
	end := f.size
	for step := range slices.Chunk(data, blocksPerTransfer*BlockSize) {
		scratch := buffer.GetBuffer(f.getStoredSize(len(step)))
		stored, storedOffset := scratch.Bytes[:0], f.getStoredSize(end)
		for block := range slices.Chunk(step, BlockSize) {
			stored, end = f.aead.Seal(stored, f.makeNonce(end), block, nil), end+len(block)
		}
		err := f.directory.runOperation(f.directory.writes, func() error {
			if _, err := f.file.WriteAt(stored, int64(storedOffset)); err != nil {
				return err
			}
			return f.directory.measureCapacity()
		}, scratch.Release)
		if err != nil {
			f.directory.usage.AddSize(f.owner, -int64(len(data)))
			return err
		}
		scratch.Release()
	}
	f.size = end
	return nil
}

// ReadBytes copies all bytes to the start of destination.
func (f *File) ReadBytes(destination []byte) error {
	scratch := buffer.GetBuffer(f.getStoredSize(blocksPerTransfer * BlockSize))
	for content := destination[:0:f.size]; len(content) < f.size; {
		stored, storedOffset := scratch.Bytes[:f.getStoredSize(min(f.size-len(content), blocksPerTransfer*BlockSize))], f.getStoredSize(len(content))
		err := f.directory.runOperation(f.directory.reads, func() error {
			_, err := f.file.ReadAt(stored, int64(storedOffset))
			return err
		}, scratch.Release)
		if err != nil {
			return fmt.Errorf("read spool file at offset %d: %w", len(content), err)
		}
		for block := range slices.Chunk(stored, f.getStoredSize(BlockSize)) {
			offset := len(content)
			if content, err = f.aead.Open(content, f.makeNonce(offset), block, nil); err != nil {
				scratch.Release()
				return fmt.Errorf("decrypt spool file at offset %d: %w", offset, err)
			}
		}
	}
	scratch.Release()
	return nil
}

// Close discards the file. It does nothing on nil.
func (f *File) Close() {
	if f != nil {
		go f.directory.closeFile(f.file)
		f.directory.usage.AddSize(f.owner, -int64(f.size))
	}
}
