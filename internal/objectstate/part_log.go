package objectstate

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/packed"
	"github.com/rangestore/rangestore/internal/pb"
)

// The part log of a range holds the newest parts of its open packed uploads, as one record, a segment, per Raft entry.
// Segments are replicated records like any other, and the state of the range alone decides when they are written out
// to packs. So views, restarts, snapshots and checksums need no special case. See journal/decisions/part-log.md.

// A log is written out above a size that grows with its open uploads, so that a write-out fills their packs instead of
// rewriting each for a few parts. The limit bounds the memory of a range, the duration of a write-out, and what a query
// about an open upload reads. Every replica must write out at the same entry, so these values are part of the format.
const (
	partLogSizePerUpload = 8 << 10
	minPartLogSizeLimit  = 64 << 10
	maxPartLogSizeLimit  = 4 << 20
	// segmentOverhead is added to the size of each segment.
	segmentOverhead = 128
)

// A segment is a sequence of items. Each starts with the varint slot<<itemKindBits | kind, where slot identifies an upload.
const (
	itemPart  = iota // A part number and a part record with its length follow. It replaces any earlier one.
	itemOpen         // Assigns the next slot. The upload ID and the range key with its length follow.
	itemClose        // The packs hold all parts of the upload.
	itemToken        // A packedToken follows, which begins as an itemPart does. From cluster version 5.

	itemKindBits = 2
)

const noSlot = -1

// partLog is the result of replaying the segments of a range, and then openSegment.
type partLog struct {
	buffers map[identifier]*partBuffer
	// tokenBuffers has those with hasTokens, by range key.
	tokenBuffers map[string][]*partBuffer
	// slots has nil for the closed ones.
	slots         []*partBuffer
	firstSequence uint64
	// These count the stored segments and their bytes.
	segmentCount, size int
	// openSegment holds the items of the entry that is being applied.
	openSegment []byte
	// unlogged is nil between commands. Its new parts have no items, because the command ends by writing it to packs.
	unlogged *partBuffer
	// spare holds the slices of a former unlogged buffer, without content.
	spare partBuffer
}

// partBuffer holds the part records of one upload that supersede those in its packs.
type partBuffer struct {
	// parts ascend by number. They are nil once the buffer has left the log.
	parts []bufferedPart
	data  []byte
	// slot is noSlot if no item refers to the buffer.
	slot int
	// No pack has a part number above storedNumber.
	storedNumber uint32
	// highestNumber is that of the last of parts.
	highestNumber uint32
	hasTokens     bool
	key           keys.RangeKey
	uploadID      identifier
}

// bufferedPart locates a record in partBuffer.data. An empty record removes its part.
type bufferedPart struct {
	number, start, end uint32
	// These locate the packedToken that has added the number, or are 0. It stays when the part is replaced or removed.
	tokenStart, tokenEnd uint32
}

func (b *partBuffer) getRecord(part bufferedPart) []byte { return b.data[part.start:part.end] }

// searchParts returns the index of the first part from number, and whether it has that number.
func (b *partBuffer) searchParts(number uint32) (index int, found bool) {
	return slices.BinarySearchFunc(b.parts, number, func(part bufferedPart, number uint32) int { return cmp.Compare(part.number, number) })
}

// setPart copies record.
func (b *partBuffer) setPart(number uint32, record []byte) {
	part := bufferedPart{number: number, start: uint32(len(b.data)), end: uint32(len(b.data) + len(record))}
	b.data = append(b.data, record...)
	b.insertPart(part)
}

func (b *partBuffer) insertPart(part bufferedPart) {
	if part.number > b.highestNumber {
		b.parts, b.highestNumber = append(b.parts, part), part.number
	} else if index, found := b.searchParts(part.number); found {
		b.parts[index].start, b.parts[index].end = part.start, part.end
	} else {
		b.parts = slices.Insert(b.parts, index, part)
	}
}

// addToken copies the packedToken at the start of d, whose part number is new, to buffer.
func (l *partLog) addToken(buffer *partBuffer, d *packed.Decoder) {
	encoded, start := d.Data, len(buffer.data)
	fields := *d
	number, record := readNumberedPart(&fields)
	recordEnd := start + len(encoded) - len(fields.Data)
	readPackedToken(d)
	buffer.data = append(buffer.data, encoded[:len(encoded)-len(d.Data)]...)
	l.indexToken(buffer, number, start, recordEnd-len(record), recordEnd)
}

