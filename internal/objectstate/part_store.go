package objectstate

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/packed"
	"github.com/rangestore/rangestore/internal/pb"
)

// Only this file reads or writes parts. A part is in one of three locations:
//
//   - A record of its own, under its number: the part of a PutObject, and those of an upload that is not packed.
//   - A pack, which holds the parts among packPartCount consecutive numbers, under the last of those numbers.
//   - The part log, while its packed upload is open. It supersedes the pack.

const (
	packPartCount = 64
	// packHeader starts a pack, and no part record. Part numbers and part records with their lengths follow.
	packHeader = 0x40

	// indexPartNumber is the record that precedes the parts of a completed upload: its offset index.
	indexPartNumber = 0
	// endPartNumber is above the numbers of all parts and packs.
	endPartNumber  = object.MaxPartCount + packPartCount
	partNumberSize = 2
	partSuffixSize = object.IDSize + partNumberSize
)

func getPackNumber(partNumber uint32) uint32 {
	return (partNumber + packPartCount - 1) / packPartCount * packPartCount
}

func makePartSuffix(contentID identifier, number uint32) (suffix [partSuffixSize]byte) {
	copy(suffix[:], contentID[:])
	binary.BigEndian.PutUint16(suffix[object.IDSize:], uint16(number))
	return suffix
}

func getPartBounds(key keys.RangeKey, contentID identifier, firstNumber uint32) (lower, upper []byte) {
	first, end := makePartSuffix(contentID, firstNumber), makePartSuffix(contentID, endPartNumber)
	return makeRecordKey(keys.ColumnPart, key, first[:]), makeRecordKey(keys.ColumnPart, key, end[:])
}

func parsePartNumber(recordKey []byte) uint32 {
	return uint32(binary.BigEndian.Uint16(recordKey[len(recordKey)-partNumberSize:]))
}

func appendNumberedPart(destination []byte, number uint32, record []byte) []byte {
	return packed.AppendField(binary.AppendUvarint(destination, uint64(number)), record)
}

func readNumberedPart(d *packed.Decoder) (number uint32, record []byte) {
	return uint32(d.ReadVarint()), d.ReadField()
}

// partVisitor receives part records in ascending order, until it returns false.
type partVisitor = func(number uint32, record []byte) bool

// visitStoredParts visits the parts in the value that is stored under number. It returns false if visit has.
func (r *reader) visitStoredParts(number uint32, value []byte, visit partVisitor) bool {
	if len(value) == 0 || value[0] != packHeader {
		return visit(number, value)
	}
	for d := (packed.Decoder{Data: value[1:]}); len(d.Data) > 0; {
		partNumber, record := readNumberedPart(&d)
		if r.checkDecoded(!d.IsMalformed && getPackNumber(partNumber) == number, "pack", value); r.err != nil || !visit(partNumber, record) {
			return false
		}
	}
	return true
}

// mergeParts visits the parts that scanStored yields, and parts of buffer in place of those with the same number.
func mergeParts(buffer *partBuffer, parts []bufferedPart, scanStored func(partVisitor), visit partVisitor) {
	isStopped := false
	visitBufferedParts := func(lastNumber uint32) (hasLastNumber bool) {
		for ; len(parts) > 0 && parts[0].number <= lastNumber && !isStopped; parts = parts[1:] {
			record := buffer.getRecord(parts[0])
			hasLastNumber, isStopped = parts[0].number == lastNumber, len(record) > 0 && !visit(parts[0].number, record)
		}
		return hasLastNumber
	}
	scanStored(func(number uint32, record []byte) bool {
		if !visitBufferedParts(number) && !isStopped {
			isStopped = !visit(number, record)
		}
		return !isStopped
	})
	visitBufferedParts(endPartNumber)
}

// partSet reads the parts of one content, wherever they are. It is valid until the next write.
type partSet struct {
	reader    *reader
	key       keys.RangeKey
	contentID identifier
	// buffer is nil if the part log has no part of the content.
	buffer *partBuffer
	// isPut is set if the content is known to be that of a PutObject.
	isPut bool
}

