package clusterkey

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
)

// rotation holds the three wrapped keys of one rotation.
type rotation struct{ rewrapped, pending, active []byte }

func rotateSecret(t *testing.T, wrapped []byte, former, successor Secret) (r rotation) {
	var err error
	r.rewrapped, err = former.RewrapKey(wrapped, successor)
	require.NoError(t, err)
	r.pending, err = successor.AddDataKey(r.rewrapped)
	require.NoError(t, err)
	r.active, err = successor.ActivateDataKey(r.pending)
	require.NoError(t, err)
	return r
}

func unwrapKey(t *testing.T, secret Secret, wrapped []byte) *Key {
	key, err := secret.UnwrapKey(wrapped)
	require.NoError(t, err)
	return key
}

// sealedValues holds one value of each kind that the active data key seals.
type sealedValues struct {
	dataKeyIndex             uint32
	part, blob, accessSecret []byte
	owner                    *pb.ChunkOwner
}

var (
	testWriteID = [16]byte{1}
	testNonce   = make([]byte, 12)
)

func sealValues(key *Key) sealedValues {
	partCipher, owner := key.GetActiveKey().NewPartCipher(testWriteID), makeOwner(testWriteID)
	SealOwner(partCipher, owner)
	return sealedValues{
		dataKeyIndex: key.GetActiveIndex(), part: partCipher.Seal(nil, testNonce, []byte("part"), nil), owner: owner,
		blob: key.SealBlob(nil, testWriteID[:], "name", []byte("blob")), accessSecret: key.SealAccessSecret("id", "secret"),
	}
}

// countOpened returns how many of the four values key opens. It tries the part with every data key.
func (v sealedValues) countOpened(key *Key) (openedCount int) {
	_, partErr := key.openWithAnyKey(func(dataKey *DataKey) ([]byte, error) {
		return dataKey.NewPartCipher(testWriteID).Open(nil, testNonce, v.part, nil)
	})
	_, blobErr := key.OpenBlob(testWriteID[:], "name", v.blob)
	_, secretErr := key.OpenAccessSecret("id", v.accessSecret)
	_, ownerErr := key.OpenOwner(testWriteID[:], v.owner)
	for _, err := range []error{partErr, blobErr, secretErr, ownerErr} {
		if err == nil {
			openedCount++
		}
	}
	return openedCount
}

func TestFormerSecretOpensNothingThatIsSealedAfterItsRotation(t *testing.T) {
	secret := Secret{"the first secret"}
	wrapped := secret.CreateUnsaltedKey()
	keys := []*Key{unwrapKey(t, secret, wrapped)}
	for index := range 2 {
		successor := Secret{fmt.Sprint("the next secret ", index)}
		r := rotateSecret(t, wrapped, secret, successor)
		pending, active := unwrapKey(t, successor, r.pending), unwrapKey(t, successor, r.active)
		require.Equal(t, 4, sealValues(pending).countOpened(keys[index]), "a pending key seals nothing")
		require.Equal(t, 4, sealValues(active).countOpened(pending), "a pending key opens what its successor seals")
		keys, secret, wrapped = append(keys, active), successor, r.active
	}
	for writerIndex, writer := range keys {
		values := sealValues(writer)
		require.EqualValues(t, writerIndex, values.dataKeyIndex)
		for readerIndex, reader := range keys {
			if readerIndex < writerIndex {
				require.Zero(t, values.countOpened(reader))
				require.Nil(t, reader.FindDataKey(values.dataKeyIndex))
				continue
			}
			require.Equal(t, 4, values.countOpened(reader))
			_, err := reader.FindDataKey(values.dataKeyIndex).NewPartCipher(testWriteID).Open(nil, testNonce, values.part, nil)
			require.NoError(t, err)
		}
		verifier := writer.BindCustomerKey([CustomerKeySize]byte{1}).CreateVerifier()
		require.True(t, keys[0].BindCustomerKey([CustomerKeySize]byte{1}).MatchesVerifier(verifier))
		_, err := keys[0].OpenMarks(writer.SealMarks([]byte("marks")))
		require.NoError(t, err)
	}
}

