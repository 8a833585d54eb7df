package rebuild

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/metadata/archive"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/witness"
)

// maxArchiveLag is the promised lag. Within it, the tail of a right side may precede the tail that has its split.
const maxArchiveLag = 10 * time.Second

// minWritableNodeCount is the lowest number of storage nodes with which a cluster stores an object or a blob.
const minWritableNodeCount = 2

// candidate is one state from which the keys of span can be rebuilt.
type candidate struct {
	source *pb.RebuildSource
	span   keys.Span
	// rangeStart identifies the range. Of two ranges that have had a key, the later one has the greater first key.
	rangeStart keys.RangeKey
	history    *pb.History
	// mark and history are those of the applied state.
	mark *pb.Mark
	// The steps of a replica's log are proven committed up to provenProgress, and end at lastProgress.
	provenProgress, lastProgress uint64
	// lastTerm is 0 for the archive, and the times are for a replica.
	lastTerm                             uint64
	wallUs, uptimeUs, unverifiedOffsetUs int64
	size                                 int64
	isUnconfirmed                        bool
}

type planner struct {
	historyRule
	cover *archive.Cover
	// states are the archived ones among the candidates.
	states []*archive.State
	// absentCount counts the storage nodes that have not answered.
	absentCount int
}

// planRanges returns plans that cover request.Spans. Adjacent keys with one source become one range.
func planRanges(request *pb.PlanRequest, cover *archive.Cover, answers []*pb.WitnessFenceResponse) []*pb.RangePlan {
	p := &planner{cover: cover, states: cover.States, absentCount: len(request.StorageAddresses) - len(answers)}
	p.witnessCount = min(len(request.StorageAddresses), witness.MaxCount)
	// An earlier round has replaced the marks of the ranges that had the fork.
	p.hasTwoHistories, p.hasUndecidedFork = request.HasAbandonedHistory, request.HasAbandonedHistory
	for _, answer := range answers {
		marks := &witness.MarkMap{}
		for _, mark := range answer.Marks {
			marks.MergeMark(mark)
		}
		if len(answer.Marks) > 0 || len(request.StorageAddresses) <= witness.MaxCount {
			p.witnesses = append(p.witnesses, marks)
		}
	}
	plans := p.planSpans(request)
	hasDefect := slices.ContainsFunc(plans, func(plan *pb.RangePlan) bool { return HasAbandonedHistory(plan.Defects) })
	if p.hasTwoHistories = p.hasUndecidedFork || hasDefect; !p.hasTwoHistories {
		return plans
	}
	p.assessWitnesses()
	p.states = slices.Concat(p.states, p.listLastWitnessedStates())
	return p.planSpans(request)
}

// listLastWitnessedStates returns, for each range and epoch, the last of the earlier archived states that is not unwitnessed.
func (p *planner) listLastWitnessedStates() (states []*archive.State) {
	if p.keptWitnesses == nil && !p.isMajorityRequired {
		return nil
	}
	isListed := map[archive.Position]bool{}
	for _, state := range slices.SortedFunc(slices.Values(p.cover.EarlierStates), func(left, right *archive.State) int {
		return cmp.Compare(right.Progress, left.Progress)
	}) {
		if key := (archive.Position{RangeID: state.RangeID, Epoch: state.Epoch}); !isListed[key] && !p.isUnwitnessed(state.Span, makeArchivedCandidate(state)) {
			states, isListed[key] = append(states, state), true
		}
	}
	return states
}

func (p *planner) planSpans(request *pb.PlanRequest) (plans []*pb.RangePlan) {
	var requested witness.MarkMap
	boundaries := []keys.RangeKey{keys.SpaceVolume.GetSpan().Start, keys.SpaceObject.GetSpan().Start}
	for _, span := range request.Spans {
		requested.MergeMark(span)
		boundaries = append(boundaries, span.StartKey, span.EndKey)
	}
	remaining := p.listCandidates(request)
	p.findAbandonedStores(remaining)
	for _, c := range remaining {
		boundaries = append(boundaries, c.span.Start, c.span.End)
	}
	slices.SortFunc(boundaries, slices.Compare)
	boundaries = slices.CompactFunc(boundaries, slices.Equal)

	var active []*candidate
	var previous *candidate
	for index, end := range boundaries[1:] {
		span := keys.Span{Start: boundaries[index], End: end}
		for ; len(remaining) > 0 && remaining[0].span.Contains(span.Start); remaining = remaining[1:] {
			active = append(active, remaining[0])
		}
		active = slices.DeleteFunc(active, func(c *candidate) bool { return !c.span.Contains(span.Start) })
		if len(requested.ListOverlapping(span)) == 0 {
			continue
		}
		kept := p.selectKeptHistory(span, active)
		chosen := cmp.Or(chooseNewest(kept), chooseNewest(active))
		if len(plans) == 0 || chosen != previous || !canExtend(plans[len(plans)-1], span) {
			plans = append(plans, &pb.RangePlan{StartKey: span.Start})
		}
		p.extendPlan(plans[len(plans)-1], span, chosen, kept, active)
		previous = chosen
	}
	return plans
}

