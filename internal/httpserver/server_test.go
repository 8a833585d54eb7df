package httpserver

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const testTimeout = 30 * time.Second

func sendText(response ResponseWriter, status int, text string) {
	response.WriteHeader(status, int64(len(text)))
	_, _ = io.WriteString(response, text)
}

// handleTestRequest echoes the body, except on the paths that select another behavior.
func handleTestRequest(response ResponseWriter, request *Request) {
	switch request.Path {
	case "/refuse":
		sendText(response, http.StatusForbidden, "refused")
	case "/short":
		response.WriteHeader(http.StatusOK, 10)
		_, _ = io.WriteString(response, "12345")
	case "/panic":
		panic("test")
	default:
		body, err := io.ReadAll(request.Body)
		if err != nil {
			sendText(response, http.StatusBadRequest, err.Error())
			return
		}
		response.AddHeader("Target", request.Path+"?"+request.RawQuery)
		response.AddHeader("Echo", request.Header.Join("x-test"))
		response.AddHeader("Unsafe", "a\r\nInjected: b")
		sendText(response, http.StatusOK, string(body))
	}
}

type testClient struct {
	t      *testing.T
	socket net.Conn
	reader *bufio.Reader
}

func startServer(t *testing.T, options Options) (*Server, func() *testClient) {
	server, listener := startListeningServer(t, options)
	return server, func() *testClient { return connectClient(t, listener) }
}

func startListeningServer(t *testing.T, options Options) (*Server, net.Listener) {
	if options.Handler == nil {
		options.Handler = handleTestRequest
	}
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	options.RefuseRequest = func(response ResponseWriter, err error) { sendText(response, http.StatusBadRequest, err.Error()) }
	server := New(options)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	result := make(chan error, 1)
	go func() { result <- server.Serve(listener) }()
	t.Cleanup(func() {
		require.NoError(t, server.Shutdown(context.Background()))
		require.NoError(t, <-result)
	})
	return server, listener
}

func connectClient(t *testing.T, listener net.Listener) *testClient {
	return dialClient(t, &net.Dialer{}, listener.Addr())
}

