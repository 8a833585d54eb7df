package maintenance

import (
	"cmp"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
	"github.com/rangestore/rangestore/internal/systemstate"
)

// addVolumeRange returns recovered, which may be nil, with the volume range at startKey.
func (w *Worker) addVolumeRange(recovered *pb.RecoveredRanges, startKey keys.RangeKey) *pb.RecoveredRanges {
	// The next poll repeats a read that fails.
	_ = w.readRange(startKey, func(view statemachine.View) error {
		if epoch := systemstate.DecodeRecoveryEpoch(view.State); epoch > recovered.GetVolumeEpoch() {
			recovered = cmp.Or(recovered, &pb.RecoveredRanges{})
			recovered.VolumeEpoch = epoch
		}
		return nil
	})
	return recovered
}

// addObjectRange returns recovered with an object range. Both arguments may be nil.
func addObjectRange(recovered *pb.RecoveredRanges, recovery *pb.RangeRecovery) *pb.RecoveredRanges {
	if !recovery.GetHoldsDeletions() {
		return recovered
	}
	recovered = cmp.Or(recovered, &pb.RecoveredRanges{})
	if recovered.HeldCount++; recovery.IsUnreconciled {
		recovered.UnreconciledCount++
	}
	return recovered
}
