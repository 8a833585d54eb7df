package systemstate

import (
	"bytes"
	"encoding/binary"
	"slices"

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
)

func getQueueBounds(name string) (lower, upper []byte) {
	lower = makeRecordKey(kindQueuedChange, name+"\x00")
	return lower, keys.GetPrefixEnd(lower)
}

// listQueuedChanges returns the stored changes of a bucket, oldest first.
func (t *transaction) listQueuedChanges(name string) (queue []*pb.BeginBucketChange) {
	lower, upper := getQueueBounds(name)
	visitBounds(t, lower, upper, func(request *pb.BeginBucketChange) { queue = append(queue, request) })
	return queue
}

func makeQueuedChangeKey(queued *pb.BeginBucketChange) []byte {
	lower, _ := getQueueBounds(queued.Change.Name)
	return binary.BigEndian.AppendUint64(lower, queued.QueuePosition)
}

func findQueuedChange(queue []*pb.BeginBucketChange, change *pb.BucketChange) int {
	return slices.IndexFunc(queue, func(queued *pb.BeginBucketChange) bool { return bytes.Equal(queued.Change.RequestId, change.RequestId) })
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
	pending, queue := &pb.PendingBucketChange{}, t.listQueuedChanges(change.Name)
	t.getRecord(makeRecordKey(kindPendingChange, change.Name), pending)
	if bytes.Equal(pending.RequestId, change.RequestId) || findQueuedChange(queue, change) >= 0 {
		return nil, nil
	}
	// Some clients send CreateBucket before every upload.
	isDeleting := pending.GetTarget().GetConfig().GetState() != pb.BucketState_BUCKET_STATE_ACTIVE ||
		slices.ContainsFunc(queue, func(queued *pb.BeginBucketChange) bool { return queued.Change.GetDelete() })
	isRedundant := change.GetCreate() != nil && !isDeleting && t.getBucket(change.Name, false) != nil
	if !isRedundant && len(queue) >= MaxQueuedChangeCount {
		return nil, object.NewError(object.OperationAborted, "%d changes of bucket %q are waiting for an earlier one", len(queue), change.Name)
	}
	if err := t.claimToken(change); err != nil {
		return nil, err
	}
	if isRedundant {
		outcome := makeResult(nil, newBucketExistsError(change.Name))
		t.putOutcome(change.RequestId, outcome)
		return outcome, nil
	}
	if request.QueuePosition = 0; len(queue) > 0 {
		request.QueuePosition = queue[len(queue)-1].QueuePosition + 1
	}
	t.putRecord(makeQueuedChangeKey(request), request)
	return nil, nil
}

// dequeueChange removes the stored form of change, if it has one.
func (t *transaction) dequeueChange(change *pb.BucketChange) {
	queue := t.listQueuedChanges(change.GetName())
	if index := findQueuedChange(queue, change); index >= 0 {
		t.deleteRecord(makeQueuedChangeKey(queue[index]))
	}
}

// ReadBucketQueue returns up to maxCount stored changes of a bucket, oldest first.
func ReadBucketQueue(view statemachine.View, name string, maxCount int) ([]*pb.BeginBucketChange, error) {
	lower, upper := getQueueBounds(name)
	return scanRecords[pb.BeginBucketChange](view, lower, upper, maxCount)
}

// ReadQueuedChanges returns the stored changes of all buckets.
func ReadQueuedChanges(view statemachine.View) ([]*pb.BeginBucketChange, error) {
	return scanKind[pb.BeginBucketChange](view, kindQueuedChange)
}