func canExtend(plan *pb.RangePlan, span keys.Span) bool {
	return bytes.Equal(plan.EndKey, span.Start) && keys.RangeKey(plan.StartKey).GetSpace() == span.Start.GetSpace()
}

func makeArchivedCandidate(state *archive.State) *candidate {
	position := &pb.ArchivePosition{RangeId: state.RangeID, Epoch: state.Epoch, EraId: state.EraID, Progress: state.Progress}
	return &candidate{source: &pb.RebuildSource{Position: position}, span: state.Span, rangeStart: state.Span.Start,
		history: state.History, mark: makeMark(state.History, state.Progress), provenProgress: state.Progress, lastProgress: state.Progress,
		wallUs: state.WallUs, uptimeUs: state.UptimeUs, unverifiedOffsetUs: state.UnverifiedOffsetUs, size: state.Size}
}

// listCandidates returns the candidates in the order of their first keys.
func (p *planner) listCandidates(request *pb.PlanRequest) (candidates []*candidate) {
	for _, state := range p.states {
		candidates = append(candidates, makeArchivedCandidate(state))
	}
	for _, store := range request.Stores {
		for _, survivor := range store.Replicas {
			source := &pb.RebuildSource{Address: store.Identity.Address, StoreId: store.Identity.StoreId, RangeId: survivor.Range.RangeId}
			if survivor.IsDamaged || slices.ContainsFunc(request.FailedSources, source.EqualVT) {
				continue
			}
			left := &candidate{source: source, span: witness.GetSpan(survivor.Range), rangeStart: survivor.Range.StartKey,
				history: survivor.History, mark: makeMark(survivor.History, survivor.Progress), lastProgress: survivor.LastProgress,
				lastTerm: survivor.LastTerm, size: survivor.Size, isUnconfirmed: survivor.IsUnconfirmed}
			left.provenProgress = p.findProvenProgress(left)
			for _, split := range survivor.Splits {
				if split.Progress <= left.provenProgress {
					right := *left
					right.span.Start, right.provenProgress, right.lastProgress, left.span.End = split.Key, split.Progress, split.Progress, split.Key
					candidates = append(candidates, &right)
				}
			}
			candidates = append(candidates, left)
		}
	}
	slices.SortStableFunc(candidates, func(left, right *candidate) int { return bytes.Compare(left.span.Start, right.span.Start) })
	return candidates
}

// chooseNewest returns nil if there is no candidate.
func chooseNewest(candidates []*candidate) *candidate {
	if len(candidates) == 0 {
		return nil
	}
	getTrust := func(c *candidate) int {
		if c.isUnconfirmed {
			return 0
		}
		return 1
	}
	return slices.MaxFunc(candidates, func(left, right *candidate) int {
		return cmp.Or(cmp.Compare(left.history.GetEpoch(), right.history.GetEpoch()),
			cmp.Compare(getTrust(left), getTrust(right)),
			bytes.Compare(left.rangeStart, right.rangeStart),
			cmp.Compare(left.provenProgress, right.provenProgress),
			cmp.Compare(left.lastTerm, right.lastTerm), cmp.Compare(left.wallUs, right.wallUs))
	})
}

func (c *candidate) isReplica() bool { return c.source.GetAddress() != "" }

// isWithinLag compares both clocks, because a step of the cluster time or a rollback of the uptime can cancel a difference in one.
func (c *candidate) isWithinLag(other archive.Time) bool {
	return other.WallUs != 0 && clock.ConvertMicroseconds(other.WallUs-c.wallUs).Abs() <= maxArchiveLag &&
		clock.ConvertMicroseconds(other.UptimeUs-c.uptimeUs).Abs() <= maxArchiveLag
}

// contradictsMark is hasDiverged for a mark without eras, which may be nil.
func (c *candidate) contradictsMark(span keys.Span, mark *pb.Mark) bool {
	return mark != nil && mark.Epoch == c.history.GetEpoch() && mark.Progress <= c.mark.Progress &&
		witness.IsConflict(&pb.Claim{StartKey: span.Start, EndKey: span.End, History: c.history, Progress: c.mark.Progress}, mark)
}

func makeMark(history *pb.History, progress uint64) *pb.Mark {
	return &pb.Mark{Epoch: history.GetEpoch(), Eras: history.GetEras(), Progress: progress}
}

