package gateway

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

func FuzzContinuationToken(f *testing.F) {
	for _, seed := range []string{"", "a/b", "\x00\xff", "AAAA", formatContinuationToken("key"), strings.Repeat("k", object.MaxKeySize)} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		token := formatContinuationToken(text)
		key, err := parseContinuationToken(token)
		require.NoError(t, err)
		require.Equal(t, text, key)
		_, err = parseContinuationToken(token[:len(token)-2])
		require.ErrorIs(t, err, object.InvalidArgument)
		if _, err := parseContinuationToken(text); err != nil {
			require.ErrorIs(t, err, object.InvalidArgument)
		}
	})
}

func FuzzVersionMarker(f *testing.F) {
	for _, seed := range []string{
		"", "null", "null.", "null.null", "null.000000000000002a", "000000000000002A", "0000000000000000", "2a",
		"-000000000000001", "000000000000002a00000000000000Ff", "000000000000002a0000000000000000", "000000000000002aff",
	} {
		f.Add(seed, uint64(len(seed)), len(seed)%2 == 0)
	}
	f.Fuzz(func(t *testing.T, text string, sequence uint64, isNull bool) {
		if id, err := ParseVersionID(text); err != nil {
			require.ErrorIs(t, err, object.InvalidArgument)
		} else if text != "" {
			require.Equal(t, text, object.FormatVersionID(id))
			require.True(t, id.IsNull || id.Sequence != 0 || len(id.ForeignId) > 0, "%q must not select the current version", text)
			if id.Sequence != 0 {
				require.Equal(t, strings.ToLower(text), string(object.AppendVersionID(nil, id.Sequence, id.Tag, false)))
			}
		}
		if _, err := parseVersionMarker(text); err != nil {
			require.ErrorIs(t, err, object.InvalidArgument)
		}
		expected := &pb.VersionID{Sequence: max(sequence, 1), IsNull: isNull}
		entry := &pb.ListEntry{Sequence: expected.Sequence, IsNull: isNull, VersionTag: uint64(len(text))}
		actual, err := parseVersionMarker(FormatVersionMarker(entry))
		require.NoError(t, err)
		if !isNull {
			expected.ForeignId = AppendListedVersionID(nil, entry)
		}
		require.True(t, expected.EqualVT(actual))
		entry.IsNull, entry.ForeignId = false, []byte("id")
		actual, err = parseVersionMarker(FormatVersionMarker(entry))
		require.NoError(t, err)
		require.True(t, actual.EqualVT(&pb.VersionID{Sequence: expected.Sequence}))
	})
}

func FuzzUploadID(f *testing.F) {
	for _, seed := range []string{"", "abc", strings.Repeat("0", 32), strings.Repeat("f", 32), strings.Repeat("A", 30) + "05", strings.Repeat("g", 32)} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if id, ok := parseUploadID(text); ok {
			require.Equal(t, strings.ToLower(text), string(AppendUploadID(nil, id[:])))
			require.Contains(t, pb.ChecksumAlgorithm_name, int32(id.getChecksumAlgorithm()))
		}
	})
}

func TestSummarizePartsBuildsRunsAndNamesBadInput(t *testing.T) {
	etag := strings.Repeat("ab", 16)
	complete, err := summarizeParts([]CompletedPart{{Number: 1, ETag: etag}, {Number: 2, ETag: `"` + etag + `"`, Checksum: []byte{1}},
		{Number: 10_000, ETag: strings.ToUpper(etag)}}, nil)
	require.NoError(t, err)
	require.Equal(t, []*pb.PartRun{{First: 1, Count: 2}, {First: 10_000, Count: 1}}, complete.Parts)
	require.Equal(t, []*pb.PartRun{{First: 2, Count: 1}}, complete.ChecksumParts)

	resent, err := summarizeParts([]CompletedPart{{Number: 1, ETag: strings.Repeat("00", 16)}, {Number: 1, ETag: etag},
		{Number: 2, ETag: etag}, {Number: 10_000, ETag: etag}}, nil)
	require.NoError(t, err)
	require.Equal(t, complete.Parts, resent.Parts)
	require.Equal(t, complete.EtagDigest, resent.EtagDigest)

	_, err = summarizeParts([]CompletedPart{{Number: 2, ETag: etag}, {Number: 1, ETag: etag}}, nil)
	require.ErrorIs(t, err, object.InvalidPartOrder)
	_, err = summarizeParts([]CompletedPart{{Number: 10_001, ETag: etag}}, nil)
	require.ErrorIs(t, err, object.InvalidPart)
	_, err = summarizeParts([]CompletedPart{{Number: 1, ETag: etag + "-1"}}, nil)
	require.ErrorIs(t, err, object.InvalidPart)
}
