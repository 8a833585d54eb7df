package volumefile

import (
	"encoding/binary"
	"slices"

	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/crc32c"
	"github.com/rangestore/rangestore/internal/packed"
	"github.com/rangestore/rangestore/internal/prefetch"
)

// batch collects records for one write call, before their file offset is known. It copies headers
// and small payloads into a staging buffer, and refers to large aligned payloads in place.
type batch struct {
	staging []byte
	splices []splice
	// size counts staging and the spliced payloads.
	size    int64
	records []stagedRecord
}

// splice is a payload that belongs before staging[position].
type splice struct {
	position int
	payload  buffer.Slice
}

type stagedRecord struct {
	// entry has an offset from the start of the batch.
	entry
	// position is the index of the header in staging.
	position int
}

// resetBatch releases the payloads and keeps the memory.
func (b *batch) resetBatch() {
	for _, spliced := range b.splices {
		spliced.payload.Release()
	}
	clear(b.splices)
	*b = batch{staging: b.staging[:0], splices: b.splices[:0], records: b.records[:0]}
}

// reserveCapacity makes room for size more bytes and a trailer, and keeps staging aligned.
func (b *batch) reserveCapacity(size int) {
	if required := len(b.staging) + size + 2*BlockSize; required > cap(b.staging) {
		capacity := max(required, min(4*cap(b.staging), maxStagingCapacity))
		if required > maxStagingCapacity { // A rewrite stages more than a commit group.
			capacity = 2 * required
		}
		b.staging = append(AllocateBlocks(capacity)[:0], b.staging...)
	}
}

func appendChecksums(destination, payload []byte) []byte {
	for content := range slices.Chunk(payload, checksumBlockSize) {
		destination = binary.LittleEndian.AppendUint32(destination, crc32c.ComputeChecksum(content))
	}
	return destination
}

// appendHeader appends a header that lacks its checksum and the payload's checksums.
func appendHeader(destination []byte, kind recordKind, descriptor []byte, payloadSize int) []byte {
	destination = append(append(destination, recordMarker...), 0, 0, 0, 0, byte(kind), 0)
	destination = binary.LittleEndian.AppendUint32(destination, uint32(payloadSize))
	destination = binary.LittleEndian.AppendUint16(destination, uint16(len(descriptor)))
	return append(destination, descriptor...)
}

func (s checksumSeed) finishHeader(header []byte, offset int64) {
	binary.LittleEndian.PutUint32(header[2:], s.computeChecksum(header[6:], offset))
}

func appendZeros(destination []byte, count int64) []byte {
	return append(destination, make([]byte, count)...)
}

// addRecord adds a record. checksums is the result of appendChecksums for payload. The caller keeps
// its reference to payload, whose bytes must not change until resetBatch.
func (b *batch) addRecord(kind recordKind, id ChunkID, descriptor, checksums []byte, payload buffer.Slice) {
	record, splicedSize := newLayout(b.size, len(descriptor), len(payload.Bytes), 0), 0
	if len(payload.Bytes) >= alignedPayloadSize && getAddress(payload.Bytes)%BlockSize != 0 {
		// A pooled copy keeps the staging buffers of all members small.
		aligned := buffer.GetBuffer(len(payload.Bytes))
		defer aligned.Release()
		copy(aligned.Bytes, payload.Bytes)
		payload = aligned.GetSlice()
	}
	if len(payload.Bytes) >= alignedPayloadSize && getAddress(payload.Bytes)%BlockSize == 0 {
		splicedSize = alignDown(len(payload.Bytes))
	}
	b.reserveCapacity(int(record.getEnd()-record.offset) - splicedSize)
	b.records = append(b.records, stagedRecord{entry{record, id}, len(b.staging)})
	b.staging = append(appendHeader(b.staging, kind, descriptor, len(payload.Bytes)), checksums...)
	b.staging = appendZeros(b.staging, record.getPayloadOffset()-record.offset-int64(record.headerSize))
	if splicedSize > 0 {
		payload.Owner.Retain()
		b.splices = append(b.splices, splice{len(b.staging), buffer.Slice{Bytes: payload.Bytes[:splicedSize], Owner: payload.Owner}})
	}
	b.staging = append(b.staging, payload.Bytes[splicedSize:]...)
	b.size = record.getEnd()
}

