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

const defectDiverged = "two copies of the range have accepted different writes, and those of one are lost"

// trust orders the candidates of one epoch before their progress does.
type trust int

const (
	// trustDiverged: another candidate has a different continuation of the history, and getTrust prefers that one.
	trustDiverged trust = iota
	// trustUnconfirmed: the replica may lack records.
	trustUnconfirmed
	trustFull
)

// candidate is one state from which the keys of span can be rebuilt.
type candidate struct {
	source *pb.RebuildSource
	span   keys.Span
	// rangeStart identifies the range. Of two ranges that have had a key, the later one has the greater first key.
	rangeStart keys.RangeKey
	history    *pb.History
	// history is that at appliedProgress. The steps of a replica's log are proven committed up to provenProgress, and end at lastProgress.
	appliedProgress, provenProgress, lastProgress uint64
	// lastTerm is 0 for the archive, and the times are for a replica.
	lastTerm                             uint64
	wallUs, uptimeUs, unverifiedOffsetUs int64
	size                                 int64
	isUnconfirmed                        bool
}

type planner struct {
	cover *archive.Cover
	marks witness.MarkMap
	// witnesses has the marks of each storage node that has answered and that leaders send marks to.
	witnesses []*witness.MarkMap
	// absentCount counts the storage nodes that have not answered.
	absentCount int
}

// planRanges returns plans that cover request.Spans. Adjacent keys with one source become one range.
func planRanges(request *pb.PlanRequest, cover *archive.Cover, answers []*pb.WitnessFenceResponse) (plans []*pb.RangePlan) {
	p := &planner{cover: cover, absentCount: len(request.StorageAddresses) - len(answers)}
	for _, answer := range answers {
		marks := &witness.MarkMap{}
		for _, mark := range answer.Marks {
			p.marks.MergeMark(mark)
			marks.MergeMark(mark)
		}
		if len(answer.Marks) > 0 || len(request.StorageAddresses) <= witness.MaxCount {
			p.witnesses = append(p.witnesses, marks)
		}
	}
	var requested witness.MarkMap
	boundaries := []keys.RangeKey{keys.SpaceVolume.GetSpan().Start, keys.SpaceObject.GetSpan().Start}
	for _, span := range request.Spans {
		requested.MergeMark(span)
		boundaries = append(boundaries, span.StartKey, span.EndKey)
	}
	remaining := p.listCandidates(request)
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
		chosen := p.chooseCandidate(span, active)
		if len(plans) == 0 || chosen != previous || !canExtend(plans[len(plans)-1], span) {
			plans = append(plans, &pb.RangePlan{StartKey: span.Start})
		}
		p.extendPlan(plans[len(plans)-1], span, chosen, active)
		previous = chosen
	}
	return plans
}

func canExtend(plan *pb.RangePlan, span keys.Span) bool {
	return bytes.Equal(plan.EndKey, span.Start) && keys.RangeKey(plan.StartKey).GetSpace() == span.Start.GetSpace()
}

