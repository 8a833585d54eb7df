package storage

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/object"
)

type priority int

const (
	priorityClient priority = iota
	priorityRepair
	priorityMaintenance
	priorityCount
)

const (
	// activityWindow is how long a request counts as competing with lower priorities.
	activityWindow = 200 * time.Millisecond
	// minRequestCost is charged for a request of any size.
	minRequestCost = 4096
	// maxBurst is how much unused time a paced priority may accumulate.
	maxBurst = 10 * time.Millisecond
)

// priorityClass admits the requests of one priority to a disk.
type priorityClass struct {
	// contendedRate, in bytes per second, applies while a higher priority is active.
	contendedRate int64
	// readSlots bounds the concurrent reads, and with them the blocked threads.
	readSlots *admission.Semaphore
	// maxQueuedCost bounds queuedCost, the bytes that admitted requests hold.
	maxQueuedCost int64
	queuedCost    atomic.Int64
	// lastActivity is the time since scheduler.origin of the last request.
	lastActivity atomic.Int64

	mutex sync.Mutex
	// nextStart is the time since scheduler.origin from which the next paced request may run.
	nextStart time.Duration
}

// scheduler shares one disk. A priority runs at full speed unless a higher one is active, and is
// then limited to a fraction of a hard disk's bandwidth.
type scheduler struct {
	metrics *admission.Metrics
	origin  time.Time
	classes [priorityCount]priorityClass
}

func newScheduler(metrics *admission.Metrics) *scheduler {
	newSlots := func(count int64) *admission.Semaphore {
		return admission.NewSemaphore(admission.CauseStorage, count, metrics)
	}
	return &scheduler{metrics: metrics, origin: time.Now().Add(-activityWindow), classes: [priorityCount]priorityClass{
		priorityClient:      {readSlots: newSlots(32), maxQueuedCost: 8192 * minRequestCost},
		priorityRepair:      {contendedRate: 48 << 20, readSlots: newSlots(4), maxQueuedCost: 256 << 20},
		priorityMaintenance: {contendedRate: 12 << 20},
	}}
}

func selectPriority(isRepair bool) priority {
	if isRepair {
		return priorityRepair
	}
	return priorityClient
}

func (s *scheduler) recordActivity(level priority) {
	s.classes[level].lastActivity.Store(int64(time.Since(s.origin)))
}

// admitRequest reserves room for a request that holds size bytes while it waits. The caller calls
// finishRequest unless it fails with object.SlowDown.
func (s *scheduler) admitRequest(level priority, size int) error {
	class := &s.classes[level]
	if class.queuedCost.Add(int64(size+minRequestCost)) > class.maxQueuedCost {
		s.finishRequest(level, size)
		return object.NewError(object.SlowDown, "the disk's queue for priority %d is at its limit of %d bytes", level, class.maxQueuedCost)
	}
	return nil
}

func (s *scheduler) finishRequest(level priority, size int) {
	s.classes[level].queuedCost.Add(-int64(size + minRequestCost))
}

// waitForRateLimit delays a transfer of size bytes as far as higher priorities require.
func (s *scheduler) waitForRateLimit(ctx context.Context, level priority, size int64) error {
	s.recordActivity(level)
	now, isContended := time.Since(s.origin), false
	for higher := range level {
		isContended = isContended || now-time.Duration(s.classes[higher].lastActivity.Load()) < activityWindow
	}
	if !isContended {
		return ctx.Err()
	}
	class := &s.classes[level]
	class.mutex.Lock()
	start := max(class.nextStart, now-maxBurst)
	class.nextStart = start + time.Duration(max(size, minRequestCost)*int64(time.Second)/class.contendedRate)
	class.mutex.Unlock()
	return clock.WaitForDuration(ctx, start-now)
}

// runRead runs read in one of the priority's read slots, after waitForRateLimit, unless the deadline of label passes first.
func (s *scheduler) runRead(ctx context.Context, level priority, label admission.Label, size int64, read func() error) error {
	if err := s.waitForRateLimit(ctx, level, size); err != nil {
		return err
	}
	slots := s.classes[level].readSlots
	if err := slots.AcquireWithLabel(ctx, label, 1); err != nil {
		return err
	}
	defer slots.Release(1)
	if err := s.metrics.CheckDeadline(label); err != nil {
		return err
	}
	return read()
}
