package systemstate

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
)

// A change that waits long for an earlier one is stored, so that it outlives its request and its controller.
const (
	kindQueuedChange recordKind = 40 // by bucket name, 00 and position: pb.BeginBucketChange. From cluster version 4.

	// MaxQueuedChangeCount bounds the stored changes of one bucket.
	MaxQueuedChangeCount = 64
	// The controller stores no further change of a bucket whose stored ones have MaxQueuedChangeSize bytes.
	MaxQueuedChangeSize = 4 << 20
)

func getQueueBounds(name string) (lower, upper []byte) {
	lower = makeRecordKey(kindQueuedChange, name+"\x00")
	return lower, keys.GetPrefixEnd(lower)
}

// The numbers of the fields that are read without decoding a change, which can have megabytes.
const (
	beginChangeField      protowire.Number = 1
	changeRequestIDField  protowire.Number = 2
	changeDeleteField     protowire.Number = 4
	pendingRequestIDField protowire.Number = 1
)

// findField returns the content of a bytes field or the encoding of another, or nil if message lacks it.
func findField(message []byte, number protowire.Number) ([]byte, error) {
	for len(message) > 0 {
		found, wireType, size := protowire.ConsumeField(message)
		if size < 0 {
			return nil, protowire.ParseError(size)
		}
		if found == number {
			value := message[protowire.SizeTag(number):size]
			if wireType == protowire.BytesType {
				value, _ = protowire.ConsumeBytes(value)
			}
			return value, nil
		}
		message = message[size:]
	}
	return nil, nil
}

// queueSummary describes the stored changes of a bucket with regard to one request.
type queueSummary struct {
	requestID []byte

	count, size  int
	nextPosition uint64
	hasDeletion  bool
	// requestKey is the record key of the request's stored change, or nil.
	requestKey []byte
}

func (s *queueSummary) addRecord(key, value []byte) error {
	change, changeErr := findField(value, beginChangeField)
	requestID, requestErr := findField(change, changeRequestIDField)
	deletion, deletionErr := findField(change, changeDeleteField)
	s.count, s.size, s.nextPosition = s.count+1, s.size+len(value), binary.BigEndian.Uint64(key[len(key)-8:])+1
	s.hasDeletion = s.hasDeletion || len(deletion) > 0 && deletion[0] != 0
	if s.requestKey == nil && bytes.Equal(requestID, s.requestID) {
		s.requestKey = bytes.Clone(key)
	}
	return errors.Join(changeErr, requestErr, deletionErr)
}

func (s *queueSummary) newFullError(name string) error {
	return object.NewError(object.OperationAborted, "%d changes of bucket %q are waiting for an earlier one", s.count, name)
}

func (t *transaction) summarizeQueue(change *pb.BucketChange) *queueSummary {
	summary := &queueSummary{requestID: change.GetRequestId()}
	lower, upper := getQueueBounds(change.GetName())
	t.visitValues(lower, upper, summary.addRecord)
	return summary
}

func makeQueuedChangeKey(queued *pb.BeginBucketChange) []byte {
	lower, _ := getQueueBounds(queued.Change.Name)
	return binary.BigEndian.AppendUint64(lower, queued.QueuePosition)
}

