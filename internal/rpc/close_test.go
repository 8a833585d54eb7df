package rpc_test

import (
	"log/slog"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/rpc/rpctest"
)

// slowListener wakes Accept before it has finished closing, as a TCP listener does.
type slowListener struct {
	net.Listener
	closing  chan struct{}
	isClosed bool
}

func (l *slowListener) Accept() (net.Conn, error) {
	<-l.closing
	return nil, net.ErrClosed
}

func (l *slowListener) Close() error {
	close(l.closing)
	time.Sleep(time.Second)
	l.isClosed = true
	return nil
}

func TestCloseWaitsUntilTheAddressIsFree(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		credentials, err := rpc.NewCredentials([]byte(rpctest.Secret))
		require.NoError(t, err)
		server, listener := rpc.NewServer("node:1", credentials, slog.New(slog.DiscardHandler)), &slowListener{closing: make(chan struct{})}
		server.Start(listener)
		server.Close()
		require.True(t, listener.isClosed)
	})
}
