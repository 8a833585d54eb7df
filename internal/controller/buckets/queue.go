package buckets

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
	"github.com/rangestore/rangestore/internal/systemstate"
)

const (
	maxQueuedBucketChanges = 8192
	// bucketChangeTimeout is as long as a gateway waits.
	bucketChangeTimeout = 30 * time.Second
	// A change that has waited for bucketStoreDelay is stored in the system range. If the bucket has too many of those, it is
	// refused after a further bucketOverflowTimeout.
	bucketStoreDelay      = time.Second
	bucketOverflowTimeout = 5 * time.Second
	// An operator's change that has meanwhile begun to run the stored ones waits a further operatorOverflowTimeout.
	operatorOverflowTimeout = 20 * time.Second
)

// makeResumedOwner is for the changes that an earlier term has begun or stored. No tenant's name has a space.
func makeResumedOwner(name string) admission.Owner {
	return admission.MakeOwner("resumed changes", name)
}

// changePriority lets a change pass the waiting changes of lower priority, so that no tenant can postpone it.
type changePriority int

const (
	priorityNormal changePriority = iota
	// priorityOperator passes no change that was stored before it.
	priorityOperator
	// priorityMonitor passes stored changes too. The monitors repeat their own changes, which are never stored.
	priorityMonitor
)

func getChangePriority(owner admission.Owner, change *pb.BucketChange) changePriority {
	switch {
	case change.GetSetQuotaState() != nil || change.GetRefreshAccountLimits():
		return priorityMonitor
	case owner == admission.Owner{}:
		return priorityOperator
	default:
		return priorityNormal
	}
}

type queuedChange struct {
	run      func()
	priority changePriority
}

// bucketQueues runs the changes to one bucket by priority, and then in arrival order. Safety does not depend on it: the
// system range allows one pending change per bucket.
type bucketQueues struct {
	mutex sync.Mutex
	// A bucket has an entry exactly while a task runs its changes.
	byName      map[string][]*queuedChange
	changeCount int
	// resumedNames has the buckets for which ResumeStoredChanges has an entry in the queue.
	resumedNames sync.Map
}

// enqueueBucketChange returns a function that removes change from the queue, if it is still there.
func (c *Coordinator) enqueueBucketChange(name string, change func()) (remove func()) {
	return c.addQueueEntry(name, &queuedChange{run: change})
}

func (c *Coordinator) addQueueEntry(name string, change *queuedChange) (remove func()) {
	queues := &c.queues
	queues.mutex.Lock()
	defer queues.mutex.Unlock()
	if queues.byName == nil {
		queues.byName = make(map[string][]*queuedChange)
	}
	queue, isRunning := queues.byName[name]
	index := len(queue)
	for index > 0 && queue[index-1].priority < change.priority {
		index--
	}
	queues.byName[name] = slices.Insert(queue, index, change)
	queues.changeCount++
	if !isRunning {
		c.term.StartTask(func() {
			for next := queues.takeChange(name); next != nil; next = queues.takeChange(name) {
				next()
			}
		})
	}
	return func() { queues.removeChange(name, change) }
}

func (q *bucketQueues) takeChange(name string) func() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	queue := q.byName[name]
	if len(queue) == 0 {
		delete(q.byName, name)
		return nil
	}
	return q.popChange(name).run
}

// takeUrgentChange is for the task that runs the changes of the bucket. It returns nil if no change above priority waits.
func (q *bucketQueues) takeUrgentChange(name string, priority changePriority) *queuedChange {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if queue := q.byName[name]; len(queue) == 0 || queue[0].priority <= priority {
		return nil
	}
	return q.popChange(name)
}

// popChange requires the mutex.
func (q *bucketQueues) popChange(name string) *queuedChange {
	queue := q.byName[name]
	first := queue[0]
	queue[0], q.byName[name] = nil, queue[1:]
	q.changeCount--
	return first
}

func (q *bucketQueues) removeChange(name string, change *queuedChange) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if index := slices.Index(q.byName[name], change); index >= 0 {
		q.byName[name] = slices.Delete(q.byName[name], index, index+1)
		q.changeCount--
	}
}

// getDepth returns the number of waiting changes plus the number of running ones.
func (q *bucketQueues) getDepth() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.changeCount + len(q.byName)
}

