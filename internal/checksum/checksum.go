// Package checksum computes the additional checksums of S3. Every value is a big-endian digest.
package checksum

import (
	"crypto/sha1"
	"crypto/sha256"
	"hash"
	"hash/crc32"
	"strings"

	"github.com/minio/crc64nvme"

	"github.com/rangestore/rangestore/internal/pb"
)

// Short names of the algorithms.
const (
	None      = pb.ChecksumAlgorithm_CHECKSUM_ALGORITHM_NONE
	CRC32     = pb.ChecksumAlgorithm_CHECKSUM_ALGORITHM_CRC32
	CRC32C    = pb.ChecksumAlgorithm_CHECKSUM_ALGORITHM_CRC32C
	CRC64NVME = pb.ChecksumAlgorithm_CHECKSUM_ALGORITHM_CRC64NVME
	SHA1      = pb.ChecksumAlgorithm_CHECKSUM_ALGORITHM_SHA1
	SHA256    = pb.ChecksumAlgorithm_CHECKSUM_ALGORITHM_SHA256
)

// New returns a hash for the algorithm, or nil for None and for an unknown one.
func New(algorithm pb.ChecksumAlgorithm) hash.Hash {
	switch algorithm {
	case CRC32:
		return crc32.NewIEEE()
	case CRC32C:
		return crc32.New(crc32.MakeTable(crc32.Castagnoli))
	case CRC64NVME:
		return crc64nvme.New()
	case SHA1:
		return sha1.New()
	case SHA256:
		return sha256.New()
	default:
		return nil
	}
}

// GetSize returns the length of the algorithm's digest in bytes, or 0 for None and for an unknown one.
func GetSize(algorithm pb.ChecksumAlgorithm) int {
	switch algorithm {
	case CRC32, CRC32C:
		return crc32.Size
	case CRC64NVME:
		return crc64nvme.Size
	case SHA1:
		return sha1.Size
	case SHA256:
		return sha256.Size
	default:
		return 0
	}
}

// IsCRC reports whether CombineCRC accepts the algorithm.
func IsCRC(algorithm pb.ChecksumAlgorithm) bool {
	return algorithm == CRC32 || algorithm == CRC32C || algorithm == CRC64NVME
}

// IsKnown reports whether algorithm is None or one that New accepts.
func IsKnown(algorithm pb.ChecksumAlgorithm) bool {
	return algorithm == None || GetSize(algorithm) != 0
}

// GetAlgorithmName returns the name that S3 uses, such as CRC32C.
func GetAlgorithmName(algorithm pb.ChecksumAlgorithm) string {
	return strings.TrimPrefix(algorithm.String(), "CHECKSUM_ALGORITHM_")
}
