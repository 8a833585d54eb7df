package rpc_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/rpc/rpctest"
)

// narrowConnection loses everything from its first large write while isNarrow is set.
type narrowConnection struct {
	net.Conn
	isNarrow *atomic.Bool
	isStuck  bool
}

func (c *narrowConnection) Write(source []byte) (int, error) {
	if c.isStuck = c.isStuck || c.isNarrow.Load() && len(source) > 9000; c.isStuck {
		return len(source), nil
	}
	return c.Conn.Write(source)
}

func (c *narrowConnection) WritePair(head, tail []byte) (int, error) {
	return c.Write(append(head[:len(head):len(head)], tail...))
}

func (c *narrowConnection) TryWritePair(head, tail []byte) (int, error) {
	return c.WritePair(head, tail)
}

// startPathTest returns a client that pings the addresses first, second and third, and the switches of their paths.
func startPathTest(t *testing.T, chooseFault func(string, rpc.MethodID) rpc.Fault) (*rpc.Client, map[string]*atomic.Bool) {
	network, paths := new(rpctest.MemoryNetwork), map[string]*atomic.Bool{"first": {}, "second": {}, "third": {}}
	var credentials *rpc.Credentials
	for address := range paths {
		credentials = network.StartEndpoint(t, address).Credentials
	}
	dial := func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := network.DialAddress(ctx, address)
		return &narrowConnection{Conn: connection, isNarrow: paths[address]}, err
	}
	client := rpc.NewClient(rpc.ClientOptions{Credentials: credentials, Dial: dial, ChooseFault: chooseFault})
	t.Cleanup(client.Close)
	go func() {
		for {
			for address := range paths {
				_ = rpc.DescribeStorage.Send(client, address, &pb.Empty{})
			}
			select {
			case <-t.Context().Done():
				return
			case <-time.After(300 * time.Millisecond):
			}
		}
	}()
	return client, paths
}

func startLargeCall(client *rpc.Client, address string) {
	rpc.WriteShard.WithLabel(admission.Label{Class: admission.ClassBulk}).Start(client, address, &pb.WriteShardRequest{},
		buffer.Slice{Bytes: make([]byte, 20000)}, func(*pb.Empty, buffer.Slice, error) {})
}

func TestPeerStaysStalledUntilALargeProbeSucceeds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Second) })
		client, paths := startPathTest(t, nil)
		paths["first"].Store(true)
		time.Sleep(time.Minute)
		require.Empty(t, client.ListStalledAddresses(), "no real call has failed")

		startLargeCall(client, "first")
		time.Sleep(4100 * time.Millisecond)
		for range 600 {
			require.Equal(t, []string{"first"}, client.ListStalledAddresses())
			time.Sleep(100 * time.Millisecond)
		}
		paths["first"].Store(false)
		time.Sleep(7 * time.Second)
		require.False(t, client.IsStalled("first"))
	})
}

func TestClientWithANarrowLinkFindsAllPeersStalled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Second) })
		client, paths := startPathTest(t, nil)
		for _, isNarrow := range paths {
			isNarrow.Store(true)
		}
		startLargeCall(client, "first")
		time.Sleep(6100 * time.Millisecond)
		require.Equal(t, []string{"first", "second", "third"}, client.ListStalledAddresses())
	})
}

func TestPeersThatFailTogetherCauseOneProbeOfTheOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Second) })
		var probeCount atomic.Int32
		client, paths := startPathTest(t, func(address string, method rpc.MethodID) rpc.Fault {
			if address == "third" && method != rpc.DescribeStorage.ID {
				probeCount.Add(1)
			}
			return rpc.Fault{}
		})
		paths["first"].Store(true)
		paths["second"].Store(true)
		startLargeCall(client, "first")
		time.Sleep(time.Second)
		startLargeCall(client, "second")
		time.Sleep(10 * time.Second)
		require.Equal(t, []string{"first", "second"}, client.ListStalledAddresses())
		require.EqualValues(t, 1, probeCount.Load())

		paths["second"].Store(false)
		time.Sleep(7 * time.Second)
		paths["second"].Store(true)
		paths["third"].Store(true)
		startLargeCall(client, "second")
		time.Sleep(6100 * time.Millisecond)
		require.True(t, client.IsStalled("third"), "a later stall has the others probed again")
	})
}
