package rpc_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/rpc/rpctest"
)

var echoMethod = rpc.NewMethod[pb.Attribute, pb.Attribute](200, rpc.LaneCommand)

func startEchoServer(t testing.TB, address string) (*rpctest.Endpoint, *atomic.Int64) {
	endpoint, callCount := rpctest.Start(t, address, nil), new(atomic.Int64)
	echoMethod.HandleAsync(endpoint.Server, func(request *pb.Attribute, payload buffer.Slice, reply rpc.Reply[*pb.Attribute]) {
		defer payload.Release()
		callCount.Add(1)
		if request.Name == "fail" {
			reply.Send(nil, object.NewError(object.NoSuchKey, "key %q", request.Value))
			return
		}
		reply.SendWithPayload(request, payload)
	})
	return endpoint, callCount
}

func TestConcurrentCallsKeepTheirMessagesAndPayloads(t *testing.T) {
	server, _ := startEchoServer(t, "")
	for name, client := range map[string]*rpc.Client{"remote": rpctest.Start(t, "", nil).Client, "local": server.Client} {
		t.Run(name, func(t *testing.T) {
			var callers sync.WaitGroup
			for seed := range byte(16) {
				callers.Go(func() {
					source := rand.NewChaCha8([32]byte{seed})
					for _, size := range []int{0, 1, 8 << 10, 8<<10 + 1, 300 << 10, 5, 2 << 20} {
						sent := buffer.GetBuffer(size)
						_, _ = source.Read(sent.Bytes)
						request := &pb.Attribute{Value: sent.Bytes[:min(size, 100)]}
						response, received, err := echoMethod.WithLane(rpc.Lane(seed%5)).CallWithPayload(t.Context(), client, server.Address, request, sent.GetSlice())
						assert.NoError(t, err)
						assert.True(t, request.EqualVT(response) && bytes.Equal(sent.Bytes, received.Bytes), "size %d", size)
						received.Release()
						sent.Release()
					}
				})
			}
			callers.Wait()
			_, err := echoMethod.Call(t.Context(), client, server.Address, &pb.Attribute{Name: "fail", Value: []byte("k")})
			require.Equal(t, object.NewError(object.NoSuchKey, `key "k"`), err)
		})
	}
}

func TestPeerWithoutTheSecretIsRefused(t *testing.T) {
	server, callCount := startEchoServer(t, "")
	credentials, err := rpc.NewCredentials([]byte("a different secret"))
	require.NoError(t, err)
	client := rpc.NewClient(rpc.ClientOptions{Credentials: credentials})
	defer client.Close()
	_, err = echoMethod.Call(t.Context(), client, server.Address, &pb.Attribute{})
	require.ErrorContains(t, err, "different cluster secret")

	anonymous, err := tls.Dial("tcp", server.Address, &tls.Config{InsecureSkipVerify: true})
	require.NoError(t, err)
	defer anonymous.Close()
	_, err = io.ReadAll(anonymous)
	require.ErrorContains(t, err, "certificate required")
	require.Zero(t, callCount.Load())
}

func TestSecretIgnoresByteOrderMarkAndLineEnding(t *testing.T) {
	plain, err := rpc.NewCredentials([]byte(rpctest.Secret))
	require.NoError(t, err)
	saved, err := rpc.NewCredentials([]byte("\ufeff" + rpctest.Secret + "\r\n"))
	require.NoError(t, err)
	require.Equal(t, plain.GetAdminToken(), saved.GetAdminToken())
	_, err = rpc.NewCredentials([]byte("short\n"))
	require.ErrorContains(t, err, "5 bytes")
}

func TestFrameFromAnotherClusterIsNotDispatched(t *testing.T) {
	server, callCount := startEchoServer(t, "")
	caller := rpctest.Start(t, "", nil)
	server.Credentials.SetClusterID(1)
	caller.Credentials.SetClusterID(2)
	_, err := echoMethod.Call(t.Context(), caller.Client, server.Address, &pb.Attribute{})
	require.ErrorContains(t, err, "different clusters")
	require.Zero(t, callCount.Load())
}

func TestCallsResumeAfterThePeerRestarts(t *testing.T) {
	server, _ := startEchoServer(t, "")
	client := rpctest.Start(t, "", nil).Client
	callEcho := func() error {
		_, err := echoMethod.Call(t.Context(), client, server.Address, &pb.Attribute{})
		return err
	}
	require.NoError(t, callEcho())
	server.Close()
	require.ErrorIs(t, callEcho(), rpc.ErrUnreachable)
	startEchoServer(t, server.Address)
	require.Eventually(t, func() bool { return callEcho() == nil }, time.Minute, 10*time.Millisecond)
}

func TestSilentPeerFailsCallsAndBoundsTheQueue(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client, payload := rpctest.Start(t, "", nil).Client, buffer.Slice{Bytes: make([]byte, 8<<20)}
	failures := make(chan error, 32)
	for range cap(failures) {
		echoMethod.Start(client, listener.Addr().String(), &pb.Attribute{}, payload, func(_ *pb.Attribute, _ buffer.Slice, err error) { failures <- err })
	}
	for index := range cap(failures) {
		if index < 16 {
			require.ErrorIs(t, <-failures, object.SlowDown)
		} else {
			require.ErrorIs(t, <-failures, rpc.ErrUnreachable)
		}
	}
}

func TestSlowHandlerOutlivesTheSilenceLimit(t *testing.T) {
	t.Parallel()
	server := rpctest.Start(t, "", nil)
	echoMethod.Handle(server.Server, func(_ context.Context, request *pb.Attribute) (*pb.Attribute, error) {
		time.Sleep(7 * time.Second)
		return request, nil
	})
	_, err := echoMethod.Call(t.Context(), rpctest.Start(t, "", nil).Client, server.Address, &pb.Attribute{})
	require.NoError(t, err)
}

func BenchmarkConcurrentCalls(b *testing.B) {
	server, _ := startEchoServer(b, "")
	client := rpctest.Start(b, "", nil).Client
	b.SetParallelism(32)
	b.RunParallel(func(iterations *testing.PB) {
		for request := (&pb.Attribute{Value: make([]byte, 100)}); iterations.Next(); {
			if _, err := echoMethod.Call(b.Context(), client, server.Address, request); err != nil {
				b.Error(err)
			}
		}
	})
}

func TestPartialResponsesPrecedeTheFinalOne(t *testing.T) {
	server := rpctest.Start(t, "", nil)
	echoMethod.HandleAsync(server.Server, func(_ *pb.Attribute, _ buffer.Slice, reply rpc.Reply[*pb.Attribute]) {
		reply.SendPartial(&pb.Attribute{Name: "first"})
		reply.SendPartial(&pb.Attribute{Name: "second"})
		reply.Send(&pb.Attribute{Name: "final"}, nil)
	})
	for _, client := range []*rpc.Client{rpctest.Start(t, "", nil).Client, server.Client} {
		names := make(chan string, 3)
		pending := echoMethod.Start(client, server.Address, &pb.Attribute{}, buffer.Slice{}, func(response *pb.Attribute, _ buffer.Slice, _ error) {
			names <- response.GetName()
		})
		require.Equal(t, []string{"first", "second", "final"}, []string{<-names, <-names, <-names})
		require.False(t, pending.Cancel(), "the call is still in progress")
	}
}

func TestDuplicateMethodIDPanics(t *testing.T) {
	require.PanicsWithValue(t, "method ID 200 is declared twice", func() { rpc.NewMethod[pb.Empty, pb.Empty](echoMethod.ID, rpc.LaneRaft) })
}
