package crc32c

import (
	"hash/crc32"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestChecksumEqualsTheStandardLibrarys(t *testing.T) {
	content := make([]byte, 70_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	for size := 0; size < len(content)-64; size += 1 + size/2000*61 {
		data := content[size%64:][:size]
		require.Equal(t, crc32.Checksum(data, table), ComputeChecksum(data), "size %d", size)
	}
}

func BenchmarkChecksum(b *testing.B) {
	const blockSize = 32 << 10
	standard := func(data []byte) uint32 { return crc32.Checksum(data, table) }
	for location, size := range map[string]int{"cached": blockSize, "uncached": 512 << 20} {
		content := make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{}).Read(content)
		for name, compute := range map[string]func([]byte) uint32{"standard": standard, "folded": ComputeChecksum} {
			b.Run(location+"-"+name, func(b *testing.B) {
				b.SetBytes(blockSize)
				for offset := 0; b.Loop(); offset = (offset + blockSize) % size {
					compute(content[offset:][:blockSize])
				}
			})
		}
	}
}
