package objectstate

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"sort"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// The state of a key at a time is the version with the highest sequence among those that existed then, whether it
// still exists or has left a trace. See journal/bucket-rollback.md.

const (
	// maxRollbackKeyCount bounds the keys of one plan, and so the apply time of its command.
	maxRollbackKeyCount = 512
	maxTraceScanCount   = 4096
	// maxLinearVersionCount is the number of newer versions of one key from which a binary search is cheaper than a scan.
	maxLinearVersionCount = 64
)

// keyTrace is the newest trace of a key among the versions that existed at the time of a rollback.
type keyTrace struct {
	key       keys.RangeKey
	sequence  uint64
	contentID []byte
}

func (r *reader) checkRollbackAllowed(bucket *pb.BucketConfig) error {
	if err := r.checkBucketWritable(bucket); err != nil {
		return err
	}
	if bucket.Versioning != pb.Versioning_VERSIONING_ENABLED {
		return object.NewError(object.InvalidBucketState, "a rollback needs versioning to be enabled on the bucket")
	}
	return nil
}

// findTraces returns traces in key order, and the end of the keys that it has examined.
func (r *reader) findTraces(span keys.Span, time int64) (traces []keyTrace, end keys.RangeKey) {
	var key, previousKey keys.RangeKey
	var suffix []byte
	scannedCount := 0
	for recordKey, value := range r.scanRecords(span.GetBounds(keys.ColumnTrace)) {
		key, suffix = r.parseRecordKey(key, recordKey)
		if scannedCount++; !bytes.Equal(key, previousKey) && (scannedCount > maxTraceScanCount || len(traces) == maxRollbackKeyCount) {
			return traces, key
		}
		if previousKey = append(previousKey[:0], key...); len(traces) > 0 && bytes.Equal(traces[len(traces)-1].key, key) {
			continue
		}
		var trace pb.VersionTrace
		r.decodeMessage(&trace, value)
		r.checkDecoded(len(suffix) == versionSuffixSize, "trace", recordKey)
		if r.err == nil && trace.LastModifiedUs <= time && time < trace.RemovedAtUs {
			traces = append(traces, keyTrace{key: bytes.Clone(key), sequence: ^binary.BigEndian.Uint64(suffix), contentID: trace.ContentId})
		}
	}
	return traces, span.End
}

// findVersionsAt returns the first key within the bounds, or nil, its current version, and its newest version that was
// last modified at or before time, which has sequence 0 if there is none.
func (r *reader) findVersionsAt(lower, upper []byte, time int64) (key keys.RangeKey, current, target version) {
	var prefix []byte
	scannedCount := 0
	for recordKey, value := range r.scanRecords(lower, upper) {
		if key == nil {
			var suffix []byte
			key, suffix = r.parseRecordKey(nil, recordKey)
			prefix = bytes.Clone(recordKey[:len(recordKey)-len(suffix)])
		} else if !bytes.HasPrefix(recordKey, prefix) {
			break
		}
		if r.decodeVersionFields(&target, recordKey[len(prefix):], value); scannedCount == 0 {
			current = target
		}
		if target.lastModified <= time {
			return key, current, target
		}
		if scannedCount++; scannedCount == maxLinearVersionCount {
			break
		}
	}
	if scannedCount < maxLinearVersionCount {
		return key, current, version{}
	}
	// LastModified never decreases within a key.
	index := sort.Search(int(current.sequence), func(index int) bool {
		v := r.findVersionUpTo(key, current.sequence-uint64(index))
		return v == nil || v.lastModified <= time
	})
	return key, current, *cmp.Or(r.findVersionUpTo(key, current.sequence-uint64(index)), &version{})
}

// getContentID returns nil for a delete marker and for the zero value.
func (v *version) getContentID() []byte {
	if v.sequence == 0 || v.isDeleteMarker {
		return nil
	}
	return v.contentID[:]
}

// planKey adds what one key needs to plan. An absent version or trace is the zero value.
func (r *reader) planKey(plan *pb.RollbackPlan, key keys.RangeKey, current, target *version, trace keyTrace) {
	_, objectKey, _ := key.ParseObjectKey()
	contentID, isRemoved := target.getContentID(), trace.sequence > target.sequence
	if isRemoved {
		contentID = trace.contentID
	}
	switch plan.ScannedKeyCount++; {
	case bytes.Equal(contentID, current.getContentID()):
	case isRemoved && len(contentID) > 0:
		plan.LostKeys = append(plan.LostKeys, objectKey)
	default:
		action := &pb.RollbackAction{ObjectKey: objectKey, CurrentSequence: current.sequence, PlanSequence: r.state.Sequence}
		if len(contentID) > 0 {
			action.SourceSequence = target.sequence
		}
		plan.Actions = append(plan.Actions, action)
	}
}

func (r *reader) planRollback(startKey keys.RangeKey, bucket *pb.BucketConfig, request *pb.PlanRollback) (*pb.RollbackPlan, error) {
	if err := r.checkRollbackAllowed(bucket); err != nil {
		return nil, err
	}
	bucketID, _, _ := startKey.ParseObjectKey()
	span := keys.Span{Start: startKey, End: selectLesser(request.EndKey, r.getBucketSpan(bucketID).End)}
	plan := &pb.RollbackPlan{HistoryStartUs: max(r.getTraceStart(), bucket.VersionedSinceUs)}
	var traces []keyTrace
	traces, span.End = r.findTraces(span, request.TimeUs)
	for lower, upper := span.GetBounds(keys.ColumnVersion); ; {
		key, current, target := r.findVersionsAt(lower, upper, request.TimeUs)
		// These keys have no version any more.
		for ; len(traces) > 0 && (key == nil || bytes.Compare(traces[0].key, key) < 0); traces = traces[1:] {
			r.planKey(plan, traces[0].key, &version{}, &version{}, traces[0])
		}
		if key == nil {
			plan.NextKey = span.End
			return plan, nil
		}
		if plan.ScannedKeyCount >= maxRollbackKeyCount {
			plan.NextKey = key
			return plan, nil
		}
		var trace keyTrace
		if len(traces) > 0 && bytes.Equal(traces[0].key, key) {
			trace, traces = traces[0], traces[1:]
		}
		r.planKey(plan, key, &current, &target, trace)
		_, lower = getKeyBounds(keys.ColumnVersion, key)
	}
}
