package object

import "encoding/binary"

// HashChunk returns a chunk's contribution to the digest of a set of chunks, which is the XOR of their hashes. It is nonlinear,
// so that the hashes of related IDs do not cancel. Member files store such digests.
func HashChunk(writeID WriteID, index uint32) uint64 {
	hash := MixBits(binary.BigEndian.Uint64(writeID[:]) + 1)
	hash = MixBits(hash ^ binary.BigEndian.Uint64(writeID[8:]))
	return MixBits(hash ^ uint64(index))
}

// MixBits is a bijection with the constants of the SplitMix64 finalizer.
func MixBits(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}
