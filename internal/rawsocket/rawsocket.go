// Package rawsocket adds to a TCP connection the calls that package net lacks: a write that does not wait, and a
// read that takes its buffer only once bytes have arrived. Waiting, deadlines and Close remain those of package net.
package rawsocket

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/prefetch"
)

// Conn is a net.Conn that is safe for concurrent use.
type Conn struct {
	// TCPConn is only a pointer to the shared state of the socket, so a copy is the same connection.
	net.TCPConn
	descriptor       syscall.RawConn
	reading, writing transfer
}

// transfer is the state of one direction. run is bound once, so that a call allocates nothing.
type transfer struct {
	mutex      sync.Mutex
	run        func(descriptor uintptr) (isDone bool)
	head, tail []byte
	shouldWait bool
	count      int
	errno      syscall.Errno
	// A read without head takes a buffer of bufferSize bytes, and leaves it in received.
	bufferSize int
	received   *buffer.Buffer
	// hasTried means that the current read has made a system call, so the next one follows a wait.
	hasTried       bool
	prefetchReader func()
}

// WrapConnection takes over a TCP connection.
func WrapConnection(connection net.Conn) *Conn {
	c := new(Conn)
	c.AttachConnection(connection, nil)
	return c
}

// AttachConnection is WrapConnection for a zero Conn that is part of a larger allocation. prefetchReader, unless it is nil,
// runs on the goroutine of a read that has waited, before the system call that its prefetches then overlap.
func (c *Conn) AttachConnection(connection net.Conn, prefetchReader func()) {
	c.TCPConn, c.reading.prefetchReader = *connection.(*net.TCPConn), prefetchReader
	c.descriptor, _ = c.SyscallConn() // It fails only for a nil connection.
	c.reading.run, c.writing.run = c.reading.tryRead, c.writing.writeRest
}

// PrefetchState prefetches what a write and the next read need besides *c.
func (c *Conn) PrefetchState() {
	prefetch.LoadTarget(c.TCPConn)
	prefetch.LoadTarget(c.descriptor)
	prefetch.LoadTarget(c.writing.run)
	prefetch.LoadTarget(c.reading.run)
}

func (t *transfer) tryRead(descriptor uintptr) (isDone bool) {
	if t.hasTried && t.prefetchReader != nil {
		t.prefetchReader()
	}
	if t.hasTried = true; t.head != nil {
		return t.readOnce(descriptor, t.head)
	}
	received := buffer.GetBuffer(t.bufferSize)
	if isDone = t.readOnce(descriptor, received.Bytes); t.count > 0 {
		t.received = received
	} else {
		received.Release()
	}
	return isDone
}

// readOnce and writeOnce prefer the socket calls, which bypass the kernel's file layer.
// callSocket calls recvfrom or sendto, which bypass the kernel's file layer. Package unix allocates for the first, and drops the
// count of the second.
func callSocket(trap, descriptor uintptr, data []byte, flags uintptr) (int, syscall.Errno) {
	count, _, errno := syscall.Syscall6(trap, descriptor, uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)), flags, 0, 0)
	return int(count), errno
}

func (t *transfer) readOnce(descriptor uintptr, destination []byte) (isDone bool) {
	for {
		switch count, errno := callSocket(unix.SYS_RECVFROM, descriptor, destination, 0); errno {
		case 0:
			t.count = count
			return true
		case unix.EINTR:
		case unix.EAGAIN:
			return false
		default:
			t.errno = errno
			return true
		}
	}
}

func (t *transfer) writeOnce(descriptor uintptr) (int, syscall.Errno) {
	if len(t.tail) == 0 {
		return callSocket(unix.SYS_SENDTO, descriptor, t.head, unix.MSG_NOSIGNAL)
	}
	count, err := unix.Writev(int(descriptor), [][]byte{t.head, t.tail})
	errno, _ := errors.AsType[syscall.Errno](err)
	return count, errno
}

func (t *transfer) writeRest(descriptor uintptr) (isDone bool) {
	for len(t.head)+len(t.tail) > 0 {
		switch count, errno := t.writeOnce(descriptor); errno {
		case 0:
			headCount := min(count, len(t.head))
			t.head, t.tail, t.count = t.head[headCount:], t.tail[count-headCount:], t.count+count
		case unix.EINTR:
		case unix.EAGAIN:
			return !t.shouldWait
		default:
			t.errno = errno
			return true
		}
	}
	return true
}

// takeResult resets the transfer. waitErr is a timeout, or the use of a closed connection.
func (t *transfer) takeResult(operation string, waitErr error) (int, error) {
	count, errno := t.count, t.errno
	t.head, t.tail, t.count, t.errno = nil, nil, 0, 0
	if errno != 0 {
		return count, os.NewSyscallError(operation, errno)
	}
	return count, waitErr
}

// Read implements io.Reader.
func (c *Conn) Read(destination []byte) (int, error) {
	if len(destination) == 0 {
		return 0, nil
	}
	t := &c.reading
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.head = destination
	return c.readLocked()
}

// ReadBuffer returns between 1 and size bytes in a buffer that the caller releases, or an error. It holds no buffer while it waits.
func (c *Conn) ReadBuffer(size int) (received *buffer.Buffer, _ error) {
	t := &c.reading
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.bufferSize = size
	count, err := c.readLocked()
	if received, t.received = t.received, nil; received != nil {
		received.Bytes = received.Bytes[:count]
	}
	return received, err
}

func (c *Conn) readLocked() (int, error) {
	c.reading.hasTried = false
	count, err := c.reading.takeResult("read", c.descriptor.Read(c.reading.run))
	if count == 0 && err == nil {
		return 0, io.EOF
	}
	return count, err
}

// Write implements io.Writer.
func (c *Conn) Write(source []byte) (int, error) { return c.writeBuffers(source, nil, true) }

// WritePair writes head and then tail, in one system call if the socket takes them.
func (c *Conn) WritePair(head, tail []byte) (int, error) { return c.writeBuffers(head, tail, true) }

// TryWrite writes as much of source as the socket takes without waiting.
func (c *Conn) TryWrite(source []byte) (int, error) { return c.writeBuffers(source, nil, false) }

// TryWritePair is WritePair that does not wait.
func (c *Conn) TryWritePair(head, tail []byte) (int, error) { return c.writeBuffers(head, tail, false) }

func (c *Conn) writeBuffers(head, tail []byte, shouldWait bool) (int, error) {
	t := &c.writing
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.head, t.tail, t.shouldWait = head, tail, shouldWait
	return t.takeResult("write", c.descriptor.Write(t.run))
}
