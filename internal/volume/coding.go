package volume

import (
	"slices"
	"sync"

	"github.com/klauspost/reedsolomon"

	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/pb"
)

// GetShardSize returns the size of every shard of a chunk. Data shard i holds the chunk's bytes
// from i times that size, padded with zeros.
func GetShardSize(code *pb.RedundancyCode, chunkSize int) int {
	return (chunkSize + int(code.GetDataCount()) - 1) / int(code.GetDataCount())
}

// Coder converts between chunks and shards. Its zero value is ready, and safe for concurrent use.
type Coder struct {
	encoders sync.Map // code to reedsolomon.Encoder
}

func (c *Coder) getEncoder(code *pb.RedundancyCode) (reedsolomon.Encoder, error) {
	key := [2]uint32{code.DataCount, code.ParityCount}
	if encoder, ok := c.encoders.Load(key); ok {
		return encoder.(reedsolomon.Encoder), nil
	}
	// Concurrent requests already use every core.
	encoder, err := reedsolomon.New(int(code.DataCount), int(code.ParityCount), reedsolomon.WithMaxGoroutines(1))
	if err == nil {
		c.encoders.Store(key, encoder)
	}
	return encoder, err
}

// EncodeChunk returns the shards of data, which the caller releases. Data shards that need no
// padding refer to data.
func (c *Coder) EncodeChunk(code *pb.RedundancyCode, data *buffer.Buffer) ([]buffer.Slice, error) {
	encoder, err := c.getEncoder(code)
	if err != nil {
		return nil, err
	}
	shardSize := GetShardSize(code, len(data.Bytes))
	shards := make([]buffer.Slice, code.DataCount+code.ParityCount)
	contents := make([][]byte, len(shards))
	for slot := range shards {
		remaining := data.Bytes[min(slot*shardSize, len(data.Bytes)):]
		if len(remaining) >= shardSize {
			data.Retain()
			shards[slot] = buffer.Slice{Bytes: remaining[:shardSize], Owner: data}
		} else {
			shards[slot] = buffer.GetBuffer(shardSize).GetSlice()
			if slot < int(code.DataCount) {
				clear(shards[slot].Bytes[copy(shards[slot].Bytes, remaining):])
			}
		}
		contents[slot] = shards[slot].Bytes
	}
	return shards, encoder.Encode(contents)
}

// DecodeChunk returns a copy of the chunk from whole shards by slot, of which code.DataCount are not nil. It fills in the data shards.
func (c *Coder) DecodeChunk(code *pb.RedundancyCode, shards [][]byte, chunkSize int) ([]byte, error) {
	encoder, err := c.getEncoder(code)
	if err == nil {
		err = encoder.ReconstructData(shards)
	}
	if err != nil {
		return nil, err
	}
	return slices.Concat(shards[:code.DataCount]...)[:chunkSize], nil
}

// decodeShard computes one byte range of the shard in slot, from the same range of the shards in
// sources. At least code.DataCount of those are present, and the others have a nil Bytes.
func (c *Coder) decodeShard(code *pb.RedundancyCode, sources []buffer.Slice, slot int) (buffer.Slice, error) {
	contents, size := make([][]byte, len(sources)), 0
	for index, source := range sources {
		if source.Bytes != nil && (code.DataCount == 1 || index == slot) {
			source.Owner.Retain()
			return source, nil
		}
		contents[index], size = source.Bytes, max(size, len(source.Bytes))
	}
	encoder, err := c.getEncoder(code)
	if err != nil {
		return buffer.Slice{}, err
	}
	// The library writes into a missing shard's spare capacity.
	decoded := buffer.GetBuffer(size)
	contents[slot] = decoded.Bytes[:0]
	required := make([]bool, len(sources))
	required[slot] = true
	if err := encoder.ReconstructSome(contents, required); err != nil {
		return buffer.Slice{}, err
	}
	return buffer.Slice{Bytes: contents[slot], Owner: decoded}, nil
}

func releaseSlices(slices []buffer.Slice) {
	for _, slice := range slices {
		slice.Release()
	}
}
