package bench

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"slices"
	"time"
)

const (
	connectTimeout = 5 * time.Second
	// attemptTimeout restarts with each slice of a paced or streamed body.
	attemptTimeout = 60 * time.Second
	// maxIdleTime is below the idle timeout of common servers, whose close would count as an error.
	maxIdleTime = 4 * time.Second
	// maxInlineBodySize bounds the bodies that leave in one write with their header.
	maxInlineBodySize = 16 << 10
)

// connection is an HTTP/1.1 connection on which one worker writes and reads directly. http.Transport
// would add two goroutine switches to each request; see journal/decisions/bench-client.md.
type connection struct {
	socket       net.Conn
	reader       *bufio.Reader
	stopWatching func() bool
	lastUsedAt   time.Time
	link         *link
}

// openConnection returns a connection that closes when ctx ends.
func openConnection(ctx context.Context, endpoint *url.URL, tlsConfig *tls.Config, link *link) (*connection, error) {
	dialer := &net.Dialer{Timeout: connectTimeout}
	dial := dialer.DialContext
	if endpoint.Scheme == "https" {
		dial = (&tls.Dialer{NetDialer: dialer, Config: tlsConfig}).DialContext
	}
	socket, err := dial(ctx, "tcp", net.JoinHostPort(endpoint.Hostname(), cmp.Or(endpoint.Port(), endpoint.Scheme)))
	if err != nil {
		return nil, err
	}
	if link.rate > 0 {
		if err := getTCPConnection(socket).SetReadBuffer(link.getReceiveBufferSize()); err != nil {
			return nil, errors.Join(err, socket.Close())
		}
	}
	stopWatching := context.AfterFunc(ctx, func() { socket.Close() })
	return &connection{socket: socket, reader: bufio.NewReader(socket), stopWatching: stopWatching, link: link}, nil
}

func getTCPConnection(socket net.Conn) *net.TCPConn {
	if secure, isTLS := socket.(*tls.Conn); isTLS {
		socket = secure.NetConn()
	}
	return socket.(*net.TCPConn)
}

func (c *connection) closeSocket() {
	c.stopWatching()
	c.socket.Close()
}

// exchangeMessages sends head and then body, and reads the response's body into responseBody.
// The body of a response with status 200 goes to consumeBody instead, unless that is nil.
func (c *connection) exchangeMessages(ctx context.Context, head, body []byte, responseBody *bytes.Buffer,
	consumeBody bodyConsumer) (answer response, isReusable bool, err error) {
	if err := c.socket.SetDeadline(time.Now().Add(attemptTimeout)); err != nil {
		return response{}, false, err
	}
	_, writeErr := c.socket.Write(head)
	if writeErr == nil && len(body) > 0 {
		writeErr = c.writeBody(body)
	}
	// A server may refuse a request, and close, before it has read the body.
	incoming, err := http.ReadResponse(c.reader, nil)
	if err != nil {
		return response{}, false, cmp.Or(writeErr, err)
	}
	defer incoming.Body.Close()
	responseBody.Reset()
	answer = response{status: incoming.StatusCode, header: incoming.Header}
	if consumeBody != nil && answer.status == http.StatusOK {
		answer.streamedSize, err = c.streamBody(ctx, incoming.Body, consumeBody)
	} else {
		_, err = responseBody.ReadFrom(incoming.Body)
	}
	if err != nil {
		return response{}, false, err
	}
	c.lastUsedAt, answer.body = time.Now(), responseBody.Bytes()
	return answer, writeErr == nil && !incoming.Close, nil
}

// writeBody sends body at the link's rate. It stops with an error if the response begins first.
func (c *connection) writeBody(body []byte) error {
	if c.link.rate == 0 {
		_, err := c.socket.Write(body)
		return err
	}
	for slice := range slices.Chunk(body, c.link.getSliceSize()) {
		if err := c.socket.SetReadDeadline(c.link.reserveBytes(time.Now(), len(slice))); err != nil {
			return err
		}
		_, peekErr := c.reader.Peek(1)
		if err := c.socket.SetDeadline(time.Now().Add(attemptTimeout)); err != nil {
			return err
		}
		if !errors.Is(peekErr, os.ErrDeadlineExceeded) {
			return cmp.Or(peekErr, errors.New("the response began before the request body was sent"))
		}
		if _, err := c.socket.Write(slice); err != nil {
			return err
		}
	}
	return nil
}

// streamBody passes body to consumeBody at the link's rate, and returns its size.
func (c *connection) streamBody(ctx context.Context, body io.Reader, consumeBody bodyConsumer) (size int64, err error) {
	slice := make([]byte, c.link.getSliceSize())
	for {
		if err := c.socket.SetDeadline(time.Now().Add(attemptTimeout)); err != nil {
			return size, err
		}
		byteCount, err := body.Read(slice)
		consumeBody(size, slice[:byteCount])
		size += int64(byteCount)
		if delay := time.Until(c.link.reserveBytes(time.Now(), byteCount)); delay > 0 && !sleepFor(ctx, delay) {
			return size, ctx.Err()
		}
		if err == io.EOF {
			return size, nil
		} else if err != nil {
			return size, err
		}
	}
}
