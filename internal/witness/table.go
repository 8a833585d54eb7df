package witness

import (
	"maps"
	"slices"

	"github.com/rangestore/rangestore/internal/clustertime"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
)

// Table is the state of one witness.
type Table struct {
	// ID is pb.WitnessStamp.WitnessId.
	ID uint64
	// set is immutable.
	set *pb.WitnessSet
	// A fence leaves the marks of its span in place, so that a repeated recovery can still tell what is lost.
	marks, fences MarkMap
	// boots holds the immutable latest entry of every metadata store, by store ID.
	boots map[uint64]*pb.BootEntry
	// exemptions holds the immutable latest one of every range that has had one, by range ID.
	exemptions map[uint64]*pb.Exemption
	// dates is immutable.
	dates *pb.DateLedger
	// observedBootIDs has pb.BootResponse.ObservedBootIds by store ID. It is never stored, and its slices are immutable.
	observedBootIDs map[uint64][]uint64
}

// GetSet returns the newest set that the witness knows, or nil.
func (t *Table) GetSet() *pb.WitnessSet { return t.set }

// AdoptSet keeps set, which may be nil and must not be modified afterward, and reports whether it is newer.
func (t *Table) AdoptSet(set *pb.WitnessSet) (isNewer bool) {
	if isNewer = IsNewerSet(set, t.set); isNewer {
		t.set = set
	}
	return isNewer
}

// MakeStamp returns the stamp of an answer. No change of the table may separate the two.
func (t *Table) MakeStamp() *pb.WitnessStamp { return &pb.WitnessStamp{WitnessId: t.ID, Set: t.set} }

// GetState returns the whole table. The elements of the result are immutable.
func (t *Table) GetState() *pb.WitnessState {
	state := t.GetStateWithoutMarks()
	state.Marks = t.ListMarks()
	return state
}

// GetStateWithoutMarks is GetState with only the fences in Marks. That is what a witness syncs before it acknowledges a change.
func (t *Table) GetStateWithoutMarks() *pb.WitnessState {
	return &pb.WitnessState{Stamp: t.MakeStamp(), Boots: t.ListBoots(), Marks: t.fences.ListMarks(), Dates: t.dates,
		Exemptions: slices.Collect(maps.Values(t.exemptions))}
}

// MergeState adds all of state but its witness ID. state may be nil, and must not be modified afterward.
func (t *Table) MergeState(state *pb.WitnessState) {
	t.AdoptSet(state.GetStamp().GetSet())
	t.MergeDates(state.GetDates())
	for _, entry := range state.GetBoots() {
		t.MergeBoot(entry)
	}
	for _, exemption := range state.GetExemptions() {
		t.mergeExemption(exemption)
	}
	for _, mark := range state.GetMarks() {
		t.MergeMark(mark)
	}
}

// GetDates returns the immutable dates that controllers have reserved, or nil.
func (t *Table) GetDates() *pb.DateLedger { return t.dates }

// MergeDates adds dates, which may be nil.
func (t *Table) MergeDates(dates *pb.DateLedger) (hasChanged bool) {
	if dates == nil || clustertime.CoversLedger(t.dates, dates) {
		return false
	}
	t.dates = clustertime.MergeLedgers(t.dates, dates)
	return true
}

// ExchangeState answers request from memory.
func (t *Table) ExchangeState(request *pb.WitnessExchange) *pb.WitnessState {
	t.MergeState(request.State)
	if request.NeedsTable {
		return t.GetState()
	}
	return &pb.WitnessState{Stamp: t.MakeStamp(), Marks: deriveFences(t.ListMarks())}
}

// ListProgressMarks returns the marks without the fences, in key order.
func (t *Table) ListProgressMarks() []*pb.Mark { return t.marks.ListMarks() }

func (t *Table) listOverlapping(span keys.Span) []*pb.Mark {
	return append(t.fences.ListOverlapping(span), t.marks.ListOverlapping(span)...)
}

// ListMarks returns the marks in key order, and then the fences.
func (t *Table) ListMarks() []*pb.Mark { return append(t.marks.ListMarks(), t.fences.ListMarks()...) }

// MergeMark is MarkMap.MergeMark for a mark or a fence.
func (t *Table) MergeMark(added *pb.Mark) (hasChanged bool) {
	if isFence(added) {
		return t.fences.MergeMark(added)
	}
	return t.marks.MergeMark(added)
}

// SubmitClaims returns the conflicts of the claims of request, and the marks that the other claims have raised.
func (t *Table) SubmitClaims(request *pb.WitnessRequest) (conflicts, raised []*pb.Mark) {
	for _, claim := range request.Claims {
		if conflict := t.findConflict(claim); conflict != nil {
			conflicts = append(conflicts, conflict)
		} else if mark := t.makeSuccessorMark(claim); !request.IsReadOnly && mark.Progress+mark.Index > 0 && t.MergeMark(mark) {
			raised = append(raised, mark)
		}
	}
	return conflicts, raised
}

// makeSuccessorMark returns the mark of a claim without a conflict. It keeps the archived progress of the marks that it replaces,
// which a new leader, or the right side of a split, does not know at first.
func (t *Table) makeSuccessorMark(claim *pb.Claim) *pb.Mark {
	mark := MakeMark(claim)
	for _, stored := range t.marks.ListOverlapping(GetSpan(claim)) {
		if stored.Epoch == mark.Epoch {
			mark.ArchivedProgress = max(mark.ArchivedProgress, stored.ArchivedProgress)
		}
	}
	return mark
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
