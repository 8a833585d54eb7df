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

// NewSemaphore returns a semaphore of size. costUnit is the size of a small acquisition. metrics may be nil.
func NewSemaphore(cause Cause, size, costUnit int64, metrics *Metrics) *Semaphore {
	s := &Semaphore{available: size}
	s.queue = waitQueue{resource: s, cause: cause, costUnit: costUnit, metrics: metrics}
	return s
}

func (s *Semaphore) tryAcquire(amount int64, _ time.Time) (Permit, bool) {
	if amount > s.available {
		return Permit{}, false
	}
	s.available -= amount
	return Permit{}, true
}

// Acquire waits for amount, which is at most the size, for the request of ctx. It fails with
// object.SlowDown, or with object.ServiceUnavailable if ctx ends.
func (s *Semaphore) Acquire(ctx context.Context, amount int64) error {
	r := findRequest(ctx)
	return s.acquireAmount(ctx, GetLabel(ctx), amount, r == nil || r.isStarted.Load())
}

// AcquireWithLabel is Acquire for work that a gateway has admitted, which overload does not refuse.
func (s *Semaphore) AcquireWithLabel(ctx context.Context, label Label, amount int64) error {
	return s.acquireAmount(ctx, label, amount, true)
}

func (s *Semaphore) acquireAmount(ctx context.Context, label Label, amount int64, isStarted bool) error {
	s.queue.mutex.Lock()
	if s.queue.isEmpty() && amount <= s.available {
		s.available -= amount
		s.queue.mutex.Unlock()
		s.queue.metrics.RecordDelay(s.queue.cause, label.Class, 0)
		return nil
	}
	_, err := s.queue.waitForGrant(ctx, label, amount, isStarted, time.Now())
	return err
}

// TryAcquire takes amount if it is available and no request waits.
func (s *Semaphore) TryAcquire(amount int64) (isAcquired bool) {
	s.queue.mutex.Lock()
	defer s.queue.mutex.Unlock()
	if s.queue.isEmpty() {
		_, isAcquired = s.tryAcquire(amount, time.Time{})
	}
	return isAcquired
}

// Release returns amount.
func (s *Semaphore) Release(amount int64) {
	s.queue.mutex.Lock()
	defer s.queue.mutex.Unlock()
	if s.available += amount; !s.queue.isEmpty() {
		s.queue.grantWaiters(time.Now())
	}
}
