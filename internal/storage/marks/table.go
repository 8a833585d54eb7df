package marks

import (
	"bytes"

	"github.com/tidwall/btree"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/witness"
)

// table holds the highest mark of every key, as immutable marks with disjoint spans, by start key.
type table struct{ entries btree.Map[string, *pb.Mark] }

func (t *table) listOverlapping(span keys.Span) (overlapping []*pb.Mark) {
	firstKey := string(span.Start)
	t.entries.Descend(firstKey, func(key string, mark *pb.Mark) bool {
		if span.Overlaps(witness.GetSpan(mark)) {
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

// findConflict returns a mark that claim lacks, or nil.
func (t *table) findConflict(claim *pb.Claim) *pb.Mark {
	for _, mark := range t.listOverlapping(witness.GetSpan(claim)) {
		if witness.IsConflict(claim, mark) {
			return mark
		}
	}
	return nil
}

// mergeMark raises the keys of added that have a lower mark or none, and reports whether there were any.
// The result does not depend on the order of the calls.
func (t *table) mergeMark(added *pb.Mark) (hasChanged bool) {
	position := added.StartKey
	for _, stored := range t.listOverlapping(witness.GetSpan(added)) {
		if witness.CompareMarks(stored, added) >= 0 {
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
func (t *table) putSection(mark *pb.Mark, start, end []byte) bool {
	if bytes.Compare(start, end) >= 0 {
		return false
	}
	t.entries.Set(string(start), &pb.Mark{StartKey: start, EndKey: end, Epoch: mark.Epoch, EraId: mark.EraId, Progress: mark.Progress})
	return true
}
