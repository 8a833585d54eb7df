package rebuild

import (
	"cmp"
	"slices"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/witness"
)

const defectDiverged = "two copies of the range have accepted different writes, and those of one are lost"

// historyRule chooses between two continuations of one disk image, by evidence that is the same for every range.
// The number of commands is no such evidence.
//
//  1. A history that a majority of the witnesses contradicts is abandoned. An era begins only with the consent of a majority,
//     and a witness keeps its marks, so that history cannot have served after theirs. So is every replica on a store with such a history.
//  2. Otherwise the history on the metadata disks is kept. The ranges that need no rebuild serve it too.
//  3. The archive has both histories, and the clocks after a restore cannot order them. So an archived state counts only as far
//     as the witnesses of the kept history know it; see isUnwitnessed.
//  4. Of the remaining states, the one that a majority has witnessed is kept, or else the one that was archived last. Two
//     histories remain only if witnesses are absent or have lost their marks.
type historyRule struct {
	// witnesses has the marks of each storage node that has answered and that leaders send marks to.
	witnesses []*witness.MarkMap
	// witnessCount includes those that are absent or have lost their state.
	witnessCount int
	// hasTwoHistories makes an era without a command a history of its own. Otherwise a range that was idle in the kept history
	// would roll forward into the abandoned one, whose bucket IDs and volume IDs the kept one has issued again.
	hasTwoHistories bool
	// isStoreAbandoned is keyed by address.
	isStoreAbandoned map[string]bool
	// hasUndecidedFork is set by selectKeptHistory if some range has two histories of which a majority contradicts neither.
	hasUndecidedFork bool
	// isMajorityRequired and keptWitnesses are set by assessWitnesses. The second omits those of an abandoned history, and is nil if none is.
	isMajorityRequired bool
	keptWitnesses      []*witness.MarkMap
}

// HasAbandonedHistory reports whether defects, those of a plan or a loss, state a choice between two histories.
func HasAbandonedHistory(defects []string) bool { return slices.Contains(defects, defectDiverged) }

// hasDiverged reports whether both marks have commands that the other lacks.
func hasDiverged(own, other *pb.Mark) bool {
	return own.Epoch == other.Epoch && witness.HasDiverged(&pb.History{Eras: own.Eras}, own.Progress, other)
}

// isContradicted reports whether other has commands that no continuation of own has.
func (r *historyRule) isContradicted(own, other *pb.Mark) bool {
	if r.hasTwoHistories && len(own.Eras) > 0 && own.Eras[len(own.Eras)-1].StartProgress == own.Progress {
		own = &pb.Mark{Epoch: own.Epoch, Eras: own.Eras, Progress: own.Progress + 1}
		return other.Progress >= own.Progress && hasDiverged(own, other)
	}
	return hasDiverged(own, other)
}

func (r *historyRule) areForked(left, right *candidate) bool {
	return r.isContradicted(left.mark, right.mark) || r.isContradicted(right.mark, left.mark)
}

// listMarks returns the marks of all witnesses. The highest one alone could hide a shorter history.
func listMarks(witnesses []*witness.MarkMap, span keys.Span) (marks []*pb.Mark) {
	for _, witnessed := range witnesses {
		marks = append(marks, witnessed.ListOverlapping(span)...)
	}
	return marks
}

// hasMajority reports whether most witnesses have a mark in span that satisfies condition.
func (r *historyRule) hasMajority(span keys.Span, condition func(*pb.Mark) bool) bool {
	matchingCount := 0
	for _, witnessed := range r.witnesses {
		if slices.ContainsFunc(witnessed.ListOverlapping(span), condition) {
			matchingCount++
		}
	}
	return matchingCount > r.witnessCount/2
}

func (r *historyRule) findAbandonedStores(candidates []*candidate) {
	r.isStoreAbandoned = map[string]bool{}
	for _, c := range candidates {
		if c.isReplica() && r.hasMajority(c.span, func(mark *pb.Mark) bool { return hasDiverged(c.mark, mark) }) {
			r.isStoreAbandoned[c.source.Address] = true
		}
	}
}

// isAbandoned reports whether a majority of the witnesses has another history of span than own.
func (r *historyRule) isAbandoned(span keys.Span, own *pb.Mark) bool {
	return r.hasMajority(span, func(mark *pb.Mark) bool { return r.isContradicted(own, mark) || r.isContradicted(mark, own) })
}

// assessWitnesses prepares isUnwitnessed, once the cluster is known to have two histories.
func (r *historyRule) assessWitnesses() {
	kept := slices.DeleteFunc(slices.Clone(r.witnesses), func(witnessed *witness.MarkMap) bool {
		return slices.ContainsFunc(witnessed.ListMarks(), func(mark *pb.Mark) bool { return r.isAbandoned(witness.GetSpan(mark), mark) })
	})
	if len(kept) < len(r.witnesses) {
		r.keptWitnesses = kept
	} else {
		r.isMajorityRequired = r.hasUndecidedFork
	}
}

