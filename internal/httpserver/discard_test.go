package httpserver

import (
	"bufio"
	"crypto/tls"
	"math"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRefusedHTTPSUploadKeepsItsConnectionUnlessTheCPUsAreSaturated(t *testing.T) {
	reference := httptest.NewTLSServer(nil)
	defer reference.Close()
	server, connect := startServer(t, Options{TLS: &tls.Config{Certificates: reference.TLS.Certificates}})
	client := connect()
	config := reference.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
	config.ServerName = "127.0.0.1"
	client.socket = tls.Client(client.socket, config)
	client.reader = bufio.NewReader(client.socket)
	refusedRequest := formatPut("/refuse", maxDiscardSize, "") + strings.Repeat("x", maxDiscardSize)

	client.sendText(refusedRequest)
	require.False(t, client.readResponse(http.MethodPut).closesConnection)
	client.sendText(formatPut("/", 2, "") + "ab")
	require.Equal(t, "ab", client.readResponse(http.MethodPut).body)

	server.discards.recordSaturation()
	require.NotZero(t, server.discards.closesUntil.Swap(math.MaxInt64))
	client.sendText(refusedRequest)
	require.True(t, client.readResponse(http.MethodPut).closesConnection)
}

func TestSlowClientsHoldNoDiscardSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate, start := discardGate{slots: make(chan struct{}, 1)}, time.Now()
		defer gate.acquireSlot()()
		defer gate.acquireSlot()()
		require.Equal(t, maxSlotDuration, time.Since(start))
		require.Zero(t, gate.closesUntil.Load())
	})
}

func TestLateDiscardSlotShowsSaturation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := discardGate{slots: make(chan struct{}, 1)}
		for range maxSlotWait/maxSlotDuration + 2 {
			go gate.acquireSlot()
		}
		time.Sleep(maxSlotWait + time.Nanosecond)
		require.True(t, gate.isFull())
		require.Zero(t, gate.closesUntil.Load())
		time.Sleep(2 * maxSlotDuration)
		require.NotZero(t, gate.closesUntil.Load())
		require.False(t, gate.keepsConnections())
		time.Sleep(closingDuration)
		require.True(t, gate.keepsConnections())
	})
}
