// Package chunkcodec converts between the object bytes of a part and its stored chunks. The comment of package gateway
// specifies the format.
package chunkcodec

import (
	"crypto/cipher"
	"encoding/binary"
	"slices"

	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/volume"
)

// StoredBlockSize is that of a full block with its tag.
const StoredBlockSize = object.CipherBlockSize + object.CipherTagSize

// Codec converts between the object bytes of one chunk and its stored form: blocks of object.CipherBlockSize, each
// encrypted and followed by its tag. The key belongs to the write ID, and the nonce is the chunk's index and size and the
// block's index. A write ID has one content, so a nonce never encrypts two, and a block verifies only in its own position.
type Codec struct {
	// AEAD is nil for a part of format 1, whose stored form is its object bytes.
	AEAD  cipher.AEAD
	Index uint32
	// Size counts object bytes.
	Size int
}

// GetEncryptedSize returns the stored size of the first size bytes of a chunk, if they end a block.
func GetEncryptedSize(size int) int {
	return size + (size+object.CipherBlockSize-1)/object.CipherBlockSize*object.CipherTagSize
}

// MakeAddress returns the address of the stored chunk.
func (c Codec) MakeAddress(writeID []byte, volumeID uint64) volume.ChunkAddress {
	_, storedSize := c.MapRange(0, c.Size)
	return volume.ChunkAddress{VolumeID: volumeID, WriteID: object.WriteID(writeID), Index: c.Index, Size: storedSize}
}

// MapRange returns the stored range from which DecodeRange computes length object bytes at offset.
func (c Codec) MapRange(offset, length int) (storedOffset, storedLength int) {
	if c.AEAD == nil {
		return offset, length
	}
	storedOffset = GetEncryptedSize(AlignToBlock(offset))
	return storedOffset, GetEncryptedSize(min(c.Size, AlignToBlock(offset+length+object.CipherBlockSize-1))) - storedOffset
}

// AlignToBlock returns the start of the block that holds the object byte at offset.
func AlignToBlock(offset int) int { return offset - offset%object.CipherBlockSize }

func (c Codec) appendNonce(destination []byte, blockIndex int) []byte {
	destination = binary.BigEndian.AppendUint32(destination, c.Index)
	destination = binary.BigEndian.AppendUint32(destination, uint32(c.Size))
	return binary.BigEndian.AppendUint32(destination, uint32(blockIndex))
}

// EncodeChunk returns the stored form of content, which the caller releases.
func (c Codec) EncodeChunk(content []byte) *buffer.Buffer {
	stored := buffer.GetBuffer(GetEncryptedSize(len(content)))
	stored.Bytes = c.AppendChunk(stored.Bytes[:0], content)
	return stored
}

// AppendChunk appends the stored form of content.
func (c Codec) AppendChunk(destination, content []byte) []byte {
	nonce, blockIndex := make([]byte, 0, c.AEAD.NonceSize()), 0
	for block := range slices.Chunk(content, object.CipherBlockSize) {
		destination = c.AEAD.Seal(destination, c.appendNonce(nonce, blockIndex), block, nil)
		blockIndex++
	}
	return destination
}

// DecodeRange takes over the pieces of the range that MapRange returned, and returns the object bytes.
func (c Codec) DecodeRange(pieces []buffer.Slice, offset, length int) ([]buffer.Slice, error) {
	_, expectedLength := c.MapRange(offset, length)
	storedLength := 0
	for _, piece := range pieces {
		storedLength += len(piece.Bytes)
	}
	if storedLength != expectedLength {
		ReleaseSlices(pieces)
		return nil, object.NewError(object.ShardDamaged, "expected %d stored bytes for offset %d, received %d",
			expectedLength, offset, storedLength)
	}
	if c.AEAD == nil {
		return pieces, nil
	}
	// Decrypting in place touches half the memory. Each block then moves over the tags before it.
	decoded, isInPlace := pieces[0], len(pieces) == 1 && pieces[0].Owner.IsExclusive()
	if !isInPlace {
		defer ReleaseSlices(pieces)
		decoded = buffer.GetBuffer(storedLength).GetSlice()
	}
	stored, content, nonce := pieceReader{pieces: pieces}, decoded.Bytes[:0], make([]byte, 0, c.AEAD.NonceSize())
	for blockIndex := offset / object.CipherBlockSize; storedLength > 0; blockIndex++ {
		destination := content[len(content):]
		block := stored.takeBytes(min(storedLength, StoredBlockSize), destination)
		if isInPlace {
			destination = block[:0]
		}
		opened, err := c.AEAD.Open(destination, c.appendNonce(nonce, blockIndex), block, nil)
		if err != nil {
			decoded.Release()
			return nil, object.NewError(object.ShardDamaged, "block %d of chunk %d fails authentication", blockIndex, c.Index)
		}
		content, storedLength = append(content, opened...), storedLength-len(block)
	}
	return []buffer.Slice{{Bytes: content[offset%object.CipherBlockSize:][:length], Owner: decoded.Owner}}, nil
}

// pieceReader reads consecutive slices without changing them.
type pieceReader struct {
	current []byte
	pieces  []buffer.Slice
}

// takeBytes returns the next size bytes. If they span pieces, it appends them to the empty slice scratch.
func (r *pieceReader) takeBytes(size int, scratch []byte) []byte {
	for len(r.current) < size {
		scratch, size = append(scratch, r.current...), size-len(r.current)
		r.current, r.pieces = r.pieces[0].Bytes, r.pieces[1:]
	}
	taken := r.current[:size]
	if r.current = r.current[size:]; len(scratch) > 0 {
		return append(scratch, taken...)
	}
	return taken
}

// ReleaseSlices releases each piece.
func ReleaseSlices(pieces []buffer.Slice) {
	for _, piece := range pieces {
		piece.Release()
	}
}
