package objectstate

import (
	"bytes"
	"encoding/binary"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
)

// The outbox holds the changes of a bucket with a feed until the collector has stored them in a segment.

const (
	// unknownRound is that of a change whose sender has not read the round.
	unknownRound = 0
	// lowestRound is below every round that OpenRound opens. It is for changes whose order across keys is not promised.
	lowestRound = 1

	// A page of changes ends at either limit.
	maxChangePageCount = 4096
	maxChangePageSize  = 256 << 10
)

func (t *transaction) hasFeed() bool { return t.getBucket().GetFeedId() != 0 }

// describeChangeOf returns a change of v, with h as the head after it.
func describeChangeOf(changeType pb.ChangeType, h *head, v *version) *pb.Change {
	_, objectKey, _ := h.key.ParseObjectKey()
	change := &pb.Change{Key: objectKey, Type: changeType, IsLatest: v.sequence == h.current.sequence}
	if changeType == pb.ChangeType_CHANGE_TYPE_EXISTING || changeType == pb.ChangeType_CHANGE_TYPE_CREATED {
		change.Version, change.HasUniqueEtag, change.DateUniqueness = v.describeVersion(), v.hasUniqueETag, v.dateUniqueness
		change.IsRestored, change.RequestedRetention = v.details.GetIsRestored(), v.details.GetRequestedRetention()
		return change
	}
	change.Version = v.describeOutcome()
	change.Version.Checksum = nil
	switch changeType {
	case pb.ChangeType_CHANGE_TYPE_RETENTION_SET:
		change.RequestedRetention = v.details.RequestedRetention
	case pb.ChangeType_CHANGE_TYPE_TAGS_SET:
		if change.Version.Attributes == nil {
			change.Version.Attributes = &pb.ObjectAttributes{}
		}
		change.Version.Attributes.Tags = v.details.Attributes.GetTags()
	}
	return change
}

func (e etag) describeETag() *pb.ETag { return &pb.ETag{Digest: e.digest[:], PartCount: e.partCount} }

// recordChange adds a change of v to the outbox if the bucket has a feed. h is the head after the change.
func (t *transaction) recordChange(changeType pb.ChangeType, h *head, v *version) {
	if t.hasFeed() {
		t.storeChange(h, describeChangeOf(changeType, h, v), t.command.FeedRound)
	}
}

// recordRemoval is recordChange for a removed version. promoted is the version that has become current instead, or nil.
func (t *transaction) recordRemoval(h *head, v *version, promoted promotion) {
	if !t.hasFeed() {
		return
	}
	change := describeChangeOf(pb.ChangeType_CHANGE_TYPE_REMOVED, h, v)
	if current := promoted.version; current != nil {
		if change.CurrentId = current.describeID(); current.hasUniqueETag {
			change.CurrentEtag = current.etag.describeETag()
		}
	}
	if t.storeChange(h, change, t.command.FeedRound); promoted.hasNewRecord {
		t.recordChange(pb.ChangeType_CHANGE_TYPE_ETAG_REPLACED, h, promoted.version)
	}
}

// recordUpdate is recordChange for the lock or the tags of a version of the command's key.
func (t *transaction) recordUpdate(v *version) {
	if !t.hasFeed() {
		return
	}
	changeType := pb.ChangeType_CHANGE_TYPE_TAGS_SET
	switch hold := t.command.GetPutLegalHold(); {
	case t.command.GetPutRetention() != nil:
		changeType = pb.ChangeType_CHANGE_TYPE_RETENTION_SET
	case hold.GetLegalHold() == pb.LegalHold_LEGAL_HOLD_ON:
		changeType = pb.ChangeType_CHANGE_TYPE_HOLD_SET
	case hold != nil:
		changeType = pb.ChangeType_CHANGE_TYPE_HOLD_RELEASED
	}
	h := t.getHead(t.key)
	t.storeChange(&h, describeChangeOf(changeType, &h, v), lowestRound)
}

// storeChange completes a change that the command has made to the key of h.
func (t *transaction) storeChange(h *head, change *pb.Change, round uint64) {
	if h.unrecordedETag != (etag{}) {
		change.ConsumedEtags, h.unrecordedETag = []*pb.ETag{h.unrecordedETag.describeETag()}, etag{}
	}
	change.TimeUs, change.AccessKeyId = t.now.commit.latest, t.command.AccessKeyId
	t.lacksFeedRound = t.lacksFeedRound || round == unknownRound
	t.storeOutboxRecord(h.key, change, round)
}

func (t *transaction) storeOutboxRecord(key keys.RangeKey, change *pb.Change, round uint64) {
	change.Sequence = t.allocateSequence()
	t.writeBuffer = t.appendMessage(binary.AppendUvarint(t.writeBuffer[:0], round), change, change.SizeVT())
	t.setRecord(keys.ColumnOutbox, key, binary.BigEndian.AppendUint64(nil, change.Sequence), t.writeBuffer)
	t.state.OutboxWriteCount++
}

