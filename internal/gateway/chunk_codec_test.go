package gateway

import (
	"bytes"
	"encoding/hex"
	"io"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/gateway/chunkcodec"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/objectstate/objectstatetest"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/volume"
)

// Equal blocks have equal ciphertexts only if a key and a nonce repeat.
func TestEqualContentIsNeverStoredAlike(t *testing.T) {
	cluster, g := newFakeCluster(t)
	content := make([]byte, 2*object.ChunkSize)
	putBytes(t, g, testName.Key, content)
	putBytes(t, g, testName.Key, content)
	prefixes := map[string]bool{string(content[:16]): true}
	for _, chunk := range cluster.chunks {
		for block := range slices.Chunk(chunk.data, chunkcodec.StoredBlockSize) {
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
		"bit of a block": func(second, _, _ []byte) { second[chunkcodec.StoredBlockSize+5] ^= 1 },
		"bit of a tag":   func(second, _, _ []byte) { second[len(second)-1] ^= 1 },
		"other position": func(second, _, _ []byte) {
			copy(second, second[chunkcodec.StoredBlockSize:][:chunkcodec.StoredBlockSize])
		},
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
