package continuity

import (
	"context"
	"testing"

	"github.com/rangestore/rangestore/internal/knownissue"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/replica"
	"github.com/rangestore/rangestore/internal/rpc/rpctest"
	"github.com/rangestore/rangestore/internal/witness"
)

func TestKnownIssueRebuiltRangeAwaitsWitnessesDespiteAStorageMajority(t *testing.T) {
	const nodeCount, absentCount = 35, 16
	list := &pb.WitnessList{}
	for index := range nodeCount {
		endpoint := rpctest.Start(t, "", nil)
		if index >= absentCount {
			witness.SubmitClaims.Handle(endpoint.Server, func(context.Context, *pb.WitnessRequest) (*pb.WitnessResponse, error) {
				return &pb.WitnessResponse{}, nil
			})
		}
		list.Witnesses = append(list.Witnesses, &pb.Witness{Address: endpoint.Address})
	}
	endpoint := rpctest.Start(t, "", nil)
	rebuilt := replica.RangeHistory{Range: &pb.RangeDescriptor{}, History: &pb.History{Epoch: witness.GetNextRebuildEpoch(0)}}
	answers := New(Options{Server: endpoint.Server, Client: endpoint.Client}).collectWitnessAnswers(t.Context(), list, []replica.RangeHistory{rebuilt})
	knownissue.RequireSymptom(t, !rebuilt.MayResume(answers.WitnessAnswers), "the rebuilt range waits although 19 of 35 storage nodes answer")
}
