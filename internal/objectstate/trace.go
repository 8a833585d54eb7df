package objectstate

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// A version that is removed from a bucket with versioning leaves a trace, from which a rollback sees that it has existed.

// traceLifetime has a margin for a rollback that starts at the end of the window.
const traceLifetime = int64((object.RollbackWindow + 24*time.Hour) / time.Microsecond)

func (r *reader) keepsTraces() bool { return r.state.FormatVersion >= clusterversion.Version3 }

// getTraceStart returns the wall time before which a version may have been removed without a trace.
func (r *reader) getTraceStart() int64 {
	if r.keepsTraces() || r.state.Sequence == 0 {
		return r.state.TraceStartUs
	}
	// The margin covers the age that the newest sample had when its command applied.
	return r.state.WallUs + int64(time.Minute/time.Microsecond)
}

// getVersionedSince returns the value of that field for a configuration that replaces stored, which may be nil.
func (t *transaction) getVersionedSince(stored, config *pb.BucketConfig) int64 {
	if t.keepsTraces() && stored != nil && stored.Versioning == pb.Versioning_VERSIONING_NEVER_ENABLED &&
		config.Versioning != stored.Versioning {
		return t.now.latestWall
	}
	return stored.GetVersionedSinceUs()
}

func (t *transaction) addTrace(key keys.RangeKey, v *version) {
	if bucket := t.getBucket(); t.keepsTraces() && (bucket.GetVersioning() != pb.Versioning_VERSIONING_NEVER_ENABLED || isComparedByReread(bucket, v)) {
		t.storeTrace(key, v, traceLifetime)
	}
}

func (t *transaction) storeTrace(key keys.RangeKey, v *version, lifetime int64) {
	trace := &pb.VersionTrace{
		ExpiryUptimeUs: t.now.latestUptime + lifetime, LastModifiedUs: v.lastModified, RemovedAtUs: t.getLatestDate(),
	}
	trace.IsNull, trace.ForeignId = v.isNull && t.state.FormatVersion >= clusterversion.Version4, v.details.GetForeignId()
	if t.usesCommitTime() {
		trace.CreatedUptimeUs, trace.Created, trace.Removed = v.createdUptime, v.getLastCommit().describeTime(), t.now.commit.describeTime()
	}
	trace.SourceCreatedUs, trace.SourceRemovedUs = v.details.GetSourceCommitUs(), t.now.sourceCommit
	trace.SourceCreatedUncertaintyUs, trace.SourceRemovedUncertaintyUs = v.details.GetSourceUncertaintyUs(), t.now.sourceUncertainty
	if t.mayMoveVersions() {
		trace.Tag = v.tag
	}
	if !v.isDeleteMarker {
		trace.ContentId = v.contentID[:]
	}
	if isComparedByReread(t.getBucket(), v) {
		trace.RemovedImport, trace.ExpiryUptimeUs = t.encodeListedVersion(v), t.now.latestUptime+traceLifetime
	}
	suffix := makeVersionSuffix(v.sequence)
	// Only a version that has come back from a peer, or by a promotion, can have a trace already.
	if trace.SourceCreatedUs != 0 {
		trace.EarlierTraces = t.listUnexpiredTraces(key, suffix[:])
	}
	t.setMessage(keys.ColumnTrace, key, suffix[:], trace)
	t.state.TraceWriteCount++
}

// listUnexpiredTraces returns one trace for each earlier removal of the version with suffix.
func (t *transaction) listUnexpiredTraces(key keys.RangeKey, suffix []byte) []*pb.VersionTrace {
	value, found := t.getRecord(keys.ColumnTrace, key, suffix)
	if !found {
		return nil
	}
	stored := &pb.VersionTrace{}
	t.decodeMessage(stored, value)
	traces := slices.Concat(stored.EarlierTraces, []*pb.VersionTrace{stored})
	stored.EarlierTraces = nil
	return slices.DeleteFunc(traces, func(trace *pb.VersionTrace) bool { return trace.ExpiryUptimeUs < t.now.uptime })
}

