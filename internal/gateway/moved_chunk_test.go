package gateway

import (
	"bytes"
	"io"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/gateway/chunkcodec"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// moveLargeChunks re-encodes them, and deletes their copies at once.
func (c *fakeCluster) moveLargeChunks() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for address, chunk := range maps.Clone(c.chunks) {
		if object.IsSmallChunk(address.Size) {
			continue
		}
		move := &pb.MoveChunk{
			Chunk:          &pb.ChunkReference{Owner: chunk.owner, WriteId: address.WriteID[:], ChunkIndex: address.Index},
			SourceVolumeId: address.VolumeID, TargetVolumeId: address.VolumeID + 1000, ReencodingUptimeUs: c.uptime.Load(),
		}
		command := &pb.Command{Time: c.GetTime(), RequiredVersion: clusterversion.Version3, Operation: &pb.Command_MoveChunk{MoveChunk: move}}
		require.Nil(c.t, c.store.ApplyCommand(chunk.owner.RangeKey, command).Error)
		delete(c.chunks, address)
		address.VolumeID = move.TargetVolumeId
		c.chunks[address] = chunk
	}
}

func TestDownloadOutlastsTheCopiesOfReencodedChunks(t *testing.T) {
	parts := [][]byte{generateBytes(200 << 10), generateBytes(10), generateBytes(maxReadAheadSize + object.ChunkSize)}
	expected := slices.Concat(parts...)
	for name, write := range map[string]func(*Gateway){
		"put":       func(g *Gateway) { putBytes(t, g, testName.Key, expected) },
		"multipart": func(g *Gateway) { putParts(t, g, parts) },
	} {
		c, g := newFakeCluster(t)
		write(g)
		result, err := g.GetObject(t.Context(), &GetObjectRequest{VersionName: VersionName{ObjectName: testName}})
		require.NoError(t, err)
		var actual bytes.Buffer
		_, err = io.CopyN(&actual, result.Body, 1000)
		require.NoError(t, err)
		c.moveLargeChunks()
		_, err = actual.ReadFrom(result.Body)
		result.Body.Close()
		require.NoError(t, err, name)
		require.True(t, bytes.Equal(expected, actual.Bytes()), name)
	}
}

func TestReencodingNeedsNoCustomerKey(t *testing.T) {
	c, g := newFakeCluster(t)
	content, name := generateBytes(200<<10), VersionName{ObjectName: testName}
	_, err := g.PutObject(t.Context(), &PutObjectRequest{Caller: Caller{CustomerKey: testCustomerKey}, ObjectName: testName,
		Body: makeBody(content)})
	require.NoError(t, err)
	head, err := g.HeadObject(t.Context(), &GetObjectRequest{VersionName: name, IgnoresEncryption: true})
	require.NoError(t, err)
	page, err := g.ListVersionParts(t.Context(), &head, 0, 1)
	require.NoError(t, err)
	c.moveLargeChunks()

	reader := g.OpenPart(t.Context(), testName, &head, page.Parts[0])
	defer reader.Close()
	ciphertext, err := io.ReadAll(reader)
	require.NoError(t, err)
	require.Len(t, ciphertext, chunkcodec.GetEncryptedSize(len(content)))
	require.Zero(t, c.unverifiedReadCount, "nothing authenticates ciphertext that is read without its key")
	result, err := g.GetObject(t.Context(), &GetObjectRequest{VersionName: name, CustomerKey: testCustomerKey})
	require.NoError(t, err)
	defer result.Body.Close()
	actual, err := io.ReadAll(result.Body)
	require.NoError(t, err)
	require.True(t, bytes.Equal(content, actual))
}
