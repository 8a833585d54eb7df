package volumefile

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"

	"github.com/rangestore/rangestore/internal/diskerror"
)

const (
	minReadSize = 32 << 10
	maxReadSize = 1 << 20
	// A recovery gives up after this many unreadable blocks, each of which can take a hard disk seconds.
	maxUnreadableBlocks = 256
)

// sequentialReader reads records in ascending order with direct I/O, so that recovery, scrubbing
// and rewriting see the device's content and leave the page cache to clients. Unreadable sectors
// and bytes past the end of the file read as zeros, which fail verification.
type sequentialReader struct {
	file File
	seed checksumSeed
	// size is the length of the file. A read that ends before it has failed.
	size int64
	// isSalvaging makes the reader return the readable blocks of a range that has unreadable ones.
	isSalvaging bool
	// window holds the file's content from offset start.
	window []byte
	start  int64
	// unreadableCount counts the blocks that salvaging has lost, the last of them to readErr.
	unreadableCount int
	readErr         error
	// [unreadableStart, unreadableEnd) is the smallest range with all those blocks.
	unreadableStart, unreadableEnd int64
	// err is the first failure that is not confined to some blocks. Results are invalid once it is set.
	err error
}

func (f *memberFile) newReader() *sequentialReader {
	return &sequentialReader{file: f.file, seed: f.seed, size: f.size.Load()}
}

// readBytes returns at least size bytes from offset. They are valid until the next call.
func (r *sequentialReader) readBytes(offset int64, size int) []byte {
	end := r.start + int64(len(r.window))
	if offset >= r.start && offset+int64(size) <= end {
		return r.window[offset-r.start:]
	}
	readSize := minReadSize
	if offset >= r.start && offset <= end+BlockSize {
		readSize = min(max(2*len(r.window), minReadSize), maxReadSize)
	}
	r.start = alignDown(offset)
	requiredSize := alignUp(int(offset-r.start) + size)
	if readSize = max(readSize, requiredSize); readSize > cap(r.window) {
		r.window = AllocateBlocks(readSize)
	}
	r.window = r.window[:readSize]
	if r.isSalvaging {
		r.salvageBlocks(r.window, r.start)
	} else if !r.readBlocks(r.window, r.start) {
		// The bad sector may belong to another record.
		content := r.window[:requiredSize]
		r.window = r.window[:0]
		if requiredSize < readSize {
			r.readBlocks(content, r.start)
		}
		return content[offset-r.start:]
	}
	return r.window[offset-r.start:]
}

// readBlocks fills destination, or clears it and returns false if the range is damaged.
func (r *sequentialReader) readBlocks(destination []byte, offset int64) bool {
	count, err := r.file.ReadDirectAt(destination, offset)
	if err == nil && count < len(destination) && offset+int64(count) < r.size {
		err = io.ErrUnexpectedEOF
	}
	if diskerror.IsDamage(err) {
		r.readErr = err
		clear(destination)
		return false
	}
	r.err = cmp.Or(r.err, err)
	clear(destination[count:])
	return true
}

// salvageBlocks fills destination with the readable blocks, and zeros for the others.
func (r *sequentialReader) salvageBlocks(destination []byte, offset int64) {
	switch {
	case r.err != nil || offset >= r.size:
		clear(destination)
	case r.readBlocks(destination, offset):
	case len(destination) > BlockSize:
		half := alignDown(len(destination) / 2)
		r.salvageBlocks(destination[:half], offset)
		r.salvageBlocks(destination[half:], offset+int64(half))
	default:
		if r.unreadableCount == 0 || offset < r.unreadableStart {
			r.unreadableStart = offset
		}
		r.unreadableEnd = max(r.unreadableEnd, offset+BlockSize)
		if r.unreadableCount++; r.unreadableCount > maxUnreadableBlocks {
			r.reportUnreadable()
		}
	}
}

func (r *sequentialReader) reportUnreadable() {
	r.err = cmp.Or(r.err, fmt.Errorf("%w: %w", errFileUnreadable, r.readErr))
}

func (r *sequentialReader) readHeader(offset int64) (recordHeader, bool) {
	parsed, ok := parseLayout(r.readBytes(offset, fixedHeaderSize), offset)
	if !ok {
		return recordHeader{}, false
	}
	return r.seed.parseHeader(r.readBytes(offset, int(parsed.headerSize)), offset)
}