// listCandidates returns the candidates in the order of their first keys.
func (p *planner) listCandidates(request *pb.PlanRequest) (candidates []*candidate) {
	for _, state := range p.cover.States {
		position := &pb.ArchivePosition{RangeId: state.RangeID, Epoch: state.Epoch, EraId: state.EraID, Progress: state.Progress}
		candidates = append(candidates, &candidate{source: &pb.RebuildSource{Position: position}, span: state.Span, rangeStart: state.Span.Start,
			history: state.History, appliedProgress: state.Progress, provenProgress: state.Progress, lastProgress: state.Progress,
			wallUs: state.WallUs, uptimeUs: state.UptimeUs, unverifiedOffsetUs: state.UnverifiedOffsetUs, size: state.Size})
	}
	for _, store := range request.Stores {
		for _, survivor := range store.Replicas {
			source := &pb.RebuildSource{Address: store.Identity.Address, StoreId: store.Identity.StoreId, RangeId: survivor.Range.RangeId}
			if survivor.IsDamaged || slices.ContainsFunc(request.FailedSources, source.EqualVT) {
				continue
			}
			left := &candidate{source: source, span: witness.GetSpan(survivor.Range), rangeStart: survivor.Range.StartKey,
				history: survivor.History, appliedProgress: survivor.Progress, lastProgress: survivor.LastProgress,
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

// chooseCandidate returns the newest of the candidates, which all contain span, or nil if there is none.
func (p *planner) chooseCandidate(span keys.Span, candidates []*candidate) *candidate {
	if len(candidates) == 0 {
		return nil
	}
	return slices.MaxFunc(candidates, func(left, right *candidate) int {
		return cmp.Or(cmp.Compare(left.history.GetEpoch(), right.history.GetEpoch()),
			cmp.Compare(p.getTrust(left, span, candidates), p.getTrust(right, span, candidates)),
			bytes.Compare(left.rangeStart, right.rangeStart),
			cmp.Compare(left.provenProgress, right.provenProgress),
			cmp.Compare(left.lastTerm, right.lastTerm), cmp.Compare(left.wallUs, right.wallUs))
	})
}

func (p *planner) getTrust(c *candidate, span keys.Span, candidates []*candidate) trust {
	marks := p.marks.ListOverlapping(span)
	isWitnessedAlternative := func(other *candidate) bool {
		return c.hasDivergedFrom(other.makeMark()) && !slices.ContainsFunc(marks, other.hasDivergedFrom)
	}
	// The disks have the volumes of the history that has served last, and the controller adopts any others.
	hasServedLater := func(other *candidate) bool {
		return c.hasDivergedFrom(other.makeMark()) && !c.isUnarchivedFork(other, candidates) &&
			(other.isUnarchivedFork(c, candidates) || other.wallUs > c.findLastArchived(candidates).wallUs)
	}
	switch isVolumeSpan := span.Start.GetSpace() == keys.SpaceVolume; {
	case isVolumeSpan && slices.ContainsFunc(candidates, hasServedLater),
		!isVolumeSpan && slices.ContainsFunc(marks, c.hasDivergedFrom) && slices.ContainsFunc(candidates, isWitnessedAlternative):
		return trustDiverged
	case c.isUnconfirmed:
		return trustUnconfirmed
	default:
		return trustFull
	}
}

func (c *candidate) hasDivergedFrom(mark *pb.Mark) bool {
	return mark.Epoch == c.history.GetEpoch() && witness.HasDiverged(c.history, c.appliedProgress, mark)
}

// findLastArchived returns the archive's latest state of c's history, or one without a time.
func (c *candidate) findLastArchived(candidates []*candidate) *candidate {
	last := &candidate{}
	for _, other := range candidates {
		// The cluster time may have stepped back since an earlier state.
		isLater := func(later *candidate) bool {
			return later.wallUs != 0 && !c.hasDivergedFrom(later.makeMark()) && !other.hasDivergedFrom(later.makeMark()) && cmp.Or(
				cmp.Compare(later.history.GetEpoch(), other.history.GetEpoch()), cmp.Compare(later.lastProgress, other.lastProgress)) > 0
		}
		if !c.hasDivergedFrom(other.makeMark()) && !slices.ContainsFunc(candidates, isLater) && other.wallUs > last.wallUs {
			last = other
		}
	}
	return last
}

// isUnarchivedFork reports whether c is a replica of whose history the archive has only what it shares with other. Such a history
// has served for a moment, and no time says when. It is on the disks, so it is taken for the last.
func (c *candidate) isUnarchivedFork(other *candidate, candidates []*candidate) bool {
	return c.source.Position == nil && !slices.ContainsFunc(candidates, func(archived *candidate) bool {
		return archived.source.Position != nil && other.hasDivergedFrom(archived.makeMark()) && !c.hasDivergedFrom(archived.makeMark())
	})
}

// isWithinLag compares both clocks, because a step of the cluster time or a rollback of the uptime can cancel a difference in one.
func (c *candidate) isWithinLag(other archive.Time) bool {
	return other.WallUs != 0 && clock.ConvertMicroseconds(other.WallUs-c.wallUs).Abs() <= maxArchiveLag &&
		clock.ConvertMicroseconds(other.UptimeUs-c.uptimeUs).Abs() <= maxArchiveLag
}

// contradictsMark is hasDivergedFrom for a mark without eras, which may be nil.
func (c *candidate) contradictsMark(span keys.Span, mark *pb.Mark) bool {
	return mark != nil && mark.Epoch == c.history.GetEpoch() && mark.Progress <= c.appliedProgress &&
		witness.IsConflict(&pb.Claim{StartKey: span.Start, EndKey: span.End, History: c.history, Progress: c.appliedProgress}, mark)
}

func (c *candidate) makeMark() *pb.Mark {
	return &pb.Mark{Epoch: c.history.GetEpoch(), Eras: c.history.GetEras(), Progress: c.appliedProgress}
}

// findProvenProgress returns the last step of a replica's log that is proven committed. A leader of the log's last term had every
// entry that was committed up to that term. A mark of a later term proves nothing, because its leader may have overwritten the
// entries. Nor does the archive, which has no terms.
func (p *planner) findProvenProgress(c *candidate) uint64 {
	provenProgress := c.appliedProgress
	for _, mark := range p.marks.ListOverlapping(c.span) {
		if mark.RangeId == c.source.RangeId && mark.Term <= c.lastTerm && !c.hasDivergedFrom(mark) {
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
func (p *planner) extendPlan(plan *pb.RangePlan, span keys.Span, chosen *candidate, candidates []*candidate) {
	addDefect := func(format string, arguments ...any) {
		if defect := fmt.Sprintf(format, arguments...); !slices.Contains(plan.Defects, defect) {
			plan.Defects = append(plan.Defects, defect)
		}
	}
	if chosen == nil {
		chosen = &candidate{}
		addDefect("neither the archive nor an intact replica has these keys")
	} else if chosen.isUnconfirmed {
		addDefect("the only source is the replica on %s, which may lack records", chosen.source.Address)
	}
	plan.EndKey, plan.Source, plan.Size, plan.Progress = span.End, chosen.source, chosen.size, chosen.provenProgress
	epoch, marks := chosen.history.GetEpoch(), p.marks.ListOverlapping(span)
	plan.FirstUncertainProgress, plan.EarlierLoss = plan.Progress+1, getRecordedLoss(chosen.history, span.Start)
	isWitnessed, lastArchived := len(marks) > 0, chosen.findLastArchived(candidates)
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
		isAbandoned := isWitnessed && c.source.Position != nil && c.wallUs <= lastArchived.wallUs && chosen.hasDivergedFrom(c.makeMark())
		if !isAbandoned {
			marks = append(marks, c.makeMark())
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
		if chosen.hasDivergedFrom(mark) {
			addDefect(defectDiverged)
		} else if mark.Epoch >= epoch && mark.Progress > commonProgress {
			if plan.LostEntryCount = max(plan.LostEntryCount, mark.Progress-commonProgress); mark.Epoch > epoch {
				addDefect("no source has the writes since an earlier recovery")
			}
		}
	}
	// The witness with the highest mark may have missed the highest archived progress.
	for _, witnessed := range p.witnesses {
		if slices.ContainsFunc(witnessed.ListOverlapping(span), func(mark *pb.Mark) bool {
			return mark.Epoch == epoch && mark.ArchivedProgress > plan.Progress && !chosen.hasDivergedFrom(mark)
		}) {
			addDefect("later writes were archived, but their blobs are missing or unreadable")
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
