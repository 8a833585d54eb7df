package webhook

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// droppingConnection discards its writes while isDropping is set, as a firewall that has forgotten the connection does.
type droppingConnection struct {
	net.Conn
	isDropping atomic.Bool
}

func (c *droppingConnection) Write(data []byte) (int, error) {
	if c.isDropping.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

// pipeListener accepts the connections that are sent to it.
type pipeListener struct {
	connections chan net.Conn
	closeOnce   sync.Once
}

func (l *pipeListener) Accept() (net.Conn, error) {
	if connection, isOpen := <-l.connections; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}

func (l *pipeListener) Close() error {
	l.closeOnce.Do(func() { close(l.connections) })
	return nil
}

func (*pipeListener) Addr() net.Addr { return &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: 443} }

func TestDeadHTTP2ConnectionIsReplaced(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		listener := &pipeListener{connections: make(chan net.Conn)}
		receiver := &httptest.Server{
			Listener: listener, EnableHTTP2: true,
			Config: &http.Server{Handler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}), ReadHeaderTimeout: time.Minute},
		}
		receiver.StartTLS()
		defer receiver.Close()
		client, connections := newHTTPClient(), make(chan *droppingConnection, 10)
		defer client.CloseIdleConnections()
		transport := client.Transport.(*http.Transport)
		transport.Proxy, transport.TLSClientConfig.RootCAs = nil, receiver.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs
		transport.DialContext = func(context.Context, string, string) (net.Conn, error) {
			dialed, accepted := net.Pipe()
			listener.connections <- accepted
			connection := &droppingConnection{Conn: dialed}
			connections <- connection
			return connection, nil
		}
		postEvent := func() error {
			request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, receiver.URL, http.NoBody)
			require.NoError(t, err)
			response, err := client.Do(request)
			if err != nil {
				return err
			}
			require.Equal(t, 2, response.ProtoMajor)
			return response.Body.Close()
		}
		require.NoError(t, postEvent())
		first := <-connections
		defer first.Close()
		first.isDropping.Store(true)
		require.Error(t, postEvent())
		_ = postEvent() // The ping expires during this attempt.
		require.NoError(t, postEvent())
	})
}