// recordGap makes the consumers of a bucket's feed scan span, the keys of that bucket in this range.
func (t *transaction) recordGap(span keys.Span) {
	bucketID, objectKey, _ := span.Start.ParseObjectKey()
	change := &pb.Change{Key: objectKey, Type: pb.ChangeType_CHANGE_TYPE_GAP}
	if keys.GetBucketSpan(bucketID).Contains(span.End) {
		_, change.GapEndKey, _ = span.End.ParseObjectKey()
	}
	t.storeOutboxRecord(span.Start, change, lowestRound)
}

func (t *transaction) trimOutbox(request *pb.TrimOutbox) *pb.Outcome {
	bucketID, _, _ := t.key.ParseObjectKey()
	key, suffix := keys.MakeObjectKey(bucketID, ""), make([]byte, 8)
	objectKeyOffset := len(key)
	for _, record := range request.Records {
		if key = append(key[:objectKeyOffset], record.ObjectKey...); t.span.Contains(key) {
			binary.BigEndian.PutUint64(suffix, record.Sequence)
			t.deleteRecord(keys.ColumnOutbox, key, suffix)
		}
	}
	return &pb.Outcome{RangeEndKey: t.span.End}
}

// readOutbox ends a page within a key only after a change that it has taken, so that the next page needs no other state.
func (r *reader) readOutbox(startKey keys.RangeKey, request *pb.ReadOutbox) *pb.FeedResult {
	result := &pb.FeedResult{NextKey: selectLesser(r.span.End, request.EndKey)}
	var key, blockedKey keys.RangeKey
	var suffix []byte
	scannedCount, size := 0, 0
	lower := makeRecordKey(keys.ColumnOutbox, startKey, request.StartSuffix)
	for recordKey, value := range r.scanRecords(lower, makeRecordKey(keys.ColumnOutbox, result.NextKey, nil)) {
		if key, suffix = r.parseRecordKey(key, recordKey); bytes.Equal(key, blockedKey) {
			continue
		}
		if scannedCount++; scannedCount > maxChangePageCount || size >= maxChangePageSize {
			result.NextKey, result.NextSuffix = key, bytes.Clone(suffix)
			break
		}
		round, roundSize := binary.Uvarint(value)
		if r.checkDecoded(roundSize > 0, "outbox", value); roundSize <= 0 || round >= request.Round {
			blockedKey = append(blockedKey[:0], key...)
			continue
		}
		result.Changes, size = append(result.Changes, bytes.Clone(value[roundSize:])), size+len(value)
		result.HasUnorderedChange = result.HasUnorderedChange || round == unknownRound
	}
	return result
}

// visitBuckets calls visit with the ID of each bucket that has a record in column. visit may read and write.
func (r *reader) visitBuckets(column keys.Column, visit func(bucketID uint64)) {
	for remaining := r.span; r.err == nil; {
		recordKey := r.findFirstRecordKey(remaining.GetBounds(column))
		if recordKey == nil {
			return
		}
		key, _ := r.parseRecordKey(nil, recordKey)
		bucketID, _, _ := key.ParseObjectKey()
		visit(bucketID)
		remaining.Start = keys.GetBucketSpan(bucketID).End
	}
}

// ListOutboxBuckets returns the IDs of the buckets whose outbox in the range is not empty. It does not close the view.
func ListOutboxBuckets(view statemachine.View) (bucketIDs []uint64, _ error) {
	r, err := newViewReader(view)
	if err != nil {
		return nil, err
	}
	r.visitBuckets(keys.ColumnOutbox, func(bucketID uint64) { bucketIDs = append(bucketIDs, bucketID) })
	return bucketIDs, r.releaseView()
}

// HasOutboxBacklog reports whether the outbox of the bucket of key has over maxCount changes in the range. It does not close the view.
func HasOutboxBacklog(view statemachine.View, key keys.RangeKey, maxCount int) (bool, error) {
	r, err := newViewReader(view)
	if err != nil {
		return false, err
	}
	bucketID, _, _ := key.ParseObjectKey()
	changeCount := 0
	for range r.scanRecords(r.getBucketSpan(bucketID).GetBounds(keys.ColumnOutbox)) {
		if changeCount++; changeCount > maxCount {
			break
		}
	}
	return changeCount > maxCount, r.releaseView()
}

// checkFeedEnabled fails unless bucket, which may be nil, has a feed.
func (r *reader) checkFeedEnabled(bucket *pb.BucketConfig) error {
	if bucket.GetFeedId() != 0 {
		return nil
	}
	if err := r.checkReconciled(); err != nil {
		return err
	}
	if err := checkBucketExists(bucket); err != nil {
		return err
	}
	return object.NewFeedNotEnabledError()
}
