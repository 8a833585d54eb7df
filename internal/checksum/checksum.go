// Package checksum computes the additional checksums of S3. Every value is a big-endian digest.
package checksum

import (
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/sha512"
	"hash"
	"hash/crc32"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/minio/crc64nvme"
	"github.com/zeebo/xxh3"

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
	SHA512    = pb.ChecksumAlgorithm_CHECKSUM_ALGORITHM_SHA512
	MD5       = pb.ChecksumAlgorithm_CHECKSUM_ALGORITHM_MD5
	XXHash64  = pb.ChecksumAlgorithm_CHECKSUM_ALGORITHM_XXHASH64
	XXHash3   = pb.ChecksumAlgorithm_CHECKSUM_ALGORITHM_XXHASH3
	XXHash128 = pb.ChecksumAlgorithm_CHECKSUM_ALGORITHM_XXHASH128
)

var implementations = [...]struct {
	digestSize int
	newHash    func() hash.Hash
}{
	CRC32:     {crc32.Size, func() hash.Hash { return crc32.NewIEEE() }},
	CRC32C:    {crc32.Size, func() hash.Hash { return crc32.New(crc32.MakeTable(crc32.Castagnoli)) }},
	CRC64NVME: {crc64nvme.Size, func() hash.Hash { return crc64nvme.New() }},
	SHA1:      {sha1.Size, sha1.New},
	SHA256:    {sha256.Size, sha256.New},
	SHA512:    {sha512.Size, sha512.New},
	MD5:       {md5.Size, md5.New},
	XXHash64:  {8, func() hash.Hash { return xxhash.New() }},
	XXHash3:   {8, func() hash.Hash { return xxh3.New() }},
	XXHash128: {16, func() hash.Hash { return xxh3.New128() }},
}

// New returns a hash for the algorithm, or nil for None and for an unknown one.
func New(algorithm pb.ChecksumAlgorithm) hash.Hash {
	if GetSize(algorithm) == 0 {
		return nil
	}
	return implementations[algorithm].newHash()
}

// GetSize returns the length of the algorithm's digest in bytes, or 0 for None and for an unknown one.
func GetSize(algorithm pb.ChecksumAlgorithm) int {
	if uint(algorithm) >= uint(len(implementations)) {
		return 0
	}
	return implementations[algorithm].digestSize
}

// NeedsVersion5 reports whether a record can hold the algorithm only from cluster version 5.
func NeedsVersion5(algorithm pb.ChecksumAlgorithm) bool { return algorithm > SHA256 }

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
