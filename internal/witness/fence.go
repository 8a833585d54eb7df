package witness

import (
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
)

// rebuildEpochStep separates the epochs of two rebuilds. A rebuilt range begins with its epoch as the generation of its
// descriptor too, which is therefore above that of every earlier descriptor, known or not.
const rebuildEpochStep = 1 << 32

// StoreFences makes a storage node sync fences whose epoch is above all that it knows. A request without fences only
// reads.
var StoreFences = rpc.NewMethod[pb.FenceRequest, pb.WitnessFenceResponse](190, rpc.LaneBackground)

// GetRebuildEpoch returns the epoch of the rebuild from which an epoch or a generation descends, or 0 if there was none.
func GetRebuildEpoch(epochOrGeneration uint64) uint64 {
	return epochOrGeneration - epochOrGeneration%rebuildEpochStep
}

// GetNextRebuildEpoch returns the lowest rebuild epoch above epoch.
func GetNextRebuildEpoch(epoch uint64) uint64 { return GetRebuildEpoch(epoch) + rebuildEpochStep }

// IsRebuilt reports whether history is that of a rebuilt range that has not begun an era yet.
func IsRebuilt(history *pb.History) bool { return history.GetEpoch() != 0 && len(history.Eras) == 0 }

// MakeFence returns the mark that no history of span from before the rebuild epoch contains.
func MakeFence(span keys.Span, epoch uint64) *pb.Mark {
	return &pb.Mark{StartKey: span.Start, EndKey: span.End, Epoch: GetRebuildEpoch(epoch)}
}

func isFence(mark *pb.Mark) bool {
	return mark.Epoch >= rebuildEpochStep && mark.Progress+mark.Index == 0
}

// StoreFences answers request from memory, and reports whether it has stored the fences.
func (t *Table) StoreFences(request *pb.FenceRequest) (response *pb.WitnessFenceResponse, isStored bool) {
	response = &pb.WitnessFenceResponse{Marks: t.marks.ListMarks(), Stamp: t.MakeStamp(), Boots: t.ListBoots()}
	for _, mark := range t.ListMarks() {
		response.HighestEpoch = max(response.HighestEpoch, mark.Epoch)
	}
	for _, fence := range request.Fences {
		if isFence(fence) && fence.Epoch > response.HighestEpoch {
			isStored = t.fences.MergeMark(fence) || isStored
		}
	}
	return response, isStored
}

// ListUnfencedQuorum returns the witnesses that could still grant a lease, with the margin, after a fence on those of responses.
// It returns nil if there are too few. set is the newest known one, or nil.
func ListUnfencedQuorum(set *pb.WitnessSet, responses map[string]*pb.WitnessFenceResponse, destroyedAddresses []string,
	margin Margin,
) []string {
	quorum := NewQuorum(set)
	if set == nil {
		quorum = newReportedQuorum(responses)
	}
	return quorum.WithDestroyed(quorum.ListMembersAt(destroyedAddresses)).ListAbsentQuorum(RuleServing, CollectAnswers(responses).HasMember, margin)
}
