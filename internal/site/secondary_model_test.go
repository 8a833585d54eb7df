package site_test

import (
	"math/bits"
	"testing"

	"github.com/stretchr/testify/require"
)

// visitor receives a successor state, and the invariant that the transition has violated, or "".
type visitor[State any] func(next State, violation string)

// findViolation returns the first violation in depth-first order from the zero state, or "".
func findViolation[State comparable](t *testing.T, visitSuccessors func(State, visitor[State])) (violation string) {
	var initial State
	visited, stack := map[State]bool{initial: true}, []State{initial}
	for len(stack) > 0 && violation == "" {
		state := stack[len(stack)-1]
		stack = stack[:len(stack)-1]
		visitSuccessors(state, func(next State, violated string) {
			if violation == "" {
				violation = violated
			}
			if !visited[next] {
				visited[next], stack = true, append(stack, next)
			}
		})
	}
	t.Logf("%d states", len(visited))
	return violation
}

// The secondary model has 2 keys, a range that splits between them at any step, 4 source segments, a backfill, one gap
// or recovery, bytes that the source has removed, a sequential reader and a forced promotion. Each recent command
// may be applied again at any later step, which covers former pullers. A value is 1 + the segment that wrote it, or 0.
const (
	segmentCount = 4
	maxPageCount = segmentCount + 4
	bothKeys     = 0b11
	// cutSegments has bit n if segment n is a cut. Segment 0 is the state before the link.
	cutSegments = 0b11011
)

// keySegments has bit n if segment n changes the key.
var keySegments = [2]uint8{0b11101, 0b00111}

func getSourceValue(key int, segment int8) int8 {
	return int8(bits.Len8(keySegments[key] & (1<<(segment+1) - 1)))
}

func findNextCut(segment int8) int8 {
	return segment + int8(bits.TrailingZeros8(cutSegments>>segment))
}

type modelPage struct {
	// values has 0 for no change.
	values [2]int8
	// cut is the segment of a cut that follows every scan page, or 0.
	cut int8
}

type modelRange struct{ value, appliedPage int8 }

type secondaryState struct {
	sourceSegment, cursor, minCut                  int8
	inbox                                          [maxPageCount + 1]modelPage
	lastPage, releasedPage, sentPage, finishedPage int8
	scannedKeys                                    uint8
	isComplete, completesScan, hadFault, isSplit   bool
	// ranges has equal applied pages until the split.
	ranges [2]modelRange
	// scanValues were read when the inbox ended at scanBase and the source at scanSegment, and are not appended yet.
	scanValues            [2]int8
	scanBase, scanSegment int8
	// A read in progress has found readValue and the applied page readPage. observedCut is the newest that a response implies.
	readValue, readPage, observedCut int8
}

// secondaryModel has either the faults or the reader, which keeps it small.
type secondaryModel struct {
	omission  string
	hasReader bool
}

func (s secondaryState) isAtCut() bool {
	for segment := range int8(segmentCount + 1) {
		if findNextCut(segment) == segment &&
			s.ranges[0].value == getSourceValue(0, segment) && s.ranges[1].value == getSourceValue(1, segment) {
			return true
		}
	}
	return false
}

func (m secondaryModel) visitSuccessors(s secondaryState, visitUnchecked visitor[secondaryState]) {
	visit := func(next secondaryState, violation string) {
		mayPromote := next.finishedPage == next.releasedPage || m.omission == "finishing before a promotion"
		if next.isComplete && mayPromote && !next.isAtCut() {
			violation = "a forced promotion would keep a state that is no cut"
		}
		visitUnchecked(next, violation)
	}
	if next := s; !s.isSplit {
		if next.isSplit = true; m.omission == "inheriting the applied page" {
			next.ranges[1].appliedPage = 0
		}
		visit(next, "")
	}
	m.visitFaults(s, visit)
	m.visitAppends(s, visit)
	m.visitReleases(s, visit)
	if m.visitApplies(s, visit); m.hasReader {
		m.visitReads(s, visit)
	}
}