// addShards adds the shards of headers, which countShards has accepted for payload.
func (b *batch) addShards(headers ShardHeaders, payload buffer.Slice) {
	remaining := payload.Bytes
	for input := (packed.Decoder{Data: headers}); len(input.Data) > 0; {
		shard := decodeNextShard(&input)
		payload.Bytes, remaining = remaining[:shard.payloadSize], remaining[shard.payloadSize:]
		b.addRecord(kindShard, shard.id, shard.descriptor, shard.checksums, payload)
	}
}

// addIDs adds a record whose payload is ids.
func (b *batch) addIDs(kind recordKind, descriptor []byte, ids []ChunkID) {
	payload := make([]byte, 0, len(ids)*len(ChunkID{}))
	for _, id := range ids {
		payload = append(payload, id[:]...)
	}
	b.addRecord(kind, ChunkID{}, descriptor, appendChecksums(nil, payload), buffer.Slice{Bytes: payload})
}

// encodeSegments returns the aligned segments of the batch at file offset start, and its end. The
// batch ends with padding, and then with last unless that is nil. It may be encoded again.
func (b *batch) encodeSegments(seed checksumSeed, start int64, last *trailer) (segments [][]byte, end int64) {
	b.reserveCapacity(0)
	for _, record := range b.records {
		prefetch.LoadSlice(b.staging[record.position:][:record.headerSize])
	}
	for _, record := range b.records {
		header := b.staging[record.position:][:record.headerSize]
		header[7] = record.flags & flagBatchEnd
		seed.finishHeader(header, start+record.offset)
	}
	var encoded []byte
	if last == nil {
		end = alignUp(start + b.size)
		encoded = appendZeros(b.staging, end-start-b.size)
	} else {
		end = alignUp(start + b.size + trailerSize)
		encoded = appendHeader(appendZeros(b.staging, end-start-b.size-trailerSize), kindTrailer, last.encodeDescriptor(), 0)
		seed.finishHeader(encoded[len(encoded)-trailerSize:], end-trailerSize)
	}
	position := 0
	for _, spliced := range b.splices {
		segments = append(segments, encoded[position:spliced.position], spliced.payload.Bytes)
		position = spliced.position
	}
	return append(segments, encoded[position:]), end
}

// trailer fills the last bytes of a batch's last block.
type trailer struct {
	batchStart int64
	// footerOffset locates the latest footer record; 0 if there is none. See also encodeFooterOffset.
	footerOffset int64
	// These are totals.PresentDigest before and after the batch.
	digestBefore, digestAfter uint64
}

func (t *trailer) encodeDescriptor() []byte {
	descriptor := make([]byte, 0, trailerSize-fixedHeaderSize)
	for _, field := range [...]uint64{uint64(t.batchStart), uint64(t.footerOffset), t.digestBefore, t.digestAfter} {
		descriptor = binary.LittleEndian.AppendUint64(descriptor, field)
	}
	return descriptor
}

// parseTrailer verifies the trailer in content, which ends at file offset end.
func (s checksumSeed) parseTrailer(content []byte, end int64) (trailer, bool) {
	header, ok := s.parseHeader(content[len(content)-trailerSize:], end-trailerSize)
	if !ok || header.kind != kindTrailer || len(header.descriptor) != trailerSize-fixedHeaderSize {
		return trailer{}, false
	}
	parsed := trailer{
		batchStart:   int64(binary.LittleEndian.Uint64(header.descriptor)),
		footerOffset: int64(binary.LittleEndian.Uint64(header.descriptor[8:])),
		digestBefore: binary.LittleEndian.Uint64(header.descriptor[16:]),
		digestAfter:  binary.LittleEndian.Uint64(header.descriptor[24:]),
	}
	return parsed, parsed.batchStart >= BlockSize && parsed.batchStart < end && parsed.footerOffset < end
}
