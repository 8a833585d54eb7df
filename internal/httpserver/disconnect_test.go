package httpserver

import (
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDisconnectCancelsOnlyThatRequest(t *testing.T) {
	requests := make(chan *Request)
	resume := make(chan struct{})
	_, connect := startServer(t, Options{Handler: func(response ResponseWriter, request *Request) {
		requests <- request
		<-resume
		sendText(response, http.StatusOK, "done")
	}})
	defer close(resume)
	staying, leaving := connect(), connect()
	staying.sendText(formatPut("/", 0, ""))
	stayingContext := (<-requests).Context
	// The body is never read, so the end of the stream lies behind unread bytes.
	leaving.sendText(formatPut("/", 2*readBufferSize, "") + string(make([]byte, 2*readBufferSize)))
	leavingContext := (<-requests).Context
	require.NoError(t, leaving.socket.Close())
	select {
	case <-leavingContext.Done():
	case <-time.After(testTimeout):
		t.Fatal("the context of the disconnected client is not canceled")
	}
	require.NoError(t, stayingContext.Err())
}

func TestClientThatClosesItsSendingSideIsAnswered(t *testing.T) {
	_, connect := startServer(t, Options{})
	client := connect()
	client.sendText(formatPut("/", 2, "") + "ab")
	require.NoError(t, client.socket.(*net.TCPConn).CloseWrite())
	require.Equal(t, "ab", client.readResponse(http.MethodPut).body)
}

func TestIntakeAlternatesBetweenOldAndNewAndSkipsClosedSockets(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	var accepted, started []net.Conn
	for index := range 5 {
		dialed, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		defer dialed.Close()
		socket, err := listener.Accept()
		require.NoError(t, err)
		defer socket.Close()
		if accepted = append(accepted, socket); index == 0 {
			require.NoError(t, dialed.Close())
			require.Eventually(t, func() bool { return isDisconnected(socket) }, testTimeout, time.Millisecond)
		}
	}
	queue := intakeQueue{sockets: accepted, start: func(socket net.Conn) { started = append(started, socket) }}
	queue.drainQueue()
	require.Equal(t, []net.Conn{accepted[1], accepted[4], accepted[2], accepted[3]}, started)
}
