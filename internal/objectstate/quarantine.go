package objectstate

import (
	"cmp"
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

func (r *reader) isQuarantined(volumeID uint64, start int64) bool {
	recovery := r.state.Recovery
	if recovery != nil && volumeID <= recovery.LastQuarantinedVolumeId && start >= recovery.QuarantineStartUptimeUs {
		return true
	}
	return slices.ContainsFunc(r.state.Quarantines, func(interval *pb.UptimeInterval) bool {
		return interval.StartUs <= start && start <= interval.EndUs
	})
}

// listQuarantinedWrites returns the writes of a garbage record that would look like lost commits once it is removed. A quarantine
// has no end, so repair would copy their chunks back from a disk that has missed the deletion, and nothing would free them.
func (t *transaction) listQuarantinedWrites(id *pb.GarbageID, record *pb.GarbageRecord) (writeIDs []object.WriteID) {
	hasQuarantine := t.state.Recovery != nil || len(t.state.Quarantines) > 0
	if t.version < clusterversion.Version5 || !hasQuarantine || record.MovedChunk != nil {
		return nil
	}
	for _, chunk := range t.collectChunks(makeRecordKey(keys.ColumnGarbage, id.RangeKey, id.Id), record).Chunks {
		if t.isQuarantined(chunk.VolumeID, chunk.WriteID.GetStartUptime()) {
			writeIDs = append(writeIDs, chunk.WriteID)
		}
	}
	return slices.Compact(writeIDs)
}
