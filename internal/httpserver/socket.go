package httpserver

import (
	"cmp"
	"io"
	"net"
	"time"

	"golang.org/x/sys/unix"

	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/rawsocket"
)

const (
	// maxRecordSize is the most plaintext in one TLS record.
	maxRecordSize    = 16 << 10
	checksPerTimeout = 4
	// maxUnsentSize bounds the bytes that wait in the kernel for a client to open its window.
	maxUnsentSize = 1 << 20
	// A large body wakes its reader for inputBatchSize bytes at a time, unless they take maxBatchDelay.
	inputBatchSize = 256 << 10
	maxBatchDelay  = 2 * time.Second
	// maxBufferedInputSize exceeds the input that TLS and the header's buffer can hold.
	maxBufferedInputSize = 128 << 10
)

// clockOrigin lets a read take the monotonic time alone, which costs half as much as time.Now.
var clockOrigin = time.Now()

// socket is the TCP connection, below TLS, so its timeouts see progress within a record. The progress of a response is the
// bytes that the client has acknowledged: the kernel wakes a writer only once much of the send buffer is free.
// A write deadline is set only while a write waits.
type socket struct {
	rawsocket.Conn
	// readTimeout applies to each read if renewsReadDeadline is set, and otherwise to all together.
	readTimeout                         time.Duration
	renewsReadDeadline, hasReadDeadline bool
	// A read fails at readDeadline. The runtime's timer is set to timerDeadline, which is moved only if it is too late
	// or has passed, so most requests do not touch it. Both count from clockOrigin.
	readDeadline, timerDeadline time.Duration

	// isBatching means that SO_RCVLOWAT is inputBatchSize. isBatchLate keeps it off for the rest of a body.
	isBatching, isBatchLate bool

	// recordInput, unless it is nil, gets the size of each read.
	recordInput func(count int)

	// controlTimeout limits the writes that are not part of a response, such as those of the TLS handshake.
	controlTimeout time.Duration
	// Writes fail once stalledDuration, their wait since acknowledgedSize last grew, reaches writeTimeout.
	writeTimeout, stalledDuration time.Duration
	writtenSize, acknowledgedSize int64

	// With defersWrites, Write keeps in unsent what the kernel does not take at once. TLS cannot continue after a timeout.
	defersWrites bool
	unsent       []byte
}

func (s *socket) attachSocket(accepted net.Conn, controlTimeout time.Duration, prefetchReader func()) {
	s.AttachConnection(accepted, prefetchReader)
	s.controlTimeout = controlTimeout
	s.useDescriptor(func(descriptor int) {
		_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentSize) // It affects only memory.
	})
}

func (s *socket) setResetOnClose(isEnabled bool) {
	var linger unix.Linger
	if isEnabled {
		linger.Onoff = 1
	}
	s.useDescriptor(func(descriptor int) {
		_ = unix.SetsockoptLinger(descriptor, unix.SOL_SOCKET, unix.SO_LINGER, &linger) // It fails only on a closed socket.
	})
}

func (s *socket) limitAllReads(timeout time.Duration) {
	s.readTimeout, s.renewsReadDeadline, s.hasReadDeadline = timeout, false, false
	s.batchInput(0)
}

// limitEachRead does not count the time between reads, in which the handler may wait for memory.
func (s *socket) limitEachRead(timeout time.Duration) {
	s.readTimeout, s.renewsReadDeadline = timeout, true
}

// batchInput precedes a read while the client has still to send remainingSize bytes. A slow client would otherwise wake a
// thread for each packet, which costs more than copying it.
func (s *socket) batchInput(remainingSize int64) {
	isLarge := remainingSize >= inputBatchSize+maxBufferedInputSize
	s.isBatchLate = s.isBatchLate && isLarge
	s.setBatching(isLarge && !s.isBatchLate)
}

func (s *socket) setBatching(isEnabled bool) {
	if s.isBatching == isEnabled {
		return
	}
	minSize := 1
	if s.isBatching = isEnabled; isEnabled {
		minSize = inputBatchSize
	}
	s.useDescriptor(func(descriptor int) {
		_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVLOWAT, minSize) // It fails only on a closed socket.
	})
}

func (s *socket) limitWrites(timeout time.Duration) { s.writeTimeout, s.stalledDuration = timeout, 0 }

func (s *socket) getBatchDelay() time.Duration {
	return min(maxBatchDelay, s.readTimeout/checksPerTimeout)
}

// startRead sets readDeadline.
func (s *socket) startRead() {
	if s.renewsReadDeadline || !s.hasReadDeadline {
		s.readDeadline, s.hasReadDeadline = time.Since(clockOrigin)+s.readTimeout, true
	}
	if s.isBatching {
		s.readDeadline -= s.readTimeout - s.getBatchDelay()
	}
	if s.timerDeadline == 0 || s.timerDeadline > s.readDeadline {
		s.setReadTimer()
	}
}

func (s *socket) setReadTimer() {
	s.timerDeadline = s.readDeadline
	_ = s.SetReadDeadline(clockOrigin.Add(s.readDeadline))
}

// resumeRead reports whether err is the timeout of an earlier read or of a batch, and then sets the timer for this one.
func (s *socket) resumeRead(err error) bool {
	if err == nil || !isTimeout(err) {
		return false
	}
	if s.timerDeadline == s.readDeadline {
		if !s.isBatching {
			return false
		}
		s.setBatching(false)
		s.isBatchLate = true
		s.readDeadline += s.readTimeout - s.getBatchDelay()
	}
	s.setReadTimer()
	return true
}

