package clusterkey

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRewrappedKeyIsTheSameKeyUnderOnlyTheNewSecret(t *testing.T) {
	secrets := []Secret{{"the first secret"}, {"the second secret"}, {"the third secret"}}
	wrappedKeys := [][]byte{secrets[0].CreateUnsaltedKey()}
	original, err := secrets[0].UnwrapKey(wrappedKeys[0])
	require.NoError(t, err)
	for index, successor := range secrets[1:] {
		wrapped, err := secrets[index].RewrapKey(wrappedKeys[index], successor)
		require.NoError(t, err)
		key, err := successor.UnwrapKey(wrapped)
		require.NoError(t, err)
		require.Equal(t, original.SealAccessSecret("id", "secret"), key.SealAccessSecret("id", "secret"))
		_, err = secrets[index].UnwrapKey(wrapped)
		require.ErrorIs(t, err, ErrWrongSecret)
		wrappedKeys = append(wrappedKeys, wrapped)
	}
	for newerIndex, newer := range wrappedKeys {
		require.False(t, IsSuperseded(secrets[0].CreateUnsaltedKey(), newer))
		for olderIndex, older := range wrappedKeys {
			require.Equal(t, olderIndex < newerIndex, IsSuperseded(older, newer))
		}
	}
	repeated, err := secrets[0].RewrapKey(wrappedKeys[0], secrets[1])
	require.NoError(t, err)
	require.Equal(t, wrappedKeys[1], repeated)

	altered := slices.Clone(repeated)
	altered[saltSize] ^= 1
	_, err = secrets[1].UnwrapKey(altered)
	require.ErrorIs(t, err, ErrWrongSecret, "the digest of the predecessor is not authenticated")
}
