package storagetest

import (
	"bytes"

	"github.com/rangestore/rangestore/internal/volumefile"
)

// minHoleSize is the smallest payload that a member file stores in blocks of its own.
const minHoleSize = 256 << 10

// SparseFS leaves a hole for each large payload of zeros, so that full members take little space. It suits files that are
// only appended to.
type SparseFS struct{ volumefile.OSFS }

// CreateFile implements volumefile.FS.
func (f SparseFS) CreateFile(path string) (volumefile.File, error) {
	file, err := f.OSFS.CreateFile(path)
	return sparseFile{file}, err
}

// OpenFile implements volumefile.FS.
func (f SparseFS) OpenFile(path string) (volumefile.File, error) {
	file, err := f.OSFS.OpenFile(path)
	return sparseFile{file}, err
}

type sparseFile struct{ volumefile.File }

// WriteAt always writes the last segment, which sets the size of the file.
func (f sparseFile) WriteAt(segments [][]byte, offset int64) error {
	for index, segment := range segments {
		isHole := len(segment) >= minHoleSize && index < len(segments)-1 && segment[0] == 0 && bytes.Equal(segment[1:], segment[:len(segment)-1])
		if !isHole {
			if err := f.File.WriteAt([][]byte{segment}, offset); err != nil {
				return err
			}
		}
		offset += int64(len(segment))
	}
	return nil
}
