package rpc

import (
	"bufio"
	"crypto/tls"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/object"
)

const (
	socketReadSize  = 128 << 10
	socketWriteSize = 256 << 10
	// Payloads up to maxCopiedPayloadSize are copied into the queue, so that they share TLS records.
	maxCopiedPayloadSize = 8 << 10
	maxQueuedBytes       = 128 << 20
	// Requests wait up to maxLingerTime until they are 1/lingerDivisor of the calls in progress, if those
	// are at least minLingerCallCount. See journal/main-job.md.
	lingerDivisor      = 8
	minLingerCallCount = 32
	maxLingerTime      = time.Millisecond
)

// socket buffers beneath TLS, which would otherwise make a system call for each 16 KiB record.
type socket struct {
	net.Conn
	reader *bufio.Reader
	// hasReceived is set by each read and cleared by the liveness check.
	hasReceived *atomic.Bool

	mutex      sync.Mutex
	isBatching bool
	output     []byte
}

func newSocket(connection net.Conn, hasReceived *atomic.Bool) *socket {
	return &socket{Conn: connection, reader: bufio.NewReaderSize(connection, socketReadSize), hasReceived: hasReceived}
}

func (s *socket) Read(destination []byte) (int, error) {
	count, err := s.reader.Read(destination)
	s.hasReceived.Store(true)
	return count, err
}

func (s *socket) Write(source []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.output = append(s.output, source...)
	if s.isBatching && len(s.output) < socketWriteSize {
		return len(source), nil
	}
	return len(source), s.flushLocked()
}

// setBatching starts a batch of writes, or ends and flushes it.
func (s *socket) setBatching(isBatching bool) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isBatching = isBatching
	return s.flushLocked()
}

func (s *socket) flushLocked() error {
	if len(s.output) == 0 {
		return nil
	}
	_, err := s.Conn.Write(s.output)
	s.output = s.output[:0]
	return err
}

// attachment is a payload that follows the first offset bytes of a frameBatch.
type attachment struct {
	offset  int
	payload buffer.Slice
}

type frameBatch struct {
	bytes            []byte
	attachments      []attachment
	size, frameCount int
}

func (b *frameBatch) resetBatch() {
	for _, attached := range b.attachments {
		attached.payload.Release()
	}
	clear(b.attachments)
	b.bytes, b.attachments, b.size, b.frameCount = b.bytes[:0], b.attachments[:0], 0, 0
	if cap(b.bytes) > 4*maxRetainedSize {
		b.bytes = nil
	}
}

func (b *frameBatch) writeBatch(secured *tls.Conn, raw *socket) error {
	if err := raw.setBatching(true); err != nil {
		return err
	}
	start := 0
	for _, attached := range b.attachments {
		if _, err := secured.Write(b.bytes[start:attached.offset]); err != nil {
			return err
		}
		if _, err := secured.Write(attached.payload.Bytes); err != nil {
			return err
		}
		start = attached.offset
	}
	if _, err := secured.Write(b.bytes[start:]); err != nil {
		return err
	}
	return raw.setBatching(false)
}

// sendQueue holds the frames that wait for one connection's writer.
type sendQueue struct {
	// wakeup has capacity 1.
	wakeup chan struct{}
	// unsentBytes includes the batch that is being written.
	unsentBytes atomic.Int64
	// callCount, if set, is the number of calls in progress on the connection.
	callCount *atomic.Int64

	mutex  sync.Mutex
	queued frameBatch
	// lingerTimer wakes the writer for a batch that stays incomplete.
	lingerTimer *time.Timer
	isLingering bool
	err         error
}

func (q *sendQueue) enqueueFrame(header frameHeader, message Message, payload buffer.Slice) error {
	messageSize, payloadSize := getMessageSize(message), len(payload.Bytes)
	if max(messageSize, payloadSize) > MaxMessageSize {
		return object.NewError(object.InternalError, "method %d: %d-byte message with %d-byte payload exceeds the limit of %d",
			header.method, messageSize, payloadSize, MaxMessageSize)
	}
	// Small responses are always queued: their number is bounded by the requests that were accepted.
	if unsent := q.unsentBytes.Load(); unsent > maxQueuedBytes && (header.kind == frameRequest || messageSize+payloadSize > maxCopiedPayloadSize) {
		return object.NewError(object.SlowDown, "send queue holds %d bytes, limit %d", unsent, maxQueuedBytes)
	}
	q.mutex.Lock()
	if err := q.err; err != nil {
		q.mutex.Unlock()
		return err
	}
	batch := &q.queued
	wasEmpty := batch.size == 0
	batch.bytes = appendFrame(batch.bytes, header, message, messageSize, payloadSize)
	if payloadSize <= maxCopiedPayloadSize {
		batch.bytes = append(batch.bytes, payload.Bytes...)
	} else {
		payload.Owner.Retain()
		batch.attachments = append(batch.attachments, attachment{len(batch.bytes), payload})
	}
	frameSize := headerSize + messageSize + payloadSize
	batch.size += frameSize
	q.unsentBytes.Add(int64(frameSize))
	batch.frameCount++
	shouldWake := wasEmpty || q.isLingering
	if shouldWake {
		q.isLingering = q.shouldLinger()
		if q.isLingering && wasEmpty {
			q.startLingerTimer()
		}
		shouldWake = !q.isLingering
	}
	q.mutex.Unlock()
	if shouldWake {
		q.wakeWriter()
	}
	return nil
}

// shouldLinger reports whether the queued requests wait for more. Holding back a fraction of the
// calls in progress adds at most that fraction to their mean latency.
func (q *sendQueue) shouldLinger() bool {
	if q.callCount == nil || q.queued.size >= socketWriteSize {
		return false
	}
	callCount := q.callCount.Load()
	return callCount >= minLingerCallCount && int64(q.queued.frameCount)*lingerDivisor < callCount
}

func (q *sendQueue) startLingerTimer() {
	if q.lingerTimer == nil {
		q.lingerTimer = time.AfterFunc(maxLingerTime, q.wakeWriter)
	} else {
		q.lingerTimer.Reset(maxLingerTime)
	}
}

func (q *sendQueue) wakeWriter() {
	select {
	case q.wakeup <- struct{}{}:
	default:
	}
}

// closeQueue drops the queued frames, and makes enqueueFrame and runWriter return err.
func (q *sendQueue) closeQueue(err error) {
	q.mutex.Lock()
	q.err = err
	q.queued.resetBatch()
	q.mutex.Unlock()
	q.wakeWriter()
}

func (q *sendQueue) runWriter(secured *tls.Conn, raw *socket) error {
	var batch frameBatch
	for {
		<-q.wakeup
		// Goroutines that are ready to run add their frames first.
		runtime.Gosched()
		q.mutex.Lock()
		if q.lingerTimer != nil {
			q.lingerTimer.Stop()
		}
		q.isLingering = false
		batch, q.queued = q.queued, batch
		err := q.err
		q.mutex.Unlock()
		if err == nil && batch.size > 0 {
			err = batch.writeBatch(secured, raw)
		}
		q.unsentBytes.Add(-int64(batch.size))
		batch.resetBatch()
		if err != nil {
			return err
		}
	}
}