// readRecord returns a record whose header and payload both verify.
func (r *sequentialReader) readRecord(expected layout) (recordHeader, []byte, bool) {
	content := r.readBytes(expected.offset, int(expected.getEnd()-expected.offset))
	header, ok := r.seed.parseHeader(content, expected.offset)
	if !ok || header.headerSize != expected.headerSize || header.payloadSize != expected.payloadSize {
		return recordHeader{}, nil, false
	}
	payload := content[expected.getPayloadOffset()-expected.offset:][:expected.payloadSize]
	return header, payload, header.verifyPayload(payload, 0)
}

func (r *sequentialReader) readPayload(expected layout) ([]byte, bool) {
	_, payload, ok := r.readRecord(expected)
	return payload, ok
}

// findHeader returns the first intact header in [offset, limit). It skips padding, holes and damage.
func (r *sequentialReader) findHeader(offset, limit int64) (recordHeader, bool) {
	for offset < limit && r.err == nil {
		if header, ok := r.readHeader(offset); ok {
			return header, true
		}
		content := r.readBytes(offset+1, 1)
		distance := bytes.IndexByte(content, recordMarker[0])
		if distance < 0 {
			distance = len(content) - 1
		}
		offset += 1 + int64(distance)
	}
	return recordHeader{}, false
}

// findLastTrailer returns the last intact trailer and the end of its batch.
func (r *sequentialReader) findLastTrailer(size int64) (trailer, int64) {
	for end := alignDown(size); end > BlockSize && r.err == nil; end -= BlockSize {
		if end <= r.start || len(r.window) == 0 {
			r.readBytes(max(0, end-minReadSize), minReadSize)
		}
		if last, ok := r.seed.parseTrailer(r.readBytes(end-trailerSize, trailerSize)[:trailerSize], end); ok {
			return last, end
		}
	}
	return trailer{batchStart: BlockSize}, BlockSize
}

// recoverFile builds the index of an existing file, from its footer if useFooter is set and the
// footer is intact. lostDigest is nonzero if records that were synced are unreadable.
func recoverFile(file File, seed checksumSeed, useFooter bool) (f *memberFile, lostDigest uint64, err error) {
	f = newMemberFile(file, seed)
	size, _, err := file.GetSize()
	if diskerror.IsDamage(err) {
		return nil, 0, fmt.Errorf("%w: %w", errFileUnreadable, err)
	} else if err != nil {
		return nil, 0, err
	}
	f.size.Store(size)
	reader := &sequentialReader{file: file, seed: seed, size: size, isSalvaging: true}
	if err := checkFileHeader(reader.readBytes(0, BlockSize)[:BlockSize]); err != nil {
		return nil, 0, err
	}
	reader.window = reader.window[:0]
	last, lastEnd := reader.findLastTrailer(size)
	if lastEnd == BlockSize && reader.unreadableCount > 0 {
		reader.reportUnreadable() // An empty index would hide every shard permanently.
	}
	if footerOffset := max(last.footerOffset, ^last.footerOffset); useFooter && footerOffset > 0 {
		err = f.loadFooter(reader, footerOffset)
	}
	f.end = max(BlockSize, alignUp(size))
	f.isSettled = true
	isComplete := false
	if err == nil {
		if f.footer.end < size { // Each replayed record is looked up in a page.
			f.prefetchPages(0, maxReadSize/BlockSize)
		}
		lostDigest, isComplete, err = f.replayLog(reader, last, lastEnd, size)
	}
	if reader.err != nil {
		return nil, 0, reader.err
	}
	if errors.Is(err, errFooterDamaged) {
		return recoverFile(file, seed, false)
	}
	f.hasUnreadBlocks = reader.unreadableEnd > max(f.footer.end, BlockSize)
	f.unreadableStart, f.unreadableEnd = reader.unreadableStart, reader.unreadableEnd
	f.isTailTorn = f.isTailTorn || f.hasUnreadBlocks
	if f.hasUnreadBlocks && reader.unreadableEnd <= lastEnd && last.footerOffset >= 0 {
		f.fullDigest = &last.digestAfter
	}
	if err == nil && !isComplete && f.footer.offset > 0 {
		// A deletion record may be lost. The footer then lists deallocated shards, which a scan does not find.
		if scanned, scannedDigest, err := recoverFile(file, seed, false); err == nil {
			return scanned, scannedDigest, nil
		}
	}
	return f, lostDigest, err
}