// ResumeBucketChanges finishes the changes that an earlier term has begun.
func (c *Coordinator) ResumeBucketChanges(pendingChanges []*pb.PendingBucketChange) {
	for _, pending := range pendingChanges {
		c.enqueueBucketChange(pending.Target.Name, func() { _ = c.finishPendingChange(makeResumedOwner(pending.Target.Name), pending) })
	}
}

// ChangeBucket returns once the change is published. A change that has begun or has been stored is finished even if
// ctx or the term ends; any other is dropped.
func (c *Coordinator) ChangeBucket(ctx context.Context, change *pb.BucketChange, requester *pb.BucketRequester) (*pb.Bucket, error) {
	if IsFeedChange(change) {
		if err := object.CheckFeedsSupported(c.term.GetClusterVersion()); err != nil {
			return nil, err
		}
	}
	if systemstate.IsFence(change) {
		return c.fenceBucket(ctx, change, requester)
	}
	if c.queues.getDepth() >= maxQueuedBucketChanges {
		return nil, object.NewError(object.SlowDown, "%d bucket changes are queued", maxQueuedBucketChanges)
	}
	// ctx may be that of a connection, which outlives the request.
	ctx, cancel := context.WithTimeout(ctx, bucketChangeTimeout)
	defer cancel()
	var bucket *pb.Bucket
	var rejection error
	// isClaimed is set by the queue before it runs the change, or by the request to keep it from doing so.
	var isClaimed, isDequeued atomic.Bool
	done := make(chan struct{})
	owner := admission.GetOwner(ctx)
	priority := getChangePriority(owner, change)
	mayStore := priority != priorityMonitor
	defer c.addQueueEntry(change.GetName(), &queuedChange{priority: priority, run: func() {
		defer close(done)
		isDequeued.Store(true)
		var isLockWaiting bool
		var err error
		if mayStore {
			isLockWaiting, err = c.runStoredChanges(cmp.Or(owner, makeResumedOwner(change.GetName())), change.GetName(), priority)
		}
		if err == nil && isLockWaiting && !commutesWithObjectLock(change) {
			err = errLockWaiting
		}
		if rejection = err; isClaimed.Swap(true) {
			return
		} else if err == nil {
			bucket, rejection = c.runBucketChange(ctx, change, requester)
		}
		if mayStore && errors.Is(rejection, object.ServiceUnavailable) && (err != nil || change.GetSetObjectLock() != nil) {
			rejection = cmp.Or(c.storeBucketChange(owner, change, requester), rejection)
		}
	}})()
	if mayStore && !c.isDoneWithin(done, bucketStoreDelay) && !isClaimed.Load() {
		switch err := c.storeBucketChange(owner, change, requester); {
		case err == nil:
		case errors.Is(err, object.OperationAborted) && (c.isDoneWithin(done, bucketOverflowTimeout) ||
			priority == priorityOperator && isDequeued.Load() && c.isDoneWithin(done, operatorOverflowTimeout)):
		case !isClaimed.Swap(true):
			return nil, err
		}
	}
	if err := c.term.WaitForEvent(ctx, done); err != nil {
		return nil, object.NewError(object.ServiceUnavailable, "the change of bucket %q has not reached every range yet", change.GetName())
	}
	return bucket, rejection
}

func (c *Coordinator) isDoneWithin(done <-chan struct{}, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(c.term.GetContext(), timeout)
	defer cancel()
	return c.term.WaitForEvent(ctx, done) == nil
}

// storeBucketChange returns the rejection of a change that has one already, or that the system range does not store.
func (c *Coordinator) storeBucketChange(owner admission.Owner, change *pb.BucketChange, requester *pb.BucketRequester) error {
	var rejection error
	if err := c.term.ReadViewForOwner(owner, func(view statemachine.View) (err error) {
		rejection, err = systemstate.CheckQueueCapacity(view, change)
		return err
	}); err != nil {
		return err
	} else if rejection != nil {
		return rejection
	}
	queued := &pb.BeginBucketChange{Change: change, Requester: cmp.Or(requester, &pb.BucketRequester{})}
	_, err := c.proposeForOwner(owner, change.SizeVT(), &pb.SystemCommand{
		Operation: &pb.SystemCommand_QueueBucketChange{QueueBucketChange: queued},
	})
	if err == nil {
		c.resumeForOwner(cmp.Or(owner, makeResumedOwner(change.Name)), change.Name)
	}
	return err
}

