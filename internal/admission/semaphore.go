package admission

import (
	"context"
	"time"
)

// Semaphore is a bound, such as that of a memory pool, whose waiters are ordered and refused like
// those of a Limiter.
type Semaphore struct {
	queue     waitQueue
	available int64
}

// NewSemaphore returns a semaphore of size. metrics may be nil.
func NewSemaphore(cause Cause, size int64, metrics *Metrics) *Semaphore {
	s := &Semaphore{available: size}
	s.queue = waitQueue{resource: s, cause: cause, metrics: metrics}
	return s
}

func (s *Semaphore) tryAcquire(amount int64, _ time.Time) (Permit, bool) {
	if amount > s.available {
		return Permit{}, false
	}
	s.available -= amount
	return Permit{}, true
}

// Acquire waits for one unit for the request of ctx. It fails with
// object.SlowDown, or with object.ServiceUnavailable if ctx ends.
func (s *Semaphore) Acquire(ctx context.Context) error {
	if r := findRequest(ctx); r != nil {
		return s.acquireAmount(ctx, flowKey{r.owner, r.class}, 1, r.isStarted.Load())
	}
	return s.acquireAmount(ctx, flowKey{}, 1, true)
}

// AcquireWithLabel waits for amount, at most the size, for work that a gateway has admitted. Overload does not refuse that.
func (s *Semaphore) AcquireWithLabel(ctx context.Context, label Label, amount int64) error {
	return s.acquireAmount(ctx, label.getFlowKey(), amount, true)
}

// AcquireForOwner is AcquireWithLabel for interactive work, in which the buckets of a tenant divide its share.
func (s *Semaphore) AcquireForOwner(ctx context.Context, owner Owner, amount int64) error {
	return s.acquireAmount(ctx, flowKey{owner, ClassInteractive}, amount, true)
}

func (s *Semaphore) acquireAmount(ctx context.Context, key flowKey, amount int64, isStarted bool) error {
	s.queue.mutex.Lock()
	if s.queue.isEmpty() && amount <= s.available {
		s.available -= amount
		s.queue.mutex.Unlock()
		s.queue.metrics.RecordDelay(s.queue.cause, key.class, 0)
		return nil
	}
	_, err := s.queue.waitForGrant(ctx, key, amount, isStarted, time.Now())
	return err
}

// Release returns amount.
func (s *Semaphore) Release(amount int64) {
	s.queue.mutex.Lock()
	defer s.queue.mutex.Unlock()
	if s.available += amount; !s.queue.isEmpty() {
		s.queue.grantWaiters(time.Now())
	}
}
