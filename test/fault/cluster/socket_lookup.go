package cluster

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"

	"golang.org/x/sys/unix"
)

// socketQuery is a netlink message with the inet_diag_req_v2 of sock_diag(7).
type socketQuery struct {
	Header                            unix.NlMsghdr
	Family, Protocol, Extensions, _   uint8
	States                            uint32
	SourcePort, DestinationPort       [2]byte
	SourceAddress, DestinationAddress [16]byte
	Interface                         uint32
	Cookie                            uint64
}

// lookUpDialerInode returns the inode of the socket at the other end of a loopback connection, in constant time.
func lookUpDialerInode(inbound net.Conn) (string, error) {
	const inodeOffset = unix.SizeofNlMsghdr + 68
	source, destination := inbound.RemoteAddr().(*net.TCPAddr), inbound.LocalAddr().(*net.TCPAddr)
	query := socketQuery{Family: unix.AF_INET, Protocol: unix.IPPROTO_TCP, States: ^uint32(0), Cookie: ^uint64(0)}
	query.Header = unix.NlMsghdr{Len: uint32(binary.Size(query)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	binary.BigEndian.PutUint16(query.SourcePort[:], uint16(source.Port))
	binary.BigEndian.PutUint16(query.DestinationPort[:], uint16(destination.Port))
	copy(query.SourceAddress[:], source.IP.To4())
	copy(query.DestinationAddress[:], destination.IP.To4())
	request, encodeErr := binary.Append(nil, binary.NativeEndian, query)
	descriptor, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return "", err
	}
	defer unix.Close(descriptor)
	// The kernel queues its response during the write.
	response := make([]byte, 1024)
	_, writeErr := unix.Write(descriptor, request)
	size, _, readErr := unix.Recvfrom(descriptor, response, unix.MSG_DONTWAIT)
	if err := errors.Join(encodeErr, writeErr, readErr); err != nil {
		return "", err
	}
	if size < inodeOffset+4 || binary.NativeEndian.Uint16(response[4:]) != unix.SOCK_DIAG_BY_FAMILY {
		return "", fmt.Errorf("the kernel reports no socket from %v to %v", source, destination)
	}
	return fmt.Sprint(binary.NativeEndian.Uint32(response[inodeOffset:])), nil
}