// openParts returns the parts of any content.
func (r *reader) openParts(key keys.RangeKey, contentID identifier) partSet {
	parts := partSet{reader: r, key: key, contentID: contentID}
	// Only an open upload has parts in the log, so most queries need not replay it.
	if r.batch != nil || r.partLog != nil || r.hasRecord(keys.ColumnUpload, key, contentID[:]) {
		if buffer := r.getPartLog().buffers[contentID]; buffer != nil && bytes.Equal(buffer.key, key) {
			parts.buffer = buffer
		}
	}
	return parts
}

// openVersionParts is openParts for a version, whose upload is closed.
func (r *reader) openVersionParts(key keys.RangeKey, v *version) partSet {
	return partSet{reader: r, key: key, contentID: v.contentID, isPut: v.partCount == 0}
}

// openPutParts is openParts for the write ID of a PutObject.
func (r *reader) openPutParts(key keys.RangeKey, writeID object.WriteID) partSet {
	return partSet{reader: r, key: key, contentID: writeID, isPut: true}
}

// visitRecord visits the parts that are stored under number, and reports whether such a record exists.
func (s partSet) visitRecord(number uint32, visit partVisitor) bool {
	suffix := makePartSuffix(s.contentID, number)
	value, found := s.reader.getRecord(keys.ColumnPart, s.key, suffix[:])
	if found {
		s.reader.visitStoredParts(number, value, visit)
	}
	return found
}

// getPart returns a record whose slices are valid until the next read.
func (s partSet) getPart(number uint32) (part partRecord, found bool) {
	if s.buffer != nil {
		if index, found := s.buffer.searchParts(number); found {
			s.reader.decodePart(&part, number, s.buffer.getRecord(s.buffer.parts[index]))
			return part, true
		}
	}
	selectPart := func(storedNumber uint32, record []byte) bool {
		if storedNumber == number {
			s.reader.decodePart(&part, number, record)
			found = true
		}
		return storedNumber < number
	}
	if packNumber := getPackNumber(number); !s.isPut && packNumber != number {
		s.visitRecord(packNumber, selectPart)
	}
	if !found {
		s.visitRecord(number, selectPart)
	}
	return part, found
}

// scanParts visits the parts from firstNumber until visit returns false. visit must not read records.
func (s partSet) scanParts(firstNumber uint32, visit func(*partRecord) bool) {
	r, firstNumber, storedNumber := s.reader, max(firstNumber, 1), uint32(object.MaxPartCount)
	var buffered []bufferedPart
	if s.buffer != nil {
		index, _ := s.buffer.searchParts(firstNumber)
		buffered, storedNumber = s.buffer.parts[index:], s.buffer.storedNumber
	}
	scanStored := func(visit partVisitor) {
		switch {
		case firstNumber > storedNumber:
		case storedNumber <= packPartCount:
			s.visitRecord(packPartCount, visit) // Unlike a scan, it uses the Bloom filters.
		default:
			for recordKey, value := range r.scanRecords(getPartBounds(s.key, s.contentID, firstNumber)) {
				if !r.visitStoredParts(parsePartNumber(recordKey), value, visit) {
					return
				}
			}
		}
	}
	var part partRecord
	mergeParts(s.buffer, buffered, scanStored, func(number uint32, record []byte) bool {
		if number < firstNumber {
			return true
		}
		r.decodePart(&part, number, record)
		return r.err == nil && visit(&part)
	})
}

// loggedContent is an upload with parts in the log. prefix is its record key in the part column, without a part number.
type loggedContent struct {
	prefix []byte
	buffer *partBuffer
}

// listLoggedContents returns the uploads that may have parts from the position start, in key order.
func (r *reader) listLoggedContents(start []byte) (contents []loggedContent) {
	for _, buffer := range r.getPartLog().buffers {
		prefix := makeRecordKey(keys.ColumnPart, buffer.key, buffer.uploadID[:])
		if getNumberBound(prefix, start) < endPartNumber {
			contents = append(contents, loggedContent{prefix, buffer})
		}
	}
	slices.SortFunc(contents, func(left, right loggedContent) int { return bytes.Compare(left.prefix, right.prefix) })
	return contents
}

