package objectstate

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"iter"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
)

// The control record and the segments of a feed are under the bucket's first key. Rounds and segment numbers come from the
// range's sequence, so a range that has lost commands repeats none of them. A whole site that is restored from older disks does;
// see checkPredecessor.

// Field numbers of Command.feed and Query.feed, of FeedSegment.changes and of Change.version.
const (
	feedField           = 740
	segmentChangesField = 3
	changeVersionField  = 3
)

// One command drops segments up to either limit.
const (
	maxDroppedSegmentCount = 1024
	maxDroppedSegmentSize  = 8 << 20
)

func makeSegmentSuffix(number uint64) []byte { return binary.BigEndian.AppendUint64(nil, number) }

// getSegmentBounds returns the bounds of the segments from number on.
func getSegmentBounds(controlKey keys.RangeKey, number uint64) (lower, upper []byte) {
	prefix, upper := getKeyBounds(keys.ColumnFeed, controlKey)
	return append(prefix, makeSegmentSuffix(number)...), upper
}

func parseSegmentNumber(recordKey []byte) uint64 {
	return binary.BigEndian.Uint64(recordKey[len(recordKey)-8:])
}

// getControl fails unless controlKey is the first key of a bucket with a feed.
func (r *reader) getControl(controlKey keys.RangeKey) (*pb.FeedControl, error) {
	value, found := r.getRecord(keys.ColumnFeed, controlKey, nil)
	if !found {
		return nil, object.NewError(object.InvalidArgument, "key %s has no control record of a feed", controlKey)
	}
	control := &pb.FeedControl{}
	r.decodeMessage(control, value)
	return control, nil
}

func (t *transaction) saveControl(controlKey keys.RangeKey, control *pb.FeedControl) {
	t.setMessage(keys.ColumnFeed, controlKey, nil, control)
	if t.state.FeedWriteCount++; hasPendingDelivery(control) {
		t.state.DeliveryWriteCount++
	}
}

func isControlKey(key keys.RangeKey) bool {
	_, objectKey, _ := key.ParseObjectKey()
	return len(objectKey) == 0
}

// replaceFeed drops the records of a bucket's feed in span, the keys of that bucket in this range, and begins the feed
// with feedID unless that is 0.
func (t *transaction) replaceFeed(span keys.Span, feedID uint64) {
	t.deleteRecords(span.GetBounds(keys.ColumnOutbox))
	if t.deleteRecords(span.GetBounds(keys.ColumnFeed)); feedID == 0 {
		return
	}
	t.state.OutboxWriteCount++
	if isControlKey(span.Start) {
		sequence := t.allocateSequence()
		t.saveControl(span.Start, &pb.FeedControl{
			FeedId: feedID, Round: sequence, FirstNumber: sequence, UntrimmedNumber: sequence, NextNumber: sequence,
		})
	}
	if t.checkReconciled() != nil {
		// The lost commands may have enabled this feed, and consumers may have seen their changes.
		t.recordGap(span)
	}
}

// recordLostCommands tells the consumers of every feed in the range that it may have lost commands. The caller has raised
// the sequence above theirs.
func (t *transaction) recordLostCommands() {
	if t.state.OutboxWriteCount == 0 {
		return
	}
	t.visitBuckets(keys.ColumnBucket, func(bucketID uint64) {
		span := t.getBucketSpan(bucketID)
		if t.readBucket(span.Start).GetFeedId() == 0 {
			return
		}
		control, err := t.getControl(span.Start)
		if err != nil {
			t.recordGap(span)
			return
		}
		// A lost segment may have had the only copy of a change of any range. The gap follows every position in those segments.
		gap, _ := (&pb.Change{Type: pb.ChangeType_CHANGE_TYPE_GAP}).MarshalVT()
		control.Round, control.NextNumber = t.allocateSequence(), t.allocateSequence()
		t.storeSegment(span.Start, control, &pb.FeedSegment{Changes: [][]byte{gap}})
		t.saveControl(span.Start, control)
	})
}

func (t *transaction) applyFeedCommand(command *pb.FeedCommand) *pb.Outcome {
	if err := t.checkFeedEnabled(t.getBucket()); err != nil {
		return makeRejection(err)
	}
	if request := command.GetTrimOutbox(); request != nil {
		return t.trimOutbox(request)
	}
	control, err := t.getControl(t.key)
	if err != nil {
		return makeRejection(err)
	}
	switch operation := command.Operation.(type) {
	case *pb.FeedCommand_OpenRound:
		control.Round = t.allocateSequence()
	case *pb.FeedCommand_AppendSegment:
		err = t.appendSegment(control, operation.AppendSegment)
	case *pb.FeedCommand_AdvanceDelivery:
		advanceDelivery(control, operation.AdvanceDelivery, t.getBucket().Notifications)
	default:
		err = object.NewError(object.NotImplemented, "feed operation %T is not implemented", operation)
	}
	if err != nil {
		return makeRejection(err)
	}
	t.saveControl(t.key, control)
	return &pb.Outcome{FeedControl: control}
}

