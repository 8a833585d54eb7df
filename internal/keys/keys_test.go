package keys_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
)

// FuzzRecordKeyOrder checks that record keys decode to their inputs and sort by range key first,
// whatever their suffixes.
func FuzzRecordKeyOrder(f *testing.F) {
	f.Add(uint64(0), []byte("a"), []byte{0xff, 0xff}, []byte("a\x00"), []byte{})
	f.Add(uint64(1<<64-1), []byte("a\x00\x01"), []byte{0, 1}, []byte("a\x00\xff"), []byte{0})
	f.Add(uint64(0x0001_00ff), []byte("a//../b"), []byte{}, []byte("a/"), []byte{0xff})
	f.Add(uint64(256), []byte{}, []byte{2}, []byte{}, []byte{1})
	f.Fuzz(func(t *testing.T, bucketID uint64, leftName, leftSuffix, rightName, rightSuffix []byte) {
		left, right := keys.MakeObjectKey(bucketID, leftName), keys.MakeObjectKey(bucketID, rightName)
		leftRecord := append(keys.AppendRecordKey(nil, keys.ColumnPart, left), leftSuffix...)
		rightRecord := append(keys.AppendRecordKey(nil, keys.ColumnPart, right), rightSuffix...)

		parsed, suffix, err := keys.ParseRecordKey(nil, leftRecord)
		require.NoError(t, err)
		parsedBucketID, parsedName, ok := parsed.ParseObjectKey()
		require.True(t, ok && parsedBucketID == bucketID && bytes.Equal(parsedName, leftName) && bytes.Equal(suffix, leftSuffix))

		expectedOrder := bytes.Compare(leftName, rightName)
		if expectedOrder == 0 {
			expectedOrder = bytes.Compare(leftSuffix, rightSuffix)
		}
		require.Equal(t, expectedOrder, bytes.Compare(leftRecord, rightRecord))

		// A span's record bounds hold exactly the records of its keys.
		for _, span := range []keys.Span{{Start: right, End: keys.GetPrefixEnd(right)}, keys.GetBucketSpan(bucketID), keys.GetBucketSpan(bucketID + 1)} {
			lower, upper := span.GetBounds(keys.ColumnPart)
			require.Equal(t, span.Contains(left), bytes.Compare(lower, leftRecord) <= 0 && bytes.Compare(leftRecord, upper) < 0)
		}
	})
}

// FuzzParseRecordKey checks that arbitrary bytes are refused or have exactly one decoding.
func FuzzParseRecordKey(f *testing.F) {
	for _, seed := range []string{"", "\x13", "\x13a\x00", "\x13a\x00\x02", "\x13\x00\xff\x00\x01suffix"} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, recordKey []byte) {
		if key, suffix, err := keys.ParseRecordKey(nil, recordKey); err == nil {
			require.Equal(t, recordKey, append(keys.AppendRecordKey(nil, keys.Column(recordKey[0]), key), suffix...))
		}
	})
}
