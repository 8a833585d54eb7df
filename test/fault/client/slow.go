package client

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"sync/atomic"
	"time"
)

const (
	// minSlowBodySize leaves error documents and small listings at full speed.
	minSlowBodySize = 4 << 10
	slowSliceCount  = 32
	// slowReceiveBufferSize keeps the kernel from absorbing a whole slow download.
	slowReceiveBufferSize = 64 << 10
)

var errDisconnected = errors.New("the slow client disconnected within the body")

// Slowness describes the bodies of a slow client. Each body takes a random time up to MaxTransferTime.
// A quarter of them also stall once for up to MaxStallTime.
type Slowness struct {
	MaxTransferTime, MaxStallTime time.Duration
	// DisconnectProbability is the share of bodies whose connection is closed at a random offset.
	DisconnectProbability float64
}

// SetSlowness applies to the attempts that start afterwards. nil restores full speed.
func (c *Client) SetSlowness(slowness *Slowness) { c.transport.slowness.Store(slowness) }

// slowTransport delays and interrupts request and response bodies while slowness is set.
type slowTransport struct {
	*http.Transport
	slowness atomic.Pointer[Slowness]
}

func newSlowTransport(expectContinueTimeout time.Duration) *slowTransport {
	t := &slowTransport{}
	// A gateway closes a connection that has sent no request after 20 s.
	t.Transport = &http.Transport{DialContext: t.dialEndpoint, MaxIdleConnsPerHost: 256, IdleConnTimeout: 10 * time.Second,
		ExpectContinueTimeout: expectContinueTimeout}
	return t
}

func (t *slowTransport) dialEndpoint(ctx context.Context, network, address string) (net.Conn, error) {
	connection, err := dialWithKernelTimeout(ctx, network, address)
	if err == nil && t.slowness.Load() != nil {
		_ = connection.(*net.TCPConn).SetReadBuffer(slowReceiveBufferSize) // fails only on a closed socket
	}
	return connection, err
}

func (t *slowTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	slowness := t.slowness.Load()
	if slowness == nil {
		return t.Transport.RoundTrip(request)
	}
	request = request.Clone(request.Context())
	request.Body = slowness.wrapBody(request.Context(), request.Body, request.ContentLength)
	response, err := t.Transport.RoundTrip(request)
	if err == nil {
		response.Body = slowness.wrapBody(request.Context(), response.Body, response.ContentLength)
	}
	return response, err
}

func (s *Slowness) wrapBody(ctx context.Context, body io.ReadCloser, size int64) io.ReadCloser {
	if size < minSlowBodySize {
		return body
	}
	slow := &slowBody{ReadCloser: body, ctx: ctx, size: size, transferTime: rand.N(s.MaxTransferTime + 1), stallOffset: -1, disconnectOffset: -1}
	if rand.IntN(4) == 0 {
		slow.stallOffset, slow.stallTime = rand.N(size), rand.N(s.MaxStallTime+1)
	}
	if rand.Float64() < s.DisconnectProbability {
		slow.disconnectOffset = rand.N(size)
	}
	return slow
}

// slowBody yields size bytes evenly over transferTime. An offset of -1 is never reached.
type slowBody struct {
	io.ReadCloser
	ctx                           context.Context
	size, offset                  int64
	stallOffset, disconnectOffset int64
	transferTime, stallTime       time.Duration
	start                         time.Time
}

func (b *slowBody) Read(buffer []byte) (int, error) {
	if b.start.IsZero() {
		b.start = time.Now()
	}
	if b.offset == b.disconnectOffset {
		return 0, errDisconnected
	}
	if b.offset == b.stallOffset {
		b.start, b.stallOffset = b.start.Add(b.stallTime), -1
	}
	select {
	case <-b.ctx.Done():
		return 0, b.ctx.Err()
	case <-time.After(time.Until(b.start.Add(b.transferTime * time.Duration(b.offset) / time.Duration(b.size)))):
	}
	length := min(int64(len(buffer)), b.size/slowSliceCount)
	for _, eventOffset := range []int64{b.stallOffset, b.disconnectOffset} {
		if eventOffset > b.offset {
			length = min(length, eventOffset-b.offset)
		}
	}
	count, err := b.ReadCloser.Read(buffer[:length])
	b.offset += int64(count)
	return count, err
}
