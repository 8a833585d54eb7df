package httpserver

import (
	"bytes"
	"io"
	"net"
	"net/netip"
	"os"
	"runtime"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/buffer"
)

const (
	// maxStartingPerCore bounds the new connections in the run queue, in which the requests of all tenants wait behind them.
	maxStartingPerCore = 8
	// The intake accepts, starts and refuses in turn, and sleeps for pollInterval when it has nothing to do.
	acceptBatchSize  = 16
	refusalBatchSize = 2 * acceptBatchSize
	pollInterval     = 5 * time.Millisecond
	// The intake works for at most 1/coresPerIntake of the time of the cores, so that a flood leaves the rest to admitted requests.
	coresPerIntake = 3
	peekSize       = 2 << 10
	// maxSchedulingDelay is the wait for a processor from which a gateway has no CPU time for the TLS handshakes of excess connections.
	maxSchedulingDelay = 250 * time.Microsecond
	// schedulingSampleCount is the inverse weight of one wait in their moving average.
	schedulingSampleCount = 8
)

// intake replaces Accept during a backlog or a burst of connections. It holds sockets as bare descriptors, so refusing one costs
// a few system calls. In the kernel's FIFO queue, the sockets of all tenants would wait for those of one.
type intake struct {
	server      *Server
	listener    net.Listener
	disconnects *disconnectWatcher
	queue       *admission.IntakeQueue
	kernelQueue kernelQueue
	// refusal is the buffer of formatRefusal.
	refusal          []byte
	maxStartingCount int64
	peeked           [peekSize]byte
	peekedRequest    Request
}

