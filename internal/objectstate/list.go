package objectstate

import (
	"bytes"
	"cmp"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/packed"
	"github.com/rangestore/rangestore/internal/pb"
)

const maxListLimit = 10_000

// Field numbers of QueryResult.list, ListResult.entries and ListResult.next_key.
const (
	resultListField  = 11
	listEntriesField = 1
	listNextKeyField = 2
)

// listHeaderSize is the space reserved for the tag and the length of QueryResult.list.
const listHeaderSize = 8

// lister encodes one page. It reuses one ListEntry, so a page needs a constant number of allocations.
type lister struct {
	*reader
	request  *pb.List
	encoded  []byte
	count    uint32
	entry    pb.ListEntry
	head     head
	version  version
	checksum pb.Checksum
	// previousKey is the key of the last version that precedes the iterator.
	previousKey keys.RangeKey
	// These describe the bucket.
	hasForeignIDs, mayHaveAliases bool
}

func getListColumn(kind pb.ListKind) (column keys.Column, isKnown bool) {
	switch kind {
	case pb.ListKind_LIST_KIND_OBJECTS:
		return keys.ColumnLive, true
	case pb.ListKind_LIST_KIND_VERSIONS:
		return keys.ColumnVersion, true
	case pb.ListKind_LIST_KIND_UPLOADS:
		return keys.ColumnUpload, true
	default:
		return 0, false
	}
}

// listEntries returns an encoded QueryResult that has only the list field.
func (r *reader) listEntries(startKey keys.RangeKey, bucket *pb.BucketConfig, request *pb.List) ([]byte, error) {
	column, isKnown := getListColumn(request.Kind)
	if !isKnown || request.Limit > maxListLimit {
		return nil, object.NewError(object.InvalidArgument, "list kind %d is unknown, or limit %d is above %d", request.Kind, request.Limit, maxListLimit)
	}
	bucketID, _, _ := startKey.ParseObjectKey()
	prefix := keys.MakeObjectKey(bucketID, request.Prefix)
	listingEnd := keys.RangeKey(keys.GetPrefixEnd(prefix))
	l := &lister{reader: r, request: request, encoded: make([]byte, listHeaderSize, 256), hasForeignIDs: bucket.HasForeignIds}
	l.mayHaveAliases = mayHaveAliases(bucket)

	var startSuffix []byte
	if bytes.Compare(startKey, prefix) >= 0 {
		var err error
		if startSuffix, err = l.findStartSuffix(startKey); err != nil {
			return nil, err
		}
	} else {
		startKey = prefix
	}
	nextKey := selectGreater(startKey, r.span.End)
	lower, upper := makeRecordKey(column, startKey, startSuffix), makeRecordKey(column, selectLesser(listingEnd, r.span.End), nil)
	if request.Limit > 0 && r.setBounds(lower, upper) {
		nextKey = selectGreater(nextKey, l.scanEntries(column, len(prefix)))
	}
	if l.count < request.Limit && bytes.Compare(nextKey, listingEnd) < 0 {
		l.encoded = protowire.AppendBytes(protowire.AppendTag(l.encoded, listNextKeyField, protowire.BytesType), nextKey)
	}
	header := protowire.AppendVarint(protowire.AppendTag(nil, resultListField, protowire.BytesType), uint64(len(l.encoded)-listHeaderSize))
	encoded := l.encoded[listHeaderSize-len(header):]
	copy(encoded, header)
	return encoded, nil
}

// findStartSuffix returns the lowest record suffix of key that follows the request's marker.
func (l *lister) findStartSuffix(key keys.RangeKey) ([]byte, error) {
	request := l.request
	if request.Kind == pb.ListKind_LIST_KIND_UPLOADS && len(request.AfterUploadId) > 0 {
		return append(bytes.Clone(request.AfterUploadId), 0), nil
	}
	if request.Kind != pb.ListKind_LIST_KIND_VERSIONS || selectsCurrent(request.AfterVersion) {
		return nil, nil
	}
	h := l.getHead(key)
	sequence, err := l.findMarkerSequence(&h, request.AfterVersion)
	if err != nil || h.current.sequence == 0 {
		return nil, err
	}
	if sequence = cmp.Or(sequence, h.nullSequence); sequence == 0 {
		sequence = l.findRemovedNullSequence(key)
	}
	if sequence == 0 {
		return nil, object.NewError(object.InvalidArgument,
			"version-id-marker is null, but the key has no null version; continue with the NextVersionIdMarker of the previous page")
	}
	if request.AfterVersion.Sequence == 0 && request.AfterVersion.IsNull && l.mayNullHaveMoved(key, sequence) {
		return nil, object.NewError(object.InvalidArgument,
			"version-id-marker is null, but the key has had null versions at several positions; "+
				"continue with the NextVersionIdMarker of the previous page")
	}
	if h.current.sequence >= sequence {
		l.previousKey = bytes.Clone(key)
	}
	suffix := makeVersionSuffix(sequence - 1)
	return suffix[:], nil
}

