package archive

import (
	"fmt"
	"hash/maphash"

	"github.com/klauspost/compress/zstd"

	"github.com/rangestore/rangestore/internal/packed"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	// maxDecodedSize bounds a piece, and the steps of a segment.
	maxDecodedSize = 64 << 20
	// encoderCount lets a tail, a log and a base be compressed at once.
	encoderCount      = 3
	encoderWindowSize = 256 << 10
)

// Codec compresses and decompresses pieces and steps. It is safe for concurrent use, and needs no closing.
type Codec struct {
	encoder *zstd.Encoder
	decoder *zstd.Decoder
	seed    maphash.Seed
}

// NewCodec returns a Codec that decodes on up to GOMAXPROCS goroutines at once.
func NewCodec() *Codec {
	// Both constructors fail only for invalid options. Blobs are authenticated, so frames need no checksum.
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
		zstd.WithEncoderConcurrency(encoderCount), zstd.WithWindowSize(encoderWindowSize))
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(maxDecodedSize))
	return &Codec{encoder, decoder, maphash.MakeSeed()}
}

// CompressFields returns a piece, or the steps of a segment, from fields that each have a varint length.
func (c *Codec) CompressFields(fields []byte) []byte { return c.encoder.EncodeAll(fields, nil) }

// frame is the compressed form of inputSize bytes.
type frame struct {
	inputSize  int
	inputHash  uint64
	compressed []byte
}

func (c *Codec) makeFrame(input, compressed []byte) frame {
	return frame{len(input), maphash.Bytes(c.seed, input), compressed}
}

// compressWithFrames is CompressFields, but copies those of frames whose inputs, in order, are a prefix of fields.
func (c *Codec) compressWithFrames(fields []byte, frames []frame) []byte {
	compressed := make([]byte, 0, len(fields)*3/4) // Digests and IDs keep most steps above half of their size.
	for _, f := range frames {
		if f.inputSize > len(fields) || f.inputHash != maphash.Bytes(c.seed, fields[:f.inputSize]) {
			break
		}
		if compressed, fields = append(compressed, f.compressed...), fields[f.inputSize:]; len(fields) == 0 {
			return compressed
		}
	}
	return c.encoder.EncodeAll(fields, compressed)
}

// DecodePiece appends the records of a piece to destination, in the encoding of pb.SnapshotRequest.Records.
func (c *Codec) DecodePiece(destination, piece []byte) ([]byte, error) {
	return c.decoder.DecodeAll(piece, destination)
}

// DecodeSteps returns the steps of segment. The step at index i leads from the progress StartProgress + i to the next.
func (c *Codec) DecodeSteps(segment *pb.ArchiveSegment) (steps [][]byte, err error) {
	var input packed.Decoder
	if input.Data, err = c.decoder.DecodeAll(segment.Steps, nil); err != nil {
		return nil, fmt.Errorf("decompress segment %v: %w", MakeLogName(segment), err)
	}
	for len(input.Data) > 0 {
		steps = append(steps, input.ReadField())
	}
	if input.IsMalformed || segment.StartProgress+uint64(len(steps)) != segment.End.GetProgress() {
		return nil, fmt.Errorf("segment %v is malformed after %d steps", MakeLogName(segment), len(steps))
	}
	return steps, nil
}
