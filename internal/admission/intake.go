package admission

import (
	"container/list"
	"time"
)

// maxSkippedTurnCount bounds one search for a flow that may start a connection.
const maxSkippedTurnCount = 32

// HasBacklog reports whether new requests wait so long that new connections must pass through an IntakeQueue.
func (l *Limiter) HasBacklog() bool {
	l.queue.mutex.Lock()
	defer l.queue.mutex.Unlock()
	return l.queue.hasBacklog()
}

func (q *waitQueue) hasBacklog() bool {
	oldest := q.all.fresh.first
	return q.isOverloaded || oldest != nil && time.Since(oldest.enqueuedAt) > overdueDelay
}

// IntakeQueue orders the descriptors of accepted sockets fairly, and during a backlog paces those of the tenants whose calls wait.
// It is not safe for concurrent use.
type IntakeQueue struct {
	limiter       *Limiter
	maxLength     int
	hasInputEnded func(descriptor int) bool
	abandonments  abandonmentCounter
	// Each flow has its elements of all, which holds *queuedSocket. Both are in order of arrival.
	scheduler flowScheduler[[]*list.Element]
	all       list.List
}

type queuedSocket struct {
	descriptor int
	isLabeled  bool
	enqueuedAt time.Time
	flow       *flow[[]*list.Element]
}

// NewIntakeQueue returns a queue that refuses its oldest sockets beyond maxLength.
func NewIntakeQueue(limiter *Limiter, maxLength int, hasInputEnded func(descriptor int) bool) *IntakeQueue {
	return &IntakeQueue{limiter: limiter, maxLength: maxLength, hasInputEnded: hasInputEnded}
}

// IsEmpty reports whether the queue has no socket.
func (q *IntakeQueue) IsEmpty() bool { return q.all.Len() == 0 }

// IsOverfull reports whether the queue exceeds maxLength, so that the caller must add no socket.
func (q *IntakeQueue) IsOverfull() bool { return q.all.Len() > q.maxLength }

// AddSocket adds a socket. label is not authenticated, so it affects only the order of new connections.
func (q *IntakeQueue) AddSocket(descriptor int, label Label) { q.appendSocket(descriptor, label, true) }

// AddUnlabeledSocket takes the IP address of the client for its tenant, whose calls are assumed to wait.
func (q *IntakeQueue) AddUnlabeledSocket(descriptor int, address []byte) {
	q.appendSocket(descriptor, makeAddressLabel(address), false)
}

func (q *IntakeQueue) appendSocket(descriptor int, label Label, isLabeled bool) {
	f := q.scheduler.getFlow(label.getFlowKey())
	f.backlog = append(f.backlog, q.all.PushBack(&queuedSocket{descriptor, isLabeled, time.Now(), f}))
	q.scheduler.activateFlow(f)
}

// TakeAdmitted removes a socket that may be served now. In an overload that is the newest of its flow, whose client has most of its
// timeout left.
func (q *IntakeQueue) TakeAdmitted() (descriptor int, found bool) {
	if q.IsEmpty() {
		return 0, false
	}
	f, isOverloaded := q.selectFlow()
	if f == nil {
		return 0, false
	}
	socket := q.removeSocket(f, isOverloaded)
	if !isOverloaded && time.Since(socket.enqueuedAt) > LongWait && q.abandonments.recordOutcome(q.hasInputEnded(socket.descriptor)) {
		q.limiter.queue.mutex.Lock()
		defer q.limiter.queue.mutex.Unlock()
		q.limiter.queue.startOverload(time.Now())
	}
	return socket.descriptor, true
}

// TakeExcess is TakeAdmitted without pacing, for a caller that has CPU time to spare. The Limiter then refuses the socket's request by
// its tenant. It finds a socket only in an overload, since a burst that is not paced could start one.
func (q *IntakeQueue) TakeExcess() (descriptor int, found bool) {
	calls := &q.limiter.queue
	calls.mutex.Lock()
	defer calls.mutex.Unlock()
	if q.IsEmpty() || !calls.isOverloaded {
		return 0, false
	}
	f := q.scheduler.getNextFlow()
	q.scheduler.chargeNextFlow(1)
	return q.removeSocket(f, true).descriptor, true
}

// selectFlow returns nil if the sockets have to wait. A flow that gets no token loses its turn.
func (q *IntakeQueue) selectFlow() (_ *flow[[]*list.Element], isOverloaded bool) {
	calls, now := &q.limiter.queue, time.Now()
	calls.mutex.Lock()
	defer calls.mutex.Unlock()
	for range maxSkippedTurnCount {
		f := q.scheduler.getNextFlow()
		q.scheduler.chargeNextFlow(1)
		if q.limiter.admitConnection(f.key, f.backlog[0].Value.(*queuedSocket).isLabeled, now) {
			return f, calls.isOverloaded
		}
	}
	return nil, calls.isOverloaded
}

// TakeRefused removes a socket that must get SlowDown. In an overload it has waited for RefusalDelay or, within the
// RefusalBudget, for intakeTimeout.
func (q *IntakeQueue) TakeRefused() (descriptor int, found bool) {
	if q.IsEmpty() {
		return 0, false
	}
	wait, calls := time.Since(q.getOldest().enqueuedAt), &q.limiter.queue
	calls.mutex.Lock()
	defer calls.mutex.Unlock()
	switch {
	case q.IsOverfull(), wait >= QueueTimeout:
	case calls.isOverloaded && wait >= intakeTimeout && (calls.refusalBudget.TakeToken() || wait >= RefusalDelay):
	default:
		return 0, false
	}
	calls.metrics.RecordRefusal(CauseOverload)
	calls.refusedCount++
	return q.TakeOldest(), true
}

// TakeOldest removes a socket from a queue that is not empty.
func (q *IntakeQueue) TakeOldest() (descriptor int) {
	return q.removeSocket(q.getOldest().flow, false).descriptor
}

func (q *IntakeQueue) getOldest() *queuedSocket { return q.all.Front().Value.(*queuedSocket) }

func (q *IntakeQueue) removeSocket(f *flow[[]*list.Element], isNewest bool) *queuedSocket {
	var element *list.Element
	if last := len(f.backlog) - 1; isNewest {
		element, f.backlog = f.backlog[last], f.backlog[:last]
	} else {
		element, f.backlog = f.backlog[0], f.backlog[1:]
	}
	if len(f.backlog) == 0 {
		f.backlog = nil
		q.scheduler.deactivateFlow(f)
	}
	return q.all.Remove(element).(*queuedSocket)
}
