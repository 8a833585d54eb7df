package objectstate

import (
	"bytes"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
)

// Field numbers of operations of pb.Command.
const (
	abortUploadField  = 8
	putRetentionField = 10
	putLegalHoldField = 11
	putTagsField      = 12
)

// ListingEffect bounds what a command does to a listing of the current objects. Each value includes the lower ones.
type ListingEffect uint8

// The values of ListingEffect.
const (
	ListingUnchanged ListingEffect = iota
	// ListingMayGainKey also covers a new version of a listed key.
	ListingMayGainKey
	ListingMayChange
)

// GetListingEffect classifies an encoded command.
func GetListingEffect(command []byte) ListingEffect {
	switch {
	case hasAnyField(command, putObjectField, completeUploadField):
		return ListingMayGainKey
	case hasAnyField(command, createUploadField, abortUploadField, putRetentionField, putLegalHoldField, putTagsField):
		return ListingUnchanged
	default:
		return ListingMayChange
	}
}

// ObjectListing is a query for the current objects.
type ObjectListing struct {
	// Span is that of GetListedSpan.
	Span       keys.Span
	prefixSize int
	delimiter  []byte
}

// ParseObjectListing returns nil for any other encoded query.
func ParseObjectListing(startKey keys.RangeKey, encoded []byte) *ObjectListing {
	bucketID, _, isObjectKey := startKey.ParseObjectKey()
	if !isObjectKey || !hasAnyField(encoded, queryListField) {
		return nil
	}
	query := &pb.Query{}
	if query.UnmarshalVT(encoded) != nil || query.GetList().GetKind() != pb.ListKind_LIST_KIND_OBJECTS {
		return nil
	}
	prefix := keys.MakeObjectKey(bucketID, query.GetList().GetPrefix())
	return &ObjectListing{Span: *GetListedSpan(startKey, encoded), prefixSize: len(prefix), delimiter: query.GetList().GetDelimiter()}
}

// GetCommonPrefix returns the entry under which the listing groups key, which is in its span. It returns nil if key has its own.
func (l *ObjectListing) GetCommonPrefix(key keys.RangeKey) keys.RangeKey {
	index := bytes.Index(key[l.prefixSize:], l.delimiter)
	if len(l.delimiter) == 0 || index < 0 {
		return nil
	}
	return key[:l.prefixSize+index+len(l.delimiter)]
}

// ListMissingPrefixes returns those of prefixes that the range of view overlaps, and its listing lacks. It does not close view.
func (l *ObjectListing) ListMissingPrefixes(view statemachine.View, prefixes []keys.RangeKey) (missing []keys.RangeKey, _ error) {
	r := &reader{span: view.Span, iterator: view.Iterator}
	for _, prefix := range prefixes {
		start := selectGreater(prefix, selectGreater(l.Span.Start, view.Span.Start))
		end := selectLesser(keys.RangeKey(keys.GetPrefixEnd(prefix)), view.Span.End)
		if bytes.Compare(start, end) < 0 &&
			r.findFirstRecordKey(makeRecordKey(keys.ColumnLive, start, nil), makeRecordKey(keys.ColumnLive, end, nil)) == nil {
			missing = append(missing, prefix)
		}
	}
	return missing, r.releaseView()
}
