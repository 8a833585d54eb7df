package rpc

import (
	"bytes"
	"crypto/tls"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/object"
)

// newTestQueue returns the queue of a client connection with callCount calls in progress and no writer.
func newTestQueue(callCount int64) *sendQueue {
	queue := &sendQueue{wakeup: make(chan struct{}, 1), callCount: new(atomic.Int64)}
	queue.callCount.Store(callCount)
	return queue
}

// Callers resend to a node that answers SlowDown, and avoid one that is unreachable.
func TestClosedQueueReportsItsErrorEvenIfItWasFull(t *testing.T) {
	queue, payload := newTestQueue(0), buffer.Slice{Bytes: make([]byte, MaxMessageSize)}
	for range maxQueuedBytes / MaxMessageSize {
		require.NoError(t, queue.enqueueFrame(frameHeader{}, nil, payload))
	}
	require.ErrorIs(t, queue.enqueueFrame(frameHeader{}, nil, buffer.Slice{}), object.SlowDown)
	queue.closeQueue(net.ErrClosed)
	require.ErrorIs(t, queue.enqueueFrame(frameHeader{}, nil, buffer.Slice{}), net.ErrClosed)
}

// The peer reads nothing until the kernel's buffers are full, so one inline write is partial.
func TestInlineWritesNeverBlockAndKeepTheirOrder(t *testing.T) {
	t.Run("inside TLS", func(t *testing.T) { checkInlineWrites(t, 0) })
	t.Run("outside TLS", func(t *testing.T) { checkInlineWrites(t, flagBypass) })
}

func checkInlineWrites(t *testing.T, flags frameFlags) {
	const frameCount, payloadSize = 1024, 64 << 10
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	credentials, err := NewCredentials([]byte("the secret of this test"))
	require.NoError(t, err)
	dialed, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer dialed.Close()
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	queue, raw := newTestQueue(0), newSocket(dialed, new(atomic.Bool))
	queue.secured, queue.raw = tls.Client(raw, credentials.getIdentities().newTLSConfig(credentials.protocolNames)), raw
	receiving := newSocket(accepted, new(atomic.Bool))
	receiver, handshakes := tls.Server(receiving, credentials.getIdentities().newTLSConfig(credentials.protocolNames)), make(chan error, 1)
	go func() { handshakes <- receiver.Handshake() }()
	require.NoError(t, queue.secured.Handshake())
	require.NoError(t, <-handshakes)
	queue.attachConnection(queue.secured, raw)

	for index := range uint64(frameCount) {
		payload := buffer.Slice{Bytes: bytes.Repeat([]byte{byte(index)}, payloadSize)}
		require.NoError(t, queue.enqueueFrame(frameHeader{callID: index, flags: flags}, nil, payload))
	}
	require.Less(t, len(queue.queued.attachments), frameCount, "no frame was written inline")
	require.True(t, raw.hasOutput(), "no write was partial")

	defer queue.closeQueue(net.ErrClosed)
	go func() { _ = queue.runWriter() }()
	reader := frameReader{secured: receiver, raw: receiving}
	for index := range uint64(frameCount) {
		header, _, payload, err := reader.readFrame()
		require.NoError(t, err)
		require.Equal(t, index, header.callID)
		require.Equal(t, payloadSize, bytes.Count(payload.Bytes, []byte{byte(index)}))
		payload.Release()
	}
}
