package repair

import (
	"context"
	"errors"
	"sync"

	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/slotset"
)

var errShardNotCopied = errors.New("only the stale member has the shard of its slot")

// restorePass completes the present members from a stale one, which may have the last copy of a chunk.
type restorePass struct {
	*Worker
	members *memberStatusSet
	stale   *pb.MemberID
	// staleSlot is the slot that the stale member had. Its cursor is at staleIndex.
	staleSlot, staleIndex int
	staleInfo             *pb.MemberInfo
	cursors               []*cursor
	// isRepairTarget means that a repair waits for the disk. The member is then kept only for a shard
	// that is intact or has a read error, and not for one with a wrong checksum.
	isRepairTarget bool
	// isVerified means that a scan has found every referenced chunk on the members.
	isVerified    bool
	restoredCount int
	// keepErr is the first reason to keep the stale member.
	keepErr error
}

func (w *Worker) newRestorePass(members *memberStatusSet, stale *pb.MemberID, info *pb.MemberInfo) *restorePass {
	staleCursor := newCursor(w.address, stale, info)
	staleCursor.isComplete = false // It has missed every later deletion and repair.
	return &restorePass{
		Worker: w, members: members, stale: stale, staleSlot: int(info.Slot), staleIndex: len(members.infos),
		staleInfo: info, cursors: append(members.openCursors(), staleCursor),
	}
}

// restoreChunks copies each needed chunk of the stale member to the present members that lack it. The error is
// ShardDamaged if the stale member may still matter to one; that does not stop the others. After any error
// the member must be kept.
func (p *restorePass) restoreChunks(ctx context.Context) error {
	if p.members.countEqualInventories(p.staleInfo) >= p.getRequiredCount() {
		return nil
	}
	err := p.restoreAll(ctx)
	if err == nil {
		err = p.keepErr
	}
	if err != nil {
		p.options.Logger.Warn("keeping a stale volume member", "disk_id", p.stale.DiskId, "cause", err)
	}
	return err
}

// getRequiredCount returns the number of intact shards on the present members that makes a stale shard surplus.
func (p *restorePass) getRequiredCount() int {
	dataCount := int(p.members.record.Code.GetDataCount())
	if p.isRepairTarget && !mayHoldUnknownChunks(p.members.record, p.stale.DiskId) {
		return dataCount
	}
	return max(dataCount, p.members.present.GetCount())
}

func (p *restorePass) restoreAll(ctx context.Context) error {
	var missing []*listedChunk
	requiredCount := p.getRequiredCount()
	checkQuarantine := sync.OnceValue(func() error { return p.checkQuarantine(ctx, p.members) })
	for {
		chunk, err := p.readNextChunk(ctx, p.cursors)
		switch {
		case err != nil:
			return err
		case chunk == nil:
			return p.restoreBatch(ctx, missing)
		case !chunk.present.HasSlot(p.staleIndex) || (chunk.intact&p.members.present).GetCount() >= requiredCount:
		case chunk.hasHeader():
			missing = append(missing, chunk)
		case chunk.isUnacknowledged:
		case p.isVerified:
			if chunk.hasReadError && checkQuarantine() != nil {
				p.keepMember(chunk, "has no readable header and may be quarantined", checkQuarantine())
			}
		case p.members.record.HasSkippedChunks && !p.isRepairTarget, chunk.hasReadError:
			p.keepMember(chunk, "may be referenced", errors.New("its header is unreadable"))
		}
		if len(missing) == checkBatchSize {
			if err := p.restoreBatch(ctx, missing); err != nil {
				return err
			}
			missing = missing[:0]
		}
	}
}

