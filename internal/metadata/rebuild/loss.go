package rebuild

import (
	"slices"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/objectstate"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/systemstate"
	"github.com/rangestore/rangestore/internal/witness"
)

// The values of pb.RangeLoss.Source.
const (
	sourceArchive = "archive"
	sourceReplica = "replica"
	sourceNone    = "none"
)

// MakeLoss returns what the rebuild of plan under epoch loses, without regard to earlier rebuilds.
func MakeLoss(plan *pb.RangePlan, epoch uint64) *pb.RangeLoss {
	loss := &pb.RangeLoss{Epoch: epoch, CompleteUntilUs: plan.ArchivedAtUs, LostEntryCount: plan.LostEntryCount,
		UnprovenEntryCount: plan.UnprovenEntryCount, Defects: slices.Clone(plan.Defects), Source: sourceArchive, NewestSample: plan.NewestSample}
	if plan.Source == nil {
		loss.Source = sourceNone
	} else if plan.Source.Position == nil {
		loss.Source = sourceReplica
	}
	return loss
}

// makeCumulativeLoss is MakeLoss, with the earlier loss of the source unless machineState, that of the source, has acknowledged it.
func makeCumulativeLoss(plan *pb.RangePlan, epoch uint64, machineState []byte) *pb.RangeLoss {
	loss, earlier := MakeLoss(plan, epoch), plan.EarlierLoss
	if !isLossPending(earlier, plan.StartKey, machineState) {
		return loss
	}
	loss.CompleteUntilUs = min(loss.CompleteUntilUs, earlier.CompleteUntilUs)
	loss.LostEntryCount += earlier.LostEntryCount
	loss.UnprovenEntryCount += earlier.UnprovenEntryCount
	for _, defect := range earlier.Defects {
		if !slices.Contains(loss.Defects, defect) {
			loss.Defects = append(loss.Defects, defect)
		}
	}
	return loss
}

// GetPendingLoss returns the loss of a rebuilt replica until `range resume-deletions`, and otherwise nil.
func GetPendingLoss(replica *pb.SurvivingReplica) *pb.RangeLoss {
	start := replica.GetRange().GetStartKey()
	if loss := getRecordedLoss(replica.GetHistory(), start); isLossPending(loss, start, replica.GetMachineState()) {
		return loss
	}
	return nil
}

// getRecordedLoss returns a loss with only an epoch if the third release, which records none, has rebuilt the range. That release
// acknowledges a loss only in object ranges, so the others have one only until they serve.
func getRecordedLoss(history *pb.History, start keys.RangeKey) *pb.RangeLoss {
	epoch := witness.GetRebuildEpoch(history.GetEpoch())
	if history.GetLoss() == nil && epoch != 0 && (start.GetSpace() == keys.SpaceObject || witness.IsRebuilt(history)) {
		return &pb.RangeLoss{Epoch: epoch}
	}
	return history.GetLoss()
}

// isLossPending reports whether loss, which may be nil, is not acknowledged in the state of the range that begins at start.
func isLossPending(loss *pb.RangeLoss, start keys.RangeKey, machineState []byte) bool {
	if loss == nil {
		return false
	} else if start.GetSpace() != keys.SpaceObject {
		return systemstate.DecodeRecoveryEpoch(machineState) < loss.Epoch || !systemstate.IsLossAcknowledged(machineState)
	}
	state, err := objectstate.DecodeState(machineState)
	return err != nil || state.Recovery.GetEpoch() < loss.Epoch || state.Recovery.GetHoldsDeletions()
}
