package objectstate

import (
	"bytes"
	"cmp"
	"crypto/md5"
	"math"
	"slices"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
)

// maxETagsPerChange bounds the consumed ETags in one change of a scan.
const maxETagsPerChange = 256

// versionScan is one page of pb.ScanVersions. A position within a key is the column and the suffix of the next ETag, or of
// the last returned version if there is one. So it skips no version at another site, whose versions may differ.
type versionScan struct {
	*reader
	result         *pb.FeedResult
	size, maxCount int
	isImport       bool
}

func (r *reader) scanKeyHistories(startKey keys.RangeKey, bucket *pb.BucketConfig, request *pb.ScanVersions) *pb.FeedResult {
	remaining := keys.Span{Start: startKey, End: selectLesser(r.span.End, request.EndKey)}
	s := versionScan{
		reader: r, result: &pb.FeedResult{NextKey: remaining.End, HoldsDeletions: r.state.Recovery.GetHoldsDeletions()}, maxCount: min(max(1, int(request.MaxCount)), maxChangePageCount),
		isImport: isImporting(bucket),
	}
	for keyCount := 0; r.err == nil; keyCount++ {
		// A key without a version can have consumed ETags.
		key := r.findFirstKey(keys.ColumnETag, keys.Span{Start: remaining.Start, End: r.findFirstKey(keys.ColumnVersion, remaining)})
		if !remaining.Contains(key) {
			break
		}
		var position []byte
		if bytes.Equal(key, startKey) {
			position = request.StartSuffix
		}
		if keyCount == maxChangePageCount || s.isFull() {
			s.result.NextKey = key
			break
		}
		if next := s.scanKey(key, position); next != nil {
			s.result.NextKey, s.result.NextSuffix = key, next
			break
		}
		remaining.Start = slices.Concat(key, []byte{0})
	}
	return s.result
}

// findFirstKey returns the lowest key of span that has a record in column, or the end of span.
func (r *reader) findFirstKey(column keys.Column, span keys.Span) keys.RangeKey {
	for recordKey := range r.scanRecords(span.GetBounds(column)) {
		key, _ := r.parseRecordKey(nil, recordKey)
		return key
	}
	return span.End
}

func (s *versionScan) isFull() bool {
	return len(s.result.Changes) == s.maxCount || s.size >= maxChangePageSize
}

func (s *versionScan) addChange(change *pb.Change) {
	encoded := s.appendMessage(nil, change, change.SizeVT())
	s.result.Changes, s.size = append(s.result.Changes, encoded), s.size+len(encoded)
}

// scanKey adds the records of key from position, and returns the position at which the page is full, or nil.
func (s *versionScan) scanKey(key keys.RangeKey, position []byte) (next []byte) {
	h := s.getHead(key)
	prefix, upper := getKeyBounds(keys.ColumnVersion, key)
	if suffix, isAmongVersions := bytes.CutPrefix(position, []byte{byte(keys.ColumnVersion)}); len(suffix) > 0 && isAmongVersions {
		upper = slices.Concat(prefix, suffix)
	} else if !isAmongVersions && h.hasConsumedETags {
		if next = s.scanConsumedETags(key, position[min(1, len(position)):]); next != nil {
			return next
		}
	}
	next = []byte{byte(keys.ColumnVersion)}
	for recordKey, value := range s.scanRecordsBackward(prefix, upper) {
		if s.isFull() {
			return next
		}
		next = append(next[:1], recordKey[len(prefix):]...)
		v := s.decodeVersion(recordKey[len(prefix):], value)
		change := describeChangeOf(pb.ChangeType_CHANGE_TYPE_EXISTING, &h, v)
		switch {
		case !s.isImport: // A site of cluster version 5 refuses the field.
		case s.state.Recovery.GetHoldsDeletions():
			change.LockEndUptimeUs = math.MaxInt64
		default:
			change.LockEndUptimeUs = getLockEnd(v)
		}
		if change.TimeUs = cmp.Or(v.details.SourceCommitUs, v.getCommitWall()); change.IsLatest && h.current.hasUniqueETag {
			change.CurrentEtag = h.current.etag.describeETag()
		}
		s.addChange(change)
	}
	return nil
}

func (s *versionScan) scanConsumedETags(key keys.RangeKey, startSuffix []byte) (next []byte) {
	_, objectKey, _ := key.ParseObjectKey()
	change := &pb.Change{Key: objectKey, Type: pb.ChangeType_CHANGE_TYPE_CONSUMED_ETAGS}
	prefix := makeRecordKey(keys.ColumnETag, key, nil)
	for recordKey := range s.scanRecords(slices.Concat(prefix, startSuffix), slices.Concat(prefix, absentETagPrefix)) {
		suffix := bytes.Clone(recordKey[len(prefix):])
		if len(suffix) <= md5.Size {
			continue // The head record.
		}
		if s.isFull() {
			return slices.Concat([]byte{byte(keys.ColumnETag)}, suffix)
		}
		consumed := decodeETagSuffix(suffix).describeETag()
		if change.ConsumedEtags = append(change.ConsumedEtags, consumed); len(change.ConsumedEtags) == maxETagsPerChange {
			s.addChange(change)
			change.ConsumedEtags = nil
		}
	}
	if len(change.ConsumedEtags) > 0 {
		s.addChange(change)
	}
	return nil
}
