package rpc_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/rpc/rpctest"
)

func TestCallAtTheIdleTimeoutSucceeds(t *testing.T) {
	for idleTime := 119 * time.Second; idleTime < 122*time.Second; idleTime += 100 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			t.Cleanup(func() { time.Sleep(time.Hour) }) // Closed connections end after timers.
			var network rpctest.MemoryNetwork
			server := network.StartEndpoint(t, "")
			echoMethod.HandleAsync(server.Server, func(request *pb.Attribute, _ buffer.Slice, reply rpc.Reply[*pb.Attribute]) {
				time.AfterFunc(10*time.Second, func() { reply.Send(request, nil) })
			})
			client := rpc.NewClient(rpc.ClientOptions{Credentials: server.Credentials, Dial: network.DialAddress,
				// This delays each call after it has taken its connection.
				ChooseFault: func(string, rpc.MethodID) rpc.Fault {
					time.Sleep(200 * time.Millisecond)
					return rpc.Fault{}
				}})
			defer client.Close()
			for range 2 {
				_, err := echoMethod.Call(t.Context(), client, server.Address, &pb.Attribute{})
				require.NoError(t, err, "idle time %v", idleTime)
				time.Sleep(idleTime)
			}
			time.Sleep(5 * time.Second)
			require.Zero(t, client.GetConnectionCount())
		})
	}
}
