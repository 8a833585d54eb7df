package repair

import (
	"context"
	"time"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/slotset"
)

const (
	minSweepDelay = time.Second
	// sweepIdleFactor keeps a volume that needs repeated sweeps idle this many times as long as one takes.
	sweepIdleFactor = 10
)

// sweepPass is the outcome of one pass over a volume. Every pass starts at the first chunk, because
// a slow writer can add a chunk with any write ID to an open volume.
type sweepPass struct {
	deletedCount     int
	quarantinedBytes int64
	hasUndecided     bool
	hasLargeCopies   bool
	// nextDueDelay is the time until the floor reaches the first chunk that the pass did not check.
	nextDueDelay time.Duration
}

func (w *Worker) sweepVolume(ctx context.Context, request *pb.SweepVolumeRequest) (*pb.VolumeTaskResult, error) {
	startTime := time.Now()
	floor, err := w.getCommitFloor()
	if err != nil {
		return nil, err
	}
	record, err := w.options.Metadata.GetVolume(ctx, request.VolumeId)
	if err != nil {
		return nil, err
	}
	method := rpc.GetMember
	if record.IsSealed {
		method = rpc.SealMember
	}
	members := w.collectMemberStatuses(ctx, record, slotset.Set(request.OfflineSlots), method)
	if object.IsArchiveVolume(record.Id) {
		return w.retireIfEmpty(ctx, members)
	}
	result := &pb.VolumeTaskResult{Volume: record, MemberSize: members.getMemberSize()}
	var pass sweepPass
	digest := members.combineDigests()
	// A quarantine can end without a change of the record or of the inventories.
	if !record.IsSwept && digest != request.CheckedDigest || record.QuarantinedBytes > 0 || request.QuarantinedBytes > 0 {
		if pass, err = w.runSweepPass(ctx, members, floor); err != nil {
			return nil, err
		}
	}
	result.QuarantinedBytes, result.HasLargeCopies = pass.quarantinedBytes, pass.hasLargeCopies
	if pass.deletedCount > 0 {
		w.options.Logger.Info("deleted unreferenced chunks", "volume_id", record.Id, "chunk_count", pass.deletedCount)
	} else if !pass.hasUndecided {
		result.CheckedDigest = digest
	}
	delay := time.Duration(floor.lag) * time.Microsecond
	if pass.hasUndecided {
		delay = min(pass.nextDueDelay, delay) + delay/4
	}
	result.NextSweepDelayUs = max(delay, minSweepDelay, sweepIdleFactor*time.Since(startTime)).Microseconds()
	isRecordOutdated := !record.IsSwept || record.QuarantinedBytes != pass.quarantinedBytes
	if record.IsSealed && isRecordOutdated && !pass.hasUndecided && members.lost|members.unreachable == 0 {
		// A repair that adds shards raises the generation, so this fails if one has begun since the listing.
		markSwept := func(updated *pb.Volume) {
			updated.IsSwept, updated.QuarantinedBytes = true, pass.quarantinedBytes
			updated.HasLargeCopies = updated.HasLargeCopies || pass.hasLargeCopies
		}
		if result.Volume, err = w.updateRecord(ctx, record, markSwept); err != nil {
			return nil, err
		}
	}
	return result, nil
}

// combineDigests returns a nonzero value that changes with the inventory of any present member.
func (s *memberStatusSet) combineDigests() uint64 {
	digest := uint64(s.present)
	for _, info := range s.infos {
		digest = (digest^info.GetInventoryDigest())*0x9e3779b97f4a7c15 + info.GetShardCount()
	}
	return digest | 1<<63
}

// runSweepPass checks the chunks behind the floor that any present member holds.
func (w *Worker) runSweepPass(ctx context.Context, members *memberStatusSet, floor commitFloor) (sweepPass, error) {
	var pass sweepPass
	var batch []*listedChunk
	cursors := members.openCursors()
	for isFinished := false; !isFinished; {
		chunk, err := w.readNextChunk(ctx, cursors)
		switch {
		case err != nil:
			return pass, err
		case chunk == nil:
			isFinished = true
		case chunk.getStartUptime() >= floor.uptime:
			isFinished, pass.hasUndecided = true, true
			pass.nextDueDelay = time.Duration(chunk.getStartUptime()-floor.uptime) * time.Microsecond
		case chunk.header.Chunk.GetOwner() != nil: // No range can release a chunk whose owner is unreadable.
			batch = append(batch, chunk)
		}
		if len(batch) == checkBatchSize || isFinished && len(batch) > 0 {
			if err := w.sweepBatch(ctx, members, cursors, batch, &pass); err != nil {
				return pass, err
			}
			batch = batch[:0]
		}
	}
	return pass, nil
}

func (w *Worker) sweepBatch(ctx context.Context, members *memberStatusSet, cursors []*cursor, batch []*listedChunk, pass *sweepPass) error {
	states, err := w.checkChunks(ctx, members.record, batch)
	if err != nil {
		return err
	}
	var reclaimable, unreadable []*listedChunk
	for index, state := range states {
		switch state {
		case pb.ChunkState_CHUNK_STATE_RECLAIMABLE:
			reclaimable = append(reclaimable, batch[index])
		case pb.ChunkState_CHUNK_STATE_REFERENCED:
			pass.hasLargeCopies = pass.hasLargeCopies || batch[index].reference != nil && isLargeCopy(members.record, batch[index])
			if batch[index].reference != nil && members.hasTooFewShards(batch[index]) {
				unreadable = append(unreadable, batch[index])
			}
		case pb.ChunkState_CHUNK_STATE_UNDECIDED:
			pass.hasUndecided = true
		case pb.ChunkState_CHUNK_STATE_QUARANTINED:
			pass.quarantinedBytes += int64(batch[index].header.ChunkSize)
		}
	}
	pass.deletedCount += len(reclaimable)
	for slot := range cursors {
		if err := w.deleteShards(ctx, cursors, slot, reclaimable); err != nil {
			return err
		}
	}
	return w.reportUnreadableChunks(ctx, members, unreadable)
}
