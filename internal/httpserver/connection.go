package httpserver

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"runtime/debug"
	"sync/atomic"
	"time"
)

// readBufferSize lets one system call read a header together with a 4 KiB body.
const readBufferSize = 8 << 10

type connection struct {
	server *Server
	// socket is the TCP connection, and stream is either the same or TLS over it.
	socket *socket
	stream net.Conn
	reader *bufio.Reader
	cancel context.CancelFunc
	// isIdle is true between requests. Whoever resets it owns the connection: a request, or Shutdown.
	isIdle atomic.Bool

	// The connection may block for readBudget in reads until it has received readCredit more bytes.
	// Time in which the handler does not read, as when it waits for memory, is not charged.
	readBudget time.Duration
	readCredit int

	parser   headerParser
	request  Request
	body     requestBody
	response response
}

func newConnection(server *Server, accepted net.Conn) *connection {
	socket := newSocket(accepted, server.options.Timeout)
	c := &connection{server: server, socket: socket, stream: socket}
	if server.options.TLS != nil {
		c.stream = tls.Server(socket, server.options.TLS)
	}
	c.reader = bufio.NewReaderSize(c, readBufferSize)
	c.request.Context, c.cancel = context.WithCancel(context.Background())
	c.request.RemoteAddress, c.request.Body = socket.RemoteAddr().String(), &c.body
	c.response.connection = c
	return c
}

func (c *connection) closeSocket() {
	c.cancel()
	_ = c.socket.Close()
}

func (c *connection) serveRequests() {
	defer c.closeSocket()
	defer func() {
		if value := recover(); value != nil {
			c.server.options.Logger.Error("request handler panicked", "path", c.request.Path, "panic", value, "stack", string(debug.Stack()))
		}
	}()
	for timeout := c.server.options.Timeout; c.waitForRequest(timeout) && c.serveRequest(); {
		timeout = idleTimeout
	}
}

// waitForRequest reports whether the first byte of a request arrived before timeout and Shutdown.
func (c *connection) waitForRequest(timeout time.Duration) bool {
	c.isIdle.Store(true)
	if c.server.isStopping.Load() {
		return false
	}
	c.setReadBudget(timeout)
	_, err := c.reader.Peek(1)
	if err != nil {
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
	timeout := c.server.options.Timeout
	c.setReadBudget(timeout)
	framing, err := c.parser.readHeader(c.reader, &c.request)
	if err != nil {
		if errors.Is(err, ErrHeaderTooLarge) || errors.Is(err, ErrMalformedRequest) {
			c.refuseRequest(err)
		}
		return false
	}
	c.setReadBudget(timeout)
	c.body.startBody(c, framing.expectsContinue)
	c.response.startResponse(c.request.Method == http.MethodHead, framing.closesConnection)
	c.server.options.Handler(&c.response, &c.request)
	isComplete := c.response.finishResponse()
	if isDownload := isTimeout(c.response.err); isDownload || errors.Is(c.body.err, ErrBodyTimeout) {
		c.server.options.Logger.Warn("ending a transfer below the minimum rate", "remote_address", c.request.RemoteAddress,
			"method", c.request.Method, "path", c.request.Path, "is_download", isDownload,
			"min_bytes", progressSize, "per", timeout.String())
	}
	if !isComplete {
		return false
	}
	if c.response.closesConnection {
		c.closeGracefully()
		return false
	}
	return c.body.discardRest()
}

func (c *connection) refuseRequest(err error) {
	c.body = requestBody{}
	c.response.startResponse(false, true)
	c.server.options.RefuseRequest(&c.response, err)
	if c.response.finishResponse() {
		c.closeGracefully()
	}
}

// closeGracefully discards input until the client closes, for at most one timeout. Closing a socket
// with unread input resets it, and a client that is still sending would never see the response.
func (c *connection) closeGracefully() {
	if stream, ok := c.stream.(interface{ CloseWrite() error }); ok {
		_ = stream.CloseWrite()
	}
	c.isIdle.Store(true)
	if !c.server.isStopping.Load() {
		_ = c.socket.SetReadDeadline(time.Now().Add(c.server.options.Timeout))
		_, _ = io.Copy(io.Discard, c.socket)
	}
}

func (c *connection) setReadBudget(budget time.Duration) {
	c.readBudget, c.readCredit = budget, progressSize
}

// Read reads from the stream within the budget.
func (c *connection) Read(destination []byte) (int, error) {
	if c.readCredit <= 0 {
		c.setReadBudget(c.server.options.Timeout)
	}
	start := time.Now()
	if c.stream == c.socket {
		_ = c.socket.SetReadDeadline(start.Add(c.readBudget))
	} else {
		// A TLS read can write, as in the handshake.
		_ = c.socket.SetDeadline(start.Add(c.readBudget))
	}
	count, err := c.stream.Read(destination)
	c.readBudget -= time.Since(start)
	c.readCredit -= count
	return count, err
}

// writeBuffers sends head and then tail, in one system call if the socket takes them.
func (c *connection) writeBuffers(head, tail []byte) error {
	_, err := c.writeUntil(head, tail, time.Time{})
	return err
}

// writeUntil is writeBuffers that stops without an error at deadline, unless that is zero. It returns the count of bytes taken.
func (c *connection) writeUntil(head, tail []byte, deadline time.Time) (takenCount int, err error) {
	if c.stream == c.socket {
		return c.socket.writeUntil(head, tail, deadline)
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