// indexToken registers the packedToken from tokenStart to the end of buffer.data.
func (l *partLog) indexToken(buffer *partBuffer, number uint32, tokenStart, recordStart, recordEnd int) {
	buffer.insertPart(bufferedPart{
		number: number, start: uint32(recordStart), end: uint32(recordEnd),
		tokenStart: uint32(tokenStart), tokenEnd: uint32(len(buffer.data)),
	})
	if !buffer.hasTokens {
		key := string(buffer.key)
		buffer.hasTokens, l.tokenBuffers[key] = true, append(l.tokenBuffers[key], buffer)
	}
}

func newPartLog(firstSequence uint64) partLog {
	return partLog{buffers: map[identifier]*partBuffer{}, tokenBuffers: map[string][]*partBuffer{}, firstSequence: firstSequence}
}

func (l *partLog) addBuffer(key keys.RangeKey, uploadID identifier, storedNumber uint32) *partBuffer {
	const initialPartCount, typicalRecordSize = 16, 96
	buffer := &partBuffer{
		key: bytes.Clone(key), uploadID: uploadID, slot: len(l.slots), storedNumber: storedNumber,
		parts: make([]bufferedPart, 0, initialPartCount), data: make([]byte, 0, initialPartCount*typicalRecordSize),
	}
	l.buffers[uploadID], l.slots = buffer, append(l.slots, buffer)
	return buffer
}

func (l *partLog) removeBuffer(buffer *partBuffer) {
	delete(l.buffers, buffer.uploadID)
	if buffer.hasTokens {
		others := slices.DeleteFunc(l.tokenBuffers[string(buffer.key)], func(other *partBuffer) bool { return other == buffer })
		if delete(l.tokenBuffers, string(buffer.key)); len(others) > 0 {
			l.tokenBuffers[string(buffer.key)] = others
		}
	}
	if buffer.slot == noSlot {
		l.spare.parts, l.spare.data = buffer.parts[:0], buffer.data[:0]
	} else {
		l.slots[buffer.slot] = nil
	}
	buffer.parts, buffer.data = nil, nil
	if l.unlogged == buffer {
		l.unlogged = nil
	}
}

// bypassLog keeps the parts that the command adds to upload out of the log. writeOutUnloggedParts must end the command.
func (l *partLog) bypassLog(upload *openUpload) {
	if l.unlogged = l.buffers[upload.id]; l.unlogged == nil {
		l.unlogged = &partBuffer{
			key: upload.key, uploadID: upload.id, slot: noSlot, storedNumber: upload.highestNumber, parts: l.spare.parts, data: l.spare.data,
		}
		l.buffers[upload.id] = l.unlogged
	}
}

// writeOutUnloggedParts does nothing if the command has closed their upload.
func (t *transaction) writeOutUnloggedParts() {
	if l := t.partLog; l != nil && l.unlogged != nil {
		t.writePacks(l.unlogged)
		l.logClose(l.unlogged)
	}
}

func (l *partLog) beginItem(kind int, buffer *partBuffer) []byte {
	return binary.AppendUvarint(l.openSegment, uint64(buffer.slot<<itemKindBits|kind))
}

// logPart adds a part record of upload, before upload marks its number. Only a new number may have a token.
func (l *partLog) logPart(key keys.RangeKey, upload *openUpload, number uint32, record []byte, token *pb.RequestToken) {
	buffer := upload.buffer
	if buffer == nil || buffer.parts == nil {
		buffer = l.buffers[upload.id]
	}
	if buffer == nil {
		buffer = l.addBuffer(key, upload.id, upload.highestNumber)
		l.openSegment = packed.AppendField(append(l.beginItem(itemOpen, buffer), upload.id[:]...), key)
	}
	if upload.buffer = buffer; token == nil {
		if buffer.setPart(number, record); buffer != l.unlogged {
			l.openSegment = appendNumberedPart(l.beginItem(itemPart, buffer), number, record)
		}
		return
	}
	tokenStart, numberedPart := len(buffer.data), appendNumberedPart(buffer.data, number, record)
	buffer.data = appendTokenFields(numberedPart, token)
	if l.indexToken(buffer, number, tokenStart, len(numberedPart)-len(record), len(numberedPart)); buffer != l.unlogged {
		l.openSegment = append(l.beginItem(itemToken, buffer), buffer.data[tokenStart:]...)
	}
}

