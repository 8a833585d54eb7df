package volumefile

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/rangestore/rangestore/internal/crc32c"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	formatVersion = 1
	fileMagic     = "RSMEMBER"
	recordMarker  = "\xb7\x5e"

	// A record starts with: marker (2 bytes), header checksum (4), kind (1), flags (1), payload size
	// (4) and descriptor size (2). The descriptor and one checksum per payload block complete its header.
	fixedHeaderSize   = 14
	maxDescriptorSize = 4096
	maxPayloadSize    = object.MaxStoredChunkSize
	checksumBlockSize = 32 << 10
	// A payload of at least this size starts on a block boundary, so that it is written without a copy.
	alignedPayloadSize = 256 << 10
	// A trailer is a record whose descriptor holds the four fields of type trailer.
	trailerSize = fixedHeaderSize + 32
)

type recordKind uint8

const (
	// kindShard has a pb.ShardHeader as its descriptor and the shard as its payload.
	kindShard recordKind = iota + 1
	// kindDeletion and kindDamage have chunk IDs as their payload.
	kindDeletion
	kindDamage
	kindFooter
	kindTrailer
	// kindHeaderTable has a headerTable as its payload.
	kindHeaderTable
)

const (
	// flagBatchEnd marks the last shard of a batch. Its extent includes the padding and the trailer.
	flagBatchEnd = 1 << iota
	// flagDamaged and flagDeleted occur in index entries only.
	flagDamaged
	flagDeleted
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// ChunkID is a write ID followed by a big-endian chunk index.
type ChunkID [object.IDSize + 4]byte

// NewChunkID joins a write ID and a chunk index.
func NewChunkID(writeID []byte, index uint32) (id ChunkID, err error) {
	if len(writeID) != object.IDSize {
		return id, object.NewError(object.InvalidArgument, "write ID has %d bytes, expected %d", len(writeID), object.IDSize)
	}
	copy(id[:], writeID)
	binary.BigEndian.PutUint32(id[object.IDSize:], index)
	return id, nil
}

func getChunkID(header *pb.ShardHeader) (ChunkID, error) {
	return NewChunkID(header.GetChunk().GetWriteId(), header.GetChunk().GetChunkIndex())
}

func (id ChunkID) getIndex() uint32 { return binary.BigEndian.Uint32(id[object.IDSize:]) }

func (id ChunkID) String() string { return fmt.Sprintf("%x/%d", id[:object.IDSize], id.getIndex()) }

func compareIDs(left, right ChunkID) int {
	if order := cmp.Compare(binary.BigEndian.Uint64(left[:]), binary.BigEndian.Uint64(right[:])); order != 0 {
		return order
	}
	return bytes.Compare(left[8:], right[8:])
}

func (id ChunkID) getHash() uint64 {
	return object.HashChunk(object.WriteID(id[:object.IDSize]), id.getIndex())
}

// checksumSeed binds checksums to one member, so that bytes from another file or offset, or a
// record inside a client's object, never verify.
type checksumSeed uint64

func newChecksumSeed(diskID, volumeID uint64, slot uint32) checksumSeed {
	return checksumSeed(object.MixBits(object.MixBits(object.MixBits(diskID+formatVersion)^volumeID) ^ uint64(slot)))
}

func (s checksumSeed) computeChecksum(content []byte, offset int64) uint32 {
	return crc32.Update(uint32(object.MixBits(uint64(s)^uint64(offset))), castagnoli, content)
}

func encodeFileHeader(version uint32) []byte {
	header := AllocateBlocks(BlockSize)
	content := binary.LittleEndian.AppendUint32(append(header[:0], fileMagic...), version)
	binary.LittleEndian.PutUint32(header[len(content):], crc32.Checksum(content, castagnoli))
	return header
}

// checkFileHeader accepts a damaged header: the version is part of every record's checksum too.
func checkFileHeader(header []byte) error {
	version := binary.LittleEndian.Uint32(header[len(fileMagic):])
	if version != formatVersion && bytes.Equal(header, encodeFileHeader(version)) {
		return fmt.Errorf("member file has format version %d, and this program reads version %d", version, formatVersion)
	}
	return nil
}

// layout locates the parts of a record.
type layout struct {
	offset      int64
	payloadSize uint32
	headerSize  uint16
	flags       uint8
}

func getChecksumTableSize(payloadSize int) int {
	return 4 * ((payloadSize + checksumBlockSize - 1) / checksumBlockSize)
}

func newLayout(offset int64, descriptorSize, payloadSize int, flags uint8) layout {
	headerSize := fixedHeaderSize + descriptorSize + getChecksumTableSize(payloadSize)
	return layout{offset: offset, payloadSize: uint32(payloadSize), headerSize: uint16(headerSize), flags: flags}
}

func (l layout) getPayloadOffset() int64 {
	if l.payloadSize >= alignedPayloadSize {
		return alignUp(l.offset + int64(l.headerSize))
	}
	return l.offset + int64(l.headerSize)
}

func (l layout) getEnd() int64 { return l.getPayloadOffset() + int64(l.payloadSize) }

// getExtentEnd returns the end of the bytes that are unused once the record is deleted.
func (l layout) getExtentEnd() int64 {
	if l.flags&flagBatchEnd != 0 {
		return alignUp(l.getEnd() + trailerSize)
	}
	return l.getEnd()
}

func (l layout) getStoredSize() int64 { return int64(l.headerSize) + int64(l.payloadSize) }

// recordHeader is a verified header. Its slices alias the parsed bytes.
type recordHeader struct {
	layout
	kind                  recordKind
	descriptor, checksums []byte
}

// parseLayout decodes the fixed part of a header without verifying it.
func parseLayout(content []byte, offset int64) (layout, bool) {
	if len(content) < fixedHeaderSize || string(content[:2]) != recordMarker {
		return layout{}, false
	}
	kind, flags := recordKind(content[6]), content[7]
	payloadSize, descriptorSize := binary.LittleEndian.Uint32(content[8:]), binary.LittleEndian.Uint16(content[12:])
	if kind < kindShard || kind > kindHeaderTable || flags > flagBatchEnd || payloadSize > maxPayloadSize || descriptorSize > maxDescriptorSize {
		return layout{}, false
	}
	return newLayout(offset, int(descriptorSize), int(payloadSize), flags), true
}

// parseHeader verifies the header that starts content, which was read at offset.
func (s checksumSeed) parseHeader(content []byte, offset int64) (recordHeader, bool) {
	parsed, ok := parseLayout(content, offset)
	if !ok || len(content) < int(parsed.headerSize) {
		return recordHeader{}, false
	}
	content = content[:parsed.headerSize]
	if binary.LittleEndian.Uint32(content[2:]) != s.computeChecksum(content[6:], offset) {
		return recordHeader{}, false
	}
	tableStart := len(content) - getChecksumTableSize(int(parsed.payloadSize))
	return recordHeader{parsed, recordKind(content[6]), content[fixedHeaderSize:tableStart], content[tableStart:]}, true
}

// verifyPayload checks whole checksum blocks that begin at start within the payload.
func (h recordHeader) verifyPayload(content []byte, start int) bool {
	checksums := h.checksums[4*(start/checksumBlockSize):]
	for ; len(content) > 0; checksums = checksums[4:] {
		size := min(len(content), checksumBlockSize)
		if crc32c.ComputeChecksum(content[:size]) != binary.LittleEndian.Uint32(checksums) {
			return false
		}
		content = content[size:]
	}
	return true
}

func (h recordHeader) decodeShardHeader() (*pb.ShardHeader, ChunkID, error) {
	header := &pb.ShardHeader{}
	if err := header.UnmarshalVT(h.descriptor); err != nil {
		return nil, ChunkID{}, err
	}
	id, err := getChunkID(header)
	return header, id, err
}

// isShardOf detects a record from another version of the file, whose checksums are valid at the same offset.
func (h recordHeader) isShardOf(expected ChunkID) bool {
	_, id, err := h.decodeShardHeader()
	return h.kind == kindShard && err == nil && id == expected
}
