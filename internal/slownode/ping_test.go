package slownode

import (
	"context"
	"log/slog"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
)

func TestPingCountsOnlyIfTheSenderCanBeReached(t *testing.T) {
	credentials, err := rpc.NewCredentials([]byte("the secret of the test cluster"))
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	type contact struct {
		name          string
		isStorageNode bool
	}
	address, contacts := listener.Addr().String(), make(chan contact, 3)
	server := rpc.NewServer(address, credentials, slog.New(slog.DiscardHandler))
	defer server.Close()
	// Only the local server can be reached.
	client := rpc.NewClient(rpc.ClientOptions{Credentials: credentials, LocalServer: server,
		Dial: func(context.Context, string) (net.Conn, error) { return nil, net.ErrClosed }})
	defer client.Close()
	NewMonitor(client, server, address, 1)
	ServePings(server, client, func(name string, isStorageNode bool) { contacts <- contact{name, isStorageNode} })
	server.Start(listener)

	require.NoError(t, methodPing.Send(client, address, &pb.ClientPing{Name: "unreachable", Address: "unreachable:1"}))
	for _, ping := range []*pb.ClientPing{{Name: "gateway"}, {Name: "storage", Address: address}} {
		require.NoError(t, methodPing.Send(client, address, ping))
		require.Equal(t, contact{ping.Name, ping.Name == "storage"}, <-contacts)
	}
	require.Empty(t, contacts)
}
