package directory

import (
	"bytes"
	"cmp"
	"sync"

	"github.com/tidwall/btree"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/witness"
)

const (
	defaultPageSize = 1000
	maxPageSize     = 10_000
)

// Directory holds the newest report of each range. Its entries never overlap, but they leave gaps
// until every range has been reported. Reports are immutable.
type Directory struct {
	mutex   sync.RWMutex
	entries btree.Map[string, *pb.RangeReport]
}

// MergeReports keeps those of reports that are newer than the known ones.
func (d *Directory) MergeReports(reports []*pb.RangeReport, reporterStoreID uint64) {
	if len(reports) == 0 {
		return
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, report := range reports {
		if descriptor := report.GetLocation().GetRange(); bytes.Compare(descriptor.GetStartKey(), descriptor.GetEndKey()) < 0 {
			d.mergeReport(report, reporterStoreID)
		}
	}
}

func (d *Directory) mergeReport(report *pb.RangeReport, reporterStoreID uint64) {
	descriptor := report.Location.Range
	var replacedKeys []string
	isNewest := true
	d.visitSpan(keys.Span{Start: descriptor.StartKey, End: descriptor.EndKey}, func(known *pb.RangeReport) bool {
		replacedKeys = append(replacedKeys, string(known.Location.Range.StartKey))
		isNewest = isNewerReport(report.Location, known.Location, reporterStoreID)
		return isNewest
	})
	if !isNewest {
		return
	}
	for _, key := range replacedKeys {
		d.entries.Delete(key)
	}
	d.entries.Set(string(descriptor.StartKey), report)
}

// isNewerReport orders by generation and then by term, with two exceptions. Within one term only
// the leader's reports count, because a follower has neither its measurements nor its progress. And
// a replica that knows no leader may be cut off with a term that nobody wins, so it hides no leader
// but itself.
func isNewerReport(reported, known *pb.RangeLocation, reporterStoreID uint64) bool {
	switch {
	case reported.Range.Generation != known.Range.Generation:
		return reported.Range.Generation > known.Range.Generation
	case reported.LeaderStoreId == 0:
		return reporterStoreID == known.LeaderStoreId
	case reporterStoreID == reported.LeaderStoreId:
		return reported.Term >= known.Term || known.LeaderStoreId == 0
	default:
		return reported.Term > known.Term
	}
}

// ListNewerDescriptors returns the current descriptor of each range that is reported with an older one.
// That is how a replica learns of its removal, or of a rebuild, when none of its former peers remains.
func (d *Directory) ListNewerDescriptors(reports []*pb.RangeReport) (descriptors []*pb.RangeDescriptor) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	for _, report := range reports {
		// A range keeps its ID and its start key through splits.
		reported := report.GetLocation().GetRange()
		d.entries.Descend(string(reported.GetStartKey()), func(_ string, known *pb.RangeReport) bool {
			current := known.Location.Range
			isRebuilt := witness.GetSpan(current).Contains(reported.GetStartKey()) &&
				witness.GetRebuildEpoch(current.Generation) > reported.GetGeneration()
			if isRebuilt || current.RangeId == reported.GetRangeId() && current.Generation > reported.GetGeneration() {
				descriptors = append(descriptors, current)
			}
			return false
		})
	}
	return descriptors
}

// visitSpan visits the entries that overlap span in key order, while visit returns true. A nil
// span.End is unbounded. The caller holds the mutex.
func (d *Directory) visitSpan(span keys.Span, visit func(*pb.RangeReport) bool) {
	firstKey := string(span.Start)
	d.entries.Descend(firstKey, func(key string, report *pb.RangeReport) bool {
		if bytes.Compare(span.Start, report.Location.Range.EndKey) < 0 {
			firstKey = key
		}
		return false
	})
	d.entries.Ascend(firstKey, func(key string, report *pb.RangeReport) bool {
		return (span.End == nil || key < string(span.End)) && visit(report)
	})
}

// ListPage returns the ranges that contain or follow key, and the key of the next page if there is one.
func (d *Directory) ListPage(key keys.RangeKey, limit uint32) (reports []*pb.RangeReport, nextKey []byte) {
	pageSize := int(min(cmp.Or(limit, defaultPageSize), maxPageSize))
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	d.visitSpan(keys.Span{Start: key}, func(report *pb.RangeReport) bool {
		if len(reports) == pageSize {
			nextKey = reports[pageSize-1].Location.Range.EndKey
			return false
		}
		reports = append(reports, report)
		return true
	})
	return reports, nextKey
}

// ListAll returns the reports in key order.
func (d *Directory) ListAll() []*pb.RangeReport {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.entries.Values()
}

// SplitSpan cuts span at the known range starts. The pieces cover span even if the directory is stale.
func (d *Directory) SplitSpan(span keys.Span) (pieces []keys.Span) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	remainder := span
	d.visitSpan(span, func(report *pb.RangeReport) bool {
		if start := report.Location.Range.StartKey; bytes.Compare(start, remainder.Start) > 0 {
			pieces = append(pieces, keys.Span{Start: remainder.Start, End: start})
			remainder.Start = start
		}
		return true
	})
	return append(pieces, remainder)
}

// FindGaps returns the parts of the key space that reports, which are in key order, do not cover.
func FindGaps(reports []*pb.RangeReport) (gaps []keys.Span) {
	position, end := keys.GetFullSpan().Start, keys.GetFullSpan().End
	for _, report := range reports {
		if start := report.Location.Range.StartKey; bytes.Compare(position, start) < 0 {
			gaps = append(gaps, keys.Span{Start: position, End: start})
		}
		position = report.Location.Range.EndKey
	}
	if bytes.Compare(position, end) < 0 {
		gaps = append(gaps, keys.Span{Start: position, End: end})
	}
	return gaps
}
