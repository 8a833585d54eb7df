package admission

import (
	"time"

	"github.com/rangestore/rangestore/internal/object"
)

func (q *waitQueue) updateOverload(now time.Time) {
	oldest := q.all.fresh.first
	switch {
	case !q.isOverloaded && (oldest == nil || now.Sub(oldest.enqueuedAt) <= OverloadQueueTimeout):
		q.intervalStart = time.Time{}
	case q.intervalStart.IsZero():
		q.intervalStart = now
	case now.Sub(q.intervalStart) >= overloadInterval:
		q.startInterval(!q.isOverloaded || q.refusedCount*minRefusalDivisor > q.grantedCount, now)
	}
}

func (q *waitQueue) startInterval(isOverloaded bool, now time.Time) {
	q.isOverloaded, q.intervalStart, q.grantedCount, q.refusedCount = isOverloaded, now, 0, 0
}

// boundLateFlows refuses the new requests that have waited for OverloadQueueTimeout, and bounds their flows.
func (q *waitQueue) boundLateFlows(now time.Time) {
	for w := q.all.fresh.first; w != nil && now.Sub(w.enqueuedAt) > OverloadQueueTimeout; w = q.all.fresh.first {
		backlog := &w.flow.backlog
		sample := backlog.bound.TakeSample(w.entry, now.Sub(w.enqueuedAt))
		sample.Duration = OverloadQueueTimeout // The target wait does not depend on when the overload was detected.
		backlog.bound.RecordTimeout(sample, now)
		q.refuseWaiter(w, q.newBacklogError(), now)
		q.refuseExcess(backlog, now)
	}
}

// recordOutcome starts an overload once the clients of a flow have left before their responses.
func (q *waitQueue) recordOutcome(wait *longWait, isAbandoned bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	backlog, now := &q.scheduler.getFlow(wait.key).backlog, time.Now()
	if !backlog.bound.RecordOutcome(wait.sample, isAbandoned, now) {
		return
	}
	q.startOverload(now)
	q.refuseExcess(backlog, now)
}

func (q *waitQueue) startOverload(now time.Time) {
	if !q.isOverloaded {
		q.startInterval(true, now)
		q.startTimer()
	}
}

// refuseExcess refuses the oldest new requests of a flow as far as they exceed its bound, but never the newest.
func (q *waitQueue) refuseExcess(backlog *flowBacklog, now time.Time) {
	for w := backlog.fresh.first; w != backlog.fresh.last && backlog.bound.IsExceeded(0, now); w = backlog.fresh.first {
		q.metrics.RecordRefusal(q.cause)
		q.refusedCount++
		q.removeWaiter(w)
		q.delayRefusal(w)
	}
}

// refuseArrival requires an overloaded queue, whose timer runs.
func (q *waitQueue) refuseArrival(w *waiter, now time.Time) {
	q.metrics.RecordRefusal(q.cause)
	q.refusedCount++
	if w.flow = nil; q.refusalBudget.TakeToken() {
		q.sendResult(w, q.newBacklogError(), now)
	} else {
		q.delayRefusal(w)
	}
}

func (q *waitQueue) delayRefusal(w *waiter) {
	q.refused.appendWaiter(queueList, w)
	q.delayedCount++
}

func (q *waitQueue) sendDelayedRefusals(now time.Time) {
	for range max(minRefusalsPerTick, q.delayedCount/int(RefusalDelay/tickInterval)) {
		w := q.refused.first
		if w == nil || now.Sub(w.enqueuedAt) < RefusalDelay {
			return
		}
		q.refused.removeWaiter(queueList, w)
		q.delayedCount--
		q.sendResult(w, q.newBacklogError(), now)
	}
}

func (q *waitQueue) newBacklogError() error {
	return object.NewError(object.SlowDown, "the bucket has more requests in the queue %q than can be served in time", q.cause)
}

func (q *waitQueue) refuseWaiters(list *waiterList, now time.Time, timeout time.Duration) {
	var err error
	for list.first != nil && now.Sub(list.first.enqueuedAt) > timeout {
		if err == nil {
			err = object.NewError(object.SlowDown, "the request waited more than %v in the queue %q", timeout, q.cause)
		}
		q.refuseWaiter(list.first, err, now)
	}
}

func (q *waitQueue) refuseWaiter(w *waiter, err error, now time.Time) {
	q.metrics.RecordRefusal(q.cause)
	q.refusedCount++
	q.finishWaiter(w, err, now)
}
