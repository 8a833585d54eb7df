package rpctest_test

import (
	"net"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/rpc/rpctest"
)

func TestClosedEndpointKeepsItsPortForARestart(t *testing.T) {
	stopped, peer := rpctest.Start(t, "", nil), rpctest.Start(t, "", nil)
	stopped.Close()
	localAddress, err := net.ResolveTCPAddr("tcp", stopped.Address)
	require.NoError(t, err)
	_, err = (&net.Dialer{LocalAddr: localAddress}).Dial("tcp", peer.Address)
	require.ErrorIs(t, err, syscall.EADDRINUSE)
	_, err = net.Dial("tcp", stopped.Address)
	require.ErrorIs(t, err, syscall.ECONNREFUSED)

	rpctest.Start(t, stopped.Address, nil)
	connection, err := net.Dial("tcp", stopped.Address)
	require.NoError(t, err)
	require.NoError(t, connection.Close())
}
