package node

import (
	"crypto/rand"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterkey"
	"github.com/rangestore/rangestore/internal/rpc"
)

func TestArchiveIsReadWithEveryActiveDataKey(t *testing.T) {
	credentials, err := rpc.NewCredentials([]byte(rand.Text()))
	require.NoError(t, err)
	former := credentials.GetSecret()
	successor, err := clusterkey.ParseSecret([]byte(rand.Text()))
	require.NoError(t, err)
	original := former.CreateWrappedKey()
	rewrapped, err := former.RewrapKey(original, successor)
	require.NoError(t, err)
	pending, err := successor.AddDataKey(rewrapped)
	require.NoError(t, err)
	active, err := successor.ActivateDataKey(pending)
	require.NoError(t, err)

	_, err = unwrapNewestKey(credentials, [][]byte{original, active})
	require.ErrorIs(t, err, clusterkey.ErrWrongSecret)
	require.NoError(t, credentials.SetSecrets(former, successor))
	// All disks that have saved the activation may be lost.
	for _, wrappedKeys := range [][][]byte{{original, rewrapped, active}, {rewrapped, pending, original}} {
		key, err := unwrapNewestKey(credentials, wrappedKeys)
		require.NoError(t, err)
		require.NotNil(t, key.FindDataKey(1))
	}
}

// A rotation was repeated after a recovery, so two wrapped keys have different data keys at one index.
func TestArchiveIsReadWithEveryForkOfTheDataKeys(t *testing.T) {
	credentials, err := rpc.NewCredentials([]byte(rand.Text()))
	require.NoError(t, err)
	secret, writeID := credentials.GetSecret(), make([]byte, 16)
	original := secret.CreateWrappedKey()
	wrappedKeys, blobs := [][]byte{original}, [][]byte{}
	for rotationCount := range 3 {
		wrapped := original
		for range max(1, rotationCount) {
			wrapped, err = secret.RewrapKey(wrapped, secret)
			require.NoError(t, err)
			wrapped, err = secret.AddDataKey(wrapped)
			require.NoError(t, err)
			wrapped, err = secret.ActivateDataKey(wrapped)
			require.NoError(t, err)
		}
		fork, err := secret.UnwrapKey(wrapped)
		require.NoError(t, err)
		wrappedKeys, blobs = append(wrappedKeys, wrapped), append(blobs, fork.SealBlob(nil, writeID, "name", []byte("content")))
	}
	key, err := unwrapNewestKey(credentials, wrappedKeys)
	require.NoError(t, err)
	for _, blob := range blobs {
		content, err := key.OpenBlob(writeID, "name", blob)
		require.NoError(t, err)
		require.Equal(t, "content", string(content))
	}
}