// dropPages empties the inbox, and returns the keys that it has changed.
func (s *secondaryState) dropPages() (droppedKeys uint8) {
	for page := s.finishedPage + 1; page <= s.lastPage; page++ {
		for key, value := range s.inbox[page].values {
			droppedKeys |= uint8(min(value, 1)) << key
		}
		s.inbox[page] = modelPage{}
	}
	s.releasedPage, s.sentPage, s.finishedPage = s.lastPage, s.lastPage, s.lastPage
	s.completesScan, s.scanValues, s.scanBase, s.scanSegment = false, [2]int8{}, 0, 0
	return droppedKeys
}

func (m secondaryModel) visitFaults(s secondaryState, visit visitor[secondaryState]) {
	if m.hasReader || s.hadFault || !s.isComplete || s.finishedPage != s.releasedPage {
		return
	}
	s.hadFault = true
	// The source reports a gap for key 0, and its next segment lacks that key.
	if gap := s; s.cursor < s.sourceSegment {
		droppedKeys := gap.dropPages()
		if gap.scannedKeys = 0b10 &^ droppedKeys; m.omission == "scanning the dropped keys" {
			gap.scannedKeys = 0b10
		}
		gap.appendSegment(0b10, false)
		visit(gap, "")
	}
	recovered := s
	recovered.dropPages()
	recovered.scannedKeys, recovered.ranges[1] = 0, modelRange{}
	if recovered.isComplete = m.omission == "incompleteness after a recovery"; !s.isSplit {
		recovered.ranges[0] = modelRange{}
	}
	visit(recovered, "")
}

func (s *secondaryState) appendSegment(keys uint8, mayBeCut bool) {
	s.cursor, s.lastPage = s.cursor+1, s.lastPage+1
	for key := range 2 {
		if keys&(1<<key) != 0 && keySegments[key]&(1<<s.cursor) != 0 {
			s.inbox[s.lastPage].values[key] = s.cursor + 1
		}
	}
	if mayBeCut && findNextCut(s.cursor) == s.cursor {
		s.inbox[s.lastPage].cut = s.cursor
	}
}

func (m secondaryModel) visitAppends(s secondaryState, visit visitor[secondaryState]) {
	if next := s; s.sourceSegment < segmentCount {
		next.sourceSegment++
		visit(next, "")
	}
	if next := s; s.cursor < s.sourceSegment {
		next.appendSegment(bothKeys, s.scannedKeys == bothKeys || m.omission == "one release for a gap")
		visit(next, "")
	}
	for key := range 2 {
		if next := s; s.scannedKeys&(1<<key) == 0 && s.scanValues == [2]int8{} {
			next.scanValues[key], next.scanBase, next.scanSegment = getSourceValue(key, s.sourceSegment), s.lastPage, s.sourceSegment
			visit(next, "")
		}
		if next := s; s.scanValues[key] != 0 {
			if s.scanBase == s.lastPage || m.omission == "the revision check of a scan page" {
				next.lastPage, next.scannedKeys = s.lastPage+1, s.scannedKeys|1<<key
				if s.scanValues[key] != s.ranges[key].value {
					next.inbox[next.lastPage].values = s.scanValues
				}
				if m.omission != "a cut after the scan" {
					next.minCut = max(s.minCut, s.scanSegment)
				}
			}
			next.scanValues, next.scanBase, next.scanSegment = [2]int8{}, 0, 0
			visit(next, "")
		}
	}
}

