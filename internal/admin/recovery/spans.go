package recovery

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/metadata/rebuild"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/witness"
)

type spanState int

const (
	spanServing spanState = iota
	// spanWaiting has a quorum, which is electing, restarting, comparing checksums, or awaits the witnesses or a confirmation.
	spanWaiting
	// spanLost has provably lost its quorum.
	spanLost
	// spanRefusing has no usable quorum although every voter answers. A restart or a split can look so for a moment.
	spanRefusing
	// spanUnreachable may resume by itself, or have a newer source, when nodes return that do not answer.
	spanUnreachable
)

// minQuorumSize is the number of nodes that can serve a range of which no other node has a replica.
const minQuorumSize = 2

type assessedSpan struct {
	keys.Span
	state spanState
	// loss is set from the rebuild of a range until deletions are resumed.
	loss *pb.RangeLoss
}

func (s assessedSpan) needsRebuild() bool { return s.state >= spanLost }

// surveyedRange is what the stores that answer hold of one range. Its maps are keyed by store ID.
type surveyedRange struct {
	// descriptor is the newest one.
	descriptor *pb.RangeDescriptor
	reports    map[uint64]*pb.RangeReport
	replicas   map[uint64]*pb.SurvivingReplica
}

// getNewestReplica returns nil if the stores have only reported the range.
func (r *surveyedRange) getNewestReplica() (newest *pb.SurvivingReplica) {
	for _, replica := range r.replicas {
		if newest == nil || replica.Progress > newest.Progress {
			newest = replica
		}
	}
	return newest
}

// tierSurvey is the state of the metadata tier according to its stores.
type tierSurvey struct {
	// stores is keyed by address.
	stores map[string]*pb.StoreInventory
	// absentCount is the number of known metadata nodes that do not answer.
	absentCount int
	// absentEmptyAddress is one of them whose last answer to this run had no replica that has served, or "".
	absentEmptyAddress string
	// marks are from before the survey. They come from the current storage nodes, which restored disks may not know.
	marks *witness.MarkMap
}

// hasServed is false for a rebuilt replica that has not begun an era.
func hasServed(replica *pb.SurvivingReplica) bool {
	return replica.History.GetEpoch() == 0 || len(replica.History.GetEras()) > 0
}

// listRanges returns the ranges in key order, without those whose first key belongs to a later generation.
func (s *tierSurvey) listRanges() (current []*surveyedRange) {
	ranges := map[uint64]*surveyedRange{}
	getRange := func(descriptor *pb.RangeDescriptor) *surveyedRange {
		found := ranges[descriptor.RangeId]
		if found == nil {
			found = &surveyedRange{descriptor, map[uint64]*pb.RangeReport{}, map[uint64]*pb.SurvivingReplica{}}
			ranges[descriptor.RangeId] = found
		} else if descriptor.Generation > found.descriptor.Generation {
			found.descriptor = descriptor
		}
		return found
	}
	for _, store := range s.stores {
		for _, report := range store.Reports {
			getRange(report.Location.Range).reports[store.Identity.StoreId] = report
		}
		for _, replica := range store.Replicas {
			getRange(replica.Range).replicas[store.Identity.StoreId] = replica
		}
	}
	var previous *pb.RangeDescriptor
	for _, next := range slices.SortedFunc(maps.Values(ranges), func(left, right *surveyedRange) int {
		return cmp.Or(bytes.Compare(left.descriptor.StartKey, right.descriptor.StartKey),
			cmp.Compare(right.descriptor.Generation, left.descriptor.Generation))
	}) {
		if !witness.GetSpan(previous).Contains(next.descriptor.StartKey) || next.descriptor.Generation > previous.GetGeneration() {
			current, previous = append(current, next), next.descriptor
		}
	}
	return current
}

// listDescriptorsOutside returns the newest descriptors of the ranges whose first keys are in none of spans.
func (s *tierSurvey) listDescriptorsOutside(spans []keys.Span) (descriptors []*pb.RangeDescriptor) {
	for _, surveyed := range s.listRanges() {
		if !slices.ContainsFunc(spans, func(span keys.Span) bool { return span.Contains(surveyed.descriptor.StartKey) }) {
			descriptors = append(descriptors, surveyed.descriptor)
		}
	}
	return descriptors
}

// assessSpans covers the whole key space, in key order.
func (s *tierSurvey) assessSpans() (spans []assessedSpan) {
	ranges, position, gapState := s.listRanges(), keys.GetFullSpan().Start, s.assessGaps()
	addGap := func(end keys.RangeKey) {
		if bytes.Compare(position, end) < 0 {
			spans = append(spans, assessedSpan{Span: keys.Span{Start: position, End: end}, state: gapState})
		}
	}
	for index, surveyed := range ranges {
		span := witness.GetSpan(surveyed.descriptor)
		if index+1 < len(ranges) && span.Contains(ranges[index+1].descriptor.StartKey) {
			span.End = ranges[index+1].descriptor.StartKey // These replicas have not applied a split.
		}
		addGap(span.Start)
		spans, position = append(spans, assessedSpan{span, s.assessRange(surveyed, gapState), rebuild.GetPendingLoss(surveyed.getNewestReplica())}), span.End
	}
	addGap(keys.GetFullSpan().End)
	return spans
}

