package httpserver

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/admission"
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

func TestHalfCloseDoesNotCancelRequests(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, sendGet func(Options) *testClient) {
		client := sendGet(Options{Handler: func(response ResponseWriter, request *Request) {
			time.Sleep(2 * admission.DisconnectDelay)
			assert.NoError(t, request.Context.Err())
			handleTestRequest(response, request)
		}})
		client.sendText(formatPut("/", 2, "Expect: 100-continue\r\n") + "ab")
		socket := client.socket
		if stream, isTLS := socket.(*tls.Conn); isTLS {
			socket = stream.NetConn()
		}
		require.NoError(t, socket.(*net.TCPConn).CloseWrite())
		require.Equal(t, http.StatusOK, client.readResponse(http.MethodGet).status)
		require.Equal(t, http.StatusContinue, client.readResponse(http.MethodPut).status)
		require.Equal(t, "ab", client.readResponse(http.MethodPut).body)
		client.requireClosed()
	})
}

// The client has read all that the server has sent, so its kernel sends a FIN and no reset.
func TestCloseAfterCompleteRequestCancelsIt(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, sendGet func(Options) *testClient) {
		contexts := make(chan context.Context)
		client := sendGet(Options{Handler: func(response ResponseWriter, request *Request) {
			if request.Method == http.MethodPut {
				contexts <- request.Context
				<-t.Context().Done()
			}
			sendText(response, http.StatusOK, "")
		}})
		client.readResponse(http.MethodGet)
		client.sendText(formatPut("/", 0, ""))
		ctx := <-contexts
		require.NoError(t, client.socket.Close())
		require.Eventually(t, func() bool { return ctx.Err() != nil }, testTimeout, time.Millisecond)
	})
}

// connectThroughProxy connects through a TCP proxy that forwards a FIN as a half-close, and notices a reset only at its next write.
func connectThroughProxy(t *testing.T, server net.Addr) *testClient {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client := connectClient(t, listener)
	front, err := listener.Accept()
	require.NoError(t, err)
	back, err := net.Dial("tcp", server.String())
	require.NoError(t, err)
	go func() {
		_, _ = io.Copy(back, front)
		_ = back.(*net.TCPConn).CloseWrite()
	}()
	go func() {
		_, _ = io.Copy(front, back)
		_, _ = front.Close(), back.Close()
	}()
	return client
}

func TestCloseBehindATCPProxyCancelsTheRequest(t *testing.T) {
	t.Parallel()
	contexts := make(chan context.Context)
	_, listener := startListeningServer(t, Options{Handler: func(_ ResponseWriter, request *Request) {
		contexts <- request.Context
		<-t.Context().Done()
	}})
	client := connectThroughProxy(t, listener.Addr())
	client.sendText(formatPut("/", 0, ""))
	ctx := <-contexts
	require.NoError(t, client.socket.Close())
	require.Eventually(t, func() bool { return ctx.Err() != nil }, testTimeout, time.Millisecond)
}

func TestConfirmClientDetectsACloseAfterAHalfClose(t *testing.T) {
	t.Parallel()
	for _, isClosed := range []bool{false, true} {
		resume, results := make(chan struct{}), make(chan error, 1)
		_, listener := startListeningServer(t, Options{Handler: func(response ResponseWriter, request *Request) {
			select {
			case <-resume:
			case <-t.Context().Done():
			}
			response.ConfirmClient()
			results <- request.Context.Err()
			sendText(response, http.StatusOK, "done")
		}})
		client := connectThroughProxy(t, listener.Addr())
		client.sendText(formatPut("/", 0, ""))
		require.NoError(t, client.socket.(*net.TCPConn).CloseWrite())
		_, err := client.reader.Peek(len(probeSchedule))
		require.NoError(t, err)
		if isClosed {
			require.NoError(t, client.socket.Close())
		}
		close(resume)
		if err := <-results; isClosed {
			require.ErrorIs(t, err, context.Canceled)
		} else {
			require.NoError(t, err)
			require.Equal(t, "done", client.readResponse(http.MethodPut).body)
		}
	}
}