func (t *transaction) appendSegment(control *pb.FeedControl, request *pb.AppendSegment) error {
	if request.Round != control.Round || request.Segment == nil {
		return object.NewError(object.Conflict, "the segment is of round %d, and round %d is open", request.Round, control.Round)
	}
	if request.Number != control.NextNumber {
		return nil // Only the collector that has opened the round knows it, so this is a duplicate.
	}
	if control.LastRound != request.Round {
		// The collector has trimmed the earlier rounds before it read an outbox.
		control.LastRound, control.UntrimmedNumber = request.Round, request.Number
	}
	t.storeSegment(t.key, control, request.Segment)
	t.dropSegments(control, request.Limits)
	return nil
}

// storeSegment replaces an empty predecessor of an empty segment, so that polling an idle bucket adds no records.
func (t *transaction) storeSegment(controlKey keys.RangeKey, control *pb.FeedControl, segment *pb.FeedSegment) {
	number := control.NextNumber
	if len(segment.Changes) == 0 && control.EmptyNumber != 0 {
		suffix := makeSegmentSuffix(control.EmptyNumber)
		value, _ := t.getRecord(keys.ColumnFeed, controlKey, suffix)
		control.Size -= int64(len(value))
		t.deleteRecord(keys.ColumnFeed, controlKey, suffix)
	}
	if control.EmptyNumber = 0; len(segment.Changes) == 0 {
		control.EmptyNumber = number
	} else {
		control.LastChangeNumber = number
	}
	segment.CreatedUptimeUs = t.now.latestUptime
	t.setMessage(keys.ColumnFeed, controlKey, makeSegmentSuffix(number), segment)
	control.Size, control.LastCut, control.NextNumber = control.Size+int64(segment.SizeVT()), segment.Cut, t.allocateSequence()
}

// scanExpiredSegments yields the oldest segments while they are beyond limits, and their changes have left the outboxes.
func (r *reader) scanExpiredSegments(
	controlKey keys.RangeKey, control *pb.FeedControl, limits *pb.FeedLimits, uptime int64,
) iter.Seq2[[]byte, []byte] {
	return func(yield func(recordKey, value []byte) bool) {
		lower, _ := getSegmentBounds(controlKey, control.GetFirstNumber())
		upper, _ := getSegmentBounds(controlKey, control.GetUntrimmedNumber())
		for recordKey, value := range r.scanRecords(lower, upper) {
			isExpired := control.Size > limits.GetMaxSize() || parseTokenExpiry(value)+limits.GetRetentionUs() < uptime
			if !isExpired || !yield(recordKey, value) {
				return
			}
		}
	}
}

func (t *transaction) dropSegments(control *pb.FeedControl, limits *pb.FeedLimits) {
	droppedCount, droppedSize := 0, 0
	for recordKey, value := range t.scanExpiredSegments(t.key, control, limits, t.now.uptime) {
		if t.deleteRecordKey(recordKey); hasAnyField(value, segmentChangesField) {
			control.FirstNumber = parseSegmentNumber(recordKey) + 1
		}
		control.Size -= int64(len(value))
		droppedCount, droppedSize = droppedCount+1, droppedSize+len(value)
		if droppedCount == maxDroppedSegmentCount || droppedSize >= maxDroppedSegmentSize {
			return
		}
	}
}

// ListExpiredFeeds returns the IDs of the buckets whose next round would drop a segment. It does not close the view.
func ListExpiredFeeds(view statemachine.View, limits *pb.FeedLimits, uptime int64) (bucketIDs []uint64, _ error) {
	r, err := newViewReader(view)
	if err != nil {
		return nil, err
	}
	r.visitBuckets(keys.ColumnFeed, func(bucketID uint64) {
		controlKey := keys.MakeObjectKey(bucketID, "")
		control, _ := r.getControl(controlKey)
		for range r.scanExpiredSegments(controlKey, control, limits, uptime) {
			bucketIDs = append(bucketIDs, bucketID)
			break
		}
	})
	return bucketIDs, r.releaseView()
}

func (r *reader) answerFeedQuery(key keys.RangeKey, bucket *pb.BucketConfig, query *pb.FeedQuery) (*pb.FeedResult, error) {
	if request := query.GetScanVersions(); request != nil {
		return r.scanKeyHistories(key, bucket, request), nil
	}
	if err := r.checkFeedEnabled(bucket); err != nil {
		return nil, err
	}
	if request := query.GetReadOutbox(); request != nil {
		return r.readOutbox(key, request), nil
	}
	control, err := r.getControl(key)
	if err != nil {
		return nil, err
	}
	result := &pb.FeedResult{Control: control}
	if request := query.GetReadSegments(); request != nil {
		r.readSegments(result, key, request)
	} else if query.GetGetNotifications() {
		result.Notifications = bucket.Notifications
	}
	return result, nil
}