// ResumeStoredChanges runs the stored changes of a bucket even if no request is left to wait for them.
func (c *Coordinator) ResumeStoredChanges(name string) {
	c.resumeForOwner(makeResumedOwner(name), name)
}

func (c *Coordinator) resumeForOwner(owner admission.Owner, name string) {
	if _, isResumed := c.queues.resumedNames.LoadOrStore(name, true); isResumed {
		return
	}
	c.enqueueBucketChange(name, func() {
		c.queues.resumedNames.Delete(name)
		if isLockWaiting, err := c.runStoredChanges(owner, name, priorityNormal); isLockWaiting || err != nil {
			// The reconciliation after a recovery needs the queue first.
			c.term.StartTask(func() {
				if c.term.SleepFor(bucketStoreDelay) {
					c.resumeForOwner(owner, name)
				}
			})
		}
	})
}

var errLockWaiting = object.NewError(object.ServiceUnavailable, "an earlier change enables object lock, and waits for the metadata archive")

// commutesWithObjectLock reports whether change and a SetObjectLock have the same outcomes in either order. Such a change does not wait
// for the archive with it, so a lifecycle rule can be deleted during a stall.
func commutesWithObjectLock(change *pb.BucketChange) bool {
	switch change.GetChange().(type) {
	case *pb.BucketChange_SetLifecycle, *pb.BucketChange_SetTags, *pb.BucketChange_SetEncryption, *pb.BucketChange_SetTenant,
		*pb.BucketChange_SetQuotaBytes, *pb.BucketChange_SetQuotaState, *pb.BucketChange_SetFeed, *pb.BucketChange_SetPolicy, *pb.BucketChange_SetCors,
		*pb.BucketChange_RefreshAccountLimits:
		return true
	default:
		return false
	}
}

// runStoredChanges runs in the queue of the bucket, before a change of priority. Without an error, of the changes that were stored
// before the call only those of the object lock remain, and only if isLockWaiting. It fails with SlowDown or ServiceUnavailable, or
// because the term has ended.
func (c *Coordinator) runStoredChanges(owner admission.Owner, name string, priority changePriority) (isLockWaiting bool, _ error) {
	ctx, skippedCount := admission.WithRequest(c.term.GetContext(), owner, admission.ClassInteractive), 0
	// A tenant can store changes as fast as they run. Those beyond one full queue have not been answered before the operator's arrival.
	for visitedCount := 0; priority == priorityNormal || visitedCount < systemstate.MaxQueuedChangeCount; visitedCount++ {
		for urgent := c.queues.takeUrgentChange(name, priority); urgent != nil; urgent = c.queues.takeUrgentChange(name, priority) {
			if urgent.run(); urgent.priority == priorityOperator {
				skippedCount = 0 // It may have run the skipped changes.
			}
		}
		var queue []*pb.BeginBucketChange
		if err := c.term.ReadViewForOwner(owner, func(view statemachine.View) (err error) {
			queue, err = systemstate.ReadBucketQueue(view, name, skippedCount+1)
			return err
		}); err != nil || len(queue) <= skippedCount {
			return skippedCount > 0, err
		}
		queued, err := queue[skippedCount], error(errLockWaiting)
		if skippedCount == 0 || commutesWithObjectLock(queued.Change) {
			_, err = c.runBucketChange(ctx, queued.Change, queued.Requester)
		}
		isUnavailable := errors.Is(err, object.ServiceUnavailable)
		if isUnavailable && queued.Change.GetSetObjectLock() != nil {
			skippedCount++
			continue
		}
		if c.term.GetContext().Err() != nil || isUnavailable || errors.Is(err, object.SlowDown) {
			return false, cmp.Or(c.term.GetContext().Err(), err)
		}
		identity := &pb.BucketChange{Name: name, RequestId: queued.Change.RequestId}
		if _, err := c.proposeForOwner(owner, queued.SizeVT(), &pb.SystemCommand{
			Operation: &pb.SystemCommand_DequeueBucketChange{DequeueBucketChange: identity},
		}); err != nil {
			return false, err
		}
	}
	return skippedCount > 0, nil
}
