package storage

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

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
	// minRequestCost is charged for a request of any size.
	minRequestCost = 4096
	// maxLoadCount bounds the members that background requests load at a time, and with them the blocked threads. It leaves room
	// beside the long scans of the members that were open at a crash.
	maxLoadCount = 8
	// maxBurst is how much unused time a paced priority may accumulate.
	maxBurst = 10 * time.Millisecond
)

// priorityClass admits the requests of one priority to a disk.
type priorityClass struct {
	// contendedRate, in bytes per second, applies while a higher priority is active.
	contendedRate int64
	// activityWindow is how long after its start a request of a higher priority counts as active, even if it has ended.
	activityWindow time.Duration
	// readSlots bounds the concurrent reads, and with them the blocked threads.
	readSlots *admission.Semaphore
	// maxQueuedCost bounds queuedCost, the bytes that admitted requests hold.
	maxQueuedCost int64
	queuedCost    atomic.Int64
	// lastActivity is the time since scheduler.origin of the last request.
	lastActivity atomic.Int64

	// pacingTurn has room for the one request that may use nextStart.
	pacingTurn chan struct{}
	// nextStart is the time since scheduler.origin from which the next paced request may run.
	nextStart time.Duration
}

// scheduler shares one disk. A priority runs at full speed unless a higher one is active, and is
// then limited to a fraction of a hard disk's bandwidth.
type scheduler struct {
	metrics           *admission.Metrics
	origin            time.Time
	hasClientRequests func() bool
	loadSlots         *semaphore.Weighted
	classes           [priorityCount]priorityClass
}

func newScheduler(metrics *admission.Metrics, hasClientRequests func() bool) *scheduler {
	newSlots := func(count int64) *admission.Semaphore {
		return admission.NewSemaphore(admission.CauseStorage, count, metrics)
	}
	// Repair uses the gaps between the requests of clients. Maintenance waits for a pause.
	return &scheduler{metrics: metrics, origin: time.Now().Add(-time.Second), hasClientRequests: hasClientRequests, classes: [priorityCount]priorityClass{
		priorityClient: {readSlots: newSlots(32), maxQueuedCost: 8192 * minRequestCost},
		priorityRepair: {
			contendedRate: 48 << 20, activityWindow: 5 * time.Millisecond, pacingTurn: make(chan struct{}, 1),
			readSlots: newSlots(2), maxQueuedCost: 256 << 20,
		},
		priorityMaintenance: {contendedRate: 12 << 20, activityWindow: 200 * time.Millisecond, pacingTurn: make(chan struct{}, 1)},
	}, loadSlots: semaphore.NewWeighted(maxLoadCount)}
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

// isContended reports whether a priority above level uses the disk.
func (s *scheduler) isContended(level priority) bool {
	for higher := range level {
		if time.Since(s.origin)-time.Duration(s.classes[higher].lastActivity.Load()) < s.classes[level].activityWindow {
			return true
		}
	}
	return level != priorityClient && s.hasClientRequests()
}

// waitForRateLimit delays a transfer of size bytes until the disk is uncontended, or the priority's rate allows it.
func (s *scheduler) waitForRateLimit(ctx context.Context, level priority, size int64) error {
	if s.recordActivity(level); !s.isContended(level) {
		return ctx.Err()
	}
	class := &s.classes[level]
	select {
	case class.pacingTurn <- struct{}{}:
		defer func() { <-class.pacingTurn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	for s.isContended(level) {
		now := time.Since(s.origin)
		if now >= class.nextStart {
			class.nextStart = max(class.nextStart, now-maxBurst) + time.Duration(max(size, minRequestCost)*int64(time.Second)/class.contendedRate)
			break
		}
		if err := clock.WaitForDuration(ctx, min(class.nextStart-now, class.activityWindow)); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// runRead runs read in one of the priority's read slots, unless the deadline of label passes first. The rate limit applies
// inside the slot, so that the reads that wait for one yield to a client that arrives meanwhile.
func (s *scheduler) runRead(ctx context.Context, level priority, label admission.Label, size int64, read func() error) error {
	slots := s.classes[level].readSlots
	if err := slots.AcquireWithLabel(ctx, label, 1); err != nil {
		return err
	}
	defer slots.Release(1)
	if err := cmp.Or(s.waitForRateLimit(ctx, level, size), s.metrics.CheckDeadline(label)); err != nil {
		return err
	}
	return read()
}

// runLoad runs a background request's load of a member. After a restart of all nodes, thousands arrive at once.
func (s *scheduler) runLoad(ctx context.Context, load func() error) error {
	if err := s.loadSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.loadSlots.Release(1)
	return load()
}
