package httpserver

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"runtime"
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
	// DefaultMaxConnectionCount bounds the memory of connections, at most about 30 KiB each.
	DefaultMaxConnectionCount = 16384
	// Of every 10 descriptors, connections get 4, their spool files 4, the intake's queue 1, and disks and peers the rest.
	connectionDescriptorTenths = 4
	intakeDescriptorTenths     = 1
	idleTimeout                = admission.ClientIdleTimeout
	acceptRetryDelay           = 50 * time.Millisecond
	// idleCloseInterval is the interval at which Shutdown closes idle connections. Their next requests may be in transit.
	idleCloseInterval = 250 * time.Millisecond
)

// Timeouts limit the waits for a client. A zero field selects the default of package admission.
type Timeouts struct {
	// Header limits the wait for a whole request header.
	Header time.Duration
	// Upload and Download limit the wait for the next byte of a body. There is no minimum rate.
	Upload, Download time.Duration
}

// Options configures a Server.
type Options struct {
	Handler Handler
	// RefuseRequest answers a request that is not valid HTTP. err wraps ErrHeaderTooLarge or ErrMalformedRequest.
	RefuseRequest func(response ResponseWriter, err error)
	// TLS is nil for plain HTTP.
	TLS      *tls.Config
	Timeouts Timeouts
	// MaxConnectionCount is the number of connections at which a new one replaces one without a request, or is closed.
	MaxConnectionCount int
	// DescriptorLimit, unless it is 0, is the RLIMIT_NOFILE of the process. It lowers MaxConnectionCount to fit.
	DescriptorLimit uint64
	// Limiter, unless it is nil, paces new connections during a backlog. Those that it refuses get status 503 with SlowDownDocument.
	Limiter          *admission.Limiter
	SlowDownDocument string
	// AppendRefusalFields, unless it is nil, appends the header lines that such a response shares with all others. It must not block.
	AppendRefusalFields func(header []byte) []byte
	// GuessLabel, unless it is nil, orders a waiting connection by its first header. It must not block.
	GuessLabel func(method, host, path string) (label admission.Label, found bool)
	Logger     *slog.Logger
}

// Server serves HTTP/1.1 with one goroutine per connection.
type Server struct {
	options Options
	// maxQueuedCount limits the sockets in an intake.
	maxQueuedCount int
	isStopping     atomic.Bool
	// isKeepAliveDisabled is set before isStopping.
	isKeepAliveDisabled atomic.Bool
	unfinished          unfinishedHeaders
	discards            discardGate
	// startingCount counts the goroutines of new connections that have not run yet.
	startingCount atomic.Int64

	mutex       sync.Mutex
	listeners   []net.Listener
	connections map[*connection]struct{}
	// runningCount counts the goroutines of connections, and allEnded signals that it is 0.
	runningCount int
	allEnded     sync.Cond
}

// New returns a server that is ready for Serve.
func New(options Options) *Server {
	options.Timeouts = Timeouts{
		Header:   cmp.Or(options.Timeouts.Header, admission.ClientHeaderTimeout),
		Upload:   cmp.Or(options.Timeouts.Upload, admission.ClientUploadTimeout),
		Download: cmp.Or(options.Timeouts.Download, admission.ClientDownloadTimeout),
	}
	if options.MaxConnectionCount == 0 {
		options.MaxConnectionCount = DefaultMaxConnectionCount
	}
	if options.Limiter == nil {
		options.Limiter = admission.NewLimiter(1, nil)
	}
	s := &Server{options: options, maxQueuedCount: options.MaxConnectionCount, connections: map[*connection]struct{}{}}
	if tenth := options.DescriptorLimit / 10; tenth > 0 {
		s.options.MaxConnectionCount = int(min(uint64(options.MaxConnectionCount), tenth*connectionDescriptorTenths))
		s.maxQueuedCount = int(min(uint64(options.MaxConnectionCount), tenth*intakeDescriptorTenths))
	}
	s.discards.slots = make(chan struct{}, runtime.GOMAXPROCS(0))
	s.allEnded.L, s.unfinished.maxSize = &s.mutex, maxUnfinishedSize
	return s
}

