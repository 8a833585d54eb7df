package repair

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
)

// resolveUnrebuildable decides which of the chunks with too few intact shards the target needs. Most are
// partial writes that a failure interrupted, and must not keep the volume degraded until the commit floor.
func (p *rebuildPass) resolveUnrebuildable(ctx context.Context) error {
	var owned, garbage []*listedChunk
	isVerified := len(p.unrebuildable) > 0 && p.isTargetVerified(ctx)
	checkQuarantine := sync.OnceValue(func() error { return p.checkQuarantine(ctx, p.members) })
	for _, chunk := range p.unrebuildable {
		switch {
		case chunk.hasHeader():
			owned = append(owned, chunk)
		case isVerified && chunk.hasReadError && !chunk.isUnacknowledged && checkQuarantine() != nil:
			p.skipChunk(chunk, fmt.Sprintf("has no readable header, and may be quarantined: %v", checkQuarantine()))
		case chunk.isUnacknowledged || isVerified || !chunk.hasReadError && p.isPartialBlob(chunk):
			garbage = append(garbage, chunk)
		default:
			p.skipChunk(chunk, "has no readable header")
		}
	}
	p.unrebuildable = nil
	var states []pb.ChunkState
	var checkErr error
	if len(owned) > 0 {
		states, checkErr = p.checkChunks(ctx, p.record, owned)
	}
	for index, chunk := range owned {
		state := pb.ChunkState_CHUNK_STATE_UNDECIDED
		if checkErr == nil {
			state = states[index]
		}
		if state == pb.ChunkState_CHUNK_STATE_RECLAIMABLE {
			garbage = append(garbage, chunk)
			continue
		}
		// One failed read marks a shard as damaged, and the next may succeed.
		if p.canRebuildFrom(chunk.present) {
			if readErr, err := p.rebuildChunk(ctx, chunk, chunk.present, func() {}); err != nil {
				return err
			} else if readErr == nil {
				if state == pb.ChunkState_CHUNK_STATE_QUARANTINED && !chunk.isAbsentFromFullHistory && p.hasEnoughShards(chunk.present) {
					p.incomplete |= p.findDisputedSlots(chunk) // checkOtherMembers has taken the chunk for unreadable.
				}
				continue
			}
		}
		if (state == pb.ChunkState_CHUNK_STATE_QUARANTINED || p.isPartialBlob(chunk)) && !p.mayTargetShardBeIntact(ctx, chunk) {
			garbage = append(garbage, chunk) // Only the target's shard is deleted.
		} else if reason := p.explainNeed(chunk, state, checkErr); reason != "" {
			p.skipChunk(chunk, reason)
		} else {
			p.hasOmittedChunk = p.hasOmittedChunk || !chunk.isUnacknowledged
		}
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	return p.deleteShards(ctx, p.cursors, p.targetIndex, garbage)
}

// mayTargetShardBeIntact is false if the target has no shard of chunk, or one that was read and has a wrong checksum.
func (p *rebuildPass) mayTargetShardBeIntact(ctx context.Context, chunk *listedChunk) bool {
	if !chunk.present.HasSlot(p.targetIndex) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	request := &pb.ReadShardRequest{Member: p.target, Chunk: getChunkID(chunk.header.Chunk), IsRepair: true, ReportsReadErrors: true}
	_, shard, err := rpc.ReadShard.CallWithPayload(ctx, p.options.Client, p.address, request, buffer.Slice{})
	shard.Release()
	return !errors.Is(err, object.ShardDamaged) && !errors.Is(err, object.NoSuchShard)
}

// explainNeed returns why the target is incomplete without a chunk that is not reclaimable, or "".
func (p *rebuildPass) explainNeed(chunk *listedChunk, state pb.ChunkState, checkErr error) string {
	switch {
	case state == pb.ChunkState_CHUNK_STATE_REFERENCED:
		return "is referenced"
	case state == pb.ChunkState_CHUNK_STATE_QUARANTINED:
		return fmt.Sprintf("is quarantined; if the read errors on disk %016x of %s are permanent, replace that disk "+
			"or run `rangestore range end-quarantine`", p.target.DiskId, p.address)
	case p.isInPlace() && chunk.present.HasSlot(p.targetIndex) && checkErr == nil:
		return "is unreferenced, but its damaged shard stays until it is reclaimable"
	case chunk.isUnacknowledged:
		// A commit needs every member's acknowledgment, and a sealed member never gave its own.
		return ""
	case checkErr != nil:
		return "its owner range does not answer: " + checkErr.Error()
	case p.request.ReliesOnScan:
		return "" // The scan decides the chunk.
	case !p.mayHaveEnoughShards(chunk):
		// It is unreadable unless a failed disk returns, whose comparison or drop then restores it.
		return ""
	default:
		return "may still be committed"
	}
}

// mayHaveEnoughShards reports whether chunk may become readable without the return of a failed disk.
func (p *rebuildPass) mayHaveEnoughShards(chunk *listedChunk) bool {
	possibleCount := (chunk.present&p.members.present | p.members.unreachable | p.members.unread).GetCount() + len(p.record.FormerMembers)
	return possibleCount >= int(p.record.Code.GetDataCount())
}

func (p *rebuildPass) skipChunk(chunk *listedChunk, reason string) {
	if p.skippedCount++; p.skippedCount > 1 {
		return
	}
	if name := chunk.header.BlobName; name != "" {
		p.firstSkipCause = fmt.Sprintf("blob %q of the metadata archive has %d of %d required shards",
			name, chunk.intact.GetCount(), p.record.Code.GetDataCount())
		return
	}
	reference := chunk.header.Chunk
	p.firstSkipCause = fmt.Sprintf("chunk %x/%d of %s has %d of %d required shards and %s",
		reference.GetWriteId(), reference.GetChunkIndex(),
		keys.RangeKey(chunk.reference.GetOwner().GetRangeKey()), chunk.intact.GetCount(), p.record.Code.GetDataCount(), reason)
}

// describeSkippedChunks returns "" if the target has every chunk that it needs.
func (p *rebuildPass) describeSkippedChunks() string {
	if p.skippedCount == 0 {
		return ""
	}
	return fmt.Sprintf("%d chunks cannot be rebuilt; %s", p.skippedCount, p.firstSkipCause)
}