func dialClient(t *testing.T, dialer *net.Dialer, address net.Addr) *testClient {
	socket, err := dialer.Dial("tcp", address.String())
	require.NoError(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	require.NoError(t, socket.SetDeadline(time.Now().Add(testTimeout)))
	return &testClient{t, socket, bufio.NewReader(socket)}
}

func (c *testClient) sendText(text string) {
	_, err := io.WriteString(c.socket, text)
	require.NoError(c.t, err)
}

type testResponse struct {
	status           int
	header           http.Header
	body             string
	closesConnection bool
}

func (c *testClient) readResponse(method string) testResponse {
	response, err := http.ReadResponse(c.reader, &http.Request{Method: method})
	require.NoError(c.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	return testResponse{response.StatusCode, response.Header, string(body), response.Close}
}

func (c *testClient) requireClosed() {
	_, err := c.reader.ReadByte()
	require.Error(c.t, err)
	require.False(c.t, isTimeout(err))
}

func formatPut(path string, size int, extraFields string) string {
	return fmt.Sprintf("PUT %s HTTP/1.1\r\nHost: h\r\nContent-Length: %d\r\n%s\r\n", path, size, extraFields)
}

func TestPipelinedRequestsKeepTheirFraming(t *testing.T) {
	_, dial := startServer(t, Options{})
	client := dial()
	large := strings.Repeat("0123456789", 5000)
	client.sendText(formatPut("//a/../%2f?x=1", 3, "X-TEST:  one \r\nx-test:two\r\nExpect: 200\r\n") + "abc\r\n" +
		"PUT http://h/b?y HTTP/1.1\r\nHost: h\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nde\r\n1;x=y\r\nf\r\n0\r\n\r\n" +
		"HEAD /refuse HTTP/1.1\r\nHost: h\r\n\r\n" +
		formatPut("/", len(large), "Connection: close\r\n") + large)
	first := client.readResponse("PUT")
	require.Equal(t, []string{"abc", "//a/../%2f?x=1", "one,two", "a  Injected: b"},
		[]string{first.body, first.header.Get("Target"), first.header.Get("Echo"), first.header.Get("Unsafe")})
	second := client.readResponse("PUT")
	require.Equal(t, []string{"def", "/b?y"}, []string{second.body, second.header.Get("Target")})
	require.Equal(t, "7", client.readResponse("HEAD").header.Get("Content-Length"))
	require.Equal(t, large, client.readResponse("PUT").body)
	client.requireClosed()
}

func TestContinueIsSentOnlyWhenTheBodyIsRead(t *testing.T) {
	_, dial := startServer(t, Options{})
	client := dial()
	for _, body := range []string{"abc", ""} {
		client.sendText(formatPut("/", len(body), "Expect: 100-continue\r\n"))
		require.Equal(t, http.StatusContinue, client.readResponse("PUT").status)
		client.sendText(body)
		require.Equal(t, body, client.readResponse("PUT").body)
	}
	client.sendText(formatPut("/refuse", 3, "Expect: 100-continue\r\n"))
	response := client.readResponse("PUT")
	require.Equal(t, http.StatusForbidden, response.status)
	require.True(t, response.closesConnection)
}

func TestRefusalReachesAClientThatSendsItsWholeBodyFirst(t *testing.T) {
	_, dial := startServer(t, Options{})
	client := dial()
	for _, size := range []int{1, maxDiscardSize, 32 << 20} {
		client.sendText(formatPut("/refuse", size, "") + strings.Repeat("x", size))
		response := client.readResponse("PUT")
		require.Equal(t, "refused", response.body)
		require.Equal(t, size > maxDiscardSize, response.closesConnection)
	}
}

func TestInvalidRequestsAreRefusedAndEndTheConnection(t *testing.T) {
	_, dial := startServer(t, Options{})
	for request, expectedMessage := range map[string]string{
		"GET /\r\n\r\n":                                                           "request line",
		"GET /a b HTTP/1.1\r\nHost: h\r\n\r\n":                                    "request line",
		"GET / HTTP/1.1\r\n\r\n":                                                  "Host",
		formatPut("/", 0, "Host: other\r\n"):                                      "Host",
		formatPut("/", -1, ""):                                                    "Content-Length",
		formatPut("/", 1, "Content-Length: 2\r\n"):                                "Content-Length",
		formatPut("/", 0, "Transfer-Encoding: gzip, chunked\r\n"):                 "Transfer-Encoding",
		formatPut("/", 0, "Transfer-Encoding : chunked\r\n"):                      "colon",
		formatPut("/", 0, "A: b\r\n folded\r\n"):                                  "colon",
		formatPut("/", 0, "A: b\rC: d\r\n"):                                       "control character",
		formatPut("/", 0, strings.Repeat("A: b\r\n", 300)):                        "256 fields",
		formatPut("/"+strings.Repeat("a", 2*MaxHeaderSize), 0, ""):                "32768 bytes",
		formatPut("/", 0, "Transfer-Encoding: chunked\r\n") + "zz\r\n":            "chunk",
		formatPut("/", 0, "Transfer-Encoding: chunked\r\n") + "0\r\nA: b\r\n\r\n": "trailer",
	} {
		client := dial()
		client.sendText(request)
		response := client.readResponse("PUT")
		require.Equal(t, http.StatusBadRequest, response.status, "%.80q", request)
		require.Contains(t, response.body, expectedMessage)
		client.requireClosed()
	}
}

func TestTruncatedBodyIsAnError(t *testing.T) {
	_, dial := startServer(t, Options{})
	client := dial()
	client.sendText(formatPut("/", 10, "") + "abc")
	require.NoError(t, client.socket.(*net.TCPConn).CloseWrite())
	require.Equal(t, io.ErrUnexpectedEOF.Error(), client.readResponse("PUT").body)
}

func TestIncompleteResponseEndsTheConnection(t *testing.T) {
	_, dial := startServer(t, Options{})
	for path, expectedSuffix := range map[string]string{"/short": "Content-Length: 10\r\n\r\n12345", "/panic": ""} {
		client := dial()
		client.sendText(formatPut(path, 0, ""))
		received, err := io.ReadAll(client.reader)
		require.NoError(t, err)
		require.True(t, bytes.HasSuffix(received, []byte(expectedSuffix)), "%q", received)
	}
}

func TestStalledClientsTimeOut(t *testing.T) {
	const timeout = 500 * time.Millisecond
	writeResult := make(chan error, 1)
	_, dial := startServer(t, Options{Timeouts: Timeouts{timeout, timeout, timeout}, Handler: func(response ResponseWriter, request *Request) {
		if request.Method != http.MethodGet {
			handleTestRequest(response, request)
			return
		}
		response.WriteHeader(http.StatusOK, 64<<20)
		_, err := response.Write(make([]byte, 64<<20))
		writeResult <- err
	}})
	silentClient, headerClient, bodyClient, downloadClient := dial(), dial(), dial(), dial()
	headerClient.sendText("PUT / HTTP/1.1\r\nHo")
	downloadClient.sendText("GET / HTTP/1.1\r\nHost: h\r\n\r\n")
	bodyClient.sendText(formatPut("/", 1<<20, "") + "x")
	// A byte now and then must not renew the timeout of a header.
	go func() {
		for err := error(nil); err == nil; _, err = headerClient.socket.Write([]byte("x")) {
			time.Sleep(20 * time.Millisecond)
		}
	}()
	require.Equal(t, ErrBodyTimeout.Error(), bodyClient.readResponse("PUT").body)
	silentClient.requireClosed()
	headerClient.requireClosed()
	require.True(t, isTimeout(<-writeResult))
}

// The body takes longer than each timeout, at a few bytes per second.
func TestClientThatKeepsSendingGetsItsResponse(t *testing.T) {
	const timeout = 2 * time.Second
	for _, test := range []struct {
		name, path   string
		size, status int
	}{
		{"accepted", "/", 100, http.StatusOK},
		{"refused", "/refuse", 100, http.StatusForbidden},
		{"refused and closed", "/refuse", 2 * maxDiscardSize, http.StatusForbidden},
	} {
		t.Run(test.name, func(t *testing.T) {
			runWithAndWithoutTLS(t, func(t *testing.T, sendGet func(Options) *testClient) {
				client := sendGet(Options{Timeouts: Timeouts{timeout, timeout, timeout}})
				client.readResponse("GET")
				client.sendText(formatPut(test.path, test.size, ""))
				const slowSize = 30
				for range slowSize {
					client.sendText("x")
					time.Sleep(timeout / 20)
				}
				client.sendText(strings.Repeat("x", test.size-slowSize))
				require.Equal(t, test.status, client.readResponse("PUT").status)
			})
		})
	}
}

func TestHandlerDelayIsNotChargedToTheClient(t *testing.T) {
	const timeout = time.Second
	_, dial := startServer(t, Options{Timeouts: Timeouts{timeout, timeout, timeout}, Handler: func(response ResponseWriter, request *Request) {
		time.Sleep(timeout + timeout/5)
		handleTestRequest(response, request)
	}})
	client := dial()
	body := strings.Repeat("x", 3*readBufferSize)
	client.sendText(formatPut("/", len(body), "") + body)
	require.Equal(t, body, client.readResponse("PUT").body)
}

func TestConnectionBeyondTheLimitReplacesOnlyAnIdleOne(t *testing.T) {
	server, dial := startServer(t, Options{MaxConnectionCount: 1})
	first := dial()
	first.sendText(formatPut("/", 3, "Expect: 100-continue\r\n"))
	first.readResponse("PUT")
	dial().requireClosed()
	first.sendText("abc")
	require.Equal(t, "abc", first.readResponse("PUT").body)

	require.Eventually(t, func() bool {
		server.mutex.Lock()
		defer server.mutex.Unlock()
		for c := range server.connections {
			return c.isIdle.Load()
		}
		return false
	}, testTimeout, time.Millisecond)
	second := dial()
	second.sendText(formatPut("/", 2, "") + "de")
	require.Equal(t, "de", second.readResponse("PUT").body)
	first.requireClosed()
}

func waitForUnfinishedSize(t *testing.T, server *Server, expectedSize int) {
	require.Eventually(t, func() bool {
		server.unfinished.mutex.Lock()
		defer server.unfinished.mutex.Unlock()
		return server.unfinished.size == expectedSize
	}, testTimeout, time.Millisecond)
}

const unfinishedRequest = "PUT / HTTP/1.1\r\nHost: h\r\n"

func TestConnectionBeyondTheLimitReplacesTheOldestUnfinishedHeader(t *testing.T) {
	server, dial := startServer(t, Options{MaxConnectionCount: 2})
	oldest := dial()
	oldest.sendText(formatPut("/", 0, ""))
	oldest.readResponse("PUT")
	oldest.sendText(unfinishedRequest)
	waitForUnfinishedSize(t, server, len(unfinishedRequest))
	newer := dial()
	newer.sendText(unfinishedRequest)
	waitForUnfinishedSize(t, server, 2*len(unfinishedRequest))

	newest := dial()
	newest.sendText(formatPut("/", 2, "") + "de")
	require.Equal(t, "de", newest.readResponse("PUT").body)
	oldest.requireClosed()
	newer.sendText("Content-Length: 1\r\n\r\nf")
	require.Equal(t, "f", newer.readResponse("PUT").body)
	waitForUnfinishedSize(t, server, 0)
}

func TestUnfinishedHeadersShareOneMemoryBound(t *testing.T) {
	server, dial := startServer(t, Options{})
	server.unfinished.mutex.Lock()
	server.unfinished.maxSize = 2*len(unfinishedRequest) - 1
	server.unfinished.mutex.Unlock()
	oldest := dial()
	oldest.sendText(unfinishedRequest)
	waitForUnfinishedSize(t, server, len(unfinishedRequest))
	newer := dial()
	newer.sendText(unfinishedRequest)
	oldest.requireClosed()
	newer.sendText("\r\n")
	require.Equal(t, http.StatusOK, newer.readResponse("PUT").status)
}

func TestShutdownWaitsForActiveRequestsOnly(t *testing.T) {
	server, dial := startServer(t, Options{})
	idleClient, activeClient := dial(), dial()
	idleClient.sendText(formatPut("/", 0, ""))
	idleClient.readResponse("PUT")
	activeClient.sendText(formatPut("/", 3, "Expect: 100-continue\r\n"))
	activeClient.readResponse("PUT")
	result := make(chan error)
	go func() { result <- server.Shutdown(context.Background()) }()
	idleClient.requireClosed()
	activeClient.sendText("abc")
	response := activeClient.readResponse("PUT")
	require.Equal(t, "abc", response.body)
	require.True(t, response.closesConnection)
	require.NoError(t, <-result)
}

func TestShutdownWaitsForTheBodyOfARefusedRequest(t *testing.T) {
	server, dial := startServer(t, Options{Handler: func(response ResponseWriter, _ *Request) { response.WriteHeader(http.StatusPreconditionFailed, 0) }})
	sendingClient := dial()
	sendingClient.sendText(formatPut("/", 3, "") + "a")
	sendingClient.readResponse("PUT")
	require.Eventually(t, func() bool {
		server.mutex.Lock()
		defer server.mutex.Unlock()
		for c := range server.connections {
			return c.isIdle.Load()
		}
		return false
	}, testTimeout, time.Millisecond)
	server.closeConnections(false)
	sendingClient.sendText("bc" + formatPut("/", 0, ""))
	require.Equal(t, http.StatusPreconditionFailed, sendingClient.readResponse("PUT").status)
}

func TestDisconnectCancelsRequestDuringShutdown(t *testing.T) {
	started := make(chan struct{})
	server, dial := startServer(t, Options{Handler: func(_ ResponseWriter, request *Request) {
		close(started)
		<-request.Context.Done()
	}})
	idleClient, activeClient := dial(), dial()
	activeClient.sendText(formatPut("/", 0, ""))
	<-started
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	result := make(chan error)
	go func() { result <- server.Shutdown(ctx) }()
	idleClient.requireClosed()
	require.NoError(t, activeClient.socket.Close())
	require.NoError(t, <-result)
}

func TestShutdownCancelsRequestsAtItsDeadline(t *testing.T) {
	ctx, cancel := context.WithCancel(context.Background())
	server, dial := startServer(t, Options{Handler: func(_ ResponseWriter, request *Request) {
		cancel()
		<-request.Context.Done()
	}})
	client := dial()
	client.sendText(formatPut("/", 0, ""))
	<-ctx.Done()
	require.ErrorIs(t, server.Shutdown(ctx), context.Canceled)
	client.requireClosed()
}

// FuzzHeaderParser checks that a request that both parsers accept has the same meaning in net/http.
func FuzzHeaderParser(f *testing.F) {
	f.Add(formatPut("/bucket/key?partNumber=1&uploadId=a%20b", 3, "X-Amz-Date: 1\r\nx-amz-date:\t2 \r\n") + "abc")
	f.Add("POST / HTTP/1.1\nHost: h\nTransfer-Encoding: Chunked\nContent-Length: 4\n\n0\r\n\r\n")
	f.Add("GET http://h HTTP/1.0\r\n\r\nGET")
	f.Fuzz(func(t *testing.T, text string) {
		var request Request
		reader, referenceReader := newTestInput(text, 16), bufio.NewReader(strings.NewReader(text))
		if _, err := readHeader(reader, &request); err != nil {
			return
		}
		reference, err := http.ReadRequest(referenceReader)
		if err != nil {
			return
		}
		require.Equal(t, reference.Method, request.Method)
		require.Equal(t, reference.ContentLength, request.ContentLength)
		require.Equal(t, strings.Join(reference.Header.Values("X-Amz-Date"), ","), request.Header.Join("x-amz-date"))
		rest, _ := io.ReadAll(reader)
		referenceRest, _ := io.ReadAll(referenceReader)
		require.Equal(t, referenceRest, rest)
	})
}
