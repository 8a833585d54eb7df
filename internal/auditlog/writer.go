// Package auditlog writes a node's logs without ever delaying the goroutine that logs.
//
// Invariants:
//
//  1. Records reach the destination whole and in order. A failed write is retried from the byte at which it ended.
//  2. Memory is bounded. A record that does not fit is counted, and the count is reported.
package auditlog

import (
	"bytes"
	"io"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/rangestore/rangestore/internal/wakeup"
)

const (
	maxPendingSize = 16 << 20
	// After flushBurstCount writes in quick succession, flushInterval is the least time between two.
	flushInterval   = 20 * time.Millisecond
	flushBurstCount = 50
	retryInterval   = 100 * time.Millisecond
	// maxRetainedSize bounds the buffers that are kept after a burst.
	maxRetainedSize = 1 << 20
	closeTimeout    = 5 * time.Second
)

// Writer buffers records, each of which is one call of Write and one line.
type Writer struct {
	destination                io.Writer
	lostRecords, writeFailures prometheus.Counter
	wakeup, closing, closed    chan struct{}
	// batch has the unwritten bytes that precede pending. It and reporter belong to the goroutine of runFlushes.
	batch    *bytes.Buffer
	reporter *slog.Logger

	mutex     sync.Mutex
	pending   []byte
	lostCount int
}

// NewWriter returns a Writer of the access log, which reports lost records and failed writes to logger. The caller closes it.
func NewWriter(destination io.Writer, logger *slog.Logger) *Writer {
	return startWriter(destination, "access", func(io.Writer) *slog.Logger { return logger })
}

// NewMainWriter returns a Writer of a node's main log, which reports in its own stream through the logger that
// makeReporter returns. Those reports are never dropped. The caller closes it.
func NewMainWriter(destination io.Writer, makeReporter func(stream io.Writer) *slog.Logger) *Writer {
	return startWriter(destination, "stderr", makeReporter)
}

func startWriter(destination io.Writer, logName string, makeReporter func(stream io.Writer) *slog.Logger) *Writer {
	newCounter := func(name, help string) prometheus.Counter {
		return prometheus.NewCounter(prometheus.CounterOpts{Name: name, Help: help, ConstLabels: prometheus.Labels{"log": logName}})
	}
	w := &Writer{destination: destination, batch: new(bytes.Buffer),
		lostRecords:   newCounter("rangestore_log_lost_records_total", "Log records that were dropped, because their destination was too far behind."),
		writeFailures: newCounter("rangestore_log_write_failures_total", "Failed writes to the destination of a log."),
		wakeup:        make(chan struct{}, 1), closing: make(chan struct{}), closed: make(chan struct{})}
	w.reporter = makeReporter(w.batch)
	go w.runFlushes()
	return w
}

// NewLogger returns a logger of JSON lines.
func (w *Writer) NewLogger() *slog.Logger { return slog.New(slog.NewJSONHandler(w, nil)) }

// ListCollectors returns the Writer's metrics.
func (w *Writer) ListCollectors() []prometheus.Collector {
	return []prometheus.Collector{w.lostRecords, w.writeFailures}
}

// Write never waits for the destination, and never fails.
func (w *Writer) Write(record []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.pending)+len(record) > maxPendingSize {
		w.lostCount++
		w.lostRecords.Inc()
	} else {
		w.pending = append(w.pending, record...)
	}
	wakeup.NotifyWaiter(w.wakeup)
	return len(record), nil
}

func (w *Writer) runFlushes() {
	defer close(w.closed)
	limiter := rate.NewLimiter(rate.Every(flushInterval), flushBurstCount)
	for isClosing := false; !isClosing; {
		select {
		case <-w.wakeup:
		case <-w.closing:
			isClosing = true
		}
		w.reportLoss(w.takePending())
		if !w.writeBatch() {
			lostCount := w.takePending()
			w.reportLoss(lostCount + bytes.Count(w.batch.Bytes(), []byte("\n")))
			return
		}
		time.Sleep(limiter.Reserve().Delay())
	}
}

// takePending moves the pending records to the batch, and returns the number of those that were dropped.
func (w *Writer) takePending() (lostCount int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.batch.Write(w.pending)
	lostCount, w.lostCount = w.lostCount, 0
	if w.pending = w.pending[:0]; cap(w.pending) > maxRetainedSize {
		w.pending = nil
	}
	return lostCount
}

func (w *Writer) reportLoss(lostCount int) {
	if lostCount > 0 {
		w.reporter.Error("log records were lost, because their destination is too slow or fails", "lost_count", lostCount)
	}
}

// writeBatch returns false if the destination still fails after the call of Close.
func (w *Writer) writeBatch() bool {
	for failureCount, isClosing := 0, false; ; failureCount++ {
		_, err := w.batch.WriteTo(w.destination)
		if err == nil {
			break
		}
		w.writeFailures.Inc()
		if failureCount == 0 {
			w.reporter.Warn("a log write failed, and is retried", "error", err)
		}
		if isClosing {
			return false
		}
		select {
		case <-time.After(retryInterval):
		case <-w.closing:
			isClosing = true
		}
	}
	if w.batch.Cap() > maxRetainedSize {
		*w.batch = bytes.Buffer{}
	}
	return true
}

// Close writes the pending records, but does not wait for a destination that hangs or fails.
func (w *Writer) Close() {
	close(w.closing)
	select {
	case <-w.closed:
	case <-time.After(closeTimeout):
	}
}