// getNumberBound returns the lowest part number of the content at prefix that is not before position.
func getNumberBound(prefix, position []byte) uint32 {
	switch {
	case len(position) == len(prefix)+partNumberSize && bytes.HasPrefix(position, prefix):
		return parsePartNumber(position)
	case bytes.Compare(prefix, position) < 0:
		return endPartNumber
	default:
		return 0
	}
}

// scanContents visits the contents of a View from the position start to the end of its span, in key order. scanParts merges
// the locations of a content's parts as partSet does, and may begin below start. visit must call it once and read no records,
// and must return false if it has stopped scanParts. Unlike a partSet for each content, this needs no seeks.
func (r *reader) scanContents(start []byte, visit func(prefix []byte, scanParts func(partVisitor)) bool) {
	logged := r.listLoggedContents(start)
	_, upper := r.span.GetBounds(keys.ColumnPart)
	isValid := r.setBounds(start, upper) && r.iterator.First()
	getStoredPrefix := func() []byte { return r.iterator.Key()[:len(r.iterator.Key())-partNumberSize] }
	var prefix []byte
	var buffer *partBuffer
	scanStored := func(visit partVisitor) {
		for ; isValid && bytes.Equal(getStoredPrefix(), prefix); isValid = r.iterator.Next() {
			number := parsePartNumber(r.iterator.Key())
			if number != indexPartNumber && !r.visitStoredParts(number, r.getValue(), visit) {
				return
			}
		}
	}
	scanParts := func(visit partVisitor) {
		if buffer == nil {
			scanStored(visit)
		} else {
			mergeParts(buffer, buffer.parts, scanStored, visit)
		}
	}
	for r.err == nil && (isValid || len(logged) > 0) {
		if len(logged) > 0 && (!isValid || bytes.Compare(logged[0].prefix, getStoredPrefix()) <= 0) {
			prefix, buffer = append(prefix[:0], logged[0].prefix...), logged[0].buffer
			logged = logged[1:]
		} else {
			prefix, buffer = append(prefix[:0], getStoredPrefix()...), nil
		}
		if !visit(prefix, scanParts) {
			break
		}
	}
	r.recordFailure(r.iterator.Error())
}

// findHighestNumber returns 0 if there is no part.
func (s partSet) findHighestNumber() (highestNumber uint32) {
	if s.buffer != nil {
		highestNumber = s.buffer.highestNumber
	}
	for recordKey, value := range s.reader.scanRecordsBackward(getPartBounds(s.key, s.contentID, 1)) {
		s.reader.visitStoredParts(parsePartNumber(recordKey), value, func(number uint32, _ []byte) bool {
			highestNumber = max(highestNumber, number)
			return true
		})
		break
	}
	return highestNumber
}

func (t *transaction) setPartRecord(key keys.RangeKey, contentID identifier, number uint32, value []byte) {
	suffix := makePartSuffix(contentID, number)
	t.setRecord(keys.ColumnPart, key, suffix[:], value)
}

func (t *transaction) deletePartRecord(key keys.RangeKey, contentID identifier, number uint32) {
	suffix := makePartSuffix(contentID, number)
	t.deleteRecord(keys.ColumnPart, key, suffix[:])
}

func (t *transaction) savePutPart(part *pb.Part, sequence uint64) {
	t.writeBuffer = t.appendPart(t.writeBuffer[:0], part, sequence)
	t.setPartRecord(t.key, identifier(part.WriteId), part.Number, t.writeBuffer)
}

// saveUploadPart also records token, unless that is nil. upload.acceptsPackedToken must hold for it.
func (t *transaction) saveUploadPart(upload *openUpload, part *pb.Part, token *pb.RequestToken) {
	if token != nil {
		if summary := t.getTokenSummary(upload); summary != nil && !summary.addOwner(upload.id) {
			t.cache.dropTokenSummary(t.key)
		}
	}
	if t.writeBuffer = t.appendPart(t.writeBuffer[:0], part, 0); upload.isPacked {
		t.getPartLog().logPart(t.key, upload, part.Number, t.writeBuffer, token)
	} else {
		t.setPartRecord(t.key, upload.id, part.Number, t.writeBuffer)
	}
	upload.markPart(part.Number)
	t.countUpload(t.key, upload.id, 0, part.Size)
}

