package httpserver

import (
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxDiscardSize is the largest unread body that is discarded to keep the connection. Decrypting a larger one costs more than a handshake.
	maxDiscardSize = 1 << 20
	// maxUngatedSize is the largest encrypted body that is discarded without a slot of the discardGate.
	maxUngatedSize = 64 << 10
	// maxSlotDuration keeps a slow client from holding a slot.
	maxSlotDuration = 5 * time.Millisecond
	// maxSlotWait is the wait for a slot and a processor that shows the CPUs to be saturated, as a reset of the intake does.
	maxSlotWait = 50 * time.Millisecond
	// closingDuration is how long refusals then close their connections.
	closingDuration = 100 * time.Millisecond
)

// discardGate gives a low priority to the decryption of refused bodies, which TLS cannot skip. A burst of refusals would
// otherwise fill the run queue, in which the admitted requests of all tenants wait.
type discardGate struct {
	slots chan struct{}
	// closesUntil counts from clockOrigin.
	closesUntil atomic.Int64
}

func (g *discardGate) isFull() bool { return len(g.slots) == cap(g.slots) }

// recordSaturation makes refusals close their connections. One that is kept would bring the next excess request at once, whose
// discard costs four resets. The intake does not replace it.
func (g *discardGate) recordSaturation() {
	g.closesUntil.Store(int64(time.Since(clockOrigin) + closingDuration))
}

func (g *discardGate) keepsConnections() bool {
	return int64(time.Since(clockOrigin)) >= g.closesUntil.Load()
}

func (g *discardGate) acquireSlot() (release func()) {
	start := time.Now()
	g.slots <- struct{}{}
	// The next holder would otherwise run ahead of the run queue.
	if yieldProcessor(); time.Since(start) > maxSlotWait {
		g.recordSaturation()
	}
	freeSlot := sync.OnceFunc(func() { <-g.slots })
	timer := time.AfterFunc(maxSlotDuration, freeSlot)
	return func() {
		timer.Stop()
		freeSlot()
	}
}

func (b *requestBody) needsDiscardSlot() bool {
	return b.connection.stream != b.connection.socket && b.remainingSize > maxUngatedSize
}

// canDiscardRest reports whether the next request can be reached cheaply.
func (b *requestBody) canDiscardRest() bool {
	if b.err != nil {
		return errors.Is(b.err, io.EOF)
	}
	return !b.awaitsContinue && b.chunks == nil && b.remainingSize <= maxDiscardSize &&
		(!b.needsDiscardSlot() || b.connection.server.discards.keepsConnections())
}

// discardRest reports whether it has reached the end of the body. Without TLS, the kernel drops the bytes that it still has.
func (b *requestBody) discardRest() bool {
	c := b.connection
	for b.err == nil && c.stream == c.socket && b.remainingSize > int64(len(c.input.unread)) {
		b.remainingSize -= int64(len(c.input.unread))
		c.input.replaceUnread(nil)
		count, err := c.socket.discardInput(int(b.remainingSize))
		if b.remainingSize -= int64(count); err != nil || b.remainingSize == 0 {
			return err == nil
		}
	}
	if b.err == nil {
		if b.needsDiscardSlot() {
			defer c.server.discards.acquireSlot()()
		}
		_, _ = io.Copy(io.Discard, b)
	}
	return errors.Is(b.err, io.EOF)
}
