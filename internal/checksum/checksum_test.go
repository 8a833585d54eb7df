package checksum

import (
	"encoding/hex"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
)

func computeDigest(algorithm pb.ChecksumAlgorithm, data []byte) []byte {
	hasher := New(algorithm)
	hasher.Write(data)
	return hasher.Sum(nil)
}

func TestDigestsMatchPublishedCheckValues(t *testing.T) {
	for algorithm, expected := range map[pb.ChecksumAlgorithm]string{
		CRC32:     "cbf43926",
		CRC32C:    "e3069283",
		CRC64NVME: "ae8b14860a799888",
		SHA1:      "f7c3bc1d808e04732adf679965ccc34ca7ae3441",
		SHA512:    "d9e6762dd1c8eaf6d61b3c6192fc408d4d6d5f1176d0c29169bc24e71c3f274ad27fcd5811b313d681f7e55ec02d73d499c95455b6b5bb503acf574fba8ffe85",
		MD5:       "25f9e794323b453885f5181f1b624d0b",
		XXHash64:  "8cb841db40e6ae83",
		XXHash3:   "72dcb18b67a17dff",
		XXHash128: "33119477ede5dcd5e9716427681d5860",
		SHA256:    "15e2b0d3c33891ebb0f1ef609ec419420c20e320ce94c65fbc8c3312448eb225",
	} {
		require.Equal(t, expected, hex.EncodeToString(computeDigest(algorithm, []byte("123456789"))), algorithm)
		require.Equal(t, len(expected)/2, GetSize(algorithm))
	}
	require.Nil(t, New(None))
	require.Nil(t, CombineCRC(SHA1, nil, nil, 1))
}

func TestCombineCRCEqualsCRCOfConcatenation(t *testing.T) {
	data := make([]byte, 40<<20)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(data)
	for _, algorithm := range []pb.ChecksumAlgorithm{CRC32, CRC32C, CRC64NVME} {
		var combined []byte
		offset := 0
		for _, size := range []int{0, 1, 255, 256, 0, 4096, 65537, 8 << 20, 17<<20 + 12345} {
			combined = CombineCRC(algorithm, combined, computeDigest(algorithm, data[offset:offset+size]), int64(size))
			offset += size
			require.Equal(t, computeDigest(algorithm, data[:offset]), combined, "%v after %d bytes", algorithm, offset)
		}
	}
}

func BenchmarkCombineCRC(b *testing.B) {
	digest := computeDigest(CRC64NVME, []byte("part"))
	for b.Loop() {
		CombineCRC(CRC64NVME, digest, digest, 8<<20)
	}
}
