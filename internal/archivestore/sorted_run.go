package archivestore

import (
	"bufio"
	"bytes"
	"cmp"
	"container/heap"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"slices"

	"github.com/klauspost/compress/s2"

	"github.com/rangestore/rangestore/internal/packed"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	runBlockSize = 8 << 10
	// maxResidentRunSize is about the memory that reading a run takes anyway.
	maxResidentRunSize = 32 << 10
)

// sortedRun is the immutable list of one volume's blobs, in the order of a listing. It is an S2 stream, whose blocks have checksums.
type sortedRun struct {
	volumeID uint64
	// content is a *bytes.Reader or an unlinked file, which the garbage collector closes after the last scan.
	content io.ReaderAt
	size    int64
}

func compareBlobs(left, right ListedBlob) int {
	return cmp.Or(cmp.Compare(left.Name, right.Name), bytes.Compare(left.Address.WriteId, right.Address.WriteId),
		cmp.Compare(left.Address.VolumeId, right.Address.VolumeId))
}

// newSortedRun sorts blobs. It keeps a large run in spillDirectory, unless that is "" or cannot be written.
func newSortedRun(volumeID uint64, blobs []ListedBlob, spillDirectory string) (*sortedRun, error) {
	slices.SortFunc(blobs, compareBlobs)
	var content bytes.Buffer
	writer := s2.NewWriter(&content, s2.WriterBlockSize(runBlockSize), s2.WriterConcurrency(1))
	var entry, field []byte
	for _, blob := range blobs {
		flags := uint64(blob.State) << 1
		if blob.IsFullyStored {
			flags |= 1
		}
		entry = packed.AppendField(packed.AppendField(entry[:0], []byte(blob.Name)), blob.Address.WriteId)
		field = packed.AppendField(field[:0], binary.AppendUvarint(binary.AppendUvarint(entry, uint64(blob.Size)), flags))
		_, _ = writer.Write(field) // Close returns the error.
	}
	if err := writer.Close(); err != nil {
		return nil, err
	}
	run := &sortedRun{volumeID, bytes.NewReader(content.Bytes()), int64(content.Len())}
	if spillDirectory == "" || run.size <= maxResidentRunSize {
		return run, nil
	}
	if file, err := createUnlinkedFile(spillDirectory, content.Bytes()); err == nil {
		run.content = file
	}
	return run, nil
}

func createUnlinkedFile(directory string, content []byte) (*os.File, error) {
	file, err := os.CreateTemp(directory, "archive-listing-")
	if err != nil {
		return nil, err
	}
	if err = os.Remove(file.Name()); err == nil {
		_, err = file.Write(content)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// runCursor is at one blob of a run.
type runCursor struct {
	volumeID uint64
	input    *bufio.Reader
	blob     ListedBlob
}

// readNextBlob returns io.EOF at the end of the run.
func (c *runCursor) readNextBlob() error {
	size, err := binary.ReadUvarint(c.input)
	if err != nil {
		return err
	}
	entry := packed.Decoder{Data: make([]byte, size)}
	if _, err := io.ReadFull(c.input, entry.Data); err != nil {
		return fmt.Errorf("%w: an entry of %d bytes ends with %s", io.ErrUnexpectedEOF, size, err.Error())
	}
	c.blob.Name = string(entry.ReadField())
	c.blob.Address = &pb.BlobAddress{VolumeId: c.volumeID, WriteId: entry.ReadField()}
	c.blob.Size = int(entry.ReadVarint())
	flags := entry.ReadVarint()
	c.blob.State, c.blob.IsFullyStored = State(flags>>1), flags&1 != 0
	return nil
}

// cursorHeap implements heap.Interface.
type cursorHeap []*runCursor

func (h cursorHeap) Len() int           { return len(h) }
func (h cursorHeap) Less(i, j int) bool { return compareBlobs(h[i].blob, h[j].blob) < 0 }
func (h cursorHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *cursorHeap) Push(cursor any)   { *h = append(*h, cursor.(*runCursor)) }

func (h *cursorHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// mergeRuns yields the blobs of all runs in order. It ends after an error.
func mergeRuns(runs []*sortedRun) iter.Seq2[ListedBlob, error] {
	return func(yield func(ListedBlob, error) bool) {
		var cursors cursorHeap
		advanceCursor := func(cursor *runCursor) bool {
			err := cursor.readNextBlob()
			if err == nil {
				heap.Push(&cursors, cursor)
			} else if !errors.Is(err, io.EOF) {
				yield(ListedBlob{}, fmt.Errorf("read the listing of volume %d: %w", cursor.volumeID, err))
				return false
			}
			return true
		}
		for _, run := range runs {
			input := s2.NewReader(io.NewSectionReader(run.content, 0, run.size), s2.ReaderMaxBlockSize(runBlockSize))
			if !advanceCursor(&runCursor{volumeID: run.volumeID, input: bufio.NewReaderSize(input, 2*MaxNameSize)}) {
				return
			}
		}
		for len(cursors) > 0 {
			if cursor := heap.Pop(&cursors).(*runCursor); !yield(cursor.blob, nil) || !advanceCursor(cursor) {
				return
			}
		}
	}
}
