package httpserver

import (
	"bytes"
	"fmt"
	"net"
	"os"
	"runtime"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/rangestore/rangestore/internal/admission"
)

const (
	// maxStartingPerCore bounds the new connections in the run queue, in which the requests of all tenants wait behind them.
	maxStartingPerCore = 8
	// The intake accepts and refuses in turn, and sleeps for pollInterval when it has nothing to do. Accepting has precedence:
	// in the kernel's queue, a socket has no tenant and no timeout.
	acceptBatchSize  = 1024
	refusalBatchSize = 64
	pollInterval     = 5 * time.Millisecond
	peekSize         = 2 << 10
)

// intake replaces Accept during a backlog or a burst of connections. It holds sockets as bare descriptors, so refusing one costs
// a few system calls. In the kernel's FIFO queue, the sockets of all tenants would wait for those of one.
type intake struct {
	server      *Server
	listener    net.Listener
	disconnects *disconnectWatcher
	queue       *admission.IntakeQueue
	// refusal is the whole response to a refused socket.
	refusal          []byte
	maxStartingCount int64
	peeked           [peekSize]byte
}

func newIntake(server *Server, listener net.Listener, disconnects *disconnectWatcher) *intake {
	document := server.options.SlowDownDocument
	return &intake{
		server: server, listener: listener, disconnects: disconnects, maxStartingCount: int64(maxStartingPerCore * runtime.GOMAXPROCS(0)),
		queue: admission.NewIntakeQueue(server.options.Limiter, server.options.MaxConnectionCount, hasInputEnded),
		refusal: fmt.Appendf(nil, "HTTP/1.1 503 Service Unavailable\r\nRetry-After: 1\r\nConnection: close\r\n"+
			"Content-Type: application/xml\r\nContent-Length: %d\r\n\r\n%s", len(document), document),
	}
}

func (i *intake) isRunQueueFull() bool { return i.server.startingCount.Load() >= i.maxStartingCount }

func (i *intake) isNeeded() bool {
	return !i.queue.IsEmpty() || i.isRunQueueFull() || i.server.options.Limiter.HasBacklog()
}

// serveBacklog returns with an empty queue.
func (i *intake) serveBacklog() {
	if !i.isNeeded() {
		return
	}
	// The kernel holds a connection until its first bytes, which name the tenant.
	i.setAcceptDeferral(1)
	defer i.setAcceptDeferral(0)
	for i.isNeeded() && !i.server.isStopping.Load() {
		hasMore := i.acceptSockets()
		i.startSockets()
		switch {
		case i.refuseSockets() || hasMore:
		case i.isRunQueueFull():
			runtime.Gosched()
		case i.isNeeded():
			time.Sleep(pollInterval)
		}
	}
	for !i.queue.IsEmpty() {
		i.refuseSocket(i.queue.TakeOldest())
	}
}

func (i *intake) setAcceptDeferral(seconds int) {
	useDescriptor(i.listener, func(listener uintptr) {
		_ = unix.SetsockoptInt(int(listener), unix.IPPROTO_TCP, unix.TCP_DEFER_ACCEPT, seconds) // It affects only the order.
	})
}

// acceptSockets reports whether it stopped at acceptBatchSize. After any error, the next call tries again.
func (i *intake) acceptSockets() (hasMore bool) {
	useDescriptor(i.listener, func(listener uintptr) {
		for range acceptBatchSize {
			descriptor, address, err := unix.Accept4(int(listener), unix.SOCK_CLOEXEC)
			if err != nil {
				return
			}
			i.addSocket(descriptor, address)
		}
		hasMore = true
	})
	return hasMore
}

// addSocket finds no label if the header is encrypted, or names no known bucket.
func (i *intake) addSocket(descriptor int, address unix.Sockaddr) {
	if options := &i.server.options; options.TLS == nil && options.GuessLabel != nil {
		if label, found := options.GuessLabel(i.peekTarget(descriptor)); found {
			i.queue.AddSocket(descriptor, label)
			return
		}
	}
	var host []byte
	switch address := address.(type) {
	case *unix.SockaddrInet4:
		host = address.Addr[:]
	case *unix.SockaddrInet6:
		host = address.Addr[:]
	}
	i.queue.AddUnlabeledSocket(descriptor, host)
}

// peekTarget reads the start of a header without validation, and leaves its bytes in the socket. Missing values are empty.
func (i *intake) peekTarget(descriptor int) (method, host, path string) {
	count, _, _ := unix.Recvfrom(descriptor, i.peeked[:], unix.MSG_PEEK|unix.MSG_DONTWAIT)
	requestLine, fields, _ := bytes.Cut(i.peeked[:max(count, 0)], []byte("\n"))
	requestLine, _, _ = bytes.Cut(requestLine, []byte("?"))
	method, path, _ = strings.Cut(string(requestLine), " ")
	path, _, _ = strings.Cut(path, " ")
	for line := range bytes.Lines(fields) {
		if name, value, _ := bytes.Cut(line, []byte(":")); bytes.EqualFold(name, []byte("host")) {
			return method, string(bytes.TrimSpace(value)), path
		}
	}
	return method, "", path
}

// refuseSockets reports whether it stopped at refusalBatchSize.
func (i *intake) refuseSockets() (hasMore bool) {
	for range refusalBatchSize {
		descriptor, found := i.queue.TakeRefused()
		if !found {
			return false
		}
		i.refuseSocket(descriptor)
	}
	return true
}

func (i *intake) startSockets() {
	for !i.isRunQueueFull() {
		descriptor, found := i.queue.TakeAdmitted()
		if !found {
			return
		}
		i.server.startingCount.Add(1)
		go func() {
			defer i.server.startingCount.Add(-1)
			i.startSocket(descriptor)
		}()
	}
}

// refuseSocket does not wait for the client. One that uses TLS, or is still sending, may see only a reset.
func (i *intake) refuseSocket(descriptor int) {
	defer unix.Close(descriptor)
	if i.server.options.TLS != nil {
		return
	}
	flags := unix.MSG_DONTWAIT | unix.MSG_NOSIGNAL
	if unreadSize, _ := unix.IoctlGetInt(descriptor, unix.SIOCINQ); unreadSize < maxDiscardSize/2 {
		// Without unread input, closing sends no reset, and the response shares a segment with the FIN.
		_, _, _ = unix.Recvfrom(descriptor, discardedBytes[:], unix.MSG_TRUNC|unix.MSG_DONTWAIT)
		flags |= unix.MSG_MORE
	}
	_ = unix.Send(descriptor, i.refusal, flags)
}

func (i *intake) startSocket(descriptor int) {
	hasEnded, file := hasInputEnded(descriptor), os.NewFile(uintptr(descriptor), "socket")
	socket, err := net.FileConn(file)
	_ = file.Close()
	switch {
	case err != nil:
		i.server.logAcceptError(i.listener, err)
	case socket.RemoteAddr() == nil:
		// The client has reset the connection.
		_ = socket.Close()
	case hasEnded:
		i.server.probeAcceptedSocket(socket, i.disconnects)
	default:
		i.server.startConnection(newConnection(i.server, socket), i.disconnects)
	}
}
