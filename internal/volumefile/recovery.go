package volumefile

import (
	"bytes"
	"errors"
	"syscall"
)

const (
	minReadSize = 32 << 10
	maxReadSize = 1 << 20
	// More unreadable blocks than this mean that the device has failed, not a few of its sectors.
	maxUnreadableBlocks = 256
)

// sequentialReader reads records in ascending order with direct I/O, so that recovery, scrubbing
// and rewriting see the device's content and leave the page cache to clients. Unreadable sectors
// and bytes past the end of the file read as zeros, which fail verification.
type sequentialReader struct {
	file File
	seed checksumSeed
	// window holds the file's content from offset start.
	window          []byte
	start           int64
	unreadableCount int
	// err is the first failure that is not a media error. Results are invalid once it is set.
	err error
}

func (f *memberFile) newReader() *sequentialReader {
	return &sequentialReader{file: f.file, seed: f.seed}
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
	if readSize = max(readSize, alignUp(int(offset-r.start)+size)); readSize > cap(r.window) {
		r.window = AllocateBlocks(readSize)
	}
	r.window = r.window[:readSize]
	r.fillBlocks(r.window, r.start)
	return r.window[offset-r.start:]
}

func (r *sequentialReader) fillBlocks(destination []byte, offset int64) {
	count, err := r.file.ReadDirectAt(destination, offset)
	isMediaError := errors.Is(err, syscall.EIO) && r.unreadableCount < maxUnreadableBlocks
	if isMediaError && len(destination) > BlockSize {
		half := alignDown(len(destination) / 2)
		r.fillBlocks(destination[:half], offset)
		r.fillBlocks(destination[half:], offset+int64(half))
		return
	}
	if isMediaError {
		r.unreadableCount++
	} else if r.err == nil {
		r.err = err
	}
	clear(destination[count:])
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
	if err != nil {
		return nil, 0, err
	}
	reader := f.newReader()
	if err := checkFileHeader(reader.readBytes(0, BlockSize)[:BlockSize]); err != nil {
		return nil, 0, err
	}
	reader = f.newReader()
	last, lastEnd := reader.findLastTrailer(size)
	if useFooter && last.footerOffset > 0 {
		err = f.loadFooter(reader, last.footerOffset)
	}
	f.end = max(BlockSize, alignUp(size))
	if err == nil {
		lostDigest, err = f.replayLog(reader, last, lastEnd, size)
	}
	if reader.err != nil {
		return nil, 0, reader.err
	}
	if errors.Is(err, errFooterDamaged) {
		return recoverFile(file, seed, false)
	}
	if err == nil && f.end != f.footer.end {
		// After a process crash the tail may be readable and still not durable.
		err = file.Sync()
	}
	return f, lostDigest, err
}

// replayLog applies the records after the footer. last is the trailer of the batch that ends at
// lastEnd. The batches before that one were synced, and anything later may be torn.
func (f *memberFile) replayLog(reader *sequentialReader, last trailer, lastEnd, size int64) (lostDigest uint64, err error) {
	if err := f.replayRecords(reader, max(BlockSize, f.footer.end), last.batchStart, true); err != nil {
		return 0, err
	}
	lostDigest = f.totals.PresentDigest ^ last.digestBefore
	if err := f.replayRecords(reader, last.batchStart, lastEnd, false); err != nil {
		return 0, err
	}
	isComplete := f.totals.PresentDigest == last.digestAfter
	if isComplete {
		// The records that the last batch deleted or replaced may be deallocated already.
		lostDigest = 0
	}
	f.isTailTorn = f.isTailTorn || !isComplete || size != lastEnd
	return lostDigest, f.replayRecords(reader, lastEnd, size, false)
}

// replayRecords applies the records that start in [offset, limit). If isSynced, a shard is indexed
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
		isIntact := err == nil
		if isIntact && !isSynced {
			_, isIntact = reader.readPayload(header.layout)
		}
		if isIntact {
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
