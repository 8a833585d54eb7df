package continuity

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/knownissue"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc/rpctest"
	"github.com/rangestore/rangestore/internal/witness"
)

// A legal hold is acknowledged only after CheckFence.
func TestKnownIssueFenceCheckFailsWithAServingQuorum(t *testing.T) {
	const witnessCount, failedCount = 7, 4
	var endpoints []*rpctest.Endpoint
	list := &pb.WitnessList{Set: &pb.WitnessSet{Version: 1}}
	for index := range witnessCount {
		endpoint := rpctest.Start(t, "", nil)
		member := &pb.WitnessMember{Address: endpoint.Address, Id: uint64(index + 1), FailureDomain: fmt.Sprint("rack-", max(index, failedCount-1))}
		witness.SubmitClaims.Handle(endpoint.Server, func(context.Context, *pb.WitnessRequest) (*pb.WitnessResponse, error) {
			return &pb.WitnessResponse{Stamp: &pb.WitnessStamp{WitnessId: member.Id}}, nil
		})
		endpoints, list.Set.Members = append(endpoints, endpoint), append(list.Set.Members, member)
		list.Witnesses = append(list.Witnesses, &pb.Witness{Address: endpoint.Address})
	}
	w := startWorker(t, nil)
	w.witnesses.Store(list)
	require.NoError(t, w.CheckFence(t.Context(), &pb.RangeDescriptor{}))

	for _, endpoint := range endpoints[:failedCount] {
		endpoint.Close()
	}
	require.True(t, witness.NewQuorum(list.Set).IsMet(witness.RuleServing, func(member *pb.WitnessMember) bool { return member.Id > failedCount }))
	err := w.CheckFence(t.Context(), &pb.RangeDescriptor{})
	knownissue.RequireSymptom(t, err != nil, "the check for a fence fails although the cluster serves without one failure domain")
}
