package httpserver

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func sendBodySize(response ResponseWriter, request *Request) {
	size, err := io.Copy(io.Discard, request.Body)
	sendText(response, http.StatusOK, fmt.Sprint(size, err))
}

// A batch that outlived its body would delay the last bytes, or the next request, by maxBatchDelay.
func TestBatchedInputDelaysNoEndOfABody(t *testing.T) {
	const size, pieceSize = 1 << 20, 50_000
	_, connect := startServer(t, Options{Handler: sendBodySize})
	client, body := connect(), strings.Repeat("x", size)
	for _, request := range []string{
		formatPut("/", size, "") + body,
		fmt.Sprintf("PUT / HTTP/1.1\r\nHost: h\r\nTransfer-Encoding: chunked\r\nx-amz-decoded-content-length: %d\r\n\r\n%x\r\n%s\r\n0\r\n\r\n", size, size, body),
	} {
		for ; len(request) > pieceSize; request = request[pieceSize:] {
			client.sendText(request[:pieceSize])
			time.Sleep(time.Millisecond)
		}
		start := time.Now()
		client.sendText(request)
		require.Equal(t, fmt.Sprint(size, nil), client.readResponse(http.MethodPut).body)
		require.Less(t, time.Since(start), maxBatchDelay*3/4)
	}
}

func TestBodyThatFillsNoBatchInTimeIsNotStalled(t *testing.T) {
	const size, timeout = 1 << 20, time.Second
	_, connect := startServer(t, Options{Handler: sendBodySize, Timeouts: Timeouts{Upload: timeout}})
	client := connect()
	client.sendText(formatPut("/", size, ""))
	for range 15 {
		time.Sleep(timeout / 10)
		client.sendText("x")
	}
	client.sendText(strings.Repeat("x", size-15))
	require.Equal(t, fmt.Sprint(size, nil), client.readResponse(http.MethodPut).body)

	client.sendText(formatPut("/", size, "") + "x")
	require.Equal(t, fmt.Sprint(1, ErrBodyTimeout), client.readResponse(http.MethodPut).body)
}
