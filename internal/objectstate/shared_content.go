package objectstate

import (
	"encoding/binary"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/packed"
)

// Versions of one key share a content after a rollback. A share record counts them beyond the first.

func (t *transaction) getShareCount(key keys.RangeKey, contentID identifier) uint64 {
	if !t.state.HasSharedContent {
		return 0
	}
	value, found := t.getRecord(keys.ColumnShare, key, contentID[:])
	if !found {
		return 0
	}
	d := packed.Decoder{Data: value}
	count := d.ReadVarint()
	t.checkDecoded(!d.IsMalformed && count > 0, "share", value)
	return count
}

// retainContent adds a reference to the content of an existing version.
func (t *transaction) retainContent(key keys.RangeKey, contentID identifier) {
	t.setRecord(keys.ColumnShare, key, contentID[:], binary.AppendUvarint(nil, t.getShareCount(key, contentID)+1))
	t.state.HasSharedContent = true
}

// releaseContent drops the reference of a removed version.
func (t *transaction) releaseContent(key keys.RangeKey, contentID identifier) (wasLast bool) {
	count := t.getShareCount(key, contentID)
	if count == 1 {
		t.deleteRecord(keys.ColumnShare, key, contentID[:])
	} else if count > 1 {
		t.setRecord(keys.ColumnShare, key, contentID[:], binary.AppendUvarint(nil, count-1))
	}
	return count == 0
}
