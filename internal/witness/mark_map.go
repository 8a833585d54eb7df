package witness

import (
	"bytes"

	"github.com/tidwall/btree"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
)

// MarkMap holds the highest mark of every key, as immutable marks with disjoint spans.
type MarkMap struct{ entries btree.Map[string, *pb.Mark] }

// ListOverlapping returns the marks that overlap span, in key order.
func (m *MarkMap) ListOverlapping(span keys.Span) (overlapping []*pb.Mark) {
	firstKey := string(span.Start)
	m.entries.Descend(firstKey, func(key string, mark *pb.Mark) bool {
		if span.Overlaps(GetSpan(mark)) {
			firstKey = key
		}
		return false
	})
	m.entries.Ascend(firstKey, func(key string, mark *pb.Mark) bool {
		if key >= string(span.End) {
			return false
		}
		overlapping = append(overlapping, mark)
		return true
	})
	return overlapping
}

// ListMarks returns the marks in key order.
func (m *MarkMap) ListMarks() []*pb.Mark { return m.entries.Values() }

// MergeMark raises the keys of added that have a lower mark or none, and reports whether there were any.
// The result does not depend on the order of the calls.
func (m *MarkMap) MergeMark(added *pb.Mark) (hasChanged bool) {
	position := added.StartKey
	for _, stored := range m.ListOverlapping(GetSpan(added)) {
		if CompareMarks(stored, added) >= 0 {
			hasChanged = m.putSection(added, position, stored.StartKey) || hasChanged
			position = stored.EndKey
			continue
		}
		m.entries.Delete(string(stored.StartKey))
		m.putSection(stored, stored.StartKey, added.StartKey)
		m.putSection(stored, added.EndKey, stored.EndKey)
	}
	return m.putSection(added, position, added.EndKey) || hasChanged
}

// putSection stores mark for the keys from start to end, and reports whether there are any.
func (m *MarkMap) putSection(mark *pb.Mark, start, end []byte) bool {
	if bytes.Compare(start, end) >= 0 {
		return false
	}
	m.entries.Set(string(start), &pb.Mark{StartKey: start, EndKey: end, Epoch: mark.Epoch, EraId: mark.EraId, Progress: mark.Progress,
		RangeId: mark.RangeId, Term: mark.Term, Index: mark.Index, Eras: mark.Eras, ArchivedProgress: mark.ArchivedProgress,
		ProgressTerm: mark.ProgressTerm, ProgressIndex: mark.ProgressIndex})
	return true
}