// replacePart overwrites an existing part of the command's key, in any location.
func (t *transaction) replacePart(contentID identifier, number uint32, record []byte) {
	if upload := t.getOpenUpload(contentID); upload != nil && upload.isPacked {
		t.getPartLog().logPart(t.key, upload, number, record, nil)
		return
	}
	suffix := makePartSuffix(contentID, getPackNumber(number))
	if value, _ := t.getRecord(keys.ColumnPart, t.key, suffix[:]); len(value) == 0 || value[0] != packHeader {
		t.setPartRecord(t.key, contentID, number, record)
		return
	}
	buffer := &partBuffer{key: t.key, uploadID: contentID, storedNumber: object.MaxPartCount}
	buffer.setPart(number, record)
	t.writePacks(buffer)
}

// sealParts ends the buffering of an upload that is being closed, and removes the parts that its version omits.
func (t *transaction) sealParts(key keys.RangeKey, uploadID identifier, isPacked bool, removed []partRecord) {
	if !isPacked {
		for _, part := range removed {
			t.deletePartRecord(key, uploadID, part.number)
		}
		return
	}
	buffer := t.openParts(key, uploadID).buffer
	if buffer != nil {
		defer t.partLog.logClose(buffer)
	} else {
		buffer = &partBuffer{key: key, uploadID: uploadID, storedNumber: object.MaxPartCount}
	}
	for _, part := range removed {
		buffer.setPart(part.number, nil)
	}
	t.writePacks(buffer)
}

// writePacks merges the parts of buffer into their packs, and stores its tokens.
func (t *transaction) writePacks(buffer *partBuffer) {
	stored := partSet{reader: &t.reader, key: buffer.key, contentID: buffer.uploadID}
	for start := 0; start < len(buffer.parts); {
		packNumber, wasStored, replacesPart := getPackNumber(buffer.parts[start].number), false, false
		end, _ := buffer.searchParts(packNumber + 1)
		t.writeBuffer = append(t.writeBuffer[:0], packHeader)
		mergeParts(buffer, buffer.parts[start:end], func(visit partVisitor) {
			wasStored = packNumber <= getPackNumber(buffer.storedNumber) && stored.visitRecord(packNumber, func(number uint32, record []byte) bool {
				if number >= buffer.parts[start].number && !replacesPart {
					_, replacesPart = buffer.searchParts(number)
				}
				return visit(number, record)
			})
		}, func(number uint32, record []byte) bool {
			t.writeBuffer = appendNumberedPart(t.writeBuffer, number, record)
			return true
		})
		if replacesPart {
			t.inlineTokenRecords(buffer.key, buffer.uploadID, packNumber)
		}
		if start = end; len(t.writeBuffer) > 1 {
			t.setPartRecord(buffer.key, buffer.uploadID, packNumber, t.writeBuffer)
		} else if wasStored {
			t.deletePartRecord(buffer.key, buffer.uploadID, packNumber)
		}
	}
	t.writeTokenPacks(buffer)
}

// deleteContent deletes the parts and the offset index of a content whose upload, if any, is closed.
func (t *transaction) deleteContent(key keys.RangeKey, contentID identifier, isPut bool) {
	if !isPut {
		t.inlineTokenRecords(key, contentID, anyPartNumber)
	}
	t.deleteRecords(getPartBounds(key, contentID, indexPartNumber))
}

// markReclaimed records for good that the chunks of writeID were deleted. It uses the key of an offset index, which only an
// upload has, so no reader takes it for a part.
func (t *transaction) markReclaimed(key keys.RangeKey, writeID object.WriteID) {
	t.setPartRecord(key, writeID, indexPartNumber, nil)
}

func (r *reader) isMarkedReclaimed(key keys.RangeKey, writeID object.WriteID) bool {
	suffix := makePartSuffix(writeID, indexPartNumber)
	return r.hasRecord(keys.ColumnPart, key, suffix[:])
}
