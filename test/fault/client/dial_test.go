package client

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestDialTimesOutAtAFullAcceptQueue(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	socket, err := listener.(*net.TCPListener).SyscallConn()
	require.NoError(t, err)
	require.NoError(t, socket.Control(func(descriptor uintptr) { require.NoError(t, unix.Listen(int(descriptor), 1)) }))

	// The kernel's default timeout is over 2 minutes.
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for err == nil {
		var connection net.Conn
		if connection, err = dialWithKernelTimeout(ctx, "tcp", listener.Addr().String()); err == nil {
			t.Cleanup(func() { _ = connection.Close() })
		}
	}
	require.ErrorIs(t, err, unix.ETIMEDOUT)
}
