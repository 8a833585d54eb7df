package volumefile

import (
	"encoding/binary"
	"iter"
	"slices"

	"github.com/rangestore/rangestore/internal/buffer"
)

const (
	// headerTableVersion is the descriptor of a record of kindHeaderTable. A table of another version is ignored.
	headerTableVersion = 1
	// minTabledPayloadSize selects the shards whose descriptors are copied. The headers of smaller
	// shards are close enough to be read sequentially.
	minTabledPayloadSize = 64 << 10
	// A row is: record offset (8 bytes), descriptor size (2), descriptor.
	rowHeaderSize = 10
)

// headerTable holds copies of shard descriptors, so that a listing needs no seek per shard. It is a cache:
// a record offset is never reused, so no row becomes wrong, and a missing row is read from the record.
type headerTable []byte

// appendRow adds nothing to a table that would exceed one record.
func (t headerTable) appendRow(offset int64, descriptor []byte) headerTable {
	if len(t)+rowHeaderSize+len(descriptor) > maxPayloadSize {
		return t
	}
	t = binary.LittleEndian.AppendUint64(t, uint64(offset))
	return append(binary.LittleEndian.AppendUint16(t, uint16(len(descriptor))), descriptor...)
}

func (t headerTable) listRows() iter.Seq2[int64, []byte] {
	return func(yield func(int64, []byte) bool) {
		for remaining := t; len(remaining) >= rowHeaderSize; {
			end := rowHeaderSize + int(binary.LittleEndian.Uint16(remaining[8:]))
			if end > len(remaining) || !yield(int64(binary.LittleEndian.Uint64(remaining)), remaining[rowHeaderSize:end]) {
				return
			}
			remaining = remaining[end:]
		}
	}
}

// cacheDescriptor remembers the descriptor of a synced shard record until the next footer stores it.
func (f *memberFile) cacheDescriptor(record layout, descriptor []byte) {
	if record.payloadSize >= minTabledPayloadSize {
		f.deltaHeadersMutex.Lock()
		defer f.deltaHeadersMutex.Unlock()
		f.deltaHeaders = f.deltaHeaders.appendRow(record.offset, descriptor)
	}
}

// readHeaderTable returns the rows of the footer, unless they are damaged, and those of later records.
func (f *memberFile) readHeaderTable() headerTable {
	var stored headerTable
	if start, size := f.footer.start, f.footer.pagesOffset-f.footer.start; size > 0 {
		content := make([]byte, size)
		f.file.Prefetch(start, f.footer.offset-start)
		err := f.readCached(content, start)
		header, ok := f.seed.parseHeader(content, start)
		if err == nil && ok && header.kind == kindHeaderTable && header.getEnd() <= start+size &&
			slices.Equal(header.descriptor, []byte{headerTableVersion}) {
			if payload := content[header.getPayloadOffset()-start : header.getEnd()-start]; header.verifyPayload(payload, 0) {
				stored = payload
			}
		}
	}
	f.deltaHeadersMutex.Lock()
	defer f.deltaHeadersMutex.Unlock()
	return append(stored, f.deltaHeaders...)
}

// appendHeaderTable writes the rows of the current shards at the end of the file, without a sync. It
// returns the end of that record, or of the file if there are no rows.
func (f *memberFile) appendHeaderTable() (end int64, err error) {
	previous := f.readHeaderTable()
	if len(previous) == 0 {
		return f.end, nil
	}
	isCurrent := map[int64]bool{}
	for position := (cursor{}); !position.isDone; {
		entries, err := f.readEntries(&position)
		if err != nil {
			return 0, err
		}
		for _, current := range entries {
			if current.payloadSize >= minTabledPayloadSize {
				isCurrent[current.offset] = true
			}
		}
	}
	var table headerTable
	for offset, descriptor := range previous.listRows() {
		if isCurrent[offset] {
			table = table.appendRow(offset, descriptor)
		}
	}
	if len(table) == 0 {
		return f.end, nil
	}
	var record batch
	record.addRecord(kindHeaderTable, ChunkID{}, []byte{headerTableVersion}, appendChecksums(nil, table), buffer.Slice{Bytes: table})
	segments, end := record.encodeSegments(f.seed, f.end, nil)
	return end, f.file.WriteAt(segments, f.end)
}
