package httpserver

import (
	"crypto/tls"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/admission"
)

// newTestIntake returns an intake that does not run, and a function that sends a request and accepts its socket.
func newTestIntake(t *testing.T, options Options) (*intake, func(request string) (*testClient, int)) {
	server, _ := startServer(t, options)
	disconnects, err := startDisconnectWatcher()
	require.NoError(t, err)
	t.Cleanup(disconnects.stopWatcher)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	i := newIntake(server, listener, disconnects)
	i.setAcceptDeferral(int(testTimeout.Seconds()))
	return i, func(request string) (*testClient, int) {
		client := connectClient(t, listener)
		client.sendText(request)
		for deadline := time.Now().Add(testTimeout); i.queue.IsEmpty(); i.acceptSockets() {
			require.Positive(t, time.Until(deadline))
		}
		return client, i.queue.TakeOldest()
	}
}

// isSocketOpen reports whether any descriptor of the process links to socketName.
func isSocketOpen(socketName string) bool {
	paths, _ := filepath.Glob("/proc/self/fd/*")
	return slices.ContainsFunc(paths, func(path string) bool {
		name, _ := os.Readlink(path)
		return name == socketName
	})
}

func TestIntakeServesHalfClosedSocketButNotClosedOne(t *testing.T) {
	paths := make(chan string, 3)
	i, sendRequest := newTestIntake(t, Options{Handler: func(response ResponseWriter, request *Request) {
		paths <- request.Path
		handleTestRequest(response, request)
	}})
	var socketName string
	startClient := func(path string, closeSocket func(*net.TCPConn) error) *testClient {
		client, descriptor := sendRequest(formatPut(path, 2, "") + "ab")
		require.NoError(t, closeSocket(client.socket.(*net.TCPConn)))
		require.Eventually(t, func() bool { return hasInputEnded(descriptor) }, testTimeout, time.Millisecond)
		var err error
		socketName, err = os.Readlink(fmt.Sprint("/proc/self/fd/", descriptor))
		require.NoError(t, err)
		i.startSocket(descriptor)
		return client
	}
	startClient("/closed", (*net.TCPConn).Close)
	require.Eventually(t, func() bool { return !isSocketOpen(socketName) }, testTimeout, time.Millisecond)
	startClient("/reset", func(socket *net.TCPConn) error {
		require.NoError(t, socket.SetLinger(0))
		return socket.Close()
	})
	time.Sleep(2 * ProbeInterval)
	require.Equal(t, "ab", startClient("/half-closed", (*net.TCPConn).CloseWrite).readResponse(http.MethodPut).body)
	require.Equal(t, "/half-closed", <-paths)
	require.Empty(t, paths)
}

func TestIntakeLabelsAndRefusesASocketWithoutTheHandler(t *testing.T) {
	var targets [][3]string
	i, sendRequest := newTestIntake(t, Options{SlowDownDocument: "slow down", GuessLabel: func(method, host, path string) (admission.Label, bool) {
		targets = append(targets, [3]string{method, host, path})
		return admission.Label{}, false
	}})
	for _, request := range []string{formatPut("/bucket/key?partNumber=1", 2, "") + "ab", "GET / HTTP/1.1\r\nA: b\r\nHOST: b.c:1\r\n\r\n", "PU"} {
		client, descriptor := sendRequest(request)
		i.refuseSocket(descriptor)
		response := client.readResponse(http.MethodPut)
		require.Equal(t, http.StatusServiceUnavailable, response.status)
		require.Equal(t, "slow down", response.body)
		require.True(t, response.closesConnection)
		_, err := client.reader.ReadByte()
		require.Equal(t, io.EOF, err, "the connection ends without a reset")
	}
	require.Equal(t, [][3]string{{"PUT", "h", "/bucket/key"}, {"GET", "b.c:1", "/"}, {"PU", "", ""}}, targets)
}

func TestIntakeSendsNoResponseBeforeARequest(t *testing.T) {
	i, _ := newTestIntake(t, Options{})
	i.setAcceptDeferral(0)
	client := connectClient(t, i.listener)
	for deadline := time.Now().Add(testTimeout); i.queue.IsEmpty(); i.acceptSockets() {
		require.Positive(t, time.Until(deadline))
	}
	i.refuseSocket(i.queue.TakeOldest())
	client.sendText(formatPut("/", 2, "") + "ab")
	require.Equal(t, "ab", client.readResponse(http.MethodPut).body)
}

func TestIntakeRefusalHasCommonFieldsAndNoBodyForHead(t *testing.T) {
	i, sendRequest := newTestIntake(t, Options{SlowDownDocument: "slow down", AppendRefusalFields: func(header []byte) []byte {
		return append(header, "Request-Id: 7\r\n"...)
	}})
	for method, expectedBody := range map[string]string{http.MethodGet: "slow down", http.MethodHead: ""} {
		client, descriptor := sendRequest(method + " / HTTP/1.1\r\nHost: h\r\n\r\n")
		i.refuseSocket(descriptor)
		response, err := io.ReadAll(client.reader)
		require.NoError(t, err)
		header, body, _ := strings.Cut(string(response), "\r\n\r\n")
		require.Contains(t, header, "\r\nRequest-Id: 7\r\n")
		require.Equal(t, expectedBody, body)
	}
}

