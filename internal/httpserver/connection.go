package httpserver

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"runtime/debug"
	"sync/atomic"
	"time"

	"github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/prefetch"
)

// These are the usual sizes of the stack frames of a small upload, and of a read.
const handlerStackSize, readStackSize = 6 << 10, 1 << 10

// tlsSource is the inputSource of a connection with TLS.
type tlsSource struct{ *tls.Conn }

func (s tlsSource) readBuffer() (*buffer.Buffer, error) { return readIntoBuffer(s.Conn) }

type connection struct {
	server *Server
	// socket is the TCP connection, and stream is either the same or TLS over it.
	socket *socket
	stream net.Conn
	input  input
	cancel context.CancelFunc
	// isIdle is true from a response until the next request. Whoever resets it owns the connection: a request, or Shutdown.
	isIdle atomic.Bool
	// hasUnreadBody means that the client may still be sending, and may read its response only afterwards. Shutdown waits for that.
	hasUnreadBody atomic.Bool
	// hasServed is set by the first request. Until then, and within a later header of several reads, unfinished is set.
	hasServed  atomic.Bool
	unfinished *unfinishedHeader
	// isRefused means that the intake has sent the only response.
	isRefused bool

	hasInputEnded atomic.Bool
	probe         probeState

	request  Request
	body     requestBody
	response response
	// parentContext is the parent of request.Context. socketStorage is *socket, so that one prefetch covers both.
	parentContext context.Context
	socketStorage socket
}

func newConnection(server *Server, accepted net.Conn) *connection {
	c := &connection{server: server}
	socket := &c.socketStorage
	socket.attachSocket(accepted, server.options.Timeouts.Header, c.prefetchForRequest)
	c.socket, c.stream, c.input.source = socket, socket, socket
	if server.options.TLS != nil {
		stream := tls.Server(socket, server.options.TLS)
		c.stream, c.input.source = stream, tlsSource{stream}
	}
	c.parentContext = admission.WithInputEndedFlag(context.Background(), &c.hasInputEnded)
	c.request.Context, c.cancel = context.WithCancel(c.parentContext)
	c.request.RemoteAddress, c.request.Body = socket.RemoteAddr().String(), &c.body
	c.response.connection, c.input.startHeaderWait = c, c.startUnfinishedHeader
	return c
}

// prefetchForRequest runs when input has ended a wait.
func (c *connection) prefetchForRequest() {
	prefetch.LoadValue(c)
	prefetch.LoadStack(handlerStackSize, readStackSize)
	prefetch.LoadSlice(c.request.Header)
	prefetch.LoadTarget(c.request.Context)
	prefetch.LoadTarget(c.parentContext)
}

// prefetchForResponse runs when the handler, which has usually waited, begins its response.
func (c *connection) prefetchForResponse() {
	prefetch.LoadValue(c)
	c.socketStorage.PrefetchState()
}

func (c *connection) closeSocket() {
	c.cancel()
	_ = c.socket.Close()
}

func (c *connection) serveRequests() {
	defer c.closeSocket()
	defer c.finishHeader()
	defer func() {
		if value := recover(); value != nil {
			c.server.options.Logger.Error("request handler panicked", "path", c.request.Path, "panic", value, "stack", string(debug.Stack()))
		}
	}()
	if c.isRefused {
		c.closeGracefully()
		return
	}
	for timeout := c.server.options.Timeouts.Header; c.waitForRequest(timeout) && c.serveRequest(); {
		timeout = idleTimeout
	}
}

// waitForRequest reports whether the first byte of a request arrived before timeout and Shutdown.
func (c *connection) waitForRequest(timeout time.Duration) bool {
	c.isIdle.Store(true)
	c.socket.limitAllReads(timeout)
	if len(c.input.unread) > 0 {
		return c.isIdle.CompareAndSwap(true, false)
	}
	if err := c.input.readMore(); err != nil {
		if failure, ok := errors.AsType[tls.RecordHeaderError](err); ok && failure.Conn != nil {
			c.stream = c.socket
			c.refuseRequest(newSyntaxError("this port requires HTTPS"))
		}
		return false
	}
	return c.isIdle.CompareAndSwap(true, false)
}