func (s *socket) Read(destination []byte) (int, error) {
	for s.startRead(); ; {
		if count, err := s.Conn.Read(destination); !s.resumeRead(err) {
			if s.recordInput != nil {
				s.recordInput(count)
			}
			return count, err
		}
	}
}

func (s *socket) readBuffer() (*buffer.Buffer, error) {
	for s.startRead(); ; {
		if received, err := s.ReadBuffer(readBufferSize); !s.resumeRead(err) {
			if s.recordInput != nil && err == nil {
				s.recordInput(len(received.Bytes))
			}
			return received, err
		}
	}
}

// discardedBytes only gives recvfrom a length: with MSG_TRUNC, TCP copies nothing.
var discardedBytes [maxDiscardSize]byte

// discardInput drops 1 to maxSize bytes in the kernel, which makes refusing an upload cheaper than reading it.
func (s *socket) discardInput(maxSize int) (count int, _ error) {
	descriptor, err := s.SyscallConn()
	if s.batchInput(0); err != nil {
		return 0, err
	}
	var receiveErr error
	receiveBytes := func(descriptor uintptr) (isDone bool) {
		count, _, receiveErr = unix.Recvfrom(int(descriptor), discardedBytes[:maxSize], unix.MSG_TRUNC)
		return receiveErr != unix.EAGAIN
	}
	s.startRead()
	for err = descriptor.Read(receiveBytes); s.resumeRead(err); {
		err = descriptor.Read(receiveBytes)
	}
	if err = cmp.Or(err, receiveErr); err == nil && count == 0 {
		return 0, io.EOF
	}
	return count, err
}

// Write serves TLS and probes.
func (s *socket) Write(data []byte) (count int, err error) {
	switch {
	case len(s.unsent) > 0:
	case s.defersWrites:
		count, err = s.TryWrite(data)
	default:
		_ = s.SetWriteDeadline(time.Now().Add(s.controlTimeout))
		count, err = s.Conn.Write(data)
		_ = s.SetWriteDeadline(time.Time{})
	}
	if s.writtenSize += int64(count); err != nil {
		return count, err
	}
	s.unsent = append(s.unsent, data[count:]...)
	return len(data), nil
}

// flushUntil sends unsent as writeUntil does.
func (s *socket) flushUntil(deadline time.Time) error {
	count, err := s.writeUntil(s.unsent, nil, deadline)
	if s.unsent = s.unsent[count:]; len(s.unsent) == 0 {
		s.unsent = nil
	}
	return err
}

// writeUntil sends head and then tail. It returns a short count and no error at deadline, unless that is zero.
func (s *socket) writeUntil(head, tail []byte, deadline time.Time) (sentCount int, err error) {
	if len(head)+len(tail) == 0 {
		return 0, nil
	}
	recordWrite := func(count int, err error) error {
		headCount := min(count, len(head))
		head, tail = head[headCount:], tail[count-headCount:]
		sentCount, s.writtenSize = sentCount+count, s.writtenSize+int64(count)
		return err
	}
	if err = recordWrite(s.TryWritePair(head, tail)); err == nil && len(head)+len(tail) > 0 {
		err = s.retryUntil(deadline, func() error { return recordWrite(s.WritePair(head, tail)) })
	}
	return sentCount, err
}

// waitUntilWritable returns what the kernel takes then, less a margin for its own overhead and that of TLS.
func (s *socket) waitUntilWritable() (size int, err error) {
	descriptor, err := s.SyscallConn()
	if err != nil {
		return 0, err
	}
	err = s.retryUntil(time.Time{}, func() error {
		return descriptor.Write(func(descriptor uintptr) (isDone bool) {
			readyCount, err := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLOUT}}, 0)
			return readyCount > 0 || err != nil
		})
	})
	s.useDescriptor(func(descriptor int) {
		bufferSize, _ := unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_SNDBUF)
		queuedSize, _ := unix.IoctlGetInt(descriptor, unix.SIOCOUTQ)
		unsentSize, _ := unix.IoctlGetInt(descriptor, unix.SIOCOUTQNSD)
		size = min(bufferSize*15/16-queuedSize, maxUnsentSize*15/16-unsentSize)
	})
	return size, err
}

// retryUntil repeats an operation that times out until deadline has passed, and fails after writeTimeout without progress.
func (s *socket) retryUntil(deadline time.Time, operation func() error) error {
	for {
		start := time.Now()
		checkAt := start.Add(s.writeTimeout / checksPerTimeout)
		isLast := !deadline.IsZero() && deadline.Before(checkAt)
		if isLast {
			checkAt = deadline
		}
		_ = s.SetWriteDeadline(checkAt)
		err := operation()
		_ = s.SetWriteDeadline(time.Time{})
		if !isTimeout(err) {
			return err
		}
		var queuedSize int
		s.useDescriptor(func(descriptor int) { queuedSize, _ = unix.IoctlGetInt(descriptor, unix.SIOCOUTQ) })
		s.stalledDuration += time.Since(start)
		if acknowledgedSize := s.writtenSize - int64(queuedSize); acknowledgedSize > s.acknowledgedSize {
			s.acknowledgedSize, s.stalledDuration = acknowledgedSize, 0
		}
		if s.stalledDuration >= s.writeTimeout {
			return err
		} else if isLast {
			return nil
		}
	}
}

// useDescriptor does nothing after Close.
func (s *socket) useDescriptor(use func(descriptor int)) {
	if raw, err := s.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { use(int(descriptor)) })
	}
}
