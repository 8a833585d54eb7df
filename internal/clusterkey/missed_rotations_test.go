package clusterkey

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// A disk joins with the key of a former secret only if the cluster's key may supersede it.
func TestKeyThatMissedManyRotationsMayBeSuperseded(t *testing.T) {
	const rotationCount, initialKeyCount = 17, MaxDataKeyCount - 17
	secret, list := Secret{"the initial secret"}, DataKeyList{Count: initialKeyCount, ActiveIndex: initialKeyCount - 1}
	wrappedKeys := [][]byte{secret.wrapSuccessor(secret.CreateUnsaltedKey(), generateBytes(initialKeyCount*keySize), list)}
	for index := range rotationCount {
		successor := Secret{fmt.Sprint("the secret of rotation ", index)}
		wrapped, err := secret.RewrapKey(wrappedKeys[index], successor)
		require.NoError(t, err)
		wrapped, err = successor.AddDataKey(wrapped)
		require.NoError(t, err)
		wrapped, err = successor.ActivateDataKey(wrapped)
		require.NoError(t, err)
		secret, wrappedKeys = successor, append(wrappedKeys, wrapped)
	}
	oldest, newest := wrappedKeys[0], wrappedKeys[rotationCount]
	require.False(t, IsSuperseded(oldest, newest), "its digest has had no space")
	require.True(t, IsSuperseded(wrappedKeys[1], newest), "the key lists its last 16 predecessors")
	require.True(t, IsSuperseded(wrappedKeys[1], newest), "the key lists its last 16 predecessors")
	for index, older := range wrappedKeys[:rotationCount] {
		require.True(t, MayBeSuperseded(older, newest), "rotation %d", index)
		require.False(t, MayBeSuperseded(newest, older), "rotation %d", index)
	}
	require.False(t, MayBeSuperseded(secret.CreateWrappedKey(), wrappedKeys[1]), "a key with all its digests knows its predecessors")
}
