package witness

import (
	"bytes"

	"github.com/tidwall/btree"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
)

// Table holds the highest mark of every key, as immutable marks with disjoint spans, by start key,
// and the latest boot of every metadata store.
type Table struct {
	entries btree.Map[string, *pb.Mark]
	// boots holds immutable entries, by store ID.
	boots map[uint64]*pb.BootEntry
}

func (t *Table) listOverlapping(span keys.Span) (overlapping []*pb.Mark) {
	firstKey := string(span.Start)
	t.entries.Descend(firstKey, func(key string, mark *pb.Mark) bool {
		if span.Overlaps(GetSpan(mark)) {
			firstKey = key
		}
		return false
	})
	t.entries.Ascend(firstKey, func(key string, mark *pb.Mark) bool {
		if key >= string(span.End) {
			return false
		}
		overlapping = append(overlapping, mark)
		return true
	})
	return overlapping
}

// ListMarks returns the marks in key order.
func (t *Table) ListMarks() []*pb.Mark { return t.entries.Values() }

// SubmitClaims returns the conflicts of the claims of request, and the marks that the other claims have raised.
func (t *Table) SubmitClaims(request *pb.WitnessRequest) (conflicts, raised []*pb.Mark) {
	for _, claim := range request.Claims {
		if conflict := t.findConflict(claim); conflict != nil {
			conflicts = append(conflicts, conflict)
		} else if mark := MakeMark(claim); !request.IsReadOnly && mark.Progress+mark.Index > 0 && t.MergeMark(mark) {
			raised = append(raised, mark)
		}
	}
	return conflicts, raised
}

// findConflict returns a mark that claim lacks, or nil.
func (t *Table) findConflict(claim *pb.Claim) *pb.Mark {
	for _, mark := range t.listOverlapping(GetSpan(claim)) {
		if IsConflict(claim, mark) {
			return mark
		}
	}
	return nil
}

// MergeMark raises the keys of added that have a lower mark or none, and reports whether there were any.
// The result does not depend on the order of the calls.
func (t *Table) MergeMark(added *pb.Mark) (hasChanged bool) {
	position := added.StartKey
	for _, stored := range t.listOverlapping(GetSpan(added)) {
		if CompareMarks(stored, added) >= 0 {
			hasChanged = t.putSection(added, position, stored.StartKey) || hasChanged
			position = stored.EndKey
			continue
		}
		t.entries.Delete(string(stored.StartKey))
		t.putSection(stored, stored.StartKey, added.StartKey)
		t.putSection(stored, added.EndKey, stored.EndKey)
	}
	return t.putSection(added, position, added.EndKey) || hasChanged
}

// putSection stores mark for the keys from start to end, and reports whether there are any.
func (t *Table) putSection(mark *pb.Mark, start, end []byte) bool {
	if bytes.Compare(start, end) >= 0 {
		return false
	}
	t.entries.Set(string(start), &pb.Mark{StartKey: start, EndKey: end, Epoch: mark.Epoch, EraId: mark.EraId, Progress: mark.Progress,
		RangeId: mark.RangeId, Term: mark.Term, Index: mark.Index, Eras: mark.Eras})
	return true
}
