package admin

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/rpc/rpctest"
)

func TestCommandWaitsLongerForAStartingNodeThanForAnAbsentOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Second) }) // A failed connection sleeps before it ends.
		network := &rpctest.MemoryNetwork{}
		starting, caller := network.StartEndpoint(t, "starting:1"), network.StartEndpoint(t, "caller:1")
		client, startedAt := &Client{Transport: caller.Client, JoinAddresses: []string{"absent:1"}}, time.Now()
		require.ErrorContains(t, client.waitForAnyNode(t.Context()), "cannot reach the metadata nodes")
		require.Less(t, time.Since(startedAt), ConnectTimeout+time.Second)

		client.JoinAddresses = []string{"starting:1"}
		require.ErrorContains(t, client.waitForAnyNode(t.Context()), "does not answer as a metadata node")
		time.AfterFunc(2*ConnectTimeout, func() {
			rpc.ManageStore.Handle(starting.Server, func(context.Context, *pb.StoreRequest) (*pb.StoreIdentity, error) { return &pb.StoreIdentity{}, nil })
		})
		require.NoError(t, client.waitForAnyNode(t.Context()))
	})
}