// queueBucketChange stores a change, unless it has begun or has an outcome.
func (t *transaction) queueBucketChange(request *pb.BeginBucketChange) (*pb.SystemResult, error) {
	change := request.GetChange()
	if err := checkChangeIdentity(change); err != nil {
		return nil, err
	}
	if outcome := t.getOutcome(change.RequestId); outcome != nil {
		return outcome, nil
	}
	pending, queue := &pb.PendingBucketChange{}, t.summarizeQueue(change)
	t.getRecord(makeRecordKey(kindPendingChange, change.Name), pending)
	if bytes.Equal(pending.RequestId, change.RequestId) || queue.requestKey != nil {
		return nil, nil
	}
	// Some clients send CreateBucket before every upload.
	isDeleting := pending.GetTarget().GetConfig().GetState() != pb.BucketState_BUCKET_STATE_ACTIVE || queue.hasDeletion
	isRedundant := change.GetCreate() != nil && !isDeleting && t.getBucket(change.Name, false) != nil
	if !isRedundant && queue.count >= MaxQueuedChangeCount {
		return nil, queue.newFullError(change.Name)
	}
	if err := t.claimToken(change); err != nil {
		return nil, err
	}
	if isRedundant {
		outcome := makeResult(nil, newBucketExistsError(change.Name))
		t.putOutcome(change.RequestId, outcome)
		return outcome, nil
	}
	request.QueuePosition = queue.nextPosition
	t.putRecord(makeQueuedChangeKey(request), request)
	return nil, nil
}

// dequeueChange removes the stored form of change, if it has one.
func (t *transaction) dequeueChange(change *pb.BucketChange) {
	if key := t.summarizeQueue(change).requestKey; key != nil {
		t.deleteRecord(key)
	}
}

func visitView(view statemachine.View, lower, upper []byte, visit func(key, value []byte) error) error {
	view.Iterator.SetBounds(lower, upper)
	return visitIterator(view.Iterator, visit)
}

func visitViewRecord(view statemachine.View, key []byte, visit func(key, value []byte) error) error {
	return visitView(view, key, append(slices.Clip(key), 0), visit)
}

// CheckQueueCapacity returns the rejection of a change that the queue of its bucket has no capacity for, so that it need not be
// proposed. A creation, and a change that is stored, has begun or has an outcome, needs no capacity.
func CheckQueueCapacity(view statemachine.View, change *pb.BucketChange) (rejection, err error) {
	queue := &queueSummary{requestID: change.GetRequestId()}
	lower, upper := getQueueBounds(change.GetName())
	err = visitView(view, lower, upper, queue.addRecord)
	isFull := queue.count >= MaxQueuedChangeCount || queue.size >= MaxQueuedChangeSize
	if err != nil || !isFull || queue.requestKey != nil || change.GetCreate() != nil {
		return nil, err
	}
	hasBegun := false
	pendingErr := visitViewRecord(view, makeRecordKey(kindPendingChange, change.Name), func(_, value []byte) error {
		requestID, err := findField(value, pendingRequestIDField)
		hasBegun = bytes.Equal(requestID, change.RequestId)
		return err
	})
	outcome, err := readOutcome(view, change.RequestId)
	if err = errors.Join(err, pendingErr); err != nil || hasBegun || outcome != nil {
		return nil, err
	}
	return queue.newFullError(change.Name), nil
}

// ReadLifecycleSize returns about the encoded size of the lifecycle rules of the published bucket with this name, or 0.
func ReadLifecycleSize(view statemachine.View, name string) (size int, _ error) {
	err := visitViewRecord(view, makeRecordKey(kindBucket, name), func(_, value []byte) error {
		size = len(value)
		return nil
	})
	return size, err
}

// ReadBucketQueue returns up to maxCount stored changes of a bucket, oldest first.
func ReadBucketQueue(view statemachine.View, name string, maxCount int) ([]*pb.BeginBucketChange, error) {
	lower, upper := getQueueBounds(name)
	return scanRecords[pb.BeginBucketChange](view, lower, upper, maxCount)
}

// ListQueuedBucketNames returns the names of the buckets that have stored changes.
func ListQueuedBucketNames(view statemachine.View) (names []string, _ error) {
	iterator, prefix := view.Iterator, makeRecordKey(kindQueuedChange, "")
	iterator.SetBounds(prefix, makeRecordKey(kindQueuedChange+1, ""))
	for isValid := iterator.First(); isValid; {
		name := string(iterator.Key()[len(prefix) : len(iterator.Key())-1-8])
		_, upper := getQueueBounds(name)
		names, isValid = append(names, name), iterator.SeekGE(upper)
	}
	return names, iterator.Error()
}
