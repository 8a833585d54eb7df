// Package witness defines how storage nodes witness the progress of the metadata ranges, so that a
// range notices when a majority of its disks has been restored from older copies.
//
// Invariants:
//
//  1. Progress rises only with committed commands, splits and moves, which a suspended range does not
//     accept. So a rolled-back range cannot overtake its marks through elections and restarts.
//  2. A mark is committed state, so every history that has not been rolled back contains it.
//  3. An era without a command raises no progress. Starting old disks therefore does not outdate the newer ones.
package witness

import (
	"cmp"
	"slices"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
)

// maxEraCount bounds the history, which is stored with every batch of commands.
const maxEraCount = 4

// SubmitClaims compares claims with the marks of a storage node, and stores the marks of those without a conflict.
var SubmitClaims = rpc.NewMethod[pb.WitnessRequest, pb.WitnessResponse](181, rpc.LaneCommand)

// GetSpan returns the keys of a mark or a claim.
func GetSpan(bounded interface {
	GetStartKey() []byte
	GetEndKey() []byte
},
) keys.Span {
	return keys.Span{Start: bounded.GetStartKey(), End: bounded.GetEndKey()}
}

// AppendEra returns eras with one more that begins at progress. It does not modify eras.
func AppendEra(eras []*pb.Era, id, progress uint64) []*pb.Era {
	eras = slices.DeleteFunc(slices.Clone(eras), func(era *pb.Era) bool { return era.StartProgress == progress })
	return append(eras[max(0, len(eras)+1-maxEraCount):], &pb.Era{Id: id, StartProgress: progress})
}

// findEra returns the era in which history reached progress, or nil if that is older than all retained ones.
func findEra(history *pb.History, progress uint64) *pb.Era {
	for _, era := range slices.Backward(history.GetEras()) {
		if era.StartProgress < progress {
			return era
		}
	}
	return nil
}

// MakeMark returns the mark of the last command of claim.
func MakeMark(claim *pb.Claim) *pb.Mark {
	mark := &pb.Mark{StartKey: claim.StartKey, EndKey: claim.EndKey, Epoch: claim.History.GetEpoch(),
		EraId: findEra(claim.History, claim.Progress).GetId(), Progress: claim.Progress,
		RangeId: claim.RangeId, Term: claim.Term, Index: claim.Index, ArchivedProgress: claim.ArchivedProgress,
		ProgressTerm: claim.ProgressTerm, ProgressIndex: claim.ProgressIndex}
	if claim.RangeId != 0 {
		mark.Eras = claim.History.GetEras()
	}
	return mark
}

// GetRequiredPosition returns the entry that every log must have to lack no progress of mark. A mark from before cluster
// version 5 names only the last applied entry.
func GetRequiredPosition(mark *pb.Mark) (term, index uint64) {
	if mark.GetProgressIndex() != 0 {
		return mark.ProgressTerm, mark.ProgressIndex
	}
	return mark.GetTerm(), mark.GetIndex()
}

// HasDiverged reports whether history, at progress, is neither a prefix nor a continuation of the history of mark.
func HasDiverged(history *pb.History, progress uint64, mark *pb.Mark) bool {
	common := min(progress, mark.Progress)
	own, witnessed := findEra(history, common), findEra(&pb.History{Eras: mark.Eras}, common)
	return own != nil && witnessed != nil && own.Id != witnessed.Id
}

// CompareMarks orders two marks of one key in one history.
func CompareMarks(left, right *pb.Mark) int {
	return cmp.Or(cmp.Compare(left.Epoch, right.Epoch), cmp.Compare(left.Progress, right.Progress),
		cmp.Compare(left.Term, right.Term), cmp.Compare(left.Index, right.Index),
		cmp.Compare(left.ArchivedProgress, right.ArchivedProgress), cmp.Compare(left.ProgressIndex, right.ProgressIndex))
}

// IsConflict reports whether mark is about keys of claim, and the history of claim does not contain it.
func IsConflict(claim *pb.Claim, mark *pb.Mark) bool {
	if !GetSpan(claim).Overlaps(GetSpan(mark)) {
		return false
	}
	if epoch := claim.History.GetEpoch(); mark.Epoch != epoch {
		return mark.Epoch > epoch
	}
	era := findEra(claim.History, mark.Progress)
	return mark.Progress > claim.Progress || era != nil && era.Id != mark.EraId
}
