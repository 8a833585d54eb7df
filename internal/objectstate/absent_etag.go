package objectstate

import (
	"bytes"
	"crypto/md5"
	"encoding/binary"
	"slices"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
)

// A consumed ETag that the source of a secondary lacks is absent: a lost write has consumed it, and the source can still offer it.
// So the secondary offers it too, unless a promotion keeps a lost version of its key.

const (
	etagSuffixSize = md5.Size + 2
	// maxRestoredETagCount bounds the change of an adoption.
	maxRestoredETagCount = 4096
)

// absentETagPrefix puts the record of an absent ETag after those of the consumed ones, whose part counts are lower.
var absentETagPrefix = bytes.Repeat([]byte{0xff}, etagSuffixSize)

func decodeETagSuffix(suffix []byte) etag {
	return etag{[md5.Size]byte(suffix), uint32(binary.BigEndian.Uint16(suffix[md5.Size:]))}
}

func (t *transaction) markAbsentETags(h *head, values []*pb.ETag) {
	for _, value := range values {
		if isValidETag(value) && t.isConsumed(h, decodeETag(value)) {
			suffix := makeETagSuffix(decodeETag(value))
			t.deleteRecord(keys.ColumnETag, h.key, suffix)
			t.setRecord(keys.ColumnETag, h.key, slices.Concat(absentETagPrefix, suffix), nil)
		}
	}
}

// restoreAbsentETags consumes the absent ETags of a key again, except that of its current version, and returns them.
func (t *transaction) restoreAbsentETags(h *head) (restored []*pb.ETag) {
	if !h.hasConsumedETags {
		return nil
	}
	lower := makeRecordKey(keys.ColumnETag, h.key, absentETagPrefix)
	_, upper := getKeyBounds(keys.ColumnETag, h.key)
	// The iterator does not see these writes.
	for recordKey := range t.scanRecords(lower, upper) {
		suffix := recordKey[len(lower):]
		if t.checkDecoded(len(suffix) == etagSuffixSize, "absent ETag", recordKey); t.err != nil || len(restored) == maxRestoredETagCount {
			break
		}
		if value := decodeETagSuffix(suffix); value != h.current.etag {
			t.deleteRecord(keys.ColumnETag, h.key, slices.Concat(absentETagPrefix, suffix))
			t.setRecord(keys.ColumnETag, h.key, suffix, nil)
			restored = append(restored, value.describeETag())
		}
	}
	return restored
}
