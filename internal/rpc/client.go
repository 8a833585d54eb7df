package rpc

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/starvation"
)

const (
	bulkConnectionCount = 4
	slotsPerClass       = int(LaneBulk) + bulkConnectionCount
)

// ClientOptions configure a Client.
type ClientOptions struct {
	Credentials *Credentials
	// LocalServer, if set, serves calls to its own address in process.
	LocalServer *Server
	// AddressMap gives the current address of each node that has moved from its advertised one.
	AddressMap map[string]string
	// Meter, if set, keeps the starvation of this process from counting as a peer's silence.
	Meter *starvation.Meter
	// Dial, if set, replaces TCP.
	Dial func(ctx context.Context, address string) (net.Conn, error)
	// ChooseFault, if set, is asked before each request to another node. It is for tests.
	ChooseFault func(address string, method MethodID) Fault
}

// Client calls other nodes. It is safe for concurrent use.
type Client struct {
	options ClientOptions
	ctx     context.Context
	cancel  context.CancelFunc
	peers   sync.Map // address to *peer
	local   localResponder
	// probeRoundDelay is the number of intervals until checkPaths may probe all peers again. Only the monitor uses it.
	probeRoundDelay int
}

// peer has, for each class, one connection per lane and bulkConnectionCount for LaneBulk. A class thus
// waits behind no other in a send queue, a socket or the peer's reader.
type peer struct {
	connections [int(admission.ClassCount) * slotsPerClass]atomic.Pointer[clientConnection]
	path        pathProbe
}

// NewClient returns a client without connections.
func NewClient(options ClientOptions) *Client {
	client := &Client{options: options}
	client.local.server = options.LocalServer
	client.ctx, client.cancel = context.WithCancel(context.Background())
	if options.Dial == nil {
		client.options.Dial = newDialer(client.ctx).dialAddress
	}
	go client.monitorConnections()
	return client
}

// Close closes all connections, which fails the calls in progress.
func (c *Client) Close() { c.cancel() }

// GetClusterID returns the cluster ID of the client's credentials.
func (c *Client) GetClusterID() uint64 { return c.options.Credentials.GetClusterID() }

// GetSchedulingDelay returns how long the goroutines of this process wait for a CPU, or 0 without a Meter.
func (c *Client) GetSchedulingDelay() time.Duration { return c.options.Meter.GetDelay() }

// GetConnectionCount returns the number of outgoing connections.
func (c *Client) GetConnectionCount() (count int) {
	c.visitConnections(func(*clientConnection) { count++ })
	return count
}

// PrepareConnection reports whether a call could be sent at once. If not, it opens the connection in the background.
func (c *Client) PrepareConnection(address string, lane Lane, class admission.Class) (isReady bool) {
	if c.isLocal(address) {
		return true
	}
	connection := c.getConnection(address, lane, class)
	if isReady = connection.isEstablished.Load(); !isReady {
		// A handshake that hangs then times out like a call.
		connection.hasSent.Store(true)
	}
	return isReady
}

func (c *Client) isLocal(address string) bool {
	return c.local.server != nil && address == c.local.server.address
}

func (c *Client) getSlots(address string, lane Lane, class admission.Class) []atomic.Pointer[clientConnection] {
	target, ok := c.peers.Load(address)
	if !ok {
		target, _ = c.peers.LoadOrStore(address, new(peer))
	}
	slots := target.(*peer).connections[int(class)*slotsPerClass:][:slotsPerClass]
	if lane == LaneBulk {
		return slots[lane:]
	}
	return slots[lane : lane+1]
}

// getConnection returns the lane's first idle connection, opening it if needed, or its least busy one.
func (c *Client) getConnection(address string, lane Lane, class admission.Class) (best *clientConnection) {
	slots := c.getSlots(address, lane, class)
	for index := range slots {
		connection := slots[index].Load()
		for connection == nil {
			created := newClientConnection(c, address, &slots[index])
			if slots[index].CompareAndSwap(nil, created) {
				go created.runConnection()
			}
			connection = slots[index].Load()
		}
		if len(slots) == 1 || connection.calls.callCount.Load() == 0 {
			return connection
		}
		if best == nil || connection.calls.callCount.Load() < best.calls.callCount.Load() {
			best = connection
		}
	}
	return best
}

func (c *Client) visitConnections(visit func(*clientConnection)) {
	for _, target := range c.peers.Range {
		slots := &target.(*peer).connections
		for index := range slots {
			if connection := slots[index].Load(); connection != nil {
				visit(connection)
			}
		}
	}
}

func (c *Client) monitorConnections() {
	c.options.Meter.RunTicker(c.ctx, livenessInterval, func(isCounted bool) {
		if isCounted {
			c.visitConnections((*clientConnection).checkLiveness)
			c.checkPaths()
		}
	})
}

func (c *Client) startCall(
	address string, method MethodID, options *callOptions, request Message, payload buffer.Slice, done callback,
) Pending {
	pending := c.sendRequest(address, method, options, request, payload, done)
	if pending.err != nil && pending.Cancel() {
		done.failCall(pending.err)
	}
	return pending
}

// sendRequest registers done, unless it is zero, and queues or dispatches the request.
func (c *Client) sendRequest(
	address string, method MethodID, options *callOptions, request Message, payload buffer.Slice, done callback,
) Pending {
	header := makeRequestHeader(method, options, c.options.Credentials.GetClusterID())
	if c.isLocal(address) {
		pending := c.local.calls.addCall(done)
		if header.callID = pending.callID; c.local.server.ctx.Err() != nil {
			pending.err = wrapUnreachable(address, net.ErrClosed)
			return pending
		}
		payload.Owner.Retain()
		c.local.server.dispatchRequest(header, appendMessage(nil, request, request.SizeVT()), payload, &c.local)
		return pending
	}
	connection := c.getConnection(address, options.lane, options.label.Class)
	if c.options.ChooseFault != nil {
		if fault := c.options.ChooseFault(address, method); fault != (Fault{}) {
			return connection.sendWithFault(fault, header, request, payload, done)
		}
	}
	pending := connection.calls.addCall(done)
	header.callID = pending.callID
	pending.err = connection.sendFrame(header, request, payload)
	return pending
}

func wrapUnreachable(address string, cause error) error {
	if errors.Is(cause, ErrDifferentSecret) || errors.Is(cause, errSilentPeer) {
		return fmt.Errorf("%w: %s: %w", ErrUnreachable, address, cause)
	}
	// The cause is flattened, so that a closed client's context error is not taken for the caller's.
	return fmt.Errorf("%w: %s: %s", ErrUnreachable, address, cause.Error())
}

// localResponder returns the responses of the server in this process.
type localResponder struct {
	server *Server
	calls  callTable
}

func (r *localResponder) getContext() context.Context { return r.server.ctx }

func (r *localResponder) sendFrame(header frameHeader, message Message, payload buffer.Slice) error {
	payload.Owner.Retain()
	r.calls.finishCall(header, appendMessage(nil, message, getMessageSize(message)), payload)
	return nil
}
