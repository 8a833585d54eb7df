package repair_test

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterkey"
	"github.com/rangestore/rangestore/internal/object"
)

func (c *cluster) generateKey() *clusterkey.Key {
	secret, err := clusterkey.ParseSecret([]byte("0123456789abcdef"))
	require.NoError(c.t, err)
	key, err := secret.UnwrapKey(secret.CreateUnsaltedKey())
	require.NoError(c.t, err)
	return key
}

// writeSealedChunk stores a chunk as a gateway does from cluster version 3, without committing it.
func (c *cluster) writeSealedChunk(key *clusterkey.Key, size int) *testChunk {
	chunk := c.newChunk(size)
	clusterkey.SealOwner(key.GetActiveKey().NewPartCipher(object.WriteID(chunk.reference.WriteId)), chunk.reference.Owner)
	require.NoError(c.t, c.writeChunk(c.t.Context(), chunk))
	return chunk
}

func (c *cluster) hasPlainObjectKey(index int) bool {
	paths, err := filepath.Glob(filepath.Join(c.nodes[index].directory, "*", "*.member"))
	require.NoError(c.t, err)
	require.NotEmpty(c.t, paths)
	return slices.ContainsFunc(paths, func(path string) bool {
		content, err := os.ReadFile(path)
		require.NoError(c.t, err)
		return bytes.Contains(content, []byte("key-0000"))
	})
}

func TestSweepDeletesOnlyOrphansWithAnAuthenticOwner(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.openVolume(1, 2)
	key := c.generateKey()
	committed, unauthentic := c.writeSealedChunk(key, smallSize), c.writeSealedChunk(c.generateKey(), smallSize)
	c.commitChunk(committed)
	c.releaseChunk(c.writeSealedChunk(key, smallSize))
	c.key.Store(key)
	c.sweepVolume(0)
	require.Equal(t, 2, c.countShards(0))
	c.requireComplete(committed, unauthentic)
}

func TestSealedShardsAreRebuiltWithoutTheKey(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5)
	c.openVolume(2, 2)
	key := c.generateKey()
	chunk := c.writeSealedChunk(key, codedSize)
	c.commitChunk(chunk)
	c.stopNode(0)
	c.requireRepair(0, 4)
	c.requireComplete(chunk)

	c.key.Store(key)
	c.releaseChunk(chunk)
	c.sweepVolume(0)
	require.Zero(t, c.countShards(4), "the rebuilt header names the owner")
}

func TestMovedMemberHasNoPlainObjectKey(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	c.key.Store(c.generateKey())
	c.openVolume(1, 2)
	chunks := c.storeChunks(5, smallSize)
	c.requireRepair(0, 3)
	require.True(t, c.hasPlainObjectKey(1))
	require.False(t, c.hasPlainObjectKey(3))
	c.releaseChunk(chunks[0])
	c.sweepVolume(0)
	require.Equal(t, len(chunks)-1, c.countShards(3))
	c.requireComplete(chunks[1:]...)
}

func TestReencodedShardsHaveNoPlainObjectKey(t *testing.T) {
	t.Parallel()
	c, chunks := startReencoding(t, 3)
	c.key.Store(c.generateKey())
	_, err := c.reencodeVolume(targetVolumeID)
	require.NoError(t, err)
	c.sweepTarget()
	c.requireReferencedIn(targetVolumeID, chunks)
	require.False(t, c.hasPlainObjectKey(3))
}
