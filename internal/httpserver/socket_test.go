package httpserver

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/tls"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// limitReceiveBuffer fixes the buffer at 64 KiB. The kernel may acknowledge nothing until the client has emptied it.
func limitReceiveBuffer(_, _ string, socket syscall.RawConn) error {
	var optionErr error
	err := socket.Control(func(descriptor uintptr) {
		optionErr = syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 32<<10) // The kernel doubles it.
	})
	return cmp.Or(err, optionErr)
}

// runWithAndWithoutTLS gives test a client that has sent a GET to a server with options.
func runWithAndWithoutTLS(t *testing.T, test func(t *testing.T, sendGet func(Options) *testClient)) {
	for _, scheme := range []string{"http", "https"} {
		t.Run(scheme, func(t *testing.T) {
			t.Parallel()
			test(t, func(options Options) *testClient {
				reference := httptest.NewTLSServer(nil)
				defer reference.Close()
				if scheme == "https" {
					options.TLS = &tls.Config{Certificates: reference.TLS.Certificates}
				}
				_, listener := startListeningServer(t, options)
				client := dialClient(t, &net.Dialer{Control: limitReceiveBuffer}, listener.Addr())
				if scheme == "https" {
					config := reference.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
					config.ServerName = "127.0.0.1"
					client.socket = tls.Client(client.socket, config)
					client.reader = bufio.NewReader(client.socket)
				}
				client.sendText("GET /object HTTP/1.1\r\nHost: h\r\n\r\n")
				return client
			})
		})
	}
}

// The kernel acknowledges nothing until the client has read much of its receive buffer, so this client looks stopped.
func TestDownloadWithoutAcknowledgedBytesTimesOut(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, sendGet func(Options) *testClient) {
		content, results := make([]byte, 16<<20), make(chan error, 1)
		client := sendGet(Options{Timeouts: Timeouts{Download: time.Second}, Handler: func(response ResponseWriter, _ *Request) {
			response.WriteHeader(http.StatusOK, int64(len(content)))
			_, err := response.Write(content)
			results <- err
		}})
		for deadline := time.Now().Add(testTimeout); len(results) == 0 && time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
			if _, err := client.reader.ReadByte(); err != nil {
				break
			}
		}
		_ = client.socket.Close()
		require.True(t, isTimeout(<-results))
	})
}

// At the rate of this client, the kernel does not wake the writer within a timeout.
func TestSlowDownloadFinishes(t *testing.T) {
	const timeout = 2 * time.Second
	content := make([]byte, 16<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	for name, send := range map[string]func(ResponseWriter, []byte) (int, error){
		"blocking": ResponseWriter.Write,
		"paced": func(response ResponseWriter, data []byte) (int, error) {
			if _, err := response.WaitUntilWritable(); err != nil {
				return 0, err
			}
			return response.WriteWithin(data, time.Millisecond)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithAndWithoutTLS(t, func(t *testing.T, sendGet func(Options) *testClient) {
				client := sendGet(Options{Timeouts: Timeouts{Download: timeout}, Handler: func(response ResponseWriter, _ *Request) {
					response.WriteHeader(http.StatusOK, int64(len(content)))
					for remaining := content; len(remaining) > 0; {
						count, err := send(response, remaining)
						if remaining = remaining[count:]; !assert.NoError(t, err) {
							return
						}
					}
				}})
				response, err := http.ReadResponse(client.reader, nil)
				require.NoError(t, err)
				defer response.Body.Close()
				var received bytes.Buffer
				for range 16 {
					time.Sleep(timeout / 4)
					_, err := io.CopyN(&received, response.Body, 32<<10)
					require.NoError(t, err)
				}
				_, err = received.ReadFrom(response.Body)
				require.NoError(t, err)
				require.True(t, bytes.Equal(content, received.Bytes()))
			})
		})
	}
}

