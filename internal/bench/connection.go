package bench

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/url"
	"time"
)

const (
	connectTimeout = 5 * time.Second
	attemptTimeout = 60 * time.Second
	// maxIdleTime is below the idle timeout of common servers, whose close would count as an error.
	maxIdleTime = 4 * time.Second
	// maxInlineBodySize bounds the bodies that leave in one write with their header.
	maxInlineBodySize = 16 << 10
)

// connection is an HTTP/1.1 connection on which one worker writes and reads directly. http.Transport
// would add two goroutine switches to each request; see journal/bench-client.md.
type connection struct {
	socket       net.Conn
	reader       *bufio.Reader
	stopWatching func() bool
	lastUsedAt   time.Time
}

// openConnection returns a connection that closes when ctx ends.
func openConnection(ctx context.Context, endpoint *url.URL, tlsConfig *tls.Config) (*connection, error) {
	dialer := &net.Dialer{Timeout: connectTimeout}
	dial := dialer.DialContext
	if endpoint.Scheme == "https" {
		dial = (&tls.Dialer{NetDialer: dialer, Config: tlsConfig}).DialContext
	}
	socket, err := dial(ctx, "tcp", net.JoinHostPort(endpoint.Hostname(), cmp.Or(endpoint.Port(), endpoint.Scheme)))
	if err != nil {
		return nil, err
	}
	return &connection{socket: socket, reader: bufio.NewReader(socket), stopWatching: context.AfterFunc(ctx, func() { socket.Close() })}, nil
}

func (c *connection) closeSocket() {
	c.stopWatching()
	c.socket.Close()
}

// exchangeMessages sends head and then body, and reads the response's body into responseBody.
func (c *connection) exchangeMessages(head, body []byte, responseBody *bytes.Buffer) (answer response, isReusable bool, err error) {
	if err := c.socket.SetDeadline(time.Now().Add(attemptTimeout)); err != nil {
		return response{}, false, err
	}
	_, writeErr := c.socket.Write(head)
	if writeErr == nil && len(body) > 0 {
		_, writeErr = c.socket.Write(body)
	}
	// A server may refuse a request, and close, before it has read the body.
	incoming, err := http.ReadResponse(c.reader, nil)
	if err != nil {
		return response{}, false, cmp.Or(writeErr, err)
	}
	defer incoming.Body.Close()
	responseBody.Reset()
	if _, err := responseBody.ReadFrom(incoming.Body); err != nil {
		return response{}, false, err
	}
	c.lastUsedAt = time.Now()
	return response{status: incoming.StatusCode, header: incoming.Header, body: responseBody.Bytes()}, writeErr == nil && !incoming.Close, nil
}
