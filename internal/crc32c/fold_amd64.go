//go:build !purego

package crc32c

import (
	"hash/crc32"

	"golang.org/x/sys/cpu"
)

// foldSize is the width of the four accumulator registers.
const foldSize = 256

var (
	canFold = cpu.X86.HasAVX512F && cpu.X86.HasAVX512VPCLMULQDQ && cpu.X86.HasSSE42
	// multipliers advance the two halves of a 128-bit lane by foldSize bytes.
	multipliers = [2]uint64{computeMultiplier(8*foldSize + 32), computeMultiplier(8*foldSize - 32)}
)

// computeMultiplier returns x^exponent modulo the polynomial, bit-reflected in 33 bits.
func computeMultiplier(exponent int) uint64 {
	remainder := uint32(1) << 31
	for range exponent {
		remainder = remainder>>1 ^ (remainder&1)*crc32.Castagnoli
	}
	return uint64(remainder) << 1
}

// foldBlocks returns the CRC-32C of data, whose length is a positive multiple of foldSize.
//
//go:noescape
func foldBlocks(data []byte, multipliers *[2]uint64) uint32

// computePrefixChecksum returns the CRC-32C of the first size bytes of data.
func computePrefixChecksum(data []byte) (checksum uint32, size int) {
	if !canFold || len(data) < 4*foldSize {
		return 0, 0
	}
	size = len(data) &^ (foldSize - 1)
	return foldBlocks(data[:size], &multipliers), size
}
