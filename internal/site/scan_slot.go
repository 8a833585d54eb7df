package site

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/rangestore/rangestore/internal/pb"
)

// maxIdleInboxSize is the size of the pending changes below which a scan that has been read needs no slot.
const maxIdleInboxSize = 64 << 10

// ScanSlot is one bucket's claim on a slot of Slots, which bounds the scans of a controller, and so the pages in its memory.
// It outlasts a failure of its Puller, because the pages do. A bucket without a slot still follows the feed.
type ScanSlot struct {
	Slots  *semaphore.Weighted
	isHeld bool
	// isWaiting means that the last attempt has got no slot.
	isWaiting atomic.Bool
}

// acquireSlot reports whether the claim holds a slot, after waiting for one for at most timeout.
func (s *ScanSlot) acquireSlot(ctx context.Context, timeout time.Duration) bool {
	if s == nil || s.isHeld {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	s.isHeld = s.Slots.Acquire(ctx, 1) == nil
	s.isWaiting.Store(!s.isHeld)
	return s.isHeld
}

// IsWaiting reports whether the scan waits for its turn. Any goroutine may call it.
func (s *ScanSlot) IsWaiting() bool { return s.isWaiting.Load() }

// ReleaseSlot does nothing without a slot. While a Puller with s runs, only that may call it.
func (s *ScanSlot) ReleaseSlot() {
	if s != nil && s.isHeld {
		s.isHeld = false
		s.Slots.Release(1)
	}
}

// releaseScanSlotIfIdle takes a cursor without a scan.
func (a *appender) releaseScanSlotIfIdle(cursor *pb.PullCursor) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if cursor.Offsets.GetChangeBytes()-a.progress.Offsets.GetChangeBytes() < maxIdleInboxSize {
		a.ScanSlot.ReleaseSlot()
	}
}