// serveRequest reports whether the connection can serve another request.
func (c *connection) serveRequest() bool {
	timeouts := &c.server.options.Timeouts
	c.socket.limitAllReads(timeouts.Header)
	framing, err := readHeader(&c.input, &c.request)
	mayBeLarge := c.unfinished != nil
	if mayBeLarge {
		if c.hasServed.Store(true); !c.finishHeader() {
			return false
		}
	}
	if err != nil {
		if errors.Is(err, ErrHeaderTooLarge) || errors.Is(err, ErrMalformedRequest) {
			c.refuseRequest(err)
		}
		return false
	}
	c.socket.limitEachRead(timeouts.Upload)
	c.body.startBody(c, framing.expectsContinue)
	c.response.startResponse(c.request.Method == http.MethodHead, framing.closesConnection)
	c.probe.allowProbe()
	c.server.options.Handler(&c.response, &c.request)
	isComplete := c.response.finishResponse()
	if isDownload := isTimeout(c.response.err); isDownload || errors.Is(c.body.err, ErrBodyTimeout) {
		c.server.options.Logger.Warn("ending a stalled transfer", "remote_address", c.request.RemoteAddress,
			"method", c.request.Method, "path", c.request.Path, "is_download", isDownload)
	}
	if mayBeLarge {
		c.releaseHeader()
	}
	if !isComplete {
		return false
	}
	c.hasUnreadBody.Store(c.body.err == nil)
	defer c.hasUnreadBody.Store(false)
	if c.response.closesConnection {
		c.closeGracefully()
		return false
	}
	if c.body.err == nil {
		// The client may be unauthenticated, so it must not keep a new connection out.
		c.isIdle.Store(true)
	}
	return c.body.discardRest()
}

// releaseHeader frees a header that an idle connection would otherwise keep.
func (c *connection) releaseHeader() {
	c.request.Method, c.request.Path, c.request.RawQuery, c.request.Header = "", "", "", nil
}

func (c *connection) refuseRequest(err error) {
	c.body = requestBody{}
	c.releaseHeader()
	c.response.startResponse(false, true)
	c.server.options.RefuseRequest(&c.response, err)
	if c.response.finishResponse() {
		c.closeGracefully()
	}
}

// closeGracefully discards input until the client closes or stalls. Closing a socket
// with unread input resets it, and a client that is still sending would never see the response.
func (c *connection) closeGracefully() {
	if stream, ok := c.stream.(interface{ CloseWrite() error }); ok {
		_ = stream.CloseWrite()
	}
	c.isIdle.Store(true)
	c.socket.limitEachRead(c.server.options.Timeouts.Upload)
	for err := error(nil); err == nil; {
		_, err = c.socket.discardInput(maxDiscardSize)
	}
}

// writeBuffers sends head and then tail, in one system call if the socket takes them.
func (c *connection) writeBuffers(head, tail []byte) error {
	_, err := c.writeUntil(head, tail, time.Time{})
	return err
}

// writeUntil is writeBuffers that stops without an error at deadline, unless that is zero. It returns the count of bytes taken.
func (c *connection) writeUntil(head, tail []byte, deadline time.Time) (takenCount int, err error) {
	if len(head) > 0 {
		takenCount = c.probe.forbidProbe()
		head = head[takenCount:]
	}
	if c.stream == c.socket {
		count, err := c.socket.writeUntil(head, tail, deadline)
		return takenCount + count, err
	}
	for {
		if err := c.socket.flushUntil(deadline); err != nil || len(c.socket.unsent) > 0 || len(head)+len(tail) == 0 {
			return takenCount, err
		}
		if len(head) == 0 {
			head, tail = tail, nil
		}
		c.socket.defersWrites = true
		count, err := c.stream.Write(head[:min(len(head), maxRecordSize)])
		c.socket.defersWrites = false
		if head, takenCount = head[count:], takenCount+count; err != nil {
			return takenCount, err
		}
	}
}
