package objectstate

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// The skips of an import follow the pages of its inbox, by pass and then by a digest of the version's name. They stay until
// the bucket is deleted.

const (
	// skipSuffixPrefix is above the first byte of any page number.
	skipSuffixPrefix = 0xff
	skipDigestSize   = 16
	// MaxNamedSkipCount bounds the records of one pass, which no split can divide. Further skips are only counted.
	MaxNamedSkipCount = 1_000_000
)

func makeSkipSuffix(passNumber uint64, digest []byte) []byte {
	return append(binary.BigEndian.AppendUint64([]byte{skipSuffixPrefix}, passNumber), digest...)
}

// getSkipBounds returns the bounds of the skips of all passes, which begin at the end of the pages.
func getSkipBounds(key keys.RangeKey) (lower, upper []byte) {
	prefix, upper := getKeyBounds(keys.ColumnInbox, key)
	return slices.Concat(prefix, []byte{skipSuffixPrefix}), upper
}

// recordSkips keeps the first reason of each version, so that a repetition changes nothing.
func (t *transaction) recordSkips(control *pb.LinkControl, request *pb.RecordSkips) error {
	if request.PassNumber < control.SkipPassNumber {
		return object.NewError(object.Conflict, "the skips are of pass %d, but pass %d has recorded some", request.PassNumber, control.SkipPassNumber)
	} else if request.PassNumber > control.SkipPassNumber {
		control.SkipPassNumber, control.SkippedCount = request.PassNumber, 0
	}
	for _, skipped := range request.Versions {
		digest := sha256.Sum256(slices.Concat(binary.AppendUvarint(nil, uint64(len(skipped.Key))), skipped.Key, []byte(skipped.VersionId)))
		suffix := makeSkipSuffix(request.PassNumber, digest[:skipDigestSize])
		if _, found := t.getRecord(keys.ColumnInbox, t.key, suffix); found {
			continue
		}
		if control.SkippedCount++; control.SkippedCount <= MaxNamedSkipCount {
			t.setMessage(keys.ColumnInbox, t.key, suffix, skipped)
		}
	}
	return nil
}

func (t *transaction) dropOtherSkips(keptPassNumber uint64) {
	lower, upper := getSkipBounds(t.key)
	t.deleteRecords(lower, makeRecordKey(keys.ColumnInbox, t.key, makeSkipSuffix(keptPassNumber, nil)))
	t.deleteRecords(makeRecordKey(keys.ColumnInbox, t.key, makeSkipSuffix(keptPassNumber+1, nil)), upper)
}

func (r *reader) listSkips(result *pb.LinkResult, key keys.RangeKey, request *pb.ListSkips) {
	lower := makeRecordKey(keys.ColumnInbox, key, makeSkipSuffix(request.PassNumber, request.StartSuffix))
	for recordKey, value := range r.scanRecords(lower, makeRecordKey(keys.ColumnInbox, key, makeSkipSuffix(request.PassNumber+1, nil))) {
		if len(result.SkippedVersions) == maxLinkListCount {
			result.NextSuffix = bytes.Clone(recordKey[len(recordKey)-skipDigestSize:])
			return
		}
		skipped := &pb.SkippedVersion{}
		r.decodeMessage(skipped, value)
		result.SkippedVersions = append(result.SkippedVersions, skipped)
	}
}
