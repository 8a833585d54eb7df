package clusterkey

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

func generateKey(t testing.TB) *Key {
	secret := Secret{"0123456789abcdef"}
	key, err := secret.UnwrapKey(secret.CreateUnsaltedKey())
	require.NoError(t, err)
	return key
}

func makeOwner(writeID object.WriteID) *pb.ChunkOwner {
	return &pb.ChunkOwner{RangeKey: keys.MakeObjectKey(7, "images/host-0001/2027-01-07.img"), ContentId: writeID[:], PartNumber: 3}
}

func TestSealedOwnerOpensOnlyUnchanged(t *testing.T) {
	key, writeID := generateKey(t), object.NewWriteID(1)
	sealed, sealedAgain := makeOwner(writeID), makeOwner(writeID)
	SealOwner(key.GetActiveKey().NewPartCipher(writeID), sealed)
	SealOwner(key.GetActiveKey().NewPartCipher(writeID), sealedAgain)
	require.NotEqual(t, sealed.SealedRangeKey[:nameRandomSize], sealedAgain.SealedRangeKey[:nameRandomSize], "the nonce repeats")
	encoded, err := sealed.MarshalVT()
	require.NoError(t, err)
	require.NotContains(t, string(encoded), "host-0001")

	opened, err := key.OpenOwner(writeID[:], sealed)
	require.NoError(t, err)
	require.True(t, opened.EqualVT(makeOwner(writeID)))
	_, err = generateKey(t).OpenOwner(writeID[:], sealed)
	require.Error(t, err)
	for _, field := range [][]byte{writeID[:], sealed.ContentId, sealed.SealedRangeKey} {
		for index := range field {
			field[index] ^= 1
			_, err = key.OpenOwner(writeID[:], sealed)
			require.Error(t, err)
			field[index] ^= 1
		}
	}
	for size := range sealedAgain.SealedRangeKey {
		truncated := sealedAgain.CloneVT()
		truncated.SealedRangeKey = truncated.SealedRangeKey[:size]
		_, err = key.OpenOwner(writeID[:], truncated)
		require.Error(t, err)
	}
	sealed.PartNumber++
	_, err = key.OpenOwner(writeID[:], sealed)
	require.Error(t, err)
}

func TestSealedMarksOpenOnlyUnchanged(t *testing.T) {
	key, marks := generateKey(t), []byte("a span of object keys")
	sealed := key.SealMarks(marks)
	opened, err := key.OpenMarks(sealed)
	require.NoError(t, err)
	require.Equal(t, marks, opened)
	for index := range sealed {
		changed := bytes.Clone(sealed)
		changed[index] ^= 1
		for _, damaged := range [][]byte{changed, sealed[:index]} {
			_, err := key.OpenMarks(damaged)
			require.Error(t, err)
		}
	}
}

func BenchmarkSealOwner(b *testing.B) {
	writeID := object.NewWriteID(1)
	partCipher, owner := generateKey(b).GetActiveKey().NewPartCipher(writeID), makeOwner(writeID)
	rangeKey := owner.RangeKey
	for b.Loop() {
		owner.RangeKey = rangeKey
		SealOwner(partCipher, owner)
	}
}

func BenchmarkOpenOwner(b *testing.B) {
	key, writeID := generateKey(b), object.NewWriteID(1)
	owner := makeOwner(writeID)
	SealOwner(key.GetActiveKey().NewPartCipher(writeID), owner)
	for b.Loop() {
		_, _ = key.OpenOwner(writeID[:], owner)
	}
}