// findProvenProgress returns the last step of a replica's log that is proven committed. A leader of the log's last term had every
// entry that was committed up to that term. A mark of a later term proves nothing, because its leader may have overwritten the
// entries. Nor does the archive, which has no terms.
func (p *planner) findProvenProgress(c *candidate) uint64 {
	provenProgress := c.mark.Progress
	for _, mark := range listMarks(p.witnesses, c.span) {
		if mark.RangeId == c.source.RangeId && mark.Term <= c.lastTerm && !p.isContradicted(c.mark, mark) {
			provenProgress = max(provenProgress, min(mark.Progress, c.lastProgress))
		}
	}
	return provenProgress
}

// mayHideWrites reports whether span may have been written and archived while every witness that knows it now was away.
// That takes minWritableNodeCount other nodes. It is of no use to wait if all of those are erased.
func (p *planner) mayHideWrites(span keys.Span) bool {
	otherCount := p.absentCount
	for _, marks := range p.witnesses {
		if len(marks.ListOverlapping(span)) == 0 {
			otherCount++
		}
	}
	return p.absentCount > 0 && otherCount >= minWritableNodeCount
}

// extendPlan adds span to plan, with what is known to be newer there than chosen.
func (p *planner) extendPlan(plan *pb.RangePlan, span keys.Span, chosen *candidate, kept, candidates []*candidate) {
	addDefect := func(format string, arguments ...any) {
		if defect := fmt.Sprintf(format, arguments...); !slices.Contains(plan.Defects, defect) {
			plan.Defects = append(plan.Defects, defect)
		}
	}
	if chosen == nil {
		chosen = &candidate{mark: &pb.Mark{}}
		addDefect("neither the archive nor an intact replica has these keys")
	} else if chosen.isUnconfirmed {
		addDefect("the only source is the replica on %s, which may lack records", chosen.source.Address)
	}
	plan.EndKey, plan.Source, plan.Size, plan.Progress = span.End, chosen.source, chosen.size, chosen.provenProgress
	epoch, marks := chosen.history.GetEpoch(), listMarks(p.witnesses, span)
	plan.FirstUncertainProgress, plan.EarlierLoss = plan.Progress+1, getRecordedLoss(chosen.history, span.Start)
	isWitnessed, lastArchived := len(marks) > 0, p.findLastArchived(chosen, kept)
	archivedAtUs := max(0, lastArchived.wallUs-lastArchived.unverifiedOffsetUs)
	for _, c := range candidates {
		if c.history.GetEpoch() == epoch && bytes.Equal(c.rangeStart, chosen.rangeStart) && c.lastProgress > max(c.provenProgress, plan.Progress) {
			plan.UnprovenEntryCount = max(plan.UnprovenEntryCount, c.lastProgress-max(c.provenProgress, plan.Progress))
		}
		// The mark that has suspended a range need not be the highest one.
		if chosen.contradictsMark(span, c.history.GetForgottenMark()) {
			addDefect(defectDiverged)
		}
		// An archived history that ended before the witnessed one was lost in an earlier restart.
		if isWitnessed && !c.isReplica() && c.wallUs <= lastArchived.wallUs && hasDiverged(chosen.mark, c.mark) {
			continue
		}
		if marks = append(marks, c.mark); !slices.Contains(kept, c) && c.mark.Epoch == epoch && (c == chosen || c.mark.Progress > plan.Progress) {
			addDefect(defectDiverged)
		}
	}
	if bytes.Equal(plan.StartKey, span.Start) || archivedAtUs < plan.ArchivedAtUs {
		plan.ArchivedAtUs = archivedAtUs
	}
	for _, mark := range marks {
		commonProgress := plan.Progress
		if mark.Epoch > epoch && len(mark.Eras) > 0 {
			commonProgress = min(commonProgress, mark.Eras[0].StartProgress)
		}
		if p.isContradicted(chosen.mark, mark) {
			addDefect(defectDiverged)
		} else if mark.Epoch >= epoch && mark.Progress > commonProgress {
			if plan.LostEntryCount = max(plan.LostEntryCount, mark.Progress-commonProgress); mark.Epoch > epoch {
				addDefect("no source has the writes since an earlier recovery")
			} else if mark.ArchivedProgress > plan.Progress {
				addDefect("later writes were archived, but their blobs are missing or unreadable")
			}
		}
	}
	for _, gap := range p.cover.Gaps {
		isNewer := gap.Span.Overlaps(span) &&
			cmp.Or(cmp.Compare(gap.Epoch, epoch), bytes.Compare(gap.Span.Start, chosen.span.Start), cmp.Compare(gap.Progress, plan.Progress)) > 0
		if isNewer && !lastArchived.isWithinLag(gap.Time) {
			addDefect("the archive has later writes of range %016x, but a blob that they need is missing or unreadable", gap.RangeID)
		}
	}
	if p.mayHideWrites(span) {
		addDefect("storage nodes that do not answer may have the only archive of later writes")
	}
	if plan.LostEntryCount > 0 || !isWitnessed {
		for _, defect := range p.cover.Defects {
			addDefect("%s", defect)
		}
	}
}