// readSegments examines at most maxScannedSegmentSize bytes, however few changes have the prefix.
func (r *reader) readSegments(result *pb.FeedResult, controlKey keys.RangeKey, request *pb.ReadSegments) {
	const maxScannedSegmentSize = 16 * maxChangePageSize
	control, start := result.Control, request.Position
	if start.GetFeedId() != control.FeedId || start.SegmentNumber < control.FirstNumber || start.SegmentNumber > control.NextNumber {
		return
	}
	predecessor, isValid := r.checkPredecessor(controlKey, control, start)
	if !isValid {
		return
	}
	next, scannedSize, maxCount := &pb.FeedPosition{FeedId: control.FeedId, Predecessor: predecessor}, 0, min(int(request.MaxCount), maxChangePageCount)
	result.NextPosition = next
	for recordKey, value := range r.scanRecords(getSegmentBounds(controlKey, start.SegmentNumber)) {
		next.SegmentNumber, next.Offset = parseSegmentNumber(recordKey), 0
		if scannedSize >= maxScannedSegmentSize || len(result.Cuts) == maxChangePageCount ||
			request.EndNumber != 0 && next.SegmentNumber >= request.EndNumber {
			return
		}
		if scannedSize += len(value); next.SegmentNumber == start.SegmentNumber {
			next.Offset = start.Offset
		}
		var segment pb.FeedSegment
		for r.decodeMessage(&segment, value); int(next.Offset) < len(segment.Changes); next.Offset++ {
			if change := segment.Changes[next.Offset]; r.concernsPrefix(change, request.Prefix) {
				if len(result.Changes) == maxCount {
					return
				}
				result.Changes = append(result.Changes, change)
			}
			if next.Predecessor.GetSegmentNumber() != next.SegmentNumber {
				next.Predecessor = &pb.FeedPredecessor{SegmentNumber: next.SegmentNumber, Digest: digestSegment(value)}
			}
		}
		if segment.Cut != nil {
			segment.Cut.ChangeCount = uint32(len(result.Changes))
			result.Cuts = append(result.Cuts, segment.Cut)
		}
	}
	if next.SegmentNumber, next.Offset = control.NextNumber, 0; scannedSize == 0 && control.LastCut != nil {
		result.Cuts = []*pb.FeedCut{control.LastCut}
	}
}

// digestSegment covers the uptime of a segment's record, and the start of its first change.
func digestSegment(value []byte) uint64 {
	const maxDigestedSize = 2 << 10
	digest := sha256.Sum256(value[:min(len(value), maxDigestedSize)])
	return binary.BigEndian.Uint64(digest[:])
}

// checkPredecessor reports whether the changes before position are those that its reader has passed. It returns the predecessor
// of position, or nil if that is unknown.
func (r *reader) checkPredecessor(controlKey keys.RangeKey, control *pb.FeedControl, position *pb.FeedPosition) (_ *pb.FeedPredecessor, isValid bool) {
	predecessor := position.Predecessor
	if predecessor == nil {
		if control.LastChangeNumber >= position.SegmentNumber {
			return nil, true
		}
		predecessor = &pb.FeedPredecessor{SegmentNumber: control.LastChangeNumber}
	}
	number := predecessor.SegmentNumber
	if number >= control.FirstNumber {
		value, _ := r.getRecord(keys.ColumnFeed, controlKey, makeSegmentSuffix(number))
		digest := digestSegment(value)
		if !hasAnyField(value, segmentChangesField) || predecessor.Digest != 0 && predecessor.Digest != digest {
			return nil, false
		}
		predecessor = &pb.FeedPredecessor{SegmentNumber: number, Digest: digest}
	}
	// A poll of an idle feed does not pay for this.
	if number < control.LastChangeNumber && number < position.SegmentNumber {
		lower, _ := getSegmentBounds(controlKey, max(number+1, control.FirstNumber))
		upper, _ := getSegmentBounds(controlKey, position.SegmentNumber)
		for _, value := range r.scanRecords(lower, upper) {
			if hasAnyField(value, segmentChangesField) {
				return nil, false
			}
		}
	}
	return predecessor, true
}

// concernsPrefix reports whether an encoded change is of a key with prefix, or is a gap that includes such a key.
func (r *reader) concernsPrefix(encoded, prefix []byte) bool {
	if len(prefix) == 0 {
		return true
	}
	if hasAnyField(encoded, changeVersionField) {
		// The key is the first field.
		_, _, tagSize := protowire.ConsumeTag(encoded)
		key, _ := protowire.ConsumeBytes(encoded[tagSize:])
		return bytes.HasPrefix(key, prefix)
	}
	var gap pb.Change
	r.decodeMessage(&gap, encoded)
	return bytes.HasPrefix(gap.Key, prefix) ||
		bytes.Compare(gap.Key, prefix) < 0 && (len(gap.GapEndKey) == 0 || bytes.Compare(prefix, gap.GapEndKey) < 0)
}
