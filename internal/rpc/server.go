package rpc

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
	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/starvation"
)

const (
	// maxTaskCount applies to each class, so that client work cannot exclude heartbeats.
	maxTaskCount     = 8192
	handshakeTimeout = 10 * time.Second
	acceptBackoff    = 50 * time.Millisecond
)

type handlerFunc func(encoded []byte, payload buffer.Slice, target replyTarget)

// responder is the path back to a caller: a connection, or the Client in this process.
type responder interface {
	getContext() context.Context
	sendFrame(header frameHeader, message Message, payload buffer.Slice) error
}

type replyTarget struct {
	responder responder
	callID    uint64
	label     admission.Label
	// flags are those of the response.
	flags frameFlags
}

func (t replyTarget) sendResponse(response Message, payload buffer.Slice, err error) {
	if t.callID == 0 {
		return
	}
	if err == nil {
		err = t.responder.sendFrame(frameHeader{kind: frameResponse, flags: t.flags, callID: t.callID}, response, payload)
	}
	if err != nil {
		// If this fails too, the connection has closed, which fails the call.
		_ = t.responder.sendFrame(frameHeader{kind: frameError, callID: t.callID}, object.EncodeError(err), buffer.Slice{})
	}
}

// Server dispatches the calls that reach one address.
type Server struct {
	// Meter, if set before Start, keeps the starvation of this process from counting toward a handshake's timeout.
	Meter *starvation.Meter

	address     string
	credentials *Credentials
	logger      *slog.Logger
	handlers    [256]atomic.Pointer[handlerFunc]
	ctx         context.Context
	cancel      context.CancelFunc

	mutex      sync.Mutex
	taskCounts [admission.ClassCount]int
	tasks      sync.WaitGroup
}

// NewServer returns a server that other nodes reach at address. Handlers may be added at any time.
func NewServer(address string, credentials *Credentials, logger *slog.Logger) *Server {
	server := &Server{address: address, credentials: credentials, logger: logger}
	server.ctx, server.cancel = context.WithCancel(context.Background())
	methodEcho.HandleAsync(server, echoPayload)
	return server
}

// GetAddress returns the advertised address.
func (s *Server) GetAddress() string { return s.address }

// Start accepts connections from listener in the background, until Close.
func (s *Server) Start(listener net.Listener) {
	// Accept can return before the address is free, so Close waits for this task too.
	s.tasks.Go(func() {
		<-s.ctx.Done()
		_ = listener.Close()
	})
	s.tasks.Go(func() {
		for {
			connection, err := listener.Accept()
			if errors.Is(err, net.ErrClosed) {
				return
			}
			if err != nil {
				s.logger.Warn("accept internal connection", "error", err)
				time.Sleep(acceptBackoff)
				continue
			}
			s.tasks.Go(func() { s.serveConnection(connection) })
		}
	})
}

// Close closes the listener and all connections, and waits for the running handlers.
func (s *Server) Close() {
	s.mutex.Lock()
	s.cancel()
	s.mutex.Unlock()
	s.tasks.Wait()
}

func (s *Server) setHandler(id MethodID, handler handlerFunc) { s.handlers[id].Store(&handler) }

func (s *Server) startTask(class admission.Class, task func()) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.ctx.Err() != nil {
		return object.NewError(object.ServiceUnavailable, "node %s is shutting down", s.address)
	}
	if s.taskCounts[class] == maxTaskCount {
		return object.NewError(object.SlowDown, "node %s runs %d handlers of class %v, which is its limit", s.address, maxTaskCount, class)
	}
	s.taskCounts[class]++
	s.tasks.Go(func() {
		task()
		s.mutex.Lock()
		s.taskCounts[class]--
		s.mutex.Unlock()
	})
	return nil
}

func (s *Server) dispatchRequest(header frameHeader, message []byte, payload buffer.Slice, source responder) {
	target, handler := replyTarget{responder: source, callID: header.callID, label: header.getLabel()}, s.handlers[header.method].Load()
	if header.flags&flagUnverifiedResponse != 0 {
		target.flags = flagBypass
	}
	err := s.credentials.checkClusterID(header.clusterID)
	if err == nil && handler == nil {
		err = object.NewError(object.ServiceUnavailable, "node %s does not serve method %d", s.address, header.method)
	}
	if err != nil {
		payload.Release()
		target.sendResponse(nil, buffer.Slice{}, err)
		return
	}
	(*handler)(message, payload, target)
}

type serverConnection struct {
	ctx         context.Context
	credentials *Credentials
	queue       sendQueue
	hasReceived atomic.Bool
	callCount   atomic.Int64
}

func (c *serverConnection) getContext() context.Context { return c.ctx }

func (c *serverConnection) sendFrame(header frameHeader, message Message, payload buffer.Slice) error {
	header.clusterID = c.credentials.GetClusterID()
	err := c.queue.enqueueFrame(header, message, payload)
	if err == nil && header.callID != 0 && header.kind != framePartialResponse {
		c.callCount.Add(-1)
	}
	return err
}

func (s *Server) serveConnection(accepted net.Conn) {
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	connection := &serverConnection{ctx: ctx, credentials: s.credentials}
	connection.queue.wakeup, connection.queue.callCount = make(chan struct{}, 1), &connection.callCount
	context.AfterFunc(ctx, func() {
		_ = accepted.Close()
		connection.queue.closeQueue(net.ErrClosed)
	})
	raw := newSocket(accepted, &connection.hasReceived)
	identities := s.credentials.getIdentities()
	secured := tls.Server(raw, identities.newTLSConfig(s.credentials.protocolNames))
	handshakeContext, cancelHandshake := context.WithCancel(ctx)
	go s.Meter.RunTicker(handshakeContext, handshakeTimeout, func(isCounted bool) {
		if isCounted {
			cancelHandshake()
		}
	})
	err := secured.HandshakeContext(handshakeContext)
	cancelHandshake()
	if err != nil {
		s.logger.Debug("internal TLS handshake failed", "peer", accepted.RemoteAddr().String(), "error", err)
		return
	}
	connection.queue.attachConnection(secured, raw)
	go func() {
		_ = connection.queue.runWriter()
		cancel()
	}()
	authenticated, err := s.credentials.openSession(secured, identities, &connection.queue, framePong, cancel)
	if err != nil {
		return
	}
	defer authenticated.closeSession()
	host, _, _ := net.SplitHostPort(accepted.RemoteAddr().String())
	reader := frameReader{secured: secured, raw: raw}
	for {
		header, message, payload, err := reader.readFrame()
		switch {
		case errors.Is(err, errPayloadAltered):
			s.logger.Warn("close internal connection", "peer", host, "error", err)
			return
		case err != nil:
			return
		case header.kind == framePing:
			if authenticated.receiveProofs(framePing, message) != nil {
				return
			}
			_ = connection.sendFrame(frameHeader{kind: framePong}, nil, buffer.Slice{})
		default:
			if header.callID != 0 {
				connection.callCount.Add(1)
			}
			s.credentials.recordPeer(header.clusterID, host)
			s.dispatchRequest(header, message, payload, connection)
		}
	}
}
