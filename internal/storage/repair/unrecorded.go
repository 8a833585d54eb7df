package repair

import (
	"context"
	"errors"

	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
)

// checkUnrecordedMember returns nil if the stale member, whose record has no members, may be dropped. The error is
// ServiceUnavailable if the member can be adopted instead, and ShardDamaged if it can be neither.
func (p *restorePass) checkUnrecordedMember(ctx context.Context) error {
	record, info := p.members.record, p.staleInfo
	adoptableErr := object.NewError(object.ServiceUnavailable, "keeping %d shards of volume %d on disk %x: no record has the volume's members",
		info.ShardCount, record.Id, p.stale.DiskId)
	if object.IsArchiveVolume(record.Id) && info.ShardCount > 0 {
		return adoptableErr
	}
	var damaged []*listedChunk
	hasReadError := info.HasUnreadRecords
	for !info.IsUnreadable {
		chunk, err := p.readNextChunk(ctx, p.cursors)
		if err != nil {
			return err
		} else if chunk == nil {
			break
		}
		if hasReadError = hasReadError || chunk.hasReadError; !chunk.hasHeader() {
			continue
		}
		switch err := p.probeStaleShard(ctx, chunk); {
		case err == nil:
			return adoptableErr
		case errors.Is(err, object.ShardUnreadable), errors.Is(err, object.ShardDamaged):
			damaged, hasReadError = append(damaged, chunk), hasReadError || errors.Is(err, object.ShardUnreadable)
		default:
			return err
		}
	}
	if record.Generation == 0 {
		return object.NewError(object.ShardDamaged, "volume %d has no record, and its member on disk %016x of %s has no intact shard to "+
			"restore one from; if the damage is permanent, replace that disk", record.Id, p.stale.DiskId, p.address)
	}
	states, err := p.checkChunks(ctx, record, damaged)
	if err != nil {
		return err
	}
	for index, state := range states {
		if state == pb.ChunkState_CHUNK_STATE_REFERENCED {
			p.keepMember(damaged[index], "is referenced", errors.New("its shard is damaged"))
		}
	}
	if p.keepErr != nil || !hasReadError {
		return p.keepErr
	}
	if err := p.checkUnreadRecords(ctx, p.members, p.stale, p.isVerified); err != nil {
		return object.NewError(object.ShardDamaged, "%v", err)
	}
	return nil
}

// probeStaleShard reads a shard that is marked as damaged too: the failure may have been transient.
func (p *restorePass) probeStaleShard(ctx context.Context, chunk *listedChunk) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	read := &pb.ReadShardRequest{Member: p.stale, Chunk: getChunkID(chunk.header.Chunk), IsRepair: true, ReportsReadErrors: true}
	_, shard, err := rpc.ReadShard.CallWithPayload(ctx, p.options.Client, p.address, read, buffer.Slice{})
	shard.Release()
	return err
}
