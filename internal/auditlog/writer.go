// Package auditlog writes the audit log and the access log without ever delaying a request.
//
// Invariants:
//
//  1. Records reach the destination whole and in order.
//  2. Memory is bounded. A record that does not fit, or whose write fails, is counted and reported.
package auditlog

import (
	"bytes"
	"io"
	"log/slog"
	"sync"
	"time"

	"github.com/rangestore/rangestore/internal/wakeup"
)

const (
	maxPendingSize = 16 << 20
	// flushInterval is the least time between two writes.
	flushInterval = 20 * time.Millisecond
	// maxRetainedSize bounds the buffers that are kept after a burst.
	maxRetainedSize = 1 << 20
	closeTimeout    = 5 * time.Second
)

// Writer buffers records, each of which is one call of Write and one line.
type Writer struct {
	destination             io.Writer
	logger                  *slog.Logger
	wakeup, closing, closed chan struct{}

	mutex     sync.Mutex
	pending   []byte
	lostCount int
}

// NewWriter returns a Writer that reports lost records to logger. The caller closes it.
func NewWriter(destination io.Writer, logger *slog.Logger) *Writer {
	w := &Writer{destination: destination, logger: logger,
		wakeup: make(chan struct{}, 1), closing: make(chan struct{}), closed: make(chan struct{})}
	go w.runFlushes()
	return w
}

// NewLogger returns a logger of JSON lines.
func (w *Writer) NewLogger() *slog.Logger { return slog.New(slog.NewJSONHandler(w, nil)) }

// Write never waits for the destination, and never fails.
func (w *Writer) Write(record []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.pending)+len(record) > maxPendingSize {
		w.lostCount++
	} else {
		w.pending = append(w.pending, record...)
	}
	wakeup.NotifyWaiter(w.wakeup)
	return len(record), nil
}

func (w *Writer) runFlushes() {
	defer close(w.closed)
	for spare := []byte(nil); ; time.Sleep(flushInterval) {
		select {
		case <-w.wakeup:
			spare = w.flushRecords(spare)
		case <-w.closing:
			w.flushRecords(nil)
			return
		}
	}
}

// flushRecords replaces the pending buffer with spare, and returns the next spare buffer.
func (w *Writer) flushRecords(spare []byte) []byte {
	w.mutex.Lock()
	records, lostCount := w.pending, w.lostCount
	w.pending, w.lostCount = spare, 0
	w.mutex.Unlock()
	size, err := w.destination.Write(records)
	if lostCount += bytes.Count(records[size:], []byte("\n")); lostCount > 0 {
		w.logger.Error("log records were lost, because their destination is too slow or fails", "lost_count", lostCount, "error", err)
	}
	if cap(records) > maxRetainedSize {
		return nil
	}
	return records[:0]
}

// Close writes the pending records, but does not wait for a destination that hangs.
func (w *Writer) Close() {
	close(w.closing)
	select {
	case <-w.closed:
	case <-time.After(closeTimeout):
	}
}
