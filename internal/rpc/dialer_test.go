package rpc

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const testHost = "node.cluster.test."

// nameserverMock answers each A query with 192.0.2.lastByte, after delay.
type nameserverMock struct{ delay, lastByte atomic.Int64 }

func (m *nameserverMock) serveQuery(ctx context.Context, connection net.Conn) {
	defer connection.Close()
	var size uint16
	if binary.Read(connection, binary.BigEndian, &size) != nil {
		return
	}
	query := make([]byte, size)
	_, _ = io.ReadFull(connection, query)
	select {
	case <-time.After(time.Duration(m.delay.Load())):
	case <-ctx.Done():
		return
	}
	question, answerCount, answer := query[12:][:len(testHost)+5], byte(0), []byte(nil)
	if isTypeA := question[len(question)-3] == 1; isTypeA {
		answerCount, answer = 1, []byte{0xc0, 12, 0, 1, 0, 1, 0, 0, 0, 60, 0, 4, 192, 0, 2, byte(m.lastByte.Load())}
	}
	response := slices.Concat(query[:2], []byte{0x85, 0x80, 0, 1, 0, answerCount, 0, 0, 0, 0}, question, answer)
	_, _ = connection.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(response))), response...))
}

// nodeConnection is the client's end of a connection to address.
type nodeConnection struct {
	net.Conn
	address string
	closed  chan struct{}
}

func (c *nodeConnection) Close() error {
	close(c.closed)
	return nil
}

// The resolver has process-wide channels, so this test cannot use synctest.
func TestNameKeepsItsAddressWhileTheNameserversAreSlow(t *testing.T) {
	var nameserver nameserverMock
	d := newDialer(t.Context())
	d.dialNetwork = func(ctx context.Context, _, address string) (net.Conn, error) {
		if netip.MustParseAddrPort(address).Port() != 53 {
			return &nodeConnection{address: address, closed: make(chan struct{})}, nil
		}
		client, server := net.Pipe()
		go nameserver.serveQuery(ctx, server)
		return client, nil
	}
	dialNode := func(lastByte int64, delay time.Duration) *nodeConnection {
		nameserver.lastByte.Store(lastByte)
		nameserver.delay.Store(int64(delay))
		connection, err := d.dialAddress(t.Context(), testHost+":7000")
		require.NoError(t, err)
		return connection.(*nodeConnection)
	}
	require.Equal(t, "192.0.2.1:7000", dialNode(1, 0).address)
	if outdated := dialNode(2, 2*hedgeDelay); outdated.address != "192.0.2.2:7000" {
		<-outdated.closed
	}
	require.Equal(t, "192.0.2.2:7000", dialNode(3, time.Hour).address)
}

func TestResolverSkipsTheFirstNameserver(t *testing.T) {
	d := newDialer(t.Context())
	var firstNameserver atomic.Pointer[string]
	d.dialNetwork = func(_ context.Context, _, address string) (net.Conn, error) {
		firstNameserver.CompareAndSwap(nil, &address)
		return nil, errors.ErrUnsupported
	}
	resolver := d.newResolver(1)
	for _, nameserver := range []string{"first:53", "first:53", "second:53"} {
		_, _ = resolver.Dial(t.Context(), "udp", nameserver)
	}
	require.Equal(t, "second:53", *firstNameserver.Load())
}

func TestSilentAttemptDelaysTheNextByTheHedgeDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startedAt := time.Now()
		discarded := make(chan int, 1)
		result, _, err := runHedgedAttempts(t.Context(), maxNameserverCount, func(_ context.Context, index int) (int, error) {
			if index == 0 {
				time.Sleep(5 * time.Second)
			}
			return index, nil
		}, func(result int) { discarded <- result })
		require.NoError(t, err)
		require.Equal(t, 1, result)
		require.Equal(t, hedgeDelay, time.Since(startedAt))
		require.Zero(t, <-discarded)
	})
}
