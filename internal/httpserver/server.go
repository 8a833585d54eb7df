package httpserver

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rangestore/rangestore/internal/admission"
)

const (
	// MaxHeaderSize limits the request line and the header fields together.
	MaxHeaderSize = 32 << 10
	// MaxFieldCount limits the header fields, and the query parameters.
	MaxFieldCount = 256
	// DefaultTimeout is the default of Options.Timeout.
	DefaultTimeout = admission.ClientProgressTimeout
	// DefaultMaxConnectionCount bounds the memory of connections, about 30 KiB each.
	DefaultMaxConnectionCount = 16384
	// progressSize is the number of body bytes that must be transferred within each timeout.
	progressSize     = 32 << 10
	idleTimeout      = admission.ClientIdleTimeout
	acceptRetryDelay = 50 * time.Millisecond
)

// Options configures a Server.
type Options struct {
	Handler Handler
	// RefuseRequest answers a request that is not valid HTTP. err wraps ErrHeaderTooLarge or ErrMalformedRequest.
	RefuseRequest func(response ResponseWriter, err error)
	// TLS is nil for plain HTTP.
	TLS *tls.Config
	// Timeout limits the wait for a request header, and for each 32 KiB of a body in either direction.
	Timeout time.Duration
	// MaxConnectionCount is the number of connections at which a new one replaces an idle one, or is closed.
	MaxConnectionCount int
	// Limiter, unless it is nil, paces new connections during a backlog.
	Limiter *admission.Limiter
	Logger  *slog.Logger
}

// Server serves HTTP/1.1 with one goroutine per connection.
type Server struct {
	options    Options
	isStopping atomic.Bool

	mutex       sync.Mutex
	listeners   []net.Listener
	connections map[*connection]struct{}
	// running counts the goroutines of connections.
	running sync.WaitGroup
}

// New returns a server that is ready for Serve.
func New(options Options) *Server {
	if options.Timeout == 0 {
		options.Timeout = DefaultTimeout
	}
	if options.MaxConnectionCount == 0 {
		options.MaxConnectionCount = DefaultMaxConnectionCount
	}
	return &Server{options: options, connections: map[*connection]struct{}{}}
}

// Serve accepts connections until Shutdown, and then returns nil. It closes listener.
func (s *Server) Serve(listener net.Listener) error {
	defer listener.Close()
	disconnects, err := startDisconnectWatcher()
	if err != nil {
		return err
	}
	defer disconnects.stopWatcher()
	intake := &intakeQueue{limiter: s.options.Limiter, maxLength: s.options.MaxConnectionCount}
	intake.start = func(socket net.Conn) { s.startConnection(socket, disconnects) }
	s.mutex.Lock()
	s.listeners = append(s.listeners, listener)
	s.mutex.Unlock()
	for !s.isStopping.Load() {
		socket, err := listener.Accept()
		switch {
		case err == nil:
			intake.addSocket(socket)
		case s.isStopping.Load():
		case errors.Is(err, net.ErrClosed):
			return err
		default:
			// The usual cause is the limit on open files, which passes as connections end.
			s.options.Logger.Warn("cannot accept a connection", "address", listener.Addr().String(), "error", err)
			time.Sleep(acceptRetryDelay)
		}
	}
	return nil
}

func (s *Server) startConnection(socket net.Conn, disconnects *disconnectWatcher) {
	c := newConnection(s, socket)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isStopping.Load() || len(s.connections) >= s.options.MaxConnectionCount && !s.evictIdleConnection() {
		c.closeSocket()
		return
	}
	s.connections[c] = struct{}{}
	s.running.Go(func() {
		id := disconnects.addSocket(socket, c.cancel)
		c.serveRequests()
		disconnects.removeSocket(id)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.connections, c)
	})
}

// evictIdleConnection reports whether it closed a connection. The caller holds mutex.
func (s *Server) evictIdleConnection() bool {
	for c := range s.connections {
		if c.isIdle.CompareAndSwap(true, false) {
			c.closeSocket()
			delete(s.connections, c)
			return true
		}
	}
	return false
}

// Shutdown stops accepting requests and waits for those in progress. When ctx ends, it closes
// their connections and cancels their contexts.
func (s *Server) Shutdown(ctx context.Context) error {
	s.mutex.Lock()
	s.isStopping.Store(true)
	for _, listener := range s.listeners {
		_ = listener.Close()
	}
	for c := range s.connections {
		if c.isIdle.CompareAndSwap(true, false) {
			c.closeSocket()
		}
	}
	s.mutex.Unlock()
	stopped := make(chan struct{})
	go func() {
		s.running.Wait()
		close(stopped)
	}()
	select {
	case <-stopped:
		return nil
	case <-ctx.Done():
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for c := range s.connections {
		c.closeSocket()
	}
	return ctx.Err()
}
