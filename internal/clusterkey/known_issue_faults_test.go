package clusterkey

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/knownissue"
)

// A disk joins with the key of a former secret only if the cluster's key supersedes it.
func TestKnownIssueKeyThatMissedManyRotationsIsNotSuperseded(t *testing.T) {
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
	mayReturn := func(missedCount int) bool {
		return IsSuperseded(wrappedKeys[rotationCount-missedCount], wrappedKeys[rotationCount])
	}
	require.True(t, mayReturn(16))
	knownissue.RequireSymptom(t, !mayReturn(17), "the cluster key does not supersede that of a disk that has missed 17 of 79 rotations")
}
