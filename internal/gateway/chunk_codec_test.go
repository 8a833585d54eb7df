package gateway

import (
	"bytes"
	"crypto/md5"
	"encoding/hex"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/clusterkey"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/objectstate/objectstatetest"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/volume"
)

func TestCodecDecodesAnyRangeFromAnyPieces(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	const block = object.CipherBlockSize
	for _, size := range []int{1, block - 1, block, block + 1, 200_000, object.ChunkSize} {
		content := generateBytes(size)
		codec := chunkCodec{aead: testKey.GetActiveKey().NewPartCipher(object.WriteID{1}), index: 3, size: size}
		stored := codec.encodeChunk(content).Bytes
		require.Len(t, stored, codec.makeAddress(make([]byte, object.IDSize), 1).Size)
		require.LessOrEqual(t, len(stored), object.MaxStoredChunkSize)
		require.Equal(t, buffer.GetCapacity(size), buffer.GetCapacity(len(stored)))
		for range 50 {
			offset := random.IntN(size)
			length := 1 + random.IntN(min(size-offset, 100_000))
			storedOffset, storedLength := codec.mapRange(offset, length)
			require.Less(t, storedLength, length+2*storedBlockSize+100)
			var pieces []buffer.Slice
			for piece := range slices.Chunk(stored[storedOffset:][:storedLength], 1+random.IntN(storedLength)) {
				pieces = append(pieces, buffer.Slice{Bytes: piece})
			}
			decoded, err := codec.decodeRange(pieces, offset, length)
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
	codec := chunkCodec{aead: aead, index: 2, size: 40_000}
	digest := md5.Sum(codec.encodeChunk(make([]byte, codec.size)).Bytes)
	require.Equal(t, "bc0d8552e493199e134af49f3520b163", hex.EncodeToString(digest[:]))
}

// Equal blocks have equal ciphertexts only if a key and a nonce repeat.
func TestEqualContentIsNeverStoredAlike(t *testing.T) {
	cluster, g := newFakeCluster(t)
	content := make([]byte, 2*object.ChunkSize)
	putBytes(t, g, testName.Key, content)
	putBytes(t, g, testName.Key, content)
	prefixes := map[string]bool{string(content[:16]): true}
	for _, chunk := range cluster.chunks {
		for block := range slices.Chunk(chunk.data, storedBlockSize) {
			require.False(t, prefixes[string(block[:16])], "%s repeats", hex.EncodeToString(block[:16]))
			prefixes[string(block[:16])] = true
		}
	}
	require.Len(t, prefixes, 1+4*object.ChunkSize/object.CipherBlockSize)
}

func TestChangedCiphertextIsNeverServed(t *testing.T) {
	t.Run("SSE-S3", func(t *testing.T) { checkChangedCiphertext(t, nil) })
	t.Run("SSE-C", func(t *testing.T) { checkChangedCiphertext(t, testCustomerKey) })
}

func checkChangedCiphertext(t *testing.T, key *CustomerKey) {
	request := &GetObjectRequest{VersionName: VersionName{ObjectName: testName}, CustomerKey: key}
	for name, change := range map[string]func(second, first, ofOtherWrite []byte){
		"bit of a block":     func(second, _, _ []byte) { second[storedBlockSize+5] ^= 1 },
		"bit of a tag":       func(second, _, _ []byte) { second[len(second)-1] ^= 1 },
		"other position":     func(second, _, _ []byte) { copy(second, second[storedBlockSize:][:storedBlockSize]) },
		"other chunk":        func(second, first, _ []byte) { copy(second, first) },
		"other write":        func(second, _, ofOtherWrite []byte) { copy(second, ofOtherWrite) },
		"plaintext of zeros": func(second, _, _ []byte) { clear(second) },
	} {
		cluster, g := newFakeCluster(t)
		content := generateBytes(2 * object.ChunkSize)
		getChunk := func(result VersionResult, index uint32) []byte {
			addresses := slices.Collect(maps.Keys(cluster.chunks))
			return cluster.chunks[addresses[slices.IndexFunc(addresses, func(address volume.ChunkAddress) bool {
				return address.Index == index && bytes.Equal(address.WriteID[:], result.Version.ContentId)
			})]].data
		}
		getVersion := func() VersionResult {
			_, err := g.PutObject(t.Context(), &PutObjectRequest{Caller: Caller{CustomerKey: key}, ObjectName: testName, Body: makeBody(content)})
			require.NoError(t, err)
			head, err := g.HeadObject(t.Context(), request)
			require.NoError(t, err)
			return head.VersionResult
		}
		other, current := getVersion(), getVersion()
		change(getChunk(current, 1), getChunk(current, 0), getChunk(other, 1))
		result, err := g.GetObject(t.Context(), request)
		require.NoError(t, err)
		received, err := io.ReadAll(result.Body)
		result.Body.Close()
		require.ErrorContains(t, err, "fails authentication", name)
		require.True(t, bytes.HasPrefix(content, received), name)
	}
}

func TestPartWithoutEncryptionStaysReadable(t *testing.T) {
	cluster, g := newFakeCluster(t)
	content, now := generateBytes(object.ChunkSize+100), cluster.GetTime()
	part := objectstatetest.NewPart(1, int64(len(content)), now.UptimeUs, 7)
	for index, data := range slices.Collect(slices.Chunk(content, object.ChunkSize)) {
		address := volume.ChunkAddress{VolumeID: 7, WriteID: object.WriteID(part.WriteId), Index: uint32(index), Size: len(data)}
		cluster.chunks[address] = fakeChunk{data: data}
	}
	_, err := cluster.Propose(t.Context(), cluster.makeKey(testName.Key), objectstatetest.NewPut(now, part, nil))
	require.NoError(t, err)
	requireContent(t, g, nil, content)
	first, last := int64(object.ChunkSize-3), int64(object.ChunkSize+9)
	requireContent(t, g, &pb.ByteRange{First: &first, Last: &last}, content[first:last+1])
	require.Zero(t, cluster.unverifiedReadCount, "plaintext left TLS")
}

func TestBytesThatTheNetworkAltersAreReadAgainInsideTLS(t *testing.T) {
	cluster, g := newFakeCluster(t)
	content := generateBytes(3 * maxFetchSize)
	putBytes(t, g, testName.Key, content)
	cluster.altersBytes = true
	requireContent(t, g, nil, content)
	require.Equal(t, 3, cluster.unverifiedReadCount)
}

func TestCodecDecodesInPlaceOnlyWithoutOtherHolders(t *testing.T) {
	const offset, length = object.CipherBlockSize + 7, 150_000
	content := generateBytes(200_000)
	codec := chunkCodec{aead: testKey.GetActiveKey().NewPartCipher(object.WriteID{1}), size: 200_000}
	stored := codec.encodeChunk(content)
	storedOffset, storedLength := codec.mapRange(offset, length)
	piece := buffer.Slice{Bytes: stored.Bytes[storedOffset:][:storedLength], Owner: stored}
	stored.Retain()
	for _, expectsInPlace := range []bool{false, true} {
		decoded, err := codec.decodeRange([]buffer.Slice{piece}, offset, length)
		require.NoError(t, err)
		require.Equal(t, expectsInPlace, decoded[0].Owner == stored)
		require.True(t, bytes.Equal(content[offset:][:length], decoded[0].Bytes))
	}
}
