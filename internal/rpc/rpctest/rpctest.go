// Package rpctest starts RPC endpoints on loopback or in memory for tests.
package rpctest

import (
	"fmt"
	"log/slog"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/rangestore/rangestore/internal/rpc"
)

// Secret is the cluster secret of every Endpoint.
const Secret = "secret of a test cluster"

// Endpoint is the server and the client of one node.
type Endpoint struct {
	Address     string
	Credentials *rpc.Credentials
	Server      *rpc.Server
	Client      *rpc.Client
}

// Start listens on address, or on a free port if it is empty. chooseFault may be nil. The endpoint
// closes when the test ends.
func Start(t testing.TB, address string, chooseFault func(address string, method rpc.MethodID) rpc.Fault) *Endpoint {
	t.Helper()
	if address == "" {
		address = reserveAddress(t)
	}
	listener, err := net.Listen("tcp", address)
	require.NoError(t, err)
	return startEndpoint(t, listener, rpc.ClientOptions{ChooseFault: chooseFault})
}

// reserveAddress holds a free port until the test ends, with a socket that is bound and does not listen. Linux assigns
// that port to no other socket, but SO_REUSEADDR lets a listener that names it bind it.
func reserveAddress(t testing.TB) string {
	t.Helper()
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	t.Cleanup(func() { _ = unix.Close(descriptor) })
	require.NoError(t, unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1))
	require.NoError(t, unix.Bind(descriptor, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}))
	boundAddress, err := unix.Getsockname(descriptor)
	require.NoError(t, err)
	return fmt.Sprint("127.0.0.1:", boundAddress.(*unix.SockaddrInet4).Port)
}

// StartEndpoint is Start on this network.
func (n *MemoryNetwork) StartEndpoint(t testing.TB, address string) *Endpoint {
	t.Helper()
	return startEndpoint(t, n.ListenAt(address), rpc.ClientOptions{Dial: n.DialAddress})
}

func startEndpoint(t testing.TB, listener net.Listener, options rpc.ClientOptions) *Endpoint {
	t.Helper()
	credentials, err := rpc.NewCredentials([]byte(Secret))
	require.NoError(t, err)
	server := rpc.NewServer(listener.Addr().String(), credentials, slog.New(slog.DiscardHandler))
	server.Start(listener)
	options.Credentials, options.LocalServer = credentials, server
	endpoint := &Endpoint{Address: server.GetAddress(), Credentials: credentials, Server: server, Client: rpc.NewClient(options)}
	t.Cleanup(endpoint.Close)
	return endpoint
}

// Close stops the endpoint, so that another can start at its address.
func (e *Endpoint) Close() {
	e.Client.Close()
	e.Server.Close()
}
