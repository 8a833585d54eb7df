package rpctest

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"syscall"
)

// MemoryNetwork connects endpoints without sockets, so that a test can run in simulated time (testing/synctest).
// Writes never block. The zero value is ready to use.
type MemoryNetwork struct {
	// ObserveWrite, if set before a connection opens, sees what is written to it in either direction.
	ObserveWrite func(content []byte)

	mutex     sync.Mutex
	listeners map[string]*memoryListener
}

// ListenAt replaces any earlier listener at address, and chooses a new address if that is empty.
func (n *MemoryNetwork) ListenAt(address string) net.Listener {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.listeners == nil {
		n.listeners = map[string]*memoryListener{}
	}
	if address == "" {
		address = fmt.Sprintf("node-%d:1", len(n.listeners))
	}
	listener := &memoryListener{address: memoryAddress(address), accepted: make(chan net.Conn)}
	listener.ctx, listener.cancel = context.WithCancel(context.Background())
	n.listeners[address] = listener
	return listener
}

// DialAddress is an rpc.ClientOptions.Dial.
func (n *MemoryNetwork) DialAddress(ctx context.Context, address string) (net.Conn, error) {
	n.mutex.Lock()
	listener := n.listeners[address]
	n.mutex.Unlock()
	if listener == nil {
		return nil, syscall.ECONNREFUSED
	}
	requests, responses := newMemoryStream(), newMemoryStream()
	requests.observeWrite, responses.observeWrite = n.ObserveWrite, n.ObserveWrite
	select {
	case listener.accepted <- &memoryConnection{input: requests, output: responses, remote: "client:1"}:
		return &memoryConnection{input: responses, output: requests, remote: listener.address}, nil
	case <-listener.ctx.Done():
		return nil, syscall.ECONNREFUSED
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

type memoryAddress string

func (memoryAddress) Network() string { return "memory" }

func (a memoryAddress) String() string { return string(a) }

type memoryListener struct {
	address  memoryAddress
	accepted chan net.Conn
	ctx      context.Context
	cancel   context.CancelFunc
}

func (l *memoryListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.accepted:
		return connection, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l *memoryListener) Close() error {
	l.cancel()
	return nil
}

func (l *memoryListener) Addr() net.Addr { return l.address }

// memoryStream is one direction of a connection. Unlike net.Pipe it has a buffer: a writer that blocks while it
// holds a mutex would stop simulated time.
type memoryStream struct {
	changed      *sync.Cond
	content      bytes.Buffer
	isClosed     bool
	observeWrite func([]byte)
}

func newMemoryStream() *memoryStream { return &memoryStream{changed: sync.NewCond(&sync.Mutex{})} }

// memoryConnection has no deadlines and no local address: rpc uses neither.
type memoryConnection struct {
	net.Conn
	input, output *memoryStream
	remote        memoryAddress
}

func (c *memoryConnection) Read(destination []byte) (int, error) {
	c.input.changed.L.Lock()
	defer c.input.changed.L.Unlock()
	for c.input.content.Len() == 0 && !c.input.isClosed {
		c.input.changed.Wait()
	}
	return c.input.content.Read(destination)
}

func (c *memoryConnection) Write(source []byte) (int, error) {
	c.output.changed.L.Lock()
	defer c.output.changed.L.Unlock()
	if c.output.isClosed {
		return 0, io.ErrClosedPipe
	}
	if c.output.observeWrite != nil {
		c.output.observeWrite(source)
	}
	c.output.changed.Broadcast()
	return c.output.content.Write(source)
}

func (c *memoryConnection) TryWritePair(head, tail []byte) (int, error) {
	return c.WritePair(head, tail)
}

func (c *memoryConnection) WritePair(head, tail []byte) (int, error) {
	return c.Write(slices.Concat(head, tail))
}

func (c *memoryConnection) Close() error {
	for _, stream := range []*memoryStream{c.input, c.output} {
		stream.changed.L.Lock()
		stream.isClosed = true
		stream.changed.Broadcast()
		stream.changed.L.Unlock()
	}
	return nil
}

func (c *memoryConnection) RemoteAddr() net.Addr { return c.remote }
