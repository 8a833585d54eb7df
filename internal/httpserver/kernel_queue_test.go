package httpserver

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestKernelQueueHoldsOnlyWhatIsAcceptedInTime(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	getLength := func() (length uint32) {
		useDescriptor(listener, func(descriptor uintptr) {
			info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
			require.NoError(t, err)
			length = info.Sacked // A listener reports its backlog in this field.
		})
		return length
	}
	initialLength, queue := getLength(), kernelQueue{listener: listener}
	queue.resetLength()
	queue.acceptedCount = 100
	queue.adjustLength(false, queue.intervalStart.Add(maxKernelWait/2))
	require.Equal(t, initialLength, getLength())
	queue.adjustLength(false, queue.intervalStart.Add(2*maxKernelWait))
	require.EqualValues(t, 50, getLength())
	queue.adjustLength(true, queue.intervalStart.Add(maxKernelWait))
	require.EqualValues(t, 101, getLength())
	queue.resetLength()
	require.Equal(t, initialLength, getLength())
}
