package continuity

import (
	"context"
	"fmt"
	"math"
	"sync/atomic"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/witness"
)

// CheckFence returns nil if no recovery had fenced the range when the call began. A fence is on a majority of the storage nodes,
// so half of them must answer. A recovery lists the archive after its fence, and so finds what was archived before the call.
// The witnesses omit nodes that are being decommissioned, and their list may be old, so the node must also have a tier lease: a
// recovery that skips it lists the archive only after that has expired.
func (w *Worker) CheckFence(ctx context.Context, descriptor *pb.RangeDescriptor) error {
	if version := w.Cluster.GetClusterVersion(); version != 0 && version < clusterversion.Version3 {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// Only a higher epoch conflicts with this claim.
	claim := &pb.Claim{StartKey: descriptor.StartKey, EndKey: descriptor.EndKey, Progress: math.MaxUint64,
		History: &pb.History{Epoch: witness.GetRebuildEpoch(descriptor.Generation)}}
	addresses := listAddresses(w.witnesses.Load().GetWitnesses())
	if len(addresses) == witness.MaxCount {
		// The fenced majority is one of all storage nodes, and may have none of those that receive marks.
		complete, err := w.fetchWitnesses(ctx, math.MaxInt32)
		if err != nil {
			return err
		}
		addresses = listAddresses(complete.GetWitnesses())
	}
	requiredCount := max(1, (len(addresses)+1)/2)
	var answerCount atomic.Int64
	responses := callWitnesses(ctx, addresses, requiredCount, func(ctx context.Context, address string) (*pb.WitnessResponse, error) {
		response, err := w.submitClaims(ctx, address, []*pb.Claim{claim}, true)
		if err == nil && answerCount.Add(1) == int64(requiredCount) {
			cancel()
		}
		return response, err
	})
	for address, response := range responses {
		if len(response.Conflicts) > 0 {
			w.reportConflicts(response.Conflicts)
			return fmt.Errorf("storage node %s knows a fence of range %x", address, descriptor.RangeId)
		}
	}
	if len(responses) < requiredCount {
		return fmt.Errorf("%d of %d witnesses answer, and %d are required", len(responses), len(addresses), requiredCount)
	}
	return w.Cluster.CheckAnswer(descriptor.StartKey, descriptor.Generation, true)
}
