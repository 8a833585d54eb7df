package chunkcodec

import (
	"bytes"
	"crypto/md5"
	"encoding/hex"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/clusterkey"
	"github.com/rangestore/rangestore/internal/object"
)

func generateBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

func TestCodecDecodesAnyRangeFromAnyPieces(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	const block = object.CipherBlockSize
	for _, size := range []int{1, block - 1, block, block + 1, 200_000, object.ChunkSize} {
		content := generateBytes(size)
		codec := Codec{AEAD: clusterkey.NewEphemeralCipher(), Index: 3, Size: size}
		stored := codec.EncodeChunk(content).Bytes
		require.Len(t, stored, codec.MakeAddress(make([]byte, object.IDSize), 1).Size)
		require.LessOrEqual(t, len(stored), object.MaxStoredChunkSize)
		require.Equal(t, buffer.GetCapacity(size), buffer.GetCapacity(len(stored)))
		for range 50 {
			offset := random.IntN(size)
			length := 1 + random.IntN(min(size-offset, 100_000))
			storedOffset, storedLength := codec.MapRange(offset, length)
			require.Less(t, storedLength, length+2*StoredBlockSize+100)
			var pieces []buffer.Slice
			for piece := range slices.Chunk(stored[storedOffset:][:storedLength], 1+random.IntN(storedLength)) {
				pieces = append(pieces, buffer.Slice{Bytes: piece})
			}
			decoded, err := codec.DecodeRange(pieces, offset, length)
			require.NoError(t, err)
			require.True(t, bytes.Equal(content[offset:][:length], decoded[0].Bytes), "size %d, offset %d, length %d", size, offset, length)
		}
	}
}

// The expected digest comes from an independent implementation of the package comment.
func TestStoredFormIsStable(t *testing.T) {
	secret, err := clusterkey.ParseSecret([]byte("the secret of the test cluster"))
	require.NoError(t, err)
	wrapped, err := hex.DecodeString("000000000000000000000000060c5cdeebc97734410f4e503e22e5aa" +
		"a60cdf7c5086c2ad9f38fa5dd77bb7455f02d2962ee506f98195a0c508361d6e")
	require.NoError(t, err)
	key, err := secret.UnwrapKey(wrapped)
	require.NoError(t, err)
	aead := key.GetActiveKey().NewPartCipher(object.WriteID([]byte("0123456789abcdef")))
	codec := Codec{AEAD: aead, Index: 2, Size: 40_000}
	digest := md5.Sum(codec.EncodeChunk(make([]byte, codec.Size)).Bytes)
	require.Equal(t, "bc0d8552e493199e134af49f3520b163", hex.EncodeToString(digest[:]))
}

func TestCodecDecodesInPlaceOnlyWithoutOtherHolders(t *testing.T) {
	const offset, length = object.CipherBlockSize + 7, 150_000
	content := generateBytes(200_000)
	codec := Codec{AEAD: clusterkey.NewEphemeralCipher(), Size: 200_000}
	stored := codec.EncodeChunk(content)
	storedOffset, storedLength := codec.MapRange(offset, length)
	piece := buffer.Slice{Bytes: stored.Bytes[storedOffset:][:storedLength], Owner: stored}
	stored.Retain()
	for _, expectsInPlace := range []bool{false, true} {
		decoded, err := codec.DecodeRange([]buffer.Slice{piece}, offset, length)
		require.NoError(t, err)
		require.Equal(t, expectsInPlace, decoded[0].Owner == stored)
		require.True(t, bytes.Equal(content[offset:][:length], decoded[0].Bytes))
	}
}
