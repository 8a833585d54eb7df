package volume_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/volume"
)

func TestOnlyChunkBytesOfWritesAndUnverifiedReadsLeaveTLS(t *testing.T) {
	cluster := startCluster(t, 3)
	var traffic []byte
	cluster.network.ObserveWrite = func(content []byte) { cluster.updateUnderMutex(func() { traffic = append(traffic, content...) }) }
	// requireVisibility checks and discards the traffic so far.
	requireVisibility := func(chunk testChunk, expectsContent bool) {
		t.Helper()
		var observed []byte
		cluster.updateUnderMutex(func() { observed, traffic = traffic, nil })
		require.Equal(t, expectsContent, bytes.Contains(observed, chunk.content[:32]))
		require.False(t, bytes.Contains(observed, chunk.getReference().Owner.RangeKey), "the key is visible")
		require.False(t, bytes.Contains(observed, chunk.address.WriteID[:]), "the write ID is visible")
	}
	cluster.openVolume(1, 0, 1, 2)
	client := cluster.newClient(0)
	// The first request of a connection precedes its handshake, and therefore stays inside TLS.
	writeChunk(t, client, 1)
	writeChunk(t, client, 1<<20)

	batch, err := tryWriteBatch(t.Context(), client, 5000, 6000, 7000)
	require.NoError(t, err)
	requireVisibility(batch[1], true)
	large := writeChunk(t, client, 1<<20)
	requireVisibility(large, true)
	require.NoError(t, readRange(t, client, large, 0, large.address.Size))
	requireVisibility(large, false)
	_, err = client.ReadChunk(volume.WithUnverifiedReads(t.Context()), large.address, 0, large.address.Size)
	require.NoError(t, err)
	requireVisibility(large, true)
}
