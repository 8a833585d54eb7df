package checksum

import (
	"encoding/binary"
	"hash/crc32"
	"math/bits"

	"github.com/minio/crc64nvme"

	"github.com/rangestore/rangestore/internal/pb"
)

// crcRing is arithmetic modulo one CRC polynomial over GF(2). Values are bit-reflected like the
// CRC itself: the highest bit of the width is the coefficient of x^0.
type crcRing struct {
	polynomial uint64
	width      int
	// shifts[i][d] is x^(8 * d * 256^i), which moves a CRC past d * 256^i bytes.
	shifts [8][256]uint64
}

var crcRings = map[pb.ChecksumAlgorithm]*crcRing{
	CRC32:     newCRCRing(crc32.IEEE, 32),
	CRC32C:    newCRCRing(crc32.Castagnoli, 32),
	CRC64NVME: newCRCRing(crc64nvme.NVME, 64),
}

func newCRCRing(polynomial uint64, width int) *crcRing {
	ring := &crcRing{polynomial: polynomial, width: width}
	one := uint64(1) << (width - 1)
	step := one >> 8
	for position := range ring.shifts {
		power := one
		for digit := range ring.shifts[position] {
			ring.shifts[position][digit] = power
			power = ring.multiplyPolynomials(power, step)
		}
		step = power
	}
	return ring
}

func (r *crcRing) multiplyPolynomials(left, right uint64) uint64 {
	var product uint64
	for coefficients := bits.Reverse64(left) >> (64 - r.width); coefficients != 0; coefficients >>= 1 {
		product ^= right & -(coefficients & 1)
		right = right>>1 ^ r.polynomial&-(right&1)
	}
	return product
}

// CombineCRC returns the CRC of two concatenated byte strings, given the CRC of each and the length
// of the second. An empty left stands for the CRC of no bytes. It returns nil unless IsCRC(algorithm).
func CombineCRC(algorithm pb.ChecksumAlgorithm, left, right []byte, rightSize int64) []byte {
	ring := crcRings[algorithm]
	if ring == nil {
		return nil
	}
	return ring.appendCombined(nil, left, right, rightSize)
}

// appendCombined appends the result of CombineCRC. It reads left first, so destination may overlap it.
func (r *crcRing) appendCombined(destination, left, right []byte, rightSize int64) []byte {
	combined := decodeCRC(left)
	for position, remainder := 0, uint64(rightSize); remainder != 0; position, remainder = position+1, remainder>>8 {
		combined = r.multiplyPolynomials(r.shifts[position][byte(remainder)], combined)
	}
	var digest [8]byte
	binary.BigEndian.PutUint64(digest[:], combined^decodeCRC(right))
	return append(destination, digest[8-r.width/8:]...)
}

func decodeCRC(digest []byte) uint64 {
	var value uint64
	for _, digit := range digest {
		value = value<<8 | uint64(digit)
	}
	return value
}
