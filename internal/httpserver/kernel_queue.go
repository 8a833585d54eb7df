package httpserver

import (
	"math"
	"net"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// maxKernelWait is the longest wait in a listener's queue that the intake aims at.
	maxKernelWait        = 250 * time.Millisecond
	minKernelQueueLength = 32
	// The kernel lowers maxKernelQueueLength to net.core.somaxconn, which package net uses too.
	maxKernelQueueLength = math.MaxInt32
)

// kernelQueue limits a listener's queue to what the intake accepts within maxKernelWait. That queue has no timeout, so if
// connections arrive faster than they can even be refused, every client has left by the time that its socket is accepted.
// The kernel drops the SYN of the excess instead, which costs the least.
type kernelQueue struct {
	listener net.Listener
	length   int
	// acceptedCount and wasEmpty describe the time since intervalStart.
	intervalStart time.Time
	acceptedCount int
	wasEmpty      bool
}

func (q *kernelQueue) resetLength() { q.startInterval(maxKernelQueueLength, time.Now()) }

// adjustLength follows each batch of accepts.
func (q *kernelQueue) adjustLength(isEmpty bool, now time.Time) {
	q.wasEmpty = q.wasEmpty || isEmpty
	switch elapsed := now.Sub(q.intervalStart); {
	case elapsed < maxKernelWait:
	case q.wasEmpty:
		q.startInterval(2*min(q.length, maxKernelQueueLength/2)+1, now)
	default:
		q.startInterval(max(int(time.Duration(q.acceptedCount)*maxKernelWait/elapsed), minKernelQueueLength), now)
	}
}

func (q *kernelQueue) startInterval(length int, now time.Time) {
	if length != q.length {
		useDescriptor(q.listener, func(descriptor uintptr) {
			_ = unix.Listen(int(descriptor), length) // It fails only on a closed listener.
		})
	}
	*q = kernelQueue{listener: q.listener, length: length, intervalStart: now}
}