// scanEntries adds entries up to the limit, and returns the end of the last common prefix, if any.
func (l *lister) scanEntries(column keys.Column, prefixSize int) (commonPrefixEnd keys.RangeKey) {
	delimiter := l.request.Delimiter
	var key keys.RangeKey
	var suffix []byte
	for isValid := l.iterator.First(); isValid; {
		if key, suffix = l.parseRecordKey(key, l.iterator.Key()); l.err != nil {
			return nil
		}
		if column == keys.ColumnUpload && isCopyID(suffix) {
			isValid = l.iterator.Next()
			continue
		}
		_, objectKey, _ := key.ParseObjectKey()
		index := -1
		if len(delimiter) > 0 {
			index = bytes.Index(key[prefixSize:], delimiter)
		}
		if index < 0 {
			l.decodeEntry(key, suffix, l.getValue())
			l.entry.Key = objectKey
		} else {
			l.entry = pb.ListEntry{Key: objectKey[:len(l.request.Prefix)+index+len(delimiter)], IsCommonPrefix: true}
		}
		if l.appendEntry(); l.count == l.request.Limit {
			return nil
		}
		if index < 0 {
			isValid = l.iterator.Next()
		} else {
			commonPrefixEnd = keys.GetPrefixEnd(key[:prefixSize+index+len(delimiter)])
			isValid = l.iterator.SeekGE(l.bufferRecordKey(column, commonPrefixEnd, nil))
		}
	}
	l.recordFailure(l.iterator.Error())
	return commonPrefixEnd
}

func (l *lister) decodeEntry(key keys.RangeKey, suffix, value []byte) {
	switch l.request.Kind {
	case pb.ListKind_LIST_KIND_OBJECTS:
		d := packed.Decoder{Data: value}
		readHead(&d, &l.head)
		l.checkDecoded(!d.IsMalformed, "head", value)
		l.setSummaryEntry(&l.head.current, true)
		l.head.listedDetails.copyToEntry(&l.entry)
	case pb.ListKind_LIST_KIND_VERSIONS:
		details := l.decodeVersionFields(&l.version, suffix, value)
		l.setSummaryEntry(&l.version.summary, !bytes.Equal(key, l.previousKey))
		l.entry.VersionTag = l.version.tag
		if l.mayHaveAliases {
			l.entry.ForeignId, _ = protowire.ConsumeBytes(l.findField(details, detailsForeignIDField))
		}
		l.decodeListedDetails(details).copyToEntry(&l.entry)
		l.previousKey = append(l.previousKey[:0], key...)
		if l.request.IncludesVersions {
			l.entry.Version = l.decodeVersion(suffix, value).describeOutcome()
		}
		if l.request.IncludesCommitTimes {
			l.entry.CommitTimeUs = l.version.getCommitWall()
		}
	default:
		var upload pb.UploadRecord
		l.decodeMessage(&upload, value)
		l.entry = pb.ListEntry{UploadId: suffix, LastModifiedUs: upload.InitiatedAtUs}
		getListedDetails(upload.Details).copyToEntry(&l.entry)
	}
}

func (l *lister) setSummaryEntry(s *summary, isLatest bool) {
	l.entry = pb.ListEntry{
		Size: s.size, EtagPartCount: s.etag.partCount, LastModifiedUs: s.lastModified,
		Sequence: s.sequence, IsNull: s.isNull, IsLatest: isLatest, IsDeleteMarker: s.isDeleteMarker,
	}
	if !s.isDeleteMarker {
		l.entry.EtagDigest = s.etag.digest[:]
	}
}

func (l *lister) appendEntry() {
	const sampleCount = 2
	if l.count++; l.count == sampleCount+1 {
		// The first entries predict the size of the page, which saves regrowing the buffer.
		l.encoded = slices.Grow(l.encoded, len(l.encoded)/sampleCount*int(l.request.Limit))
	}
	l.encoded = protowire.AppendTag(l.encoded, listEntriesField, protowire.BytesType)
	size := l.entry.SizeVT()
	l.encoded = l.appendMessage(protowire.AppendVarint(l.encoded, uint64(size)), &l.entry, size)
}
