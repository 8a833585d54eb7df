package volumefile

import (
	"encoding/binary"
	"iter"
	"math"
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

// tableIndex locates the rows of a footer's table, so that a page of a listing reads only its part of them.
type tableIndex struct {
	header recordHeader
	// marks has the first row that starts in each checksum block.
	marks []tableMark
}

type tableMark struct {
	recordOffset int64
	position     int
}

// readStoredTable returns the rows of the footer, unless they are damaged.
func (f *memberFile) readStoredTable() headerTable {
	start, size := f.footer.start, f.footer.pagesOffset-f.footer.start
	if size == 0 {
		return nil
	}
	content := make([]byte, size)
	err := f.readCached(content, start)
	header, ok := f.seed.parseHeader(content, start)
	if err != nil || !ok || header.kind != kindHeaderTable || header.getEnd() > start+size ||
		!slices.Equal(header.descriptor, []byte{headerTableVersion}) {
		return nil
	}
	stored := headerTable(content[header.getPayloadOffset()-start : header.getEnd()-start])
	if !header.verifyPayload(stored, 0) {
		return nil
	}
	index, position := &tableIndex{header: recordHeader{layout: header.layout, checksums: slices.Clone(header.checksums)}}, 0
	for offset, descriptor := range stored.listRows() {
		if position >= len(index.marks)*checksumBlockSize {
			index.marks = append(index.marks, tableMark{offset, position})
		}
		position += rowHeaderSize + len(descriptor)
	}
	f.tableIndex.Store(index)
	return stored
}

// readStoredRows returns rows of the footer that include those of the records in [firstOffset, lastOffset], unless they are damaged.
func (f *memberFile) readStoredRows(firstOffset, lastOffset int64) headerTable {
	index := f.tableIndex.Load()
	if index == nil {
		return f.readStoredTable()
	}
	start, end := 0, int(index.header.payloadSize)
	for _, mark := range index.marks { // Rows are in file order.
		if mark.recordOffset <= firstOffset {
			start = mark.position
		} else if mark.recordOffset > lastOffset {
			end = min(end, mark.position)
		}
	}
	blockStart := start &^ (checksumBlockSize - 1)
	blocks := make([]byte, min(int(index.header.payloadSize), (end+checksumBlockSize-1)&^(checksumBlockSize-1))-blockStart)
	if f.readCached(blocks, index.header.getPayloadOffset()+int64(blockStart)) != nil || !index.header.verifyPayload(blocks, blockStart) {
		return nil
	}
	return blocks[start-blockStart : end-blockStart]
}

// getDeltaRows returns the rows of the records after the footer. Later appends do not change them.
func (f *memberFile) getDeltaRows() headerTable {
	f.deltaHeadersMutex.Lock()
	defer f.deltaHeadersMutex.Unlock()
	return f.deltaHeaders
}

// readTabledDescriptors sets the value of each record offset in descriptors that has a row.
func (f *memberFile) readTabledDescriptors(entries []entry, descriptors map[int64][]byte) {
	firstOffset, lastOffset := int64(math.MaxInt64), int64(0)
	for _, e := range entries {
		if e.payloadSize >= minTabledPayloadSize && e.offset < f.footer.start {
			firstOffset, lastOffset = min(firstOffset, e.offset), max(lastOffset, e.offset)
		}
	}
	tables := []headerTable{f.getDeltaRows()}
	if lastOffset > 0 {
		tables = append(tables, f.readStoredRows(firstOffset, lastOffset))
	}
	for _, table := range tables {
		for offset, descriptor := range table.listRows() {
			if _, isListed := descriptors[offset]; isListed {
				descriptors[offset] = descriptor
			}
		}
	}
}

// appendHeaderTable writes the rows of the current shards at the end of the file, without a sync. It
// returns the end of that record, or of the file if there are no rows.
func (f *memberFile) appendHeaderTable() (end int64, err error) {
	f.file.Prefetch(f.footer.start, f.footer.offset-f.footer.start)
	previous := append(f.readStoredTable(), f.getDeltaRows()...)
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
