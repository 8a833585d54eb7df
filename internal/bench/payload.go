package bench

import (
	"bytes"
	"crypto/rand"
)

const (
	payloadOffsetBits = 24
	// partStride is odd and near 2^64 divided by the golden ratio, which scatters consecutive parts.
	partStride = 0x9e3779b97f4a7c15
)

// payloadSource serves each part as a window into one random array. Thousands of agents therefore
// need no buffers, and a restore can recompute any byte. The windows are incompressible but overlap.
type payloadSource struct {
	randomBytes []byte
	partSize    int64
}

func newPayloadSource(partSize int64) payloadSource {
	randomBytes := make([]byte, partSize+1<<payloadOffsetBits)
	rand.Read(randomBytes)
	return payloadSource{randomBytes: randomBytes, partSize: partSize}
}

func (p payloadSource) getPart(contentSeed uint64, partIndex int64) []byte {
	offset := (contentSeed + uint64(partIndex)*partStride) >> (64 - payloadOffsetBits)
	return p.randomBytes[offset:][:p.partSize]
}

// matchesRange reports whether data equals the bytes of an image from offset.
func (p payloadSource) matchesRange(contentSeed uint64, offset int64, data []byte) bool {
	for len(data) > 0 {
		expected := p.getPart(contentSeed, offset/p.partSize)[offset%p.partSize:]
		length := min(len(expected), len(data))
		if !bytes.Equal(expected[:length], data[:length]) {
			return false
		}
		offset, data = offset+int64(length), data[length:]
	}
	return true
}
