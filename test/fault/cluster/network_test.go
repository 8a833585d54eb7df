package cluster

import (
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// startTestNetwork makes the test process the dialing node, so the proxy has to find its socket through /proc.
func startTestNetwork(t *testing.T) (network *Network, server net.Listener, acceptor, dialer *Node) {
	server, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { server.Close() })
	process, err := os.FindProcess(os.Getpid())
	require.NoError(t, err)
	acceptor = &Node{listenAddress: server.Addr().String(), proxyAddress: "127.0.0.1:0"}
	dialer = &Node{process: process, proxyAddress: "127.0.0.1:0"}
	network = newNetwork()
	require.NoError(t, network.startProxy(acceptor))
	require.NoError(t, network.startProxy(dialer))
	t.Cleanup(network.closeProxies)
	return network, server, acceptor, dialer
}

func TestNetworkStallsOneDirection(t *testing.T) {
	network, server, acceptor, dialer := startTestNetwork(t)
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
		network.RemovePartitions()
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

func TestNetworkDelaysBothDirectionsInOrder(t *testing.T) {
	const delay = 100 * time.Millisecond
	network, server, acceptor, dialer := startTestNetwork(t)
	network.Delay(dialer, delay)
	network.Delay(acceptor, delay)
	outbound, err := net.Dial("tcp", network.listeners[0].Addr().String())
	require.NoError(t, err)
	defer outbound.Close()
	inbound, err := server.Accept()
	require.NoError(t, err)
	defer inbound.Close()

	start, buffer := time.Now(), make([]byte, 1)
	for _, direction := range [][2]net.Conn{{outbound, inbound}, {inbound, outbound}} {
		_, err = direction[0].Write([]byte("a"))
		require.NoError(t, err)
		_, err = io.ReadFull(direction[1], buffer)
		require.NoError(t, err)
	}
	require.GreaterOrEqual(t, time.Since(start), 2*delay)

	_, err = outbound.Write([]byte("delayed,"))
	require.NoError(t, err)
	time.Sleep(delay / 4)
	network.RemovePartitions()
	_, err = outbound.Write([]byte("prompt"))
	require.NoError(t, err)
	require.NoError(t, outbound.Close())
	received, err := io.ReadAll(inbound)
	require.NoError(t, err)
	require.Equal(t, "delayed,prompt", string(received))
}
