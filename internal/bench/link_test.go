package bench

import (
	"bufio"
	"bytes"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// exchangeOnSlowLink sends body at 10 KB/s to a server that reads readSize bytes of it and then sends reply.
func exchangeOnSlowLink(t *testing.T, body []byte, readSize int, reply string) (answer response, isReusable bool, elapsed time.Duration) {
	socket, server := net.Pipe()
	defer socket.Close()
	go func() {
		_, err := io.ReadFull(server, make([]byte, len("head")+readSize))
		assert.NoError(t, err)
		_, err = io.WriteString(server, reply)
		assert.NoError(t, err)
	}()
	c, start := &connection{socket: socket, reader: bufio.NewReader(socket), link: &link{rate: 10_000}}, time.Now()
	answer, isReusable, err := c.exchangeMessages(t.Context(), []byte("head"), body, new(bytes.Buffer), func(int64, []byte) {})
	require.NoError(t, err)
	return answer, isReusable, time.Since(start)
}

func TestPacedTransfersOutlastAttemptTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		body := make([]byte, 1_000_000)
		answer, isReusable, elapsed := exchangeOnSlowLink(t, body, len(body), "HTTP/1.1 200 OK\r\nContent-Length: 2000000\r\n\r\n"+
			string(make([]byte, 2_000_000)))
		require.EqualValues(t, 2_000_000, answer.streamedSize)
		require.True(t, isReusable)
		require.InDelta(t, 300, elapsed.Seconds(), 0.01)
	})
}

func TestEarlyResponseEndsPacedUpload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		answer, isReusable, elapsed := exchangeOnSlowLink(t, make([]byte, 1_000_000), 0, "HTTP/1.1 503 Slow Down\r\nContent-Length: 0\r\n\r\n")
		require.Equal(t, http.StatusServiceUnavailable, answer.status)
		require.False(t, isReusable)
		require.Zero(t, elapsed)
	})
}

func TestLinkDoesNotRecoverStalledTime(t *testing.T) {
	start, paced := time.Unix(1000, 0), link{rate: 1000}
	require.Equal(t, start.Add(time.Second), paced.reserveBytes(start, 1000))
	require.Equal(t, start.Add(2*time.Second), paced.reserveBytes(start.Add(1050*time.Millisecond), 1000), "a late timer costs nothing")
	require.Equal(t, start.Add(10900*time.Millisecond), paced.reserveBytes(start.Add(10*time.Second), 1000))
}

func TestAchievedRateIncludesFailedTransfers(t *testing.T) {
	start, meters := time.Unix(1000, 0), make([]transferMeter, 3)
	meters[0].recordTransfer(start, start.Add(10*time.Second), true)
	meters[1].recordTransfer(start, start.Add(10*time.Second), false)
	meters[1].recordTransfer(start.Add(10*time.Second), start.Add(20*time.Second), true)
	require.Equal(t, Transfers{AgentCount: 3, OfferedBytesPerSecond: 300, AchievedBytesPerSecond: 150, CompletedCount: 2, FailedCount: 1},
		summarizeTransfers(meters, 1000, 100))
}

func TestRatesParse(t *testing.T) {
	for text, expected := range map[string]ByteRate{"200KB/s": 200_000, "1.5 MiB/S": 3 << 19, "1MB": 1_000_000, "0": 0} {
		var rate ByteRate
		require.NoError(t, rate.UnmarshalText([]byte(text)))
		require.Equal(t, expected, rate, text)
	}
	for _, text := range []string{"8Mbit/s", "1,5MB/s", "1MB/h", "-1", ""} {
		require.ErrorContains(t, new(ByteRate).UnmarshalText([]byte(text)), "bytes per second", text)
	}
}
