package objectstate

import (
	"bytes"
	"encoding/binary"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// A bucket's usage is the sum, over its ranges, of a total in the usage column and the changes in the range's usage log.
// An entry writes one segment of the log, however many buckets it changes. See journal/decisions/bucket-usage.md.

// The log is added to the totals at a length that grows with its buckets, so that this costs less than the segments did.
// Every replica must do so at the same entry, so these values are part of the format.
const (
	usageSegmentsPerBucket = 4
	minUsageSegmentLimit   = 32
	maxUsageSegmentLimit   = 512

	maxUsagePageCount = 4096
)

// usageLog is the result of replaying the segments of a range, and the changes of the entry that is being applied.
type usageLog struct {
	generation   uint64
	segmentCount int
	buckets      map[uint64]*bucketChanges
	// changed is in the order of the entry's commands.
	changed []*bucketChanges
	segment pb.UsageSegment
}

type bucketChanges struct {
	logged, current pb.Usage
	isChanged       bool
}

func (l *usageLog) getChanges(bucketID uint64) *bucketChanges {
	changes := l.buckets[bucketID]
	if changes == nil {
		changes = &bucketChanges{logged: pb.Usage{BucketId: bucketID}, current: pb.Usage{BucketId: bucketID}}
		l.buckets[bucketID] = changes
	}
	return changes
}

func makeUsageSegmentSuffix(index int) []byte {
	return binary.BigEndian.AppendUint16(nil, uint16(index))
}

func (r *reader) readUsageLog() *usageLog {
	l := &usageLog{buckets: map[uint64]*bucketChanges{}}
	for ; ; l.segmentCount++ {
		value, found := r.getRecord(keys.ColumnUsageLog, r.span.Start, makeUsageSegmentSuffix(l.segmentCount))
		var segment pb.UsageSegment
		if r.decodeMessage(&segment, value); !found || l.segmentCount > 0 && segment.Generation != l.generation {
			return l
		}
		l.generation = segment.Generation
		for _, change := range segment.Changes {
			object.AddUsage(&l.getChanges(change.BucketId).logged, change)
		}
	}
}

// getUsageLog replays the log at the first call. It must not be called during a scan.
func (t *transaction) getUsageLog() *usageLog {
	if t.usageLog == nil {
		t.usageLog = t.readUsageLog()
	}
	return t.usageLog
}

// getUsageChange returns the entry's change to the usage of the bucket of key, for the caller to add to.
func (t *transaction) getUsageChange(key keys.RangeKey) *pb.Usage {
	bucketID, _, _ := key.ParseObjectKey()
	l := t.getUsageLog()
	changes := l.getChanges(bucketID)
	if !changes.isChanged {
		changes.isChanged, l.changed = true, append(l.changed, changes)
	}
	return &changes.current
}

// countObject counts the creation (sign 1) or the deletion (sign -1) of a record in the live column.
func (t *transaction) countObject(key keys.RangeKey, sign int64) {
	if t.isCounted(keys.ColumnLive, key, nil) {
		t.getUsageChange(key).ObjectCount += sign
	}
}

// countVersion is countObject for a version record.
func (t *transaction) countVersion(key keys.RangeKey, v *version, sign int64) {
	if suffix := makeVersionSuffix(v.sequence); t.isCounted(keys.ColumnVersion, key, suffix[:]) {
		addVersionUsage(t.getUsageChange(key), v, sign)
	}
}

func addVersionUsage(usage *pb.Usage, v *version, sign int64) {
	if v.isDeleteMarker {
		usage.DeleteMarkerCount += sign
		return
	}
	usage.VersionCount += sign
	usage.VersionBytes += sign * v.size
	usage.LastWriteUs = max(usage.LastWriteUs, v.getCommitWall())
}

// countUpload counts a change to an upload record or to its parts.
func (t *transaction) countUpload(key keys.RangeKey, uploadID identifier, countChange, sizeChange int64) {
	if t.isCounted(keys.ColumnUpload, key, uploadID[:]) {
		usage := t.getUsageChange(key)
		usage.UploadCount += countChange
		usage.UploadBytes += sizeChange
	}
}

func (s partSet) sumParts() (partCount int, size int64) {
	s.scanParts(1, func(part *partRecord) bool {
		partCount, size = partCount+1, size+part.size
		return true
	})
	return partCount, size
}

func (l *usageLog) hasChanges() bool { return l != nil && len(l.changed) > 0 }

// storeUsageSegment ends an entry. A full log is added to the totals instead.
func (t *transaction) storeUsageSegment() {
	l := t.usageLog
	if l.segmentCount >= min(max(len(l.buckets)*usageSegmentsPerBucket, minUsageSegmentLimit), maxUsageSegmentLimit) {
		t.writeOutUsageLog()
		return
	}
	l.segment.Generation, l.segment.Changes = l.generation, l.segment.Changes[:0]
	for _, changes := range l.changed {
		l.segment.Changes = append(l.segment.Changes, &changes.current)
	}
	t.setMessage(keys.ColumnUsageLog, t.span.Start, makeUsageSegmentSuffix(l.segmentCount), &l.segment)
	for _, changes := range l.changed {
		object.AddUsage(&changes.logged, &changes.current)
		changes.current, changes.isChanged = pb.Usage{BucketId: changes.logged.BucketId}, false
	}
	l.segmentCount, l.changed = l.segmentCount+1, l.changed[:0]
}

// writeOutUsageLog adds every change to its total. A new generation empties the log without a deletion.
func (t *transaction) writeOutUsageLog() {
	l := t.getUsageLog()
	if len(l.buckets) == 0 {
		return
	}
	for bucketID, changes := range l.buckets {
		bucketKey, total := t.getBucketSpan(bucketID).Start, &pb.Usage{BucketId: bucketID}
		value, _ := t.getRecord(keys.ColumnUsage, bucketKey, nil)
		t.decodeMessage(total, value)
		object.AddUsage(total, &changes.logged)
		object.AddUsage(total, &changes.current)
		t.setMessage(keys.ColumnUsage, bucketKey, nil, total)
	}
	*l = usageLog{generation: l.generation + 1, segmentCount: 1, buckets: map[uint64]*bucketChanges{}}
	t.setMessage(keys.ColumnUsageLog, t.span.Start, makeUsageSegmentSuffix(0), &pb.UsageSegment{Generation: l.generation})
}

// deleteUsage drops the total of a deleted bucket.
func (t *transaction) deleteUsage(bucketKey keys.RangeKey) {
	if t.writeOutUsageLog(); t.hasRecord(keys.ColumnUsage, bucketKey, nil) {
		t.deleteRecord(keys.ColumnUsage, bucketKey, nil)
	}
}

// getUsage reads the totals and the log, and no record of an object.
func (r *reader) getUsage(key keys.RangeKey, request *pb.GetUsage) *pb.QueryResult {
	span := keys.Span{Start: key, End: selectLesser(request.EndKey, r.span.End)}
	// A rebuilt range may have lost a split that its neighbor has, which only the recount before its reconciliation corrects.
	page := &pb.UsagePage{IsIncomplete: NeedsUsageBackfill(r.state) || r.state.Recovery.GetIsUnreconciled(), UsageEpoch: new(r.state.UsageEpoch)}
	for recordKey, value := range r.scanRecords(span.GetBounds(keys.ColumnUsage)) {
		if len(page.Terms) == maxUsagePageCount {
			span.End, _ = r.parseRecordKey(nil, recordKey)
			break
		}
		total := &pb.Usage{}
		r.decodeMessage(total, value)
		page.Terms = append(page.Terms, total)
	}
	for bucketID, changes := range r.readUsageLog().buckets {
		if span.Contains(r.getBucketSpan(bucketID).Start) {
			page.Terms = append(page.Terms, &changes.logged)
		}
	}
	if page.NextKey = bytes.Clone(span.End); request.RecallsParts {
		page.Delegations = r.listDelegations(span, true)
	}
	return &pb.QueryResult{UsagePage: page}
}
