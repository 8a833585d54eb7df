package repair

import (
	"context"
	"time"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// retirementInterval is the time between two checks whether an archive volume is empty.
const retirementInterval = time.Minute

// classifyBlobs is checkChunks for an archive volume, whose chunks have no owner range. A blob that a complete member lacks
// was never acknowledged, or its deletion has begun. Any other may be needed.
func classifyBlobs(chunks []*listedChunk) []pb.ChunkState {
	states := make([]pb.ChunkState, len(chunks))
	for index, chunk := range chunks {
		if states[index] = pb.ChunkState_CHUNK_STATE_UNDECIDED; chunk.isUnacknowledged {
			states[index] = pb.ChunkState_CHUNK_STATE_RECLAIMABLE
		}
	}
	return states
}

// isPartialBlob reports whether all members of an archive volume answer, and a majority of them is undamaged and lacks chunk.
// Those may be old images, so this justifies only the deletion of a shard with a wrong checksum.
func (p *rebuildPass) isPartialBlob(chunk *listedChunk) bool {
	lackingCount, memberCount := 0, len(p.record.Members)
	for slot := range (p.members.present &^ chunk.present).ListSlots() {
		if !p.members.infos[slot].IsDamaged {
			lackingCount++
		}
	}
	return object.IsArchiveVolume(p.record.Id) && p.members.present.GetCount() == memberCount && 2*lackingCount > memberCount
}

// retireIfEmpty is the sweep of an archive volume. It turns the record of a sealed, empty one into a tombstone, so that the members
// become stale. That deletes no blob: a stale member of a tombstone is dropped only if it has no shards.
func (w *Worker) retireIfEmpty(ctx context.Context, members *memberStatusSet) (_ *pb.VolumeTaskResult, err error) {
	record := members.record
	isEmpty := members.unreachable == 0 && len(record.FormerMembers) == 0 &&
		members.countEqualInventories(&pb.MemberInfo{}) == members.present.GetCount()
	if isEmpty && record.IsSealed && len(record.Members) > 0 {
		record, err = w.updateRecord(ctx, record, func(updated *pb.Volume) {
			updated.Code, updated.Members, updated.IsSwept, updated.HasSkippedChunks = nil, nil, true, false
		})
		if err != nil {
			return nil, err
		}
	}
	return &pb.VolumeTaskResult{Volume: record, MemberSize: members.getMemberSize(), NextSweepDelayUs: retirementInterval.Microseconds()}, nil
}
