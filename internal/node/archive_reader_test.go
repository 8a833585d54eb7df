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