// isUnwitnessed reports whether c is an archived state with commands that may be of the abandoned history. If some witnesses are
// known to have that history, those are the commands that all others lack. Otherwise they are those that a majority lacks: the
// later history has then ended before a majority had witnessed it, and only the part that both share is certain.
func (r *historyRule) isUnwitnessed(span keys.Span, c *candidate) bool {
	lacksState := func(mark *pb.Mark) bool {
		return mark.Epoch == c.mark.Epoch && (mark.Progress < c.mark.Progress || hasDiverged(c.mark, mark))
	}
	if c.isReplica() {
		return false
	}
	if r.isMajorityRequired {
		return r.hasMajority(span, lacksState)
	}
	marks := listMarks(r.keptWitnesses, span)
	return len(marks) > 0 && !slices.ContainsFunc(marks, func(mark *pb.Mark) bool { return !lacksState(mark) })
}

// dropUnwitnessed returns candidates without the unwitnessed ones, unless that would leave no state of their last epoch.
func (r *historyRule) dropUnwitnessed(span keys.Span, candidates []*candidate) []*candidate {
	witnessed := slices.DeleteFunc(slices.Clone(candidates), func(c *candidate) bool { return r.isUnwitnessed(span, c) })
	if len(witnessed) == 0 || chooseNewest(witnessed).mark.Epoch < chooseNewest(candidates).mark.Epoch {
		return candidates
	}
	return witnessed
}

// hasFork reports whether a candidate contradicts another, or a mark that is not abandoned. Histories that a rebuild has replaced do not count.
func (r *historyRule) hasFork(span keys.Span, candidates []*candidate) bool {
	marks := listMarks(r.witnesses, span)
	return slices.ContainsFunc(candidates, func(c *candidate) bool {
		isForked := slices.ContainsFunc(candidates, func(other *candidate) bool { return r.areForked(c, other) }) ||
			slices.ContainsFunc(marks, func(mark *pb.Mark) bool { return r.isContradicted(c.mark, mark) && !r.isAbandoned(span, mark) })
		return isForked && !slices.ContainsFunc(marks, func(mark *pb.Mark) bool { return mark.Epoch > c.mark.Epoch })
	})
}

// selectKeptHistory returns the candidates of the history that span keeps. All candidates contain span.
func (r *historyRule) selectKeptHistory(span keys.Span, candidates []*candidate) (kept []*candidate) {
	admitted := slices.DeleteFunc(slices.Clone(candidates), func(c *candidate) bool {
		return r.isStoreAbandoned[c.source.Address] || r.hasMajority(span, func(mark *pb.Mark) bool { return r.isContradicted(c.mark, mark) })
	})
	r.hasUndecidedFork = r.hasUndecidedFork || r.hasFork(span, admitted)
	admitted = r.dropUnwitnessed(span, admitted)
	getRank := func(c *candidate) int {
		switch {
		case c.isReplica():
			return 2
		case r.hasMajority(span, func(mark *pb.Mark) bool {
			return mark.Epoch == c.mark.Epoch && mark.Progress == c.mark.Progress && slices.EqualFunc(mark.Eras, c.mark.Eras, (*pb.Era).EqualVT)
		}):
			return 1
		default:
			return 0
		}
	}
	slices.SortStableFunc(admitted, func(left, right *candidate) int {
		return cmp.Or(cmp.Compare(getRank(right), getRank(left)),
			cmp.Compare(r.findLastArchived(right, candidates).wallUs, r.findLastArchived(left, candidates).wallUs),
			cmp.Compare(right.mark.Progress, left.mark.Progress))
	})
	for _, c := range admitted {
		if !slices.ContainsFunc(kept, func(preferred *candidate) bool { return r.areForked(c, preferred) }) {
			kept = append(kept, c)
		}
	}
	return kept
}

// findLastArchived returns the archive's latest state of c's history, or one without a time.
func (r *historyRule) findLastArchived(c *candidate, candidates []*candidate) *candidate {
	last := &candidate{}
	for _, other := range candidates {
		// The cluster time may have stepped back since an earlier state.
		isLater := func(later *candidate) bool {
			return later.wallUs != 0 && !r.areForked(c, later) && !r.areForked(other, later) &&
				cmp.Or(cmp.Compare(later.mark.Epoch, other.mark.Epoch), cmp.Compare(later.lastProgress, other.lastProgress)) > 0
		}
		if other.wallUs > last.wallUs && !r.areForked(c, other) && !slices.ContainsFunc(candidates, isLater) {
			last = other
		}
	}
	return last
}