// startOverload makes calls wait in limiter until the test ends, and reports clients that have given up.
func startOverload(t *testing.T, limiter *admission.Limiter) {
	abandoned := admission.NewIntakeQueue(limiter, math.MaxInt, func(int) bool { return true })
	for descriptor := range 32 {
		abandoned.AddSocket(descriptor, admission.Label{})
		go func() {
			ctx := admission.WithRequest(t.Context(), admission.Owner{}, admission.ClassBulk)
			_, _ = limiter.AdmitCall(ctx, admission.OperationChunkWrite, 1<<30)
		}()
	}
	time.Sleep(admission.LongWait + time.Millisecond)
	for !abandoned.IsEmpty() {
		abandoned.TakeAdmitted()
	}
}

// countFailedHTTPSRequests sends more requests on new connections than the pacing of an overloaded server admits.
func countFailedHTTPSRequests(t *testing.T, hasSpareCPU bool) (failedCount int) {
	const requestCount = 200
	reference := httptest.NewTLSServer(nil)
	defer reference.Close()
	// Otherwise the requests of the excess connections could use the admitted ones.
	reference.Client().Transport.(*http.Transport).DisableKeepAlives = true
	i, _ := newTestIntake(t, Options{TLS: &tls.Config{Certificates: reference.TLS.Certificates}, Handler: func(response ResponseWriter, _ *Request) {
		response.WriteHeader(http.StatusServiceUnavailable, 0)
	}})
	i.queue, i.maxStartingCount = admission.NewIntakeQueue(i.server.options.Limiter, 0, hasInputEnded), math.MaxInt64
	results := make(chan error, requestCount)
	var descriptors []int
	for range requestCount {
		go func() {
			response, err := reference.Client().Get("https://" + i.listener.Addr().String())
			if err == nil {
				_ = response.Body.Close()
			}
			results <- err
		}()
		for deadline := time.Now().Add(testTimeout); i.queue.IsEmpty(); i.acceptSockets() {
			require.Positive(t, time.Until(deadline))
		}
		descriptors = append(descriptors, i.queue.TakeOldest())
	}
	startOverload(t, i.server.options.Limiter)
	for _, descriptor := range descriptors {
		i.addSocket(descriptor, nil)
	}
	i.startSockets(hasSpareCPU)
	for !i.queue.IsEmpty() {
		i.refuseSockets()
	}
	for range requestCount {
		if <-results != nil {
			failedCount++
		}
	}
	return failedCount
}

func TestExcessHTTPSConnectionsGetAResponse(t *testing.T) {
	require.Zero(t, countFailedHTTPSRequests(t, true))
}

func TestExcessHTTPSConnectionIsResetWithoutSpareCPUTime(t *testing.T) {
	require.Positive(t, countFailedHTTPSRequests(t, false))
}

func TestIntakeStopsAcceptingBeyondItsLength(t *testing.T) {
	const maxLength = 2
	i, _ := newTestIntake(t, Options{})
	i.queue = admission.NewIntakeQueue(i.server.options.Limiter, maxLength, hasInputEnded)
	for range 10 {
		connectClient(t, i.listener).sendText(formatPut("/", 0, ""))
	}
	for deadline := time.Now().Add(testTimeout); !i.queue.IsOverfull(); i.acceptSockets() {
		require.Positive(t, time.Until(deadline))
	}
	for range maxLength + 1 {
		i.refuseSocket(i.queue.TakeOldest())
	}
	require.True(t, i.queue.IsEmpty())
}

func TestConnectionsFitTheDescriptorLimit(t *testing.T) {
	for limit, expected := range map[uint64][2]int{4096: {1636, 409}, 1 << 20: {16384, 16384}, math.MaxUint64: {16384, 16384}} {
		server := New(Options{DescriptorLimit: limit})
		require.Equal(t, expected, [2]int{server.options.MaxConnectionCount, server.maxQueuedCount}, "limit %d", limit)
	}
}

func TestIntakeRefusalReachesAClientThatIsStillSending(t *testing.T) {
	i, sendRequest := newTestIntake(t, Options{SlowDownDocument: "slow down"})
	body := strings.Repeat("x", 32<<20)
	header := formatPut("/", len(body), "")
	for _, request := range []struct{ beforeRefusal, afterRefusal string }{
		{header[:10], header[10:] + body},
		{header, body},
		{formatPut("/pipelined", 0, "") + header, body},
		{header + body[:maxDiscardSize], body[maxDiscardSize:]},
		{formatPut("/", len(body), "Expect: 100-continue\r\n"), body},
		{"PUT / HTTP/1.1\r\nHost: h\r\nTransfer-Encoding: chunked\r\n\r\n", fmt.Sprintf("%x\r\n%s\r\n0\r\n\r\n", len(body), body)},
	} {
		client, descriptor := sendRequest(request.beforeRefusal)
		i.refuseSocket(descriptor)
		client.sendText(request.afterRefusal)
		require.Equal(t, "slow down", client.readResponse(http.MethodPut).body)
		_, err := client.reader.ReadByte()
		require.Equal(t, io.EOF, err, "the connection ends without a reset")
	}
}

func TestBurstOfConnectionsWaitsInTheIntake(t *testing.T) {
	labeled := make(chan string, 1)
	server, connect := startServer(t, Options{GuessLabel: func(_, _, path string) (admission.Label, bool) {
		labeled <- path
		return admission.Label{}, true
	}})
	const startingCount = 1 << 20
	server.startingCount.Add(startingCount)
	clients := []*testClient{connect(), connect()}
	for _, client := range clients {
		client.sendText(formatPut("/", 2, "") + "ab")
	}
	require.Eventually(t, func() bool { return len(labeled) == 1 }, testTimeout, time.Millisecond)
	server.startingCount.Add(-startingCount)
	for _, client := range clients {
		require.Equal(t, "ab", client.readResponse(http.MethodPut).body)
	}
}
