package archive

import (
	"bytes"
	"slices"
	"sort"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/witness"
)

// coverage decides what a set of durable bases and logs supersedes. The relation has no cycle, so two collectors with
// different listings never delete both of two blobs that could replace each other.
type coverage struct {
	// bases is sorted by start key.
	bases []coveringBase
	// logs has the results of joinLogs.
	logs map[chainID][]Name
}

type coveringBase struct {
	name  Name
	claim *pb.Claim
	// maxEndKey is that of this base and all earlier ones.
	maxEndKey []byte
	// earlierEraIDs has the eras that logs show to have ended at the progress of the base. Its history omits those without a step.
	earlierEraIDs []uint64
}

func newCoverage(bases []coveringBase, logs map[chainID][]Name) *coverage {
	slices.SortFunc(bases, func(left, right coveringBase) int { return bytes.Compare(left.claim.StartKey, right.claim.StartKey) })
	var maxEndKey []byte
	for index := range bases {
		maxEndKey = slices.MaxFunc([][]byte{maxEndKey, bases[index].claim.EndKey}, bytes.Compare)
		bases[index].maxEndKey = maxEndKey
		bases[index].earlierEraIDs = listEarlierEras(bases[index].name.Position, logs[bases[index].name.getChainID()])
	}
	return &coverage{bases, logs}
}

func listEarlierEras(position Position, logs []Name) []uint64 {
	for _, log := range logs {
		if log.EraID == position.EraID && log.PreviousEraID != log.EraID && log.StartProgress == position.Progress {
			position.EraID = log.PreviousEraID
			return append(listEarlierEras(position, logs), position.EraID)
		}
	}
	return nil
}

// isEraStart reports whether the era of a base or a log has no step up to its position.
func (n Name) isEraStart() bool {
	return n.PreviousEraID != n.EraID && (n.Kind != KindLog || n.StartProgress == n.Progress)
}

// supersedesBlob reports whether b replaces a base or a log for the keys of b.
func (b *coveringBase) supersedesBlob(name Name) bool {
	switch eras := b.claim.History.Eras; {
	case b.name.Epoch != name.Epoch:
		return b.name.Epoch > name.Epoch
	case b.name.EraID == name.EraID && b.name.Progress == name.Progress:
		return name.Kind == KindLog || b.name.WriterID > name.WriterID
	case b.name.Progress == name.Progress && slices.Contains(b.earlierEraIDs, name.EraID):
		return true
	case name.isEraStart():
		// A history keeps only the last of the eras that began at one progress.
		return name.Progress < b.name.Progress && (name.Progress < eras[0].StartProgress ||
			slices.ContainsFunc(eras, func(era *pb.Era) bool { return era.StartProgress == name.Progress }))
	default:
		return !witness.IsConflict(b.claim,
			&pb.Mark{StartKey: b.claim.StartKey, EndKey: b.claim.EndKey, Epoch: name.Epoch, EraId: name.EraID, Progress: name.Progress})
	}
}

// isCoveredByBases reports whether every key of span has a base that supersedes name.
func (c *coverage) isCoveredByBases(name Name, span keys.Span) bool {
	for key := []byte(span.Start); bytes.Compare(key, span.End) < 0; {
		endKey := key
		count := sort.Search(len(c.bases), func(index int) bool { return bytes.Compare(c.bases[index].claim.StartKey, key) > 0 })
		for index := count - 1; index >= 0 && bytes.Compare(c.bases[index].maxEndKey, endKey) > 0; index-- {
			if base := &c.bases[index]; bytes.Compare(base.claim.EndKey, endKey) > 0 && base.supersedesBlob(name) {
				endKey = base.claim.EndKey
			}
		}
		if bytes.Equal(endKey, key) {
			return false
		}
		key = endKey
	}
	return true
}

// containsLog reports whether the log n has every step of other, which is of the same range and epoch, and its start of an era.
func (n Name) containsLog(other Name) bool {
	return n.EraID == other.EraID && n.StartProgress <= other.StartProgress && other.Progress <= n.Progress &&
		(other.PreviousEraID == other.EraID || other.PreviousEraID == n.PreviousEraID)
}

// isCoveredByOtherLog reports whether one of durable, a result of listLogs, replaces the log name. maxEnds has the highest progress
// up to each index of durable.
func isCoveredByOtherLog(name Name, durable []Name, maxEnds []uint64) bool {
	count := sort.Search(len(durable), func(index int) bool { return durable[index].StartProgress > name.StartProgress })
	for index := count - 1; index >= 0 && maxEnds[index] >= name.Progress; index-- {
		if log := durable[index]; log.containsLog(name) && log != name && (!name.containsLog(log) || log.String() > name.String()) {
			return true
		}
	}
	return false
}

// isSegmentCovered reports whether logs have the last steps of a segment of a tail, and bases supersede the others.
func (c *coverage) isSegmentCovered(remainder Name, span keys.Span) bool {
	logs := c.logs[remainder.getChainID()]
	for !slices.ContainsFunc(logs, func(log Name) bool { return log.containsLog(remainder) }) {
		index := slices.IndexFunc(logs, func(log Name) bool {
			return log.EraID == remainder.EraID && log.StartProgress < remainder.Progress && remainder.Progress <= log.Progress
		})
		if index < 0 {
			return c.isCoveredByBases(remainder, span)
		}
		remainder.Progress = logs[index].StartProgress
	}
	return true
}
