package continuity

import (
	"context"
	"fmt"
	"math"

	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/witness"
)

// CheckFence returns nil if no recovery had fenced the range when the call began. A fence is on a member of every serving quorum,
// so one must answer. A recovery lists the archive after its fence, and so finds what was archived before the call.
// The node must also have a tier lease: a recovery that skips it lists the archive only after that has expired.
func (w *Worker) CheckFence(ctx context.Context, descriptor *pb.RangeDescriptor) (err error) {
	// Only a higher epoch conflicts with this claim.
	claim := &pb.Claim{StartKey: descriptor.StartKey, EndKey: descriptor.EndKey, Progress: math.MaxUint64,
		History: &pb.History{Epoch: witness.GetRebuildEpoch(descriptor.Generation)}}
	list := w.witnesses.Load()
	if list.GetSet() == nil && len(list.GetWitnesses()) == witness.MaxCount {
		if list, err = w.fetchWitnesses(ctx, math.MaxInt32); err != nil {
			return err
		}
	}
	check := w.checkClaims(ctx, list, []*pb.Claim{claim}, witness.RuleServing, 0)
	if len(check.conflicts) > 0 {
		w.reportConflicts(check.conflicts)
		return fmt.Errorf("a witness knows a fence of range %x", descriptor.RangeId)
	}
	if !check.hasQuorum || len(check.responses) == 0 {
		return fmt.Errorf("%d of %d witnesses answer, and a serving quorum of the current ones is required", len(check.responses),
			len(check.responses)+len(check.silentAddresses))
	}
	return w.Cluster.CheckAnswer(descriptor.StartKey, descriptor.Generation, true)
}