// assessGaps returns the state of the keys that have no quorum according to the stores that answer. An absent node may have their
// newest replica, and two may have their quorum.
func (s *tierSurvey) assessGaps() spanState {
	if s.absentCount == 0 || s.absentCount < minQuorumSize && s.absentEmptyAddress != "" {
		return spanLost
	}
	return spanUnreachable
}

func (s *tierSurvey) assessRange(surveyed *surveyedRange, gapState spanState) spanState {
	var leader *pb.RangeReport
	var hasAbsentVoter, hasIntactVoter bool
	var reportCount, outdatedCount int
	isUsable, mayExist := map[uint64]bool{}, map[uint64]bool{}
	for _, voter := range admin.ListVoters(surveyed.descriptor) {
		store, report, replica := s.stores[voter.Address], surveyed.reports[voter.StoreId], surveyed.replicas[voter.StoreId]
		switch {
		case store == nil:
			hasAbsentVoter = hasAbsentVoter || voter.Address != s.absentEmptyAddress
		case store.Identity.StoreId != voter.StoreId || replica.GetIsFenced():
			continue
		case report == nil:
			// The replica is not created yet, or the descriptor is that of a removed one.
		default:
			isBlocked := store.Obstacle != pb.BootBlockReason_BOOT_BLOCK_REASON_NONE && store.Obstacle != pb.BootBlockReason_BOOT_BLOCK_REASON_ABSENT_WITNESSES
			if store.Obstacle == pb.BootBlockReason_BOOT_BLOCK_REASON_ABSENT_WITNESSES && s.lacksWitnessedEntry(replica) {
				outdatedCount++
			}
			reportCount++
			isUsable[voter.StoreId] = !isBlocked || !report.IsRecovering && report.Location.LeaderStoreId != 0
			hasIntactVoter = hasIntactVoter || !replica.GetIsDamaged()
			if report.Location.LeaderStoreId == voter.StoreId && report.Location.Term >= leader.GetLocation().GetTerm() {
				leader = report
			}
		}
		mayExist[voter.StoreId] = true
	}
	isRefusing := !admin.HasMajority(surveyed.descriptor, isUsable) || !hasIntactVoter || leader == nil && outdatedCount == reportCount ||
		leader.GetSuspension() == pb.Suspension_SUSPENSION_AWAITING_WITNESSES && s.isBehindMarks(surveyed.replicas[leader.Location.LeaderStoreId]) ||
		leader.GetSuspension() == pb.Suspension_SUSPENSION_ROLLED_BACK ||
		leader.GetSuspension() == pb.Suspension_SUSPENSION_UNCONFIRMED && leader.IsDiverged
	switch {
	case !admin.HasMajority(surveyed.descriptor, mayExist):
		return gapState
	case isRefusing && (hasAbsentVoter || gapState == spanUnreachable):
		// The descriptor may be that of old disks, and the range may have moved to the absent nodes since.
		return spanUnreachable
	case isRefusing:
		return spanRefusing
	case leader == nil || leader.Suspension != pb.Suspension_SUSPENSION_NONE:
		return spanWaiting
	default:
		return spanServing
	}
}

// isBehindMarks reports whether the applied state of replica, which may be nil, lacks a witnessed step.
func (s *tierSurvey) isBehindMarks(replica *pb.SurvivingReplica) bool {
	span := witness.GetSpan(replica.GetRange())
	claim := &pb.Claim{StartKey: span.Start, EndKey: span.End, History: replica.GetHistory(), Progress: replica.GetProgress()}
	return slices.ContainsFunc(s.marks.ListOverlapping(span), func(mark *pb.Mark) bool { return witness.IsConflict(claim, mark) })
}

// lacksWitnessedEntry reports whether the log of replica, which may be nil, ends before a committed entry.
func (s *tierSurvey) lacksWitnessedEntry(replica *pb.SurvivingReplica) bool {
	return slices.ContainsFunc(s.marks.ListOverlapping(witness.GetSpan(replica.GetRange())), func(mark *pb.Mark) bool {
		_, index := witness.GetRequiredPosition(mark)
		return mark.RangeId == replica.Range.RangeId && index > replica.LastIndex
	})
}

// mergeSpans returns the keys of the selected spans, with adjacent ones joined.
func mergeSpans(spans []assessedSpan, isSelected func(assessedSpan) bool) (merged []keys.Span) {
	for index, span := range spans {
		if !isSelected(span) {
			continue
		}
		if index > 0 && isSelected(spans[index-1]) {
			merged[len(merged)-1].End = span.End
		} else {
			merged = append(merged, span.Span)
		}
	}
	return merged
}

func countSpans(spans []assessedSpan, state spanState) (count int) {
	for _, span := range spans {
		if span.state == state {
			count++
		}
	}
	return count
}