func (p *restorePass) restoreBatch(ctx context.Context, chunks []*listedChunk) error {
	if len(chunks) == 0 {
		return nil
	}
	states, err := p.checkChunks(ctx, p.members.record, chunks)
	if err != nil {
		return err
	}
	for index, chunk := range chunks {
		isReferenced := states[index] == pb.ChunkState_CHUNK_STATE_REFERENCED
		mayBeCommitted := states[index] == pb.ChunkState_CHUNK_STATE_UNDECIDED && !chunk.isUnacknowledged
		// A quarantined chunk that a member with a full history lacks was deleted, or never acknowledged.
		isQuarantined := states[index] == pb.ChunkState_CHUNK_STATE_QUARANTINED && !chunk.isAbsentFromFullHistory
		if !isReferenced && !mayBeCommitted && !isQuarantined {
			continue
		}
		switch err := p.restoreChunk(ctx, chunk); {
		case err == nil:
		case errors.Is(err, errShardNotCopied), errors.Is(err, object.ShardUnreadable):
			p.keepMember(chunk, "is referenced, quarantined or undecided", err)
		case !errors.Is(err, object.ShardDamaged):
			return err
		case isReferenced && !p.isRepairTarget:
			p.keepMember(chunk, "is referenced", err)
		}
	}
	return nil
}

func (p *restorePass) keepMember(chunk *listedChunk, state string, cause error) {
	if p.keepErr == nil {
		p.keepErr = object.NewError(object.ShardDamaged, "chunk %x/%d of volume %d %s, and a recorded member lacks it: %v",
			chunk.header.Chunk.WriteId, chunk.header.Chunk.ChunkIndex, p.stale.VolumeId, state, cause)
	}
}

// restoreChunk writes the stale member's shard to the members that need that shard, and then reconstructs
// those of the others. If the chunk has too few shards for that, the error is errShardNotCopied or ShardUnreadable while the
// stale shard may add one, and ShardDamaged otherwise.
func (p *restorePass) restoreChunk(ctx context.Context, chunk *listedChunk) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	record, holders := p.members.record, chunk.intact&p.members.present
	dataCount := int(record.Code.GetDataCount())
	// A shard that is marked as damaged is read too: the failure may have been transient.
	read := &pb.ReadShardRequest{Member: p.stale, Chunk: getChunkID(chunk.header.Chunk), IsRepair: true, ReportsReadErrors: true}
	_, shard, readErr := rpc.ReadShard.CallWithPayload(ctx, p.options.Client, p.address, read, buffer.Slice{})
	if readErr != nil && !errors.Is(readErr, object.ShardDamaged) && !errors.Is(readErr, object.ShardUnreadable) {
		return readErr
	}
	defer shard.Release()
	for slot := range record.Members {
		if readErr == nil && (p.members.present &^ holders).HasSlot(slot) && (dataCount == 1 || slot == p.staleSlot) {
			if err := p.writeShard(ctx, chunk, slot, shard); err != nil {
				return err
			}
			holders |= 1 << slot
		}
	}
	err := p.reconstructMissingShards(ctx, chunk, holders)
	switch {
	case !errors.Is(err, object.ShardDamaged):
	case errors.Is(readErr, object.ShardUnreadable):
		return readErr
	case readErr == nil && !holders.HasSlot(p.staleSlot):
		return errShardNotCopied
	}
	return err
}

// reconstructMissingShards writes the shard of each present member that is not in holders.
func (p *restorePass) reconstructMissingShards(ctx context.Context, chunk *listedChunk, holders slotset.Set) error {
	record := p.members.record
	if dataCount := int(record.Code.GetDataCount()); holders.GetCount() < dataCount {
		return object.NewError(object.ShardDamaged, "it has %d of %d required shards", holders.GetCount(), dataCount)
	}
	for slot := range record.Members {
		if !(p.members.present &^ holders).HasSlot(slot) {
			continue
		}
		rebuilt, err := p.reconstructShard(ctx, record, chunk, holders, slot)
		if err == nil {
			err = p.writeShard(ctx, chunk, slot, rebuilt)
			rebuilt.Release()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (p *restorePass) writeShard(ctx context.Context, chunk *listedChunk, slot int, shard buffer.Slice) error {
	address := p.members.record.Members[slot].Address
	write := &pb.WriteShardRequest{Member: getMemberID(p.members.record, slot), Header: p.sealHeader(chunk.header), IsRepair: true}
	if _, _, err := rpc.WriteShard.WithLane(rpc.LaneBulk).CallWithPayload(ctx, p.options.Client, address, write, shard); err != nil {
		return object.NewError(object.ServiceUnavailable, "write to %s: %v", address, err)
	}
	p.restoredCount++
	return nil
}
