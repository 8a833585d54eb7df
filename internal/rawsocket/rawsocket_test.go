package rawsocket

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// overflowSize exceeds the kernel's buffers at both ends.
const overflowSize = 64 << 20

func connectPair(t testing.TB) (dialed, accepted *Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	first, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	second, err := listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = first.Close(), second.Close() })
	return WrapConnection(first), WrapConnection(second)
}

func TestPartialWritesDeliverEveryByteInOrder(t *testing.T) {
	sender, receiver := connectPair(t)
	expected := make([]byte, overflowSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
	sentCount, err := sender.TryWrite(expected)
	require.NoError(t, err)
	require.Less(t, sentCount, len(expected)/2)
	go func() {
		count, err := sender.WritePair(expected[sentCount:len(expected)/2], expected[len(expected)/2:])
		assert.NoError(t, err)
		assert.Equal(t, len(expected)-sentCount, count)
		assert.NoError(t, sender.CloseWrite())
	}()
	received, err := io.ReadAll(receiver)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, received))
}

func TestDeadlinesEndAWaitAndKeepTheCount(t *testing.T) {
	sender, receiver := connectPair(t)
	require.NoError(t, sender.SetReadDeadline(time.Now().Add(10*time.Millisecond)))
	_, err := sender.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)

	require.NoError(t, sender.SetWriteDeadline(time.Now().Add(200*time.Millisecond)))
	sentCount, err := sender.Write(make([]byte, overflowSize))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.NoError(t, sender.Close())
	received, err := io.ReadAll(receiver)
	require.NoError(t, err)
	require.Equal(t, sentCount, len(received))
}

func TestCloseAndResetFailARead(t *testing.T) {
	closed, peer := connectPair(t)
	require.NoError(t, closed.SetLinger(0))
	time.AfterFunc(10*time.Millisecond, func() { _ = closed.Close() })
	_, err := closed.Read(make([]byte, 1))
	require.ErrorIs(t, err, net.ErrClosed)
	_, err = peer.Read(make([]byte, 1))
	require.ErrorIs(t, err, syscall.ECONNRESET)
	_, err = peer.Write([]byte{1})
	require.ErrorIs(t, err, syscall.EPIPE)
}

func TestReadBufferReturnsWhatHasArrivedAndThenTheEnd(t *testing.T) {
	sender, receiver := connectPair(t)
	require.NoError(t, receiver.SetReadDeadline(time.Now().Add(time.Millisecond)))
	received, err := receiver.ReadBuffer(2)
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.Nil(t, received)
	require.NoError(t, receiver.SetReadDeadline(time.Time{}))
	_, err = sender.Write([]byte("abc"))
	require.NoError(t, err)
	require.NoError(t, sender.CloseWrite())
	for _, expected := range []string{"ab", "c"} {
		received, err = receiver.ReadBuffer(2)
		require.NoError(t, err)
		require.Equal(t, expected, string(received.Bytes))
	}
	_, err = receiver.ReadBuffer(2)
	require.ErrorIs(t, err, io.EOF)
}

func BenchmarkSmallTransfer(b *testing.B) {
	sender, receiver := connectPair(b)
	data := make([]byte, 200)
	b.ReportAllocs()
	for b.Loop() {
		_, _ = sender.Write(data)
		_, _ = sender.WritePair(data, data)
		_, _ = io.ReadFull(receiver, data)
		_, _ = io.ReadFull(receiver, data)
		_, _ = io.ReadFull(receiver, data)
	}
}
