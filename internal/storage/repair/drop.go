package repair

import (
	"context"
	"errors"
	"slices"

	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
)

func findSlot(record *pb.Volume, diskID uint64) int {
	return slices.IndexFunc(record.Members, func(member *pb.VolumeMember) bool { return member.DiskId == diskID })
}

func isUnchecked(record *pb.Volume, diskID uint64) bool {
	return slices.ContainsFunc(record.UncheckedMembers, func(member *pb.VolumeMember) bool { return member.DiskId == diskID })
}

// markChecked raises the generation of record, and removes diskID from its unchecked members.
func (w *Worker) markChecked(ctx context.Context, record *pb.Volume, diskID uint64) (*pb.Volume, error) {
	return w.updateRecord(ctx, record, func(updated *pb.Volume) {
		updated.UncheckedMembers = slices.DeleteFunc(updated.UncheckedMembers, func(member *pb.VolumeMember) bool { return member.DiskId == diskID })
	})
}

func (w *Worker) dropStaleMember(ctx context.Context, member *pb.MemberID) (*pb.VolumeTaskResult, error) {
	unlock, err := w.lockVolume(ctx, member.VolumeId)
	if err != nil {
		return nil, err
	}
	defer unlock()
	record, err := w.options.Metadata.GetVolume(ctx, member.VolumeId)
	result := &pb.VolumeTaskResult{Volume: record}
	if errors.Is(err, object.NotFound) {
		// The fence for a volume that was never recorded is a tombstone: a record without members.
		record, result.Volume = &pb.Volume{Id: member.VolumeId, IsSealed: true, IsSwept: true}, nil
	} else if err != nil {
		return nil, err
	}
	isNamed := findSlot(record, member.DiskId) >= 0
	if isNamed && !record.IsSealed {
		return result, nil
	}
	info, err := rpc.SealMember.Call(ctx, w.options.Client, w.address, member)
	isMissing := errors.Is(err, object.NoSuchMember)
	if err != nil && !isMissing {
		return nil, err
	}
	if (isMissing || isNamed) && !isUnchecked(record, member.DiskId) {
		return result, nil
	}
	if info.GetShardCount() > 0 || info.GetIsDamaged() {
		// Shards are surplus only if a complete set of other members exists. A missing record proves nothing.
		members := w.surveyMembers(ctx, record, 0, rpc.GetMember)
		if count := members.present.getCount(); count == 0 || count < len(record.Members) {
			return nil, object.NewError(object.ServiceUnavailable, "keeping %d shards of volume %d on disk %x: %d of its %d recorded members answer",
				info.ShardCount, record.Id, member.DiskId, count, len(record.Members))
		}
		restoredCount, err := w.restoreChunks(ctx, members, member, info, len(record.Members))
		if err != nil {
			return nil, err
		}
		if restoredCount > 0 {
			w.options.Logger.Warn("restored chunks from a stale volume member", "volume_id", record.Id, "chunk_count", restoredCount)
			// A chunk may have been deleted just before its copy was written.
			if record, err = w.updateRecord(ctx, record, func(updated *pb.Volume) { updated.IsSwept = false }); err != nil {
				return nil, err
			}
		}
	}
	if isMissing || isNamed {
		result.Volume, err = w.markChecked(ctx, record, member.DiskId)
	} else {
		result.Volume, err = w.fenceAndDrop(ctx, record, member)
	}
	return result, err
}

// restoreChunks copies each referenced chunk of a stale member that has fewer than requiredCount intact shards
// on the present members: after more failures than repair tolerates, it may have the last copy. The error is
// ShardDamaged if such a chunk remains. After any error the member must be kept. No failure of a listing
// is known to be permanent, because corrupt content is listed as damaged shards.
func (w *Worker) restoreChunks(ctx context.Context, members *survey, stale *pb.MemberID, info *pb.MemberInfo, requiredCount int) (restoredCount int, err error) {
	if members.countEqualInventories(info) >= requiredCount {
		return 0, nil
	}
	defer func() {
		if err != nil {
			w.options.Logger.Warn("keeping a stale volume member", "disk_id", stale.DiskId, "cause", err)
		}
	}()
	staleIndex := len(members.infos)
	cursors := append(members.openCursors(), newCursor(w.address, stale, info))
	var missing []*listedChunk
	for isFinished := false; !isFinished; {
		chunk, err := w.readNextChunk(ctx, cursors)
		if err != nil {
			return 0, err
		}
		if isFinished = chunk == nil; !isFinished && chunk.present.hasSlot(staleIndex) && chunk.header.Chunk.GetOwner() != nil &&
			(chunk.intact&members.present).getCount() < requiredCount {
			missing = append(missing, chunk)
		}
		if len(missing) < checkBatchSize && !isFinished || len(missing) == 0 {
			continue
		}
		states, err := w.checkChunks(ctx, stale.VolumeId, missing)
		if err != nil {
			return 0, err
		}
		for index, chunk := range missing {
			if states[index] != pb.ChunkState_CHUNK_STATE_REFERENCED {
				continue
			}
			switch err := w.restoreChunk(ctx, members.record, stale, chunk); {
			case err == nil:
				restoredCount++
			case errors.Is(err, object.ShardDamaged) && !chunk.intact.hasSlot(staleIndex):
				// The shard has failed two reads. One failure may be a transient I/O error.
			default:
				return 0, object.NewError(object.ShardDamaged, "chunk %x/%d of volume %d is referenced, and a recorded member lacks it: %v",
					chunk.header.Chunk.WriteId, chunk.header.Chunk.ChunkIndex, stale.VolumeId, err)
			}
		}
		missing = missing[:0]
	}
	return restoredCount, nil
}

// restoreChunk writes the stale member's copy of chunk to each member of record that has no intact one.
// The error is ShardDamaged only if that copy fails verification.
func (w *Worker) restoreChunk(ctx context.Context, record *pb.Volume, stale *pb.MemberID, chunk *listedChunk) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	read := &pb.ReadShardRequest{Member: stale, Chunk: getChunkID(chunk.header.Chunk), IsRepair: true}
	_, shard, err := rpc.ReadShard.CallWithPayload(ctx, w.options.Client, w.address, read, buffer.Slice{})
	if err != nil {
		return err
	}
	defer shard.Release()
	if record.Code.GetDataCount() > 1 {
		return errors.New("the stale member has only one shard of it")
	}
	for slot, member := range record.Members {
		if chunk.intact.hasSlot(slot) {
			continue
		}
		write := &pb.WriteShardRequest{Member: getMemberID(record, slot), Header: chunk.header, IsRepair: true}
		if _, _, err := rpc.WriteShard.WithLane(rpc.LaneBulk).CallWithPayload(ctx, w.options.Client, member.Address, write, shard); err != nil {
			return object.NewError(object.ServiceUnavailable, "write to %s: %v", member.Address, err)
		}
	}
	return nil
}

// fenceAndDrop drops a local member that holds no slot of record, provided that record is current.
// The caller holds the volume's lock.
func (w *Worker) fenceAndDrop(ctx context.Context, record *pb.Volume, member *pb.MemberID) (*pb.Volume, error) {
	record, err := w.markChecked(ctx, record, member.DiskId)
	if err != nil {
		return nil, err
	}
	// The drop must end before the lock is released, so it cannot be abandoned.
	if _, err := rpc.DropMember.Call(context.WithoutCancel(ctx), w.options.Client, w.address, member); err != nil {
		return nil, err
	}
	w.options.Logger.Debug("dropped stale volume member", "volume_id", member.VolumeId, "disk_id", member.DiskId)
	return record, nil
}
