package volumefile

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
	"sync"
)

// batch encodes records as aligned segments for one write call. It copies headers and small
// payloads into a staging buffer, and refers to large aligned payloads in place.
type batch struct {
	seed checksumSeed
	// start and end are file offsets.
	start, end int64
	segments   [][]byte
	// staging[segmentStart:] is the segment under construction. It ends at file offset end.
	staging      []byte
	segmentStart int
	// entries and descriptor are scratch memory for addShards.
	entries    []entry
	descriptor [maxDescriptorSize]byte
}

var batchPool = sync.Pool{New: func() any { return &batch{} }}

func newBatch(seed checksumSeed, start int64) *batch {
	b := batchPool.Get().(*batch)
	b.seed, b.start, b.end = seed, start, start
	return b
}

func (b *batch) release() {
	clear(b.segments)
	b.segments, b.staging, b.segmentStart = b.segments[:0], b.staging[:0], 0
	batchPool.Put(b)
}

// reserveBytes appends size bytes with undefined content.
func (b *batch) reserveBytes(size int) []byte {
	if len(b.staging)+size > cap(b.staging) {
		// Finished segments keep the old buffer alive.
		grown := AllocateBlocks(max(2*cap(b.staging), len(b.staging)+size, 64<<10))
		b.staging, b.segmentStart = append(grown[:0], b.staging[b.segmentStart:]...), 0
	}
	b.end += int64(size)
	b.staging = b.staging[:len(b.staging)+size]
	return b.staging[len(b.staging)-size:]
}

func (b *batch) padTo(offset int64) { clear(b.reserveBytes(int(offset - b.end))) }

func (b *batch) finishSegment() {
	b.segments = append(b.segments, b.staging[b.segmentStart:])
	b.segmentStart = len(b.staging)
}

// addRecord appends a record. payload must stay unchanged until the batch is written.
func (b *batch) addRecord(kind recordKind, flags uint8, descriptor, payload []byte) layout {
	record := newLayout(b.end, len(descriptor), len(payload), flags)
	header := append(b.reserveBytes(int(record.headerSize))[:0], recordMarker...)
	header = append(header, 0, 0, 0, 0, byte(kind), flags)
	header = binary.LittleEndian.AppendUint32(header, uint32(len(payload)))
	header = binary.LittleEndian.AppendUint16(header, uint16(len(descriptor)))
	header = append(header, descriptor...)
	for content := range slices.Chunk(payload, checksumBlockSize) {
		header = binary.LittleEndian.AppendUint32(header, crc32.Checksum(content, castagnoli))
	}
	binary.LittleEndian.PutUint32(header[2:], b.seed.computeChecksum(header[6:], record.offset))

	b.padTo(record.getPayloadOffset())
	if len(payload) >= alignedPayloadSize && getAddress(payload)%BlockSize == 0 {
		size := alignDown(len(payload))
		b.finishSegment()
		b.segments = append(b.segments, payload[:size])
		b.end += int64(size)
		payload = payload[size:]
	}
	copy(b.reserveBytes(len(payload)), payload)
	return record
}

// addIDs appends records of kindDeletion or kindDamage.
func (b *batch) addIDs(kind recordKind, ids []ChunkID) {
	for group := range slices.Chunk(ids, 1024) {
		payload := make([]byte, 0, len(group)*len(ChunkID{}))
		for _, id := range group {
			payload = append(payload, id[:]...)
		}
		b.addRecord(kind, 0, nil, payload)
	}
}

// addTrailer pads the batch to a block boundary and completes it.
func (b *batch) addTrailer(footerOffset int64, digestBefore, digestAfter uint64) {
	var descriptor [trailerSize - fixedHeaderSize]byte
	binary.LittleEndian.PutUint64(descriptor[:], uint64(b.start))
	binary.LittleEndian.PutUint64(descriptor[8:], uint64(footerOffset))
	binary.LittleEndian.PutUint64(descriptor[16:], digestBefore)
	binary.LittleEndian.PutUint64(descriptor[24:], digestAfter)
	b.padTo(alignUp(b.end+trailerSize) - trailerSize)
	b.addRecord(kindTrailer, 0, descriptor[:], nil)
	b.finishSegment()
}

// parseTrailer verifies the trailer in content, which ends at file offset end.
func (s checksumSeed) parseTrailer(content []byte, end int64) (trailer, bool) {
	header, ok := s.parseHeader(content[len(content)-trailerSize:], end-trailerSize)
	if !ok || header.kind != kindTrailer || len(header.descriptor) != trailerSize-fixedHeaderSize {
		return trailer{}, false
	}
	return trailer{
		batchStart:   int64(binary.LittleEndian.Uint64(header.descriptor)),
		footerOffset: int64(binary.LittleEndian.Uint64(header.descriptor[8:])),
		digestBefore: binary.LittleEndian.Uint64(header.descriptor[16:]),
		digestAfter:  binary.LittleEndian.Uint64(header.descriptor[24:]),
	}, true
}
