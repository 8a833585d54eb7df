package client

import (
	"cmp"
	"context"
	"errors"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const handshakeTimeout = 3 * time.Second

// dialWithKernelTimeout lets the kernel enforce handshakeTimeout. net.Dialer.Timeout also counts the wait in this process's
// run queue, so in a burst it fails connections that the server has accepted.
func dialWithKernelTimeout(ctx context.Context, network, address string) (net.Conn, error) {
	dialer := net.Dialer{Control: func(_, _ string, socket syscall.RawConn) error { return setUserTimeout(socket, handshakeTimeout) }}
	connection, err := dialer.DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	socket, err := connection.(*net.TCPConn).SyscallConn()
	if err == nil {
		err = setUserTimeout(socket, 0)
	}
	if err != nil {
		return nil, errors.Join(err, connection.Close())
	}
	return connection, nil
}

func setUserTimeout(socket syscall.RawConn, timeout time.Duration) error {
	var optionErr error
	err := socket.Control(func(descriptor uintptr) {
		optionErr = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
	})
	return cmp.Or(err, optionErr)
}