// replayLog applies the records after the footer. last is the trailer of the batch that ends at
// lastEnd. The batches before that one were synced, and anything later may be torn. isComplete means
// that the index at lastEnd matches that trailer.
func (f *memberFile) replayLog(
	reader *sequentialReader, last trailer, lastEnd, size int64,
) (lostDigest uint64, isComplete bool, err error) {
	if err := f.replayRecords(reader, max(BlockSize, f.footer.end), last.batchStart, true); err != nil {
		return 0, false, err
	}
	lostDigest = f.totals.PresentDigest ^ last.digestBefore
	if err := f.replayRecords(reader, last.batchStart, lastEnd, false); err != nil {
		return 0, false, err
	}
	if f.totals.PresentDigest != last.digestAfter {
		hasDamagedHeader, err := f.indexDamagedShards(reader, last.batchStart, lastEnd-trailerSize)
		if err != nil {
			return 0, false, err
		} else if hasDamagedHeader {
			lostDigest = f.totals.PresentDigest ^ last.digestAfter
		}
	}
	isComplete = f.totals.PresentDigest == last.digestAfter
	if isComplete {
		// The records that the last batch deleted or replaced may be deallocated already.
		lostDigest = 0
	}
	f.isTailTorn = f.isTailTorn || !isComplete || size != lastEnd
	return lostDigest, isComplete, f.replayRecords(reader, lastEnd, size, false)
}

// hasZeroSector reports whether a sector that overlaps [start, end) is unwritten, deallocated or unreadable.
func (r *sequentialReader) hasZeroSector(start, end int64) bool {
	var zeros [sectorSize]byte
	for offset := start &^ (sectorSize - 1); offset < end; offset += sectorSize {
		if bytes.HasPrefix(r.readBytes(offset, sectorSize), zeros[:]) {
			return true
		}
	}
	return false
}

// indexDamagedShards adds, as damaged ones, the shards in [offset, limit) that fail verification although all their sectors were
// written: they may have been acknowledged. It ends at the padding, or at the first record that is torn or has a damaged header.
func (f *memberFile) indexDamagedShards(reader *sequentialReader, offset, limit int64) (hasDamagedHeader bool, err error) {
	for offset+fixedHeaderSize <= limit {
		header, ok := reader.readHeader(offset)
		if !ok {
			content := reader.readBytes(offset, fixedHeaderSize)[:fixedHeaderSize]
			parsed, _ := parseLayout(content, offset)
			isPadding := bytes.Count(content, []byte{0}) == fixedHeaderSize
			return !isPadding && !reader.hasZeroSector(offset, offset+max(fixedHeaderSize, int64(parsed.headerSize))), nil
		}
		_, id, err := header.decodeShardHeader()
		if offset = header.getEnd(); header.kind != kindShard || err != nil {
			continue
		}
		_, exists, err := f.findEntry(id)
		if err != nil || !exists && reader.hasZeroSector(header.getPayloadOffset(), offset) {
			return false, err
		}
		if header.flags |= flagDamaged; !exists {
			if err := f.putEntry(entry{layout: header.layout, id: id}); err != nil {
				return false, err
			}
		}
	}
	return false, nil
}

// replayRecords applies the records that start in [offset, limit). If isSynced, a shard that can be no placeholder is indexed
// without reading its payload: a read or a scrub reports damage there. Otherwise a shard with an
// invalid payload is a torn write, and is dropped.
func (f *memberFile) replayRecords(reader *sequentialReader, offset, limit int64, isSynced bool) error {
	for {
		header, ok := reader.findHeader(offset, limit)
		if !ok {
			return nil
		}
		offset = header.getEnd()
		// A torn record may extend past the end of the file. The next batch must not lie inside it.
		f.end = max(f.end, alignUp(header.getExtentEnd()))
		if err := f.replayRecord(reader, header, isSynced); err != nil {
			return err
		}
	}
}

func (f *memberFile) replayRecord(reader *sequentialReader, header recordHeader, isSynced bool) error {
	switch header.kind {
	case kindShard:
		_, id, err := header.decodeShardHeader()
		isIntact, descriptor := err == nil, bytes.Clone(header.descriptor) // Reading the payload replaces the window.
		if isIntact && !isSynced {
			_, isIntact = reader.readPayload(header.layout)
		} else if isIntact && header.payloadSize == placeholderSize {
			// A crash may have come between a placeholder and its mark.
			if _, hasPayload := reader.readPayload(header.layout); !hasPayload {
				header.flags |= flagDamaged
			}
		}
		if isIntact {
			f.cacheDescriptor(header.layout, descriptor)
			return f.putEntry(entry{layout: header.layout, id: id})
		}
		f.isTailTorn = true
	case kindDeletion, kindDamage:
		payload, isIntact := reader.readPayload(header.layout)
		if !isIntact {
			return nil
		}
		for _, id := range decodeIDs(payload) {
			if err := f.applyID(header.kind, id); err != nil {
				return err
			}
		}
	}
	return nil
}