// logClose drops buffer, whose parts the caller has written to packs.
func (l *partLog) logClose(buffer *partBuffer) {
	if buffer.slot != noSlot {
		l.openSegment = l.beginItem(itemClose, buffer)
	}
	l.removeBuffer(buffer)
}

func (l *partLog) replaySegment(segment []byte) (isValid bool) {
	l.segmentCount, l.size = l.segmentCount+1, l.size+len(segment)
	d := packed.Decoder{Data: segment}
	for len(d.Data) > 0 {
		header := d.ReadVarint()
		switch slot, kind := header>>itemKindBits, header&(1<<itemKindBits-1); {
		case kind == itemOpen && slot == uint64(len(l.slots)):
			uploadID := identifier(d.ReadBytes(object.IDSize))
			l.addBuffer(d.ReadField(), uploadID, object.MaxPartCount)
		case slot >= uint64(len(l.slots)) || l.slots[slot] == nil:
			return false
		case kind == itemPart:
			number, record := readNumberedPart(&d)
			l.slots[slot].setPart(number, record)
		case kind == itemToken:
			l.addToken(l.slots[slot], &d)
		case kind == itemClose:
			l.removeBuffer(l.slots[slot])
		default:
			return false
		}
	}
	return !d.IsMalformed
}

// makeSegmentSuffix numbers the segments consecutively, so that no scan steps over the tombstones of earlier ones.
func (l *partLog) makeSegmentSuffix(index int) []byte {
	return binary.BigEndian.AppendUint64(nil, l.firstSequence+uint64(index))
}

// getPartLog replays the log at the first call. It must not be called during a scan.
func (r *reader) getPartLog() *partLog {
	if r.partLog != nil {
		return r.partLog
	}
	l := new(newPartLog(0))
	// The start is a record, because the range state of a View need not match its records.
	if value, found := r.getRecord(keys.ColumnPartLog, r.span.Start, nil); found {
		d := packed.Decoder{Data: value}
		l.firstSequence = d.ReadVarint()
		r.checkDecoded(!d.IsMalformed, "part log start", value)
	}
	prefix, upper := getKeyBounds(keys.ColumnPartLog, r.span.Start)
	for recordKey, segment := range r.scanRecords(slices.Concat(prefix, l.makeSegmentSuffix(0)), upper) {
		isNext := bytes.Equal(recordKey[len(prefix):], l.makeSegmentSuffix(l.segmentCount))
		r.checkDecoded(isNext && l.replaySegment(segment), "part log", segment)
	}
	r.partLog = l
	return l
}

// storeOpenSegment ends an entry. A log that is full, or that no upload needs, is written out instead.
func (t *transaction) storeOpenSegment() {
	l := t.partLog
	sizeLimit := min(max(len(l.buffers)*partLogSizePerUpload, minPartLogSizeLimit), maxPartLogSizeLimit)
	if len(l.buffers) == 0 || l.size+len(l.openSegment)+l.segmentCount*segmentOverhead > sizeLimit {
		t.writeOutPartLog()
		return
	}
	t.setRecord(keys.ColumnPartLog, t.span.Start, l.makeSegmentSuffix(l.segmentCount), l.openSegment)
	l.segmentCount, l.size, l.openSegment = l.segmentCount+1, l.size+len(l.openSegment), l.openSegment[:0]
}

// writeOutPartLog moves every buffered part to its pack, and empties the log.
func (t *transaction) writeOutPartLog() {
	l := t.getPartLog()
	for _, buffer := range l.slots {
		if buffer != nil {
			t.writePacks(buffer)
			l.removeBuffer(buffer)
		}
	}
	nextSequence := l.firstSequence + uint64(l.segmentCount)
	if l.segmentCount > 0 {
		t.setRecord(keys.ColumnPartLog, t.span.Start, nil, binary.AppendUvarint(nil, nextSequence))
	}
	for index := range l.segmentCount {
		t.deleteRecord(keys.ColumnPartLog, t.span.Start, l.makeSegmentSuffix(index))
	}
	*l = newPartLog(nextSequence)
}

func (l *partLog) hasOpenSegment() bool { return l != nil && len(l.openSegment) > 0 }
