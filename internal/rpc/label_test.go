package rpc_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/rpc/rpctest"
)

func TestLabelReachesTheHandlerPastABlockedClass(t *testing.T) {
	server, client := rpctest.Start(t, "", nil), rpctest.Start(t, "", nil).Client
	labels, resume := make(chan admission.Label, 1), make(chan struct{})
	defer close(resume)
	echoMethod.HandleAsync(server.Server, func(request *pb.Attribute, _ buffer.Slice, reply rpc.Reply[*pb.Attribute]) {
		if labels <- reply.GetLabel(); reply.GetLabel().Class == admission.ClassBulk {
			<-resume // This blocks the connection's reader.
		}
		reply.Send(request, nil)
	})
	for _, sent := range []admission.Label{
		{Tenant: 1 << 31, Class: admission.ClassBulk, Deadline: time.Now().Add(time.Hour)},
		{Tenant: 7, Class: admission.ClassInteractive, Deadline: time.Now().Add(2 * time.Hour)},
		{},
	} {
		require.NoError(t, echoMethod.WithLabel(sent).Send(client, server.Address, &pb.Attribute{}))
		received := <-labels
		require.WithinRange(t, received.Deadline, sent.Deadline, sent.Deadline.Add(time.Minute))
		received.Deadline = sent.Deadline
		require.Equal(t, sent, received)
	}
}