func TestOnlySuccessfulResponseGetsTheDownloadTimeout(t *testing.T) {
	const headerTimeout, size = time.Second, 32 << 20
	results := make(chan error, 2)
	_, dial := startServer(t, Options{Timeouts: Timeouts{Header: headerTimeout}, Handler: func(response ResponseWriter, request *Request) {
		response.WriteHeader(map[string]int{"/": http.StatusOK, "/refuse": http.StatusForbidden}[request.Path], size)
		_, err := response.Write(make([]byte, size))
		results <- err
	}})
	pausedClient := dial()
	pausedClient.sendText(formatPut("/", 0, ""))
	dial().sendText(formatPut("/refuse", 0, ""))
	require.True(t, isTimeout(<-results))
	time.Sleep(headerTimeout)
	require.Len(t, pausedClient.readResponse("PUT").body, size)
}

type channelWriter chan string

func (w channelWriter) Write(data []byte) (int, error) {
	w <- string(data)
	return len(data), nil
}

func TestStalledDownloadIsEndedAndLogged(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, sendGet func(Options) *testClient) {
		messages := make(channelWriter, 1)
		logger := slog.New(slog.NewTextHandler(messages, nil))
		sendGet(Options{Timeouts: Timeouts{Download: time.Second / 2}, Logger: logger, Handler: func(response ResponseWriter, _ *Request) {
			response.WriteHeader(http.StatusOK, 1<<40)
			for data, err := make([]byte, 1<<20), error(nil); err == nil; _, err = response.WaitUntilWritable() {
				_, _ = response.WriteWithin(data, time.Millisecond)
			}
		}})
		require.Regexp(t, "stalled transfer.*path=/object is_download=true", <-messages)
	})
}

func TestBodyOfUnknownLengthIsSentAtOnce(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, sendGet func(Options) *testClient) {
		received := make(chan struct{})
		client := sendGet(Options{Handler: func(response ResponseWriter, _ *Request) {
			response.WriteHeader(http.StatusOK, UnknownLength)
			_, _ = io.WriteString(response, "a")
			<-received
			_, _ = io.WriteString(response, strings.Repeat("b", 20))
		}})
		response, err := http.ReadResponse(client.reader, nil)
		require.NoError(t, err)
		defer response.Body.Close()
		_, err = io.ReadFull(response.Body, make([]byte, 1))
		close(received)
		require.NoError(t, err)
		rest, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.Len(t, rest, 20)
		for _, requestLine := range []string{"GET / HTTP/1.1", "GET / HTTP/1.0"} {
			client.sendText(requestLine + "\r\nHost: h\r\n\r\n")
			require.Equal(t, "a"+string(rest), client.readResponse("GET").body)
		}
	})
}

func TestAbortedResponseFailsInEveryFraming(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, sendGet func(Options) *testClient) {
		for _, requestStart := range []string{"GET /abort HTTP/1.1", "GET /abort HTTP/1.1\r\nConnection: close", "GET /abort HTTP/1.0"} {
			received := make(chan struct{})
			client := sendGet(Options{Handler: func(response ResponseWriter, request *Request) {
				response.WriteHeader(http.StatusOK, UnknownLength)
				if _, _ = io.WriteString(response, " "); request.Path == "/abort" {
					<-received
					response.AbortResponse()
				}
			}})
			client.readResponse("GET")
			client.sendText(requestStart + "\r\nHost: h\r\n\r\n")
			response, err := http.ReadResponse(client.reader, nil)
			close(received)
			require.NoError(t, err)
			// A TCP proxy hides a reset, so only the framing is reliable.
			require.Equal(t, strings.Contains(requestStart, "HTTP/1.1"), len(response.TransferEncoding) > 0, requestStart)
			_, err = io.ReadAll(response.Body)
			require.Error(t, err, requestStart)
			require.False(t, isTimeout(err), requestStart)
			_ = response.Body.Close()
		}
	})
}
