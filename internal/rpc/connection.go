package rpc

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"sync/atomic"
	"time"

	"github.com/rangestore/rangestore/internal/buffer"
)

// Silence is counted in intervals of the monitor, so a pause of this process does not count.
const (
	livenessInterval   = 500 * time.Millisecond
	maxSilentIntervals = 10
	maxIdleIntervals   = 240
	redialBackoff      = 50 * time.Millisecond
)

var (
	errSilentPeer     = errors.New("no response for 5 seconds")
	errIdleConnection = errors.New("connection closed as idle")
)

// clientConnection queues frames from its creation, and is never reopened.
type clientConnection struct {
	client  *Client
	address string
	slot    *atomic.Pointer[clientConnection]
	queue   sendQueue
	calls   callTable
	// stop receives the first cause of failure.
	stop chan error

	hasSent, hasReceived, isEstablished atomic.Bool
	// Only the monitor uses these two.
	silentIntervals, idleIntervals int
}

func newClientConnection(client *Client, address string, slot *atomic.Pointer[clientConnection]) *clientConnection {
	connection := &clientConnection{client: client, address: address, slot: slot, stop: make(chan error, 1)}
	connection.queue.wakeup, connection.queue.callCount = make(chan struct{}, 1), &connection.calls.callCount
	return connection
}

func (c *clientConnection) sendFrame(header frameHeader, message Message, payload buffer.Slice) error {
	if !c.hasSent.Load() {
		c.hasSent.Store(true)
	}
	return c.queue.enqueueFrame(header, message, payload)
}

func (c *clientConnection) stopConnection(cause error) {
	select {
	case c.stop <- cause:
	default:
	}
}

func (c *clientConnection) runConnection() {
	ctx, cancel := context.WithCancel(c.client.ctx)
	go func() { c.stopConnection(c.exchangeFrames(ctx)) }()
	cause := <-c.stop
	cancel()
	err := wrapUnreachable(c.address, cause)
	// A call that is added after failCalls finds the queue closed.
	c.queue.closeQueue(err)
	c.calls.failCalls(err)
	if c.slot.Load() == c {
		time.Sleep(redialBackoff)
		c.slot.CompareAndSwap(c, nil)
	}
}

func (c *clientConnection) exchangeFrames(ctx context.Context) error {
	dialed, err := c.client.options.Dial(ctx, cmp.Or(c.client.options.AddressMap[c.address], c.address))
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = dialed.Close() })
	credentials := c.client.options.Credentials
	raw := newSocket(dialed, &c.hasReceived)
	identities := credentials.getIdentities()
	secured := tls.Client(raw, identities.newTLSConfig(credentials.protocolNames))
	if err := secured.Handshake(); err != nil {
		return err
	}
	c.queue.attachConnection(secured, raw)
	go func() { c.stopConnection(c.queue.runWriter()) }()
	authenticated, err := credentials.openSession(secured, identities, &c.queue, framePing, func() { c.stopConnection(ErrDifferentSecret) })
	if err != nil {
		return err
	}
	defer authenticated.closeSession()
	c.isEstablished.Store(true)
	defer c.isEstablished.Store(false)
	reader := frameReader{secured: secured, raw: raw}
	for {
		header, message, payload, err := reader.readFrame()
		if err == nil {
			credentials.recordPeer(header.clusterID, c.address)
			err = credentials.checkClusterID(header.clusterID)
		}
		if err != nil {
			return err
		}
		if header.kind != framePong {
			c.calls.finishCall(header, message, payload)
		} else if err := authenticated.receiveProofs(framePong, message); err != nil {
			return err
		}
	}
}

// checkLiveness pings a peer that is in use but silent, and closes a dead or idle connection.
func (c *clientConnection) checkLiveness() {
	isInUse := c.hasSent.Swap(false) || c.calls.callCount.Load() > 0
	if c.idleIntervals++; isInUse {
		c.idleIntervals = 0
	}
	switch {
	case c.hasReceived.Swap(false):
		c.silentIntervals = 0
	case isInUse || c.silentIntervals > 0:
		if c.silentIntervals++; c.silentIntervals >= maxSilentIntervals {
			c.stopConnection(errSilentPeer)
		} else if c.silentIntervals == 2 {
			_ = c.queue.enqueueFrame(frameHeader{kind: framePing}, nil, buffer.Slice{})
		}
	case c.idleIntervals >= maxIdleIntervals:
		if isDetached := c.slot.CompareAndSwap(c, nil); isDetached {
			time.AfterFunc(livenessInterval, c.closeWhenUnused)
		}
	}
}

// closeWhenUnused replaces the monitor for a connection that has left its slot. A caller may have taken it just before.
func (c *clientConnection) closeWhenUnused() {
	if c.calls.callCount.Load() == 0 {
		c.stopConnection(errIdleConnection)
		return
	}
	c.checkLiveness()
	time.AfterFunc(livenessInterval, c.closeWhenUnused)
}