// Serve accepts connections until Shutdown, and then returns nil. It closes listener.
func (s *Server) Serve(listener net.Listener) error {
	defer listener.Close()
	disconnects, err := startDisconnectWatcher()
	if err != nil {
		return err
	}
	defer func() {
		// The requests in progress outlive Serve.
		go func() {
			s.waitForConnections()
			disconnects.stopWatcher()
		}()
	}()
	intake := newIntake(s, listener, disconnects)
	s.mutex.Lock()
	s.listeners = append(s.listeners, listener)
	s.mutex.Unlock()
	for !s.isStopping.Load() {
		socket, err := listener.Accept()
		switch {
		case err == nil:
			s.startConnection(newConnection(s, socket), disconnects)
			intake.serveBacklog()
		case s.isStopping.Load():
		case errors.Is(err, net.ErrClosed):
			return err
		default:
			s.logAcceptError(listener, err)
			time.Sleep(acceptRetryDelay)
		}
	}
	return nil
}

// logAcceptError usually reports the limit on open files, which passes as connections end.
func (s *Server) logAcceptError(listener net.Listener, err error) {
	s.options.Logger.Warn("cannot accept a connection", "address", listener.Addr().String(), "error", err)
}

func (s *Server) startConnection(c *connection, disconnects *disconnectWatcher) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isStopping.Load() || len(s.connections) >= s.options.MaxConnectionCount && !s.evictConnection() {
		c.closeSocket()
		return
	}
	s.connections[c] = struct{}{}
	s.runningCount++
	c.startUnfinishedHeader()
	s.startingCount.Add(1)
	go func() {
		s.startingCount.Add(-1)
		id := disconnects.addSocket(c.socket, c.scheduleProbe)
		c.serveRequests()
		disconnects.removeSocket(id)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.connections, c)
		if s.runningCount--; s.runningCount == 0 {
			s.allEnded.Broadcast()
		}
	}()
}

func (s *Server) waitForConnections() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.runningCount > 0 {
		s.allEnded.Wait()
	}
}

// evictConnection reports whether it closed a connection. The caller holds mutex.
func (s *Server) evictConnection() bool {
	c := s.unfinished.takeOldest(minEvictionAge)
	if c == nil {
		c = s.takeIdleConnection()
	}
	if c == nil {
		c = s.unfinished.takeOldest(0)
	}
	if c != nil {
		c.closeSocket()
		delete(s.connections, c)
	}
	return c != nil
}

func (s *Server) takeIdleConnection() *connection {
	for c := range s.connections {
		if c.hasServed.Load() && c.isIdle.CompareAndSwap(true, false) {
			return c
		}
	}
	return nil
}

// DisableKeepAlive closes each connection after its next response, so that fewer are idle when Shutdown closes those.
// A request that is in transit on an idle connection then gets no response.
func (s *Server) DisableKeepAlive() { s.isKeepAliveDisabled.Store(true) }

// Shutdown stops accepting connections and waits for the requests in progress. When ctx ends, it closes
// their connections and cancels their contexts.
func (s *Server) Shutdown(ctx context.Context) error {
	s.DisableKeepAlive()
	s.mutex.Lock()
	s.isStopping.Store(true)
	for _, listener := range s.listeners {
		_ = listener.Close()
	}
	s.mutex.Unlock()
	stopped := make(chan struct{})
	go func() {
		s.waitForConnections()
		close(stopped)
	}()
	for {
		select {
		case <-stopped:
			return nil
		case <-time.After(idleCloseInterval):
			s.closeConnections(false)
		case <-ctx.Done():
			s.closeConnections(true)
			return ctx.Err()
		}
	}
}

func (s *Server) closeConnections(includesActive bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for c := range s.connections {
		if includesActive || !c.hasUnreadBody.Load() && c.isIdle.CompareAndSwap(true, false) {
			c.closeSocket()
		}
	}
}
