package rpc_test

import (
	"io"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/rpc/rpctest"
	"github.com/rangestore/rangestore/internal/starvation"
)

// measureHandshakeTimeout returns how long a server with the given scheduling delay keeps a silent connection.
func measureHandshakeTimeout(t *testing.T, schedulingDelay time.Duration) (timeout time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		var network rpctest.MemoryNetwork
		credentials, err := rpc.NewCredentials([]byte(rpctest.Secret))
		require.NoError(t, err)
		server := rpc.NewServer("server:1", credentials, slog.New(slog.DiscardHandler))
		server.Meter = starvation.NewMeter()
		server.Start(network.ListenAt(server.GetAddress()))
		defer server.Close()
		connection, err := network.DialAddress(t.Context(), server.GetAddress())
		require.NoError(t, err)
		closed := make(chan struct{})
		go func() {
			_, _ = io.Copy(io.Discard, connection)
			close(closed)
		}()
		for start := time.Now(); timeout == 0; {
			server.Meter.RecordDelay(schedulingDelay)
			select {
			case <-closed:
				timeout = time.Since(start)
			case <-time.After(100 * time.Millisecond):
			}
		}
	})
	return timeout
}

func TestHandshakeTimeoutCountsResponsiveTime(t *testing.T) {
	require.Equal(t, 10*time.Second, measureHandshakeTimeout(t, 0))
	starvedTimeout := measureHandshakeTimeout(t, 700*time.Millisecond)
	require.Greater(t, starvedTimeout, time.Minute)
	require.Less(t, starvedTimeout, 3*time.Minute)
}
