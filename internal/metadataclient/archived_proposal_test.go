package metadataclient

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/rpc/rpctest"
	"github.com/rangestore/rangestore/internal/witness"
)

const (
	commandKind = pb.RequestKind_REQUEST_KIND_COMMAND
	barrierKind = pb.RequestKind_REQUEST_KIND_ARCHIVE_BARRIER
)

// scriptedAnswer answers one request of the expected kind.
type scriptedAnswer struct {
	kind       pb.RequestKind
	generation uint64
	rejection  error
}

// proposeToScript returns the result of ProposeAndArchive, which must use all answers. A further request cancels it.
func proposeToScript(t *testing.T, answers ...scriptedAnswer) error {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	remaining := make(chan scriptedAnswer, len(answers))
	for _, answer := range answers {
		remaining <- answer
	}
	close(remaining)
	endpoint := rpctest.Start(t, "", nil)
	handleRequest := func(request *pb.RangeRequest, _ buffer.Slice, reply rpc.Reply[*pb.RangeResponse]) {
		answer, found := <-remaining
		if !found || answer.kind != request.Kind {
			cancel()
			return
		}
		body, err := (&pb.Outcome{Error: object.EncodeError(answer.rejection)}).MarshalVT()
		reply.Send(&pb.RangeResponse{Body: body, Generation: answer.generation}, err)
	}
	rpc.ExecuteRange.HandleAsync(endpoint.Server, handleRequest)
	client := New(rpctest.Start(t, "", nil).Client, []string{endpoint.Address})
	client.cache.addLocations([]*pb.RangeLocation{{LeaderStoreId: 1, Range: &pb.RangeDescriptor{
		StartKey: []byte{0}, EndKey: []byte{0xff}, Generation: 1,
		Replicas: []*pb.ReplicaDescriptor{{StoreId: 1, Address: endpoint.Address}},
	}}})
	_, err := client.ProposeAndArchive(ctx, keys.MakeObjectKey(1, "key"), &pb.Command{})
	require.Empty(t, remaining)
	return err
}

func TestCommandSucceedsOnlyOnceItIsArchived(t *testing.T) {
	require.NoError(t, proposeToScript(t, scriptedAnswer{commandKind, 1, nil}, scriptedAnswer{barrierKind, 2, nil}))

	err := proposeToScript(t, scriptedAnswer{commandKind, 1, nil})
	require.ErrorIs(t, err, object.ServiceUnavailable)
	require.ErrorContains(t, err, "not archived yet")

	rejection := object.NewError(object.NoSuchVersion, "the version does not exist")
	require.ErrorIs(t, proposeToScript(t, scriptedAnswer{commandKind, 1, rejection}), object.NoSuchVersion)
}

func TestCommandIsRepeatedOnARangeThatWasRebuiltBeforeItsBarrier(t *testing.T) {
	rebuilt := witness.GetNextRebuildEpoch(0)
	require.NoError(t, proposeToScript(t,
		scriptedAnswer{commandKind, 1, nil}, scriptedAnswer{barrierKind, rebuilt, nil},
		scriptedAnswer{commandKind, rebuilt, nil}, scriptedAnswer{barrierKind, rebuilt, nil}))
}
