package objectstate

import (
	"cmp"
	"math"
	"slices"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	// skippedSequenceCount is far more than a range allocates before its progress is witnessed.
	skippedSequenceCount = 1 << 24
	// maxQuarantineCount bounds the range state. Beyond it the two oldest intervals become one.
	maxQuarantineCount = 4
)

// resumeRange makes the loss of commands that no witness has seen harmless: their version and
// upload IDs are not issued again, and their chunks are not swept.
func (t *transaction) resumeRange(request *pb.ResumeRange) {
	t.state.Sequence += skippedSequenceCount
	t.recordLostCommands()
	t.markSecondariesUnconfirmed()
	t.revokeDelegations(revocationByResumption)
	requested := request.GetQuarantine()
	added := &pb.UptimeInterval{StartUs: max(requested.GetStartUs(), t.state.FloorUptimeUs), EndUs: requested.GetEndUs()}
	var intervals []*pb.UptimeInterval
	for _, interval := range t.state.Quarantines {
		if interval.EndUs < added.StartUs || added.EndUs < interval.StartUs {
			intervals = append(intervals, interval)
		} else {
			added.StartUs, added.EndUs = min(added.StartUs, interval.StartUs), max(added.EndUs, interval.EndUs)
		}
	}
	intervals = append(intervals, added)
	slices.SortFunc(intervals, func(left, right *pb.UptimeInterval) int { return cmp.Compare(left.StartUs, right.StartUs) })
	if len(intervals) > maxQuarantineCount {
		intervals[1].StartUs, intervals = intervals[0].StartUs, intervals[1:]
	}
	t.state.Quarantines = intervals
}

// endQuarantine gives up the writes whose commits a restart or a recovery may have lost.
func (t *transaction) endQuarantine(request *pb.EndQuarantine) *pb.Outcome {
	if recovery := t.state.Recovery; recovery != nil && recovery.Epoch == request.GetEpoch() && !recovery.HoldsDeletions {
		recovery.LastQuarantinedVolumeId, recovery.IsQuarantineEnded = 0, true
	}
	t.state.Quarantines = slices.DeleteFunc(slices.Clone(t.state.Quarantines), func(interval *pb.UptimeInterval) bool {
		return interval.EndUs <= request.GetEndUptimeUs()
	})
	return &pb.Outcome{RangeEndKey: t.span.End}
}

// getLastQuarantinedVolumeID returns the highest volume ID for which isQuarantined can be true, or 0.
func (r *reader) getLastQuarantinedVolumeID() uint64 {
	if len(r.state.Quarantines) > 0 {
		return math.MaxUint64
	}
	return r.state.Recovery.GetLastQuarantinedVolumeId()
}

func (r *reader) isQuarantined(volumeID uint64, start int64) bool {
	recovery := r.state.Recovery
	if recovery != nil && volumeID <= recovery.LastQuarantinedVolumeId && start >= recovery.QuarantineStartUptimeUs {
		return true
	}
	return slices.ContainsFunc(r.state.Quarantines, func(interval *pb.UptimeInterval) bool {
		return interval.StartUs <= start && start <= interval.EndUs
	})
}

// listQuarantinedWrites returns the writes of a garbage record that would look like lost commits once it is removed. Repair
// would copy their chunks back from a disk that has missed the deletion, and only the end of the quarantine would free them.
func (t *transaction) listQuarantinedWrites(id *pb.GarbageID, record *pb.GarbageRecord) (writeIDs []object.WriteID) {
	if t.version < clusterversion.Version5 || t.getLastQuarantinedVolumeID() == 0 || record.MovedChunk != nil {
		return nil
	}
	for _, chunk := range t.collectChunks(makeRecordKey(keys.ColumnGarbage, id.RangeKey, id.Id), record).Chunks {
		start := chunk.WriteID.GetStartUptime()
		if t.isQuarantined(chunk.VolumeID, start) || t.version >= clusterversion.Version6 && t.mayHaveLeftQuarantinedVolume(start) {
			writeIDs = append(writeIDs, chunk.WriteID)
		}
	}
	return slices.Compact(writeIDs)
}

// mayHaveLeftQuarantinedVolume reports whether a write with this start has survived a recovery whose quarantine covers it. A
// conversion may have moved its chunks to a later volume since, and no record names the former one.
func (r *reader) mayHaveLeftQuarantinedVolume(start int64) bool {
	recovery := r.state.Recovery
	return recovery.GetLastQuarantinedVolumeId() != 0 && recovery.QuarantineStartUptimeUs <= start &&
		start <= recovery.LossStartUptimeUs+object.MaxWriteIDLead.Microseconds()
}
