package continuity

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/replica"
	"github.com/rangestore/rangestore/internal/rpc/rpctest"
	"github.com/rangestore/rangestore/internal/witness"
)

func TestBootResponseHasTheFencesOfEveryBatchOfSpans(t *testing.T) {
	var table witness.Table
	request := &pb.BootRequest{Entry: &pb.BootEntry{StoreId: 1}, IsReadOnly: true}
	for id := range uint64(maxSpanCount + 1) {
		span := keys.Span{Start: keys.MakeVolumeKey(id), End: keys.MakeVolumeKey(id + 1)}
		request.Spans = append(request.Spans, &pb.Claim{StartKey: span.Start, EndKey: span.End})
		table.MergeMark(witness.MakeFence(span, witness.GetNextRebuildEpoch(0)))
	}
	endpoint := rpctest.Start(t, "", nil)
	witness.RegisterBoot.Handle(endpoint.Server, func(_ context.Context, batch *pb.BootRequest) (*pb.BootResponse, error) {
		response, _ := table.RegisterBoot(batch)
		return response, nil
	})
	w := New(Options{Server: endpoint.Server, Client: endpoint.Client})
	response, err := w.registerBoot(t.Context(), endpoint.Address, &replica.BootRound{Request: request})
	require.NoError(t, err)
	require.Len(t, response.Fences, len(request.Spans))
}