func TestRotationPassesThroughEachState(t *testing.T) {
	former, successor := Secret{"the first secret"}, Secret{"the second secret"}
	original := former.CreateWrappedKey()
	r := rotateSecret(t, original, former, successor)
	history := [][]byte{original, r.rewrapped, r.pending, r.active}
	for newerIndex, expected := range []DataKeyState{DataKeyCurrent, DataKeyOutdated, DataKeyPending, DataKeyCurrent} {
		require.Equal(t, expected, DescribeDataKeys(history[newerIndex]).GetState())
		for olderIndex, older := range history {
			require.Equal(t, olderIndex < newerIndex, IsSuperseded(older, history[newerIndex]))
		}
	}
	_, err := successor.ActivateDataKey(r.rewrapped)
	require.Error(t, err)
	_, err = successor.AddDataKey(r.pending)
	require.Error(t, err)

	repeated := rotateSecret(t, original, former, successor)
	require.Equal(t, r.rewrapped, repeated.rewrapped)
	require.Zero(t, sealValues(unwrapKey(t, successor, r.active)).countOpened(unwrapKey(t, successor, repeated.active)),
		"a data key is random")

	// The former secret has seen the pending key, so an interrupted rotation activates a third one.
	interrupted := rotateSecret(t, r.pending, successor, former)
	require.Equal(t, DataKeyList{Count: 2, isOutdated: true}, DescribeDataKeys(interrupted.rewrapped))
	require.Equal(t, DataKeyList{Count: 3, ActiveIndex: 2}, DescribeDataKeys(interrupted.active))

	for offset := 1; offset <= trailerSize; offset++ {
		altered := slices.Clone(r.active)
		altered[len(altered)-offset] ^= 1
		_, err = successor.UnwrapKey(altered)
		require.ErrorIs(t, err, ErrWrongSecret, "the trailer is authenticated")
	}
}

func TestRevertedRotationDropsNoDataKey(t *testing.T) {
	first, second, third := Secret{"the first secret"}, Secret{"the second secret"}, Secret{"the third secret"}
	original := first.CreateUnsaltedKey()
	r := rotateSecret(t, original, first, second)
	for _, newest := range [][]byte{r.pending, r.active} {
		_, err := first.RewrapKeyAfter(original, newest, first)
		require.ErrorIs(t, err, ErrWrongSecret)
	}
	material, err := first.openDataKeys(parseWrappedKey(original))
	require.NoError(t, err)
	require.False(t, IsSuperseded(r.active, first.wrapSuccessor(r.active, material, DataKeyList{Count: 1})))

	// The reverting node has missed the activation.
	canceled, err := second.RewrapKey(r.active, third)
	require.NoError(t, err)
	reverted, err := second.RewrapKeyAfter(r.pending, canceled, second)
	require.NoError(t, err)
	require.True(t, IsSuperseded(canceled, reverted))
	require.Equal(t, sealValues(unwrapKey(t, second, r.active)).part, sealValues(unwrapKey(t, second, reverted)).part)
}

func TestLastDataKeyFitsAStateFile(t *testing.T) {
	secret := Secret{"the first secret"}
	const count = MaxDataKeyCount - 1
	predecessor := slices.Concat(generateBytes(saltSize+maxPredecessorCount*digestSize), secret.CreateUnsaltedKey())
	wrapped := secret.wrapSuccessor(predecessor, generateBytes(count*keySize), DataKeyList{count, count - 1, false})
	last := rotateSecret(t, wrapped, secret, secret).active
	exhausted, err := secret.RewrapKey(last, secret)
	require.NoError(t, err)
	require.LessOrEqual(t, len(exhausted), MaxWrappedSize)
	require.GreaterOrEqual(t, len(parseWrappedKey(exhausted).getDigests()), 16*3*digestSize)
	require.Equal(t, DataKeysExhausted, DescribeDataKeys(exhausted).GetState())
	require.EqualValues(t, MaxDataKeyCount-1, unwrapKey(t, secret, exhausted).GetActiveIndex())
	_, err = secret.AddDataKey(exhausted)
	require.Error(t, err)
}

func FuzzParseWrappedKey(f *testing.F) {
	for _, size := range []int{0, 7, 15, 31, 63, 79, 84, 119} {
		f.Add(make([]byte, size))
		f.Add(slices.Repeat([]byte{0xff}, size))
	}
	f.Fuzz(func(t *testing.T, wrapped []byte) {
		require.False(t, IsSuperseded(wrapped, wrapped))
		_, err := Secret{"the first secret"}.UnwrapKey(wrapped)
		require.ErrorIs(t, err, ErrWrongSecret)
	})
}