func (m secondaryModel) visitReleases(s secondaryState, visit visitor[secondaryState]) {
	for page := s.releasedPage + 1; page <= s.lastPage && s.finishedPage == s.releasedPage; page++ {
		// The source has replaced and removed the version of key 0.
		if next, value := s, s.inbox[page].values[0]; value != 0 && value < getSourceValue(0, s.sourceSegment) {
			if next.inbox[page].values[0] = 0; m.omission != "a cut after missing bytes" {
				next.minCut = s.sourceSegment
			}
			visit(next, "")
		}
		next, cut := s, s.inbox[page].cut
		next.releasedPage, next.completesScan = page, cut != 0 && cut >= s.minCut
		if next.completesScan || !s.isComplete || m.omission == "releasing only cuts" {
			visit(next, "")
		}
	}
}

// applyPage delivers the command that has the changes of page from firstKey to the range of that key.
func (m secondaryModel) applyPage(s secondaryState, page int8, firstKey int) secondaryState {
	if page <= s.ranges[firstKey].appliedPage && m.omission != "the applied page" {
		return s
	}
	if !s.isSplit && firstKey == 1 {
		return s
	}
	for key := range 2 {
		if r := &s.ranges[key]; key == firstKey || !s.isSplit {
			if r.appliedPage = max(r.appliedPage, page); key >= firstKey && s.inbox[page].values[key] != 0 {
				r.value = s.inbox[page].values[key]
			}
		}
	}
	return s
}

func (m secondaryModel) visitApplies(s secondaryState, visit visitor[secondaryState]) {
	isSentPageApplied := true
	for key, r := range s.ranges {
		hasChange := s.inbox[s.sentPage].values[key] != 0 && s.sentPage > s.finishedPage
		isSentPageApplied = isSentPageApplied && (!hasChange || r.appliedPage >= s.sentPage)
		for page := int8(1); page <= s.sentPage; page++ {
			// A recovery fences the commands that were sent before it.
			isFenced := s.hadFault && page <= s.finishedPage && r.appliedPage < page
			if (key == 0 && !s.isSplit || s.inbox[page].values[key] != 0) && !isFenced {
				visit(m.applyPage(s, page, key), "")
			}
		}
	}
	if next := s; isSentPageApplied && s.sentPage < s.releasedPage {
		next.sentPage++
		visit(next, "")
	} else if isSentPageApplied {
		next.finishedPage, next.isComplete = s.releasedPage, s.isComplete || s.completesScan
		// Only the last finished pages are sent again.
		clear(next.inbox[:max(next.finishedPage-1, 0)])
		visit(next, "")
	}
}

func (m secondaryModel) visitReads(s secondaryState, visit visitor[secondaryState]) {
	if next := s; s.readValue != 0 {
		if s.readPage <= s.finishedPage || m.omission == "the read wait" {
			next.readValue, next.readPage, next.observedCut = 0, 0, max(s.observedCut, findNextCut(s.readValue-1))
			visit(next, "")
		}
		return
	}
	for key, r := range s.ranges {
		next, violation := s, ""
		if next.readValue, next.readPage = r.value, r.appliedPage; r.value < getSourceValue(key, s.observedCut) {
			violation = "a read lacks a change of the cut that an earlier response has shown"
		}
		if s.isComplete {
			visit(next, violation)
		}
	}
}

func TestSecondaryModelCheck(t *testing.T) {
	t.Parallel()
	require.Empty(t, findViolation(t, secondaryModel{}.visitSuccessors))
	require.Empty(t, findViolation(t, secondaryModel{hasReader: true}.visitSuccessors))
}

func TestSecondaryModelCheckDetectsOmissions(t *testing.T) {
	t.Parallel()
	for _, omission := range []string{
		"the read wait", "releasing only cuts", "one release for a gap", "a cut after the scan", "the revision check of a scan page",
		"the applied page", "inheriting the applied page", "finishing before a promotion",
		"a cut after missing bytes", "scanning the dropped keys", "incompleteness after a recovery",
	} {
		t.Run(omission, func(t *testing.T) {
			t.Parallel()
			require.NotEmpty(t, findViolation(t, secondaryModel{omission, omission == "the read wait"}.visitSuccessors))
		})
	}
}
