package cluster

import (
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The test process is the dialing node, so the proxy has to find its socket through /proc.
func TestNetworkStallsOneDirection(t *testing.T) {
	server, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer server.Close()
	process, err := os.FindProcess(os.Getpid())
	require.NoError(t, err)
	acceptor := &Node{listenAddress: server.Addr().String(), proxyAddress: "127.0.0.1:0"}
	dialer := &Node{process: process, proxyAddress: "127.0.0.1:0"}
	network := newNetwork()
	require.NoError(t, network.startProxy(acceptor))
	require.NoError(t, network.startProxy(dialer))
	defer network.closeProxies()

	checkDirection := func(sender, receiver net.Conn) {
		buffer := make([]byte, 1)
		_, err := sender.Write([]byte("a"))
		require.NoError(t, err)
		_, err = receiver.Write([]byte("b"))
		require.NoError(t, err)
		require.NoError(t, sender.SetReadDeadline(time.Now().Add(time.Minute)))
		_, err = io.ReadFull(sender, buffer)
		require.NoError(t, err, "the reverse direction must stay open")
		require.NoError(t, receiver.SetReadDeadline(time.Now().Add(200*time.Millisecond)))
		_, err = receiver.Read(buffer)
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		network.Heal()
		require.NoError(t, receiver.SetReadDeadline(time.Now().Add(time.Minute)))
		_, err = io.ReadFull(receiver, buffer)
		require.NoError(t, err)
		require.Equal(t, "a", string(buffer))
	}

	network.Block([]*Node{dialer}, []*Node{acceptor})
	outbound, err := net.Dial("tcp", network.listeners[0].Addr().String())
	require.NoError(t, err)
	defer outbound.Close()
	inbound, err := server.Accept()
	require.NoError(t, err)
	defer inbound.Close()
	checkDirection(outbound, inbound)
	network.Block([]*Node{acceptor}, []*Node{dialer})
	checkDirection(inbound, outbound)
}