// traceOmittedVersion records the removal of a version that has never arrived, because the source had reclaimed it.
// Its date is the only bound of its creation. timeShift converts that to the clocks of this cluster.
func (t *transaction) traceOmittedVersion(key keys.RangeKey, source *pb.Version, timeShift int64) {
	if suffix := makeVersionSuffix(source.Id.Sequence); t.now.sourceCommit != 0 && !t.hasRecord(keys.ColumnTrace, key, suffix[:]) {
		t.addTrace(key, &version{
			summary: summary{
				sequence: source.Id.Sequence, isNull: source.Id.IsNull, isDeleteMarker: source.IsDeleteMarker,
				lastModified: roundDownToMillisecond(source.LastModifiedUs),
			},
			tag: source.Id.Tag, createdUptime: t.now.latestUptime, commit: t.now.commit,
			details: &pb.VersionDetails{SourceCommitUs: source.LastModifiedUs + timeShift, SourceUncertaintyUs: t.now.sourceUncertainty},
		})
	}
}

// hasTraceAfter reports whether a version of key with a higher sequence has been removed.
func (t *transaction) hasTraceAfter(key keys.RangeKey, sequence uint64) bool {
	if t.state.TraceWriteCount == 0 {
		return false
	}
	suffix := makeVersionSuffix(sequence)
	return t.findFirstRecordKey(makeRecordKey(keys.ColumnTrace, key, nil), makeRecordKey(keys.ColumnTrace, key, suffix[:])) != nil
}

// findNewestTrace returns the trace of key with the highest sequence and its record suffix, or an empty trace.
func (r *reader) findNewestTrace(key keys.RangeKey) (trace *pb.VersionTrace, suffix []byte) {
	trace = &pb.VersionTrace{}
	lower, upper := getKeyBounds(keys.ColumnTrace, key)
	for recordKey, value := range r.scanRecords(lower, upper) {
		r.decodeMessage(trace, value)
		return trace, bytes.Clone(recordKey[len(lower):])
	}
	return trace, nil
}

// maxNullSearchCount bounds the traces that a search for a null version reads.
const maxNullSearchCount = 100_000

// mayNullHaveMoved reports whether an earlier null version of key was older than a version that precedes sequence.
func (r *reader) mayNullHaveMoved(key keys.RangeKey, sequence uint64) bool {
	older := r.findVersionUpTo(key, sequence-1)
	if older == nil {
		return false
	}
	suffix := makeVersionSuffix(older.sequence)
	lower, upper := getKeyBounds(keys.ColumnTrace, key)
	scannedCount := 0
	for _, value := range r.scanRecords(append(lower, suffix[:]...), upper) {
		var trace pb.VersionTrace
		r.decodeMessage(&trace, value)
		scannedCount++
		if trace.IsNull || scannedCount == maxNullSearchCount {
			return true
		}
	}
	return false
}

// findRemovedNullSequence returns the sequence of the last null version that was removed from key, or 0 if that is unknown.
// Below format version 4 that may be any trace, and it returns one if all have the same position among the remaining versions.
func (r *reader) findRemovedNullSequence(key keys.RangeKey) uint64 {
	lower, upper := getKeyBounds(keys.ColumnTrace, key)
	var newest, oldest uint64
	scannedCount := 0
	for recordKey, value := range r.scanRecords(lower, upper) {
		oldest = ^binary.BigEndian.Uint64(recordKey[len(lower):])
		var trace pb.VersionTrace
		if r.decodeMessage(&trace, value); trace.IsNull {
			return oldest
		}
		if newest, scannedCount = max(newest, oldest), scannedCount+1; scannedCount == maxNullSearchCount {
			return 0
		}
	}
	if between := r.findVersionUpTo(key, newest); between != nil && between.sequence > oldest {
		return 0
	}
	return newest
}
