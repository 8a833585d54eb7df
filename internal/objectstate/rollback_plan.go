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
// still exists or has left a trace. See journal/decisions/bucket-rollback.md.

const (
	// maxRollbackKeyCount bounds the keys of one plan, and so the apply time of its command.
	maxRollbackKeyCount = 512
	maxTraceScanCount   = 4096
	// maxLinearVersionCount is the number of newer versions of one key from which a binary search is cheaper than a scan.
	maxLinearVersionCount = 64
	// maxRollbackScanCount ends a plan at the next key.
	maxRollbackScanCount = 1 << 16
)

// keyState is the version of a key that was current at a cutoff, or the zero value if it had none.
type keyState struct {
	sequence uint64
	// contentID is empty for a delete marker.
	contentID []byte
	isRemoved bool
}

// keyTrace has the newest trace of a key among the versions that existed at each cutoff.
type keyTrace struct {
	key    keys.RangeKey
	states [2]keyState
	// hasTransientVersion is set if a version was both created and removed between the cutoffs.
	hasTransientVersion bool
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

// classifyTrace reports whether the version of trace existed at each cutoff, and whether it was both created and removed between them.
func classifyTrace(sequence uint64, trace *pb.VersionTrace, cutoffs [2]cutoff) (existed [2]bool, isTransient bool) {
	for _, traced := range append(trace.EarlierTraces, trace) {
		for index, c := range cutoffs {
			existed[index] = existed[index] || c.includesTracedVersion(sequence, traced)
		}
		isTransient = isTransient || cutoffs[1].includesUncertain && !cutoffs[0].includesCreation(sequence, traced) &&
			!cutoffs[0].includesRemoval(traced) && cutoffs[1].includesRemoval(traced)
	}
	return existed, isTransient
}

// findTraces returns traces in key order, and the end of the keys that it has examined.
func (r *reader) findTraces(span keys.Span, cutoffs [2]cutoff) (traces []keyTrace, end keys.RangeKey) {
	var key, previousKey keys.RangeKey
	var suffix []byte
	scannedCount := 0
	for recordKey, value := range r.scanRecords(span.GetBounds(keys.ColumnTrace)) {
		key, suffix = r.parseRecordKey(key, recordKey)
		if scannedCount++; !bytes.Equal(key, previousKey) && (scannedCount > maxTraceScanCount || len(traces) == maxRollbackKeyCount) {
			return traces, key
		}
		previousKey = append(previousKey[:0], key...)
		var trace pb.VersionTrace
		r.decodeMessage(&trace, value)
		if r.checkDecoded(len(suffix) == versionSuffixSize, "trace", recordKey); r.err != nil {
			continue
		}
		sequence := ^binary.BigEndian.Uint64(suffix)
		existed, isTransient := classifyTrace(sequence, &trace, cutoffs)
		if !existed[0] && !existed[1] && !isTransient {
			continue
		}
		if len(traces) == 0 || !bytes.Equal(traces[len(traces)-1].key, key) {
			traces = append(traces, keyTrace{key: bytes.Clone(key)})
		}
		found := &traces[len(traces)-1]
		found.hasTransientVersion = found.hasTransientVersion || isTransient
		for index, state := range found.states {
			if existed[index] && state.sequence == 0 {
				found.states[index] = keyState{sequence, trace.ContentId, true}
			}
		}
	}
	return traces, span.End
}

// findVersionsAt returns the first key within the bounds, or nil, its current version, and its newest version that
// c includes, which has sequence 0 if there is none.
func (r *reader) findVersionsAt(lower, upper []byte, c cutoff) (key keys.RangeKey, current, target version, scannedCount int) {
	var prefix []byte
	for recordKey, value := range r.scanRecords(lower, upper) {
		if key == nil {
			var suffix []byte
			key, suffix = r.parseRecordKey(nil, recordKey)
			prefix = bytes.Clone(recordKey[:len(recordKey)-len(suffix)])
		} else if !bytes.HasPrefix(recordKey, prefix) {
			break
		}
		if details := r.decodeVersionFields(&target, recordKey[len(prefix):], value); c.link != nil {
			target.details = &pb.VersionDetails{}
			r.decodeMessage(target.details, details)
		}
		if scannedCount == 0 {
			current = target
		}
		if c.includesVersion(&target) {
			return key, current, target, scannedCount
		}
		// A link can add a version below older ones, so that commit times do not rise with sequences.
		if scannedCount++; scannedCount == maxLinearVersionCount && c.link == nil {
			return key, current, r.searchVersionAt(key, &current, c), scannedCount
		}
	}
	return key, current, version{}, scannedCount
}

// searchVersionAt finds the target of findVersionsAt by a binary search.
func (r *reader) searchVersionAt(key keys.RangeKey, current *version, c cutoff) version {
	// Bounds of commit times may overlap, but the search ends at an included version whose successor is not.
	index := sort.Search(int(current.sequence), func(index int) bool {
		v := r.findVersionUpTo(key, current.sequence-uint64(index))
		return v == nil || c.includesVersion(v)
	})
	return *cmp.Or(r.findVersionUpTo(key, current.sequence-uint64(index)), &version{})
}

// getContentID returns nil for a delete marker and for the zero value.
func (v *version) getContentID() []byte {
	if v.sequence == 0 || v.isDeleteMarker {
		return nil
	}
	return v.contentID[:]
}

// planKey adds what one key needs to plan. history has its state at each cutoff.
func (r *reader) planKey(plan *pb.RollbackPlan, link *pb.Link, current *version, history keyTrace) {
	_, objectKey, _ := history.key.ParseObjectKey()
	target := history.states[0]
	if target.isRemoved && link != nil {
		// A promotion of the peer can have brought the version back.
		if returned := r.getVersion(history.key, target.sequence); returned != nil {
			target = keyState{sequence: returned.sequence, contentID: returned.getContentID()}
		}
	}
	switch plan.ScannedKeyCount++; {
	case target.sequence != history.states[1].sequence || history.hasTransientVersion:
		plan.UncertainKeys = append(plan.UncertainKeys, objectKey)
	case bytes.Equal(target.contentID, current.getContentID()):
	case target.isRemoved && len(target.contentID) > 0:
		plan.LostKeys = append(plan.LostKeys, objectKey)
	default:
		action := &pb.RollbackAction{ObjectKey: objectKey, CurrentSequence: current.sequence, PlanSequence: r.getLastVersionSequence(link)}
		if len(target.contentID) > 0 {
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
	plan := &pb.RollbackPlan{HistoryStartUs: max(r.getTraceStart(), bucket.VersionedSinceUs, bucket.Link.GetHistoryStartUs())}
	var traces []keyTrace
	cutoffs := r.makeCutoffs(request, bucket.Link)
	traces, span.End = r.findTraces(span, cutoffs)
	scannedVersionCount := 0
	for lower, upper := span.GetBounds(keys.ColumnVersion); ; {
		key, current, certain, scannedCount := r.findVersionsAt(lower, upper, cutoffs[0])
		_, _, possible, _ := r.findVersionsAt(lower, upper, cutoffs[1])
		// These keys have no version any more.
		for ; len(traces) > 0 && (key == nil || bytes.Compare(traces[0].key, key) < 0); traces = traces[1:] {
			r.planKey(plan, bucket.Link, &version{}, traces[0])
		}
		if key == nil {
			plan.NextKey = span.End
			return plan, nil
		}
		if plan.ScannedKeyCount >= maxRollbackKeyCount || scannedVersionCount >= maxRollbackScanCount {
			plan.NextKey = key
			return plan, nil
		}
		scannedVersionCount += scannedCount
		history := keyTrace{key: key}
		if len(traces) > 0 && bytes.Equal(traces[0].key, key) {
			history, traces = traces[0], traces[1:]
		}
		for index, v := range [...]*version{&certain, &possible} {
			if v.sequence > history.states[index].sequence {
				history.states[index] = keyState{sequence: v.sequence, contentID: v.getContentID()}
			}
		}
		r.planKey(plan, bucket.Link, &current, history)
		_, lower = getKeyBounds(keys.ColumnVersion, key)
	}
}
