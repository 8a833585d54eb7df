// Package crc32c computes CRC-32C, with AVX-512 where the CPU has it.
//
// The standard library reads three interleaved streams, which is slow for bytes that are not in the
// CPU cache. This package reads one; see journal/decisions/large-objects.md.
package crc32c

import "hash/crc32"

var table = crc32.MakeTable(crc32.Castagnoli)

// ComputeChecksum returns the CRC-32C of data.
func ComputeChecksum(data []byte) uint32 {
	checksum, foldedSize := computePrefixChecksum(data)
	return crc32.Update(checksum, table, data[foldedSize:])
}