func newIntake(server *Server, listener net.Listener, disconnects *disconnectWatcher) *intake {
	return &intake{
		server: server, listener: listener, disconnects: disconnects, kernelQueue: kernelQueue{listener: listener},
		maxStartingCount: int64(maxStartingPerCore * runtime.GOMAXPROCS(0)),
		queue:            admission.NewIntakeQueue(server.options.Limiter, server.maxQueuedCount, hasInputEnded),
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
	i.kernelQueue.resetLength()
	defer i.kernelQueue.resetLength()
	var schedulingDelay time.Duration
	for i.isNeeded() && !i.server.isStopping.Load() {
		start := time.Now()
		hasMore := i.acceptSockets()
		i.kernelQueue.adjustLength(!hasMore, start)
		i.startSockets(schedulingDelay < maxSchedulingDelay && !i.server.discards.isFull())
		hasMore = i.refuseSockets() || hasMore
		if coreCount := runtime.GOMAXPROCS(0); hasMore && coreCount < coresPerIntake {
			time.Sleep(min(time.Since(start), pollInterval) * time.Duration(coresPerIntake-coreCount) / time.Duration(coreCount))
			schedulingDelay = max(schedulingDelay, maxSchedulingDelay)
		} else if !hasMore {
			schedulingDelay += (i.measureSchedulingDelay() - schedulingDelay) / schedulingSampleCount
		}
	}
	for !i.queue.IsEmpty() {
		i.refuseSocket(i.queue.TakeOldest())
	}
}

// measureSchedulingDelay sleeps unless the intake has work, and returns how long it has then waited for a processor.
func (i *intake) measureSchedulingDelay() time.Duration {
	if !i.isRunQueueFull() && i.isNeeded() {
		time.Sleep(pollInterval)
	}
	runnableAt := time.Now()
	yieldProcessor()
	return time.Since(runnableAt)
}

// yieldProcessor waits behind the other goroutines, and behind the threads of the processes that share the CPU.
func yieldProcessor() {
	runtime.Gosched()
	_, _, _ = unix.Syscall(unix.SYS_SCHED_YIELD, 0, 0, 0) // It cannot fail.
}

func (i *intake) setAcceptDeferral(seconds int) {
	useDescriptor(i.listener, func(listener uintptr) {
		_ = unix.SetsockoptInt(int(listener), unix.IPPROTO_TCP, unix.TCP_DEFER_ACCEPT, seconds) // It affects only the order.
	})
}

// acceptSockets reports whether it stopped at acceptBatchSize or at the length of the queue. After any error, the next call tries again.
func (i *intake) acceptSockets() (hasMore bool) {
	useDescriptor(i.listener, func(listener uintptr) {
		for range acceptBatchSize {
			if i.queue.IsOverfull() {
				break
			}
			descriptor, address, err := unix.Accept4(int(listener), unix.SOCK_CLOEXEC)
			if err != nil {
				return
			}
			i.kernelQueue.acceptedCount++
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
	var host netip.Addr
	switch address := address.(type) {
	case *unix.SockaddrInet4:
		host = netip.AddrFrom4(address.Addr)
	case *unix.SockaddrInet6:
		host = netip.AddrFrom16(address.Addr)
	}
	i.queue.AddUnlabeledSocket(descriptor, host.Unmap().AsSlice())
}

// recordRefusal follows a response with status 503. Without TLS, the intake knows the tenant of a connection instead.
func (c *connection) recordRefusal() {
	if address, isTCP := c.socket.RemoteAddr().(*net.TCPAddr); isTCP && c.stream != c.socket {
		c.server.options.Limiter.RecordRefusedAddress(address.AddrPort().Addr().Unmap().AsSlice())
	}
}

// peekTarget reads the start of a header without validation, and leaves its bytes in the socket. Missing values are empty.
func (i *intake) peekTarget(descriptor int) (method, host, path string) {
	requestLine, fields, _ := bytes.Cut(i.peekBytes(descriptor), []byte("\n"))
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

// startSockets with hasSpareCPU also starts the excess sockets of TLS, which can get SlowDown only after their handshake.
func (i *intake) startSockets(hasSpareCPU bool) {
	for !i.isRunQueueFull() {
		descriptor, found := i.queue.TakeAdmitted()
		if !found && hasSpareCPU && i.server.options.TLS != nil {
			descriptor, found = i.queue.TakeExcess()
		}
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

// refuseSocket does not wait for the client. One that uses TLS sees only a reset, which saves the handshake.
func (i *intake) refuseSocket(descriptor int) {
	const sendFlags = unix.MSG_DONTWAIT | unix.MSG_NOSIGNAL
	if i.server.options.TLS != nil {
		_ = unix.Close(descriptor)
		i.server.discards.recordSaturation()
		return
	}
	peeked := i.peekBytes(descriptor)
	if len(peeked) == 0 {
		// A client discards a response that precedes its request. The Limiter refuses that request instead.
		i.startSocket(descriptor)
		return
	}
	refusal := i.formatRefusal(bytes.HasPrefix(peeked, []byte("HEAD ")))
	if i.hasWholeRequest(descriptor, peeked) || hasInputEnded(descriptor) {
		// Without unread input, closing sends no reset, and the response shares a segment with the FIN.
		_, _, _ = unix.Recvfrom(descriptor, discardedBytes[:], unix.MSG_TRUNC|unix.MSG_DONTWAIT)
		_ = unix.Send(descriptor, refusal, sendFlags|unix.MSG_MORE)
		_ = unix.Close(descriptor)
		return
	}
	_ = unix.Send(descriptor, refusal, sendFlags)
	if socket := i.convertDescriptor(descriptor); socket != nil {
		c := newConnection(i.server, socket)
		c.isRefused = true
		i.server.startConnection(c, i.disconnects)
	}
}

// formatRefusal returns the whole response to a refused socket. It is valid until the next call.
func (i *intake) formatRefusal(isHead bool) []byte {
	options := &i.server.options
	i.refusal = append(i.refusal[:0], "HTTP/1.1 503 Service Unavailable\r\nRetry-After: 1\r\nConnection: close\r\n"...)
	if options.AppendRefusalFields != nil {
		i.refusal = options.AppendRefusalFields(i.refusal)
	}
	i.refusal = append(i.refusal, "Content-Type: application/xml\r\nContent-Length: "...)
	i.refusal = append(strconv.AppendInt(i.refusal, int64(len(options.SlowDownDocument)), 10), "\r\n\r\n"...)
	if !isHead {
		i.refusal = append(i.refusal, options.SlowDownDocument...)
	}
	return i.refusal
}

// endedSource is the inputSource of a peeked header.
type endedSource struct{}

func (endedSource) Read([]byte) (int, error)            { return 0, io.EOF }
func (endedSource) readBuffer() (*buffer.Buffer, error) { return nil, io.EOF }

// hasWholeRequest reports whether a header and its body have arrived, and fit in discardedBytes. It is false if more
// input follows, since a client that pipelines may still be sending.
func (i *intake) hasWholeRequest(descriptor int, peeked []byte) bool {
	source := input{source: endedSource{}, unread: peeked}
	if _, err := readHeader(&source, &i.peekedRequest); err != nil {
		return false
	}
	unreadSize, _ := unix.IoctlGetInt(descriptor, unix.SIOCINQ)
	headerSize, bodySize := len(peeked)-len(source.unread), i.peekedRequest.ContentLength
	return bodySize == int64(unreadSize-headerSize) && unreadSize <= len(discardedBytes)
}

// peekBytes returns the start of the input, which stays in the socket. The result is valid until the next call.
func (i *intake) peekBytes(descriptor int) []byte {
	count, _, _ := unix.Recvfrom(descriptor, i.peeked[:], unix.MSG_PEEK|unix.MSG_DONTWAIT)
	return i.peeked[:max(count, 0)]
}

func (i *intake) startSocket(descriptor int) {
	hasEnded := hasInputEnded(descriptor)
	switch socket := i.convertDescriptor(descriptor); {
	case socket == nil:
	case hasEnded:
		i.server.probeAcceptedSocket(socket, 0, i.disconnects)
	default:
		i.server.startConnection(newConnection(i.server, socket), i.disconnects)
	}
}

// convertDescriptor closes descriptor. It returns nil after an error, or if the client has reset the connection.
func (i *intake) convertDescriptor(descriptor int) net.Conn {
	file := os.NewFile(uintptr(descriptor), "socket")
	socket, err := net.FileConn(file)
	_ = file.Close()
	if err != nil {
		i.server.logAcceptError(i.listener, err)
		return nil
	}
	if socket.RemoteAddr() == nil {
		_ = socket.Close()
		return nil
	}
	return socket
}
