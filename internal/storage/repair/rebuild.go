package repair

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
)

const (
	// maxRebuildCount is the number of chunks in progress for one member. Small shards need that many
	// to share an fsync.
	maxRebuildCount = 256
	// bulkChunkSize is the size from which a chunk is read over the bulk connections.
	bulkChunkSize = 128 << 10
	// overloadDelay is the wait before a write that the disk refused as overloaded is repeated.
	overloadDelay = 50 * time.Millisecond
)

// rebuildPass copies or reconstructs, once, every shard of the union that the target lacks.
type rebuildPass struct {
	*memberRepair
	// cursors has one entry per slot, and the target's at targetIndex.
	cursors     []*cursor
	targetIndex int

	// unrebuildable holds chunks with too few intact shards until their owners are asked.
	unrebuildable []*listedChunk
	blockingCount int
	blockingCause string

	resultMutex  sync.Mutex
	writtenBytes int64
	// readError is the first failure to obtain a shard that the listing showed as available.
	readError error
}

func (p *rebuildPass) getBlockingError() error {
	if p.blockingCount > 0 {
		return object.NewError(object.ShardDamaged, "%d chunks cannot be rebuilt; %s", p.blockingCount, p.blockingCause)
	}
	if p.readError != nil {
		return object.NewError(object.ShardDamaged, "%v", p.readError)
	}
	return nil
}

func (p *rebuildPass) rebuildUnion(ctx context.Context) error {
	p.cursors, p.targetIndex = p.members.openCursors(), p.slot
	if !p.isInPlace() {
		p.cursors, p.targetIndex = append(p.cursors, nil), len(p.cursors)
	}
	if p.cursors[p.targetIndex] == nil {
		p.cursors[p.targetIndex] = newCursor(p.address, p.target, &pb.MemberInfo{})
		// A reused target may be the empty member of a volume that never opened.
		p.cursors[p.targetIndex].hasFullHistory = false
	}
	group, ctx := errgroup.WithContext(ctx)
	chunks := make(chan *listedChunk)
	group.Go(func() error {
		defer close(chunks)
		workerCount := 0
		return p.listMissingChunks(ctx, func(chunk *listedChunk) {
			if workerCount < maxRebuildCount {
				workerCount++
				group.Go(func() error { return p.rebuildChunks(ctx, chunks) })
			}
			select {
			case chunks <- chunk:
			case <-ctx.Done():
			}
		})
	})
	if err := group.Wait(); err != nil {
		return err
	}
	// A member that restarted during the listing has lost its full history.
	return p.checkCoverage(p.cursors)
}

// listMissingChunks calls rebuild for each chunk that the target lacks and the members can supply.
func (p *rebuildPass) listMissingChunks(ctx context.Context, rebuild func(*listedChunk)) error {
	for ctx.Err() == nil {
		chunk, err := p.readNextChunk(ctx, p.cursors)
		switch {
		case err != nil:
			return err
		case chunk == nil:
			return p.resolveUnrebuildable(ctx)
		case chunk.intact.hasSlot(p.targetIndex):
		case chunk.intact.hasSlot(p.slot) || chunk.intact.getCount() >= int(p.record.Code.GetDataCount()):
			rebuild(chunk)
		case chunk.header.Chunk.GetOwner() == nil:
			if !chunk.isUnacknowledged {
				p.addBlockingChunk(chunk, "has no readable header")
			}
		default:
			if p.unrebuildable = append(p.unrebuildable, chunk); len(p.unrebuildable) == checkBatchSize {
				if err := p.resolveUnrebuildable(ctx); err != nil {
					return err
				}
			}
		}
	}
	return ctx.Err()
}

// resolveUnrebuildable decides which of the chunks with too few shards block the repair. Most are
// partial writes that a failure interrupted, and waiting for the commit floor to pass them would
// leave every other chunk without redundancy for hours.
func (p *rebuildPass) resolveUnrebuildable(ctx context.Context) error {
	chunks := p.unrebuildable
	if p.unrebuildable = nil; len(chunks) == 0 {
		return nil
	}
	states, err := p.checkChunks(ctx, p.record.Id, chunks)
	if err != nil {
		return err
	}
	var reclaimable []*listedChunk
	for index, chunk := range chunks {
		switch state := states[index]; {
		case state == pb.ChunkState_CHUNK_STATE_RECLAIMABLE, state == pb.ChunkState_CHUNK_STATE_QUARANTINED:
			// Only the target's shard is deleted, which is not intact.
			reclaimable = append(reclaimable, chunk)
		case state == pb.ChunkState_CHUNK_STATE_REFERENCED:
			p.addBlockingChunk(chunk, "is referenced")
		case p.isInPlace() && chunk.present.hasSlot(p.targetIndex):
			p.addBlockingChunk(chunk, "is unreferenced, but its damaged shard stays until it is reclaimable")
		case chunk.isUnacknowledged:
			// A commit needs every member's acknowledgment, and a sealed member never gave its own.
		case chunk.intact.getCount()+p.members.unreachable.getCount() < int(p.record.Code.GetDataCount()):
			// It is unreadable even if every member returns, so no member that is replaced can matter to it.
		default:
			p.addBlockingChunk(chunk, "may still be committed")
		}
	}
	return p.deleteShards(ctx, p.cursors, p.targetIndex, reclaimable)
}

func (p *rebuildPass) addBlockingChunk(chunk *listedChunk, reason string) {
	if p.blockingCount++; p.blockingCount > 1 {
		return
	}
	reference := chunk.header.Chunk
	p.blockingCause = fmt.Sprintf("chunk %x/%d of %s has %d of %d required shards and %s", reference.GetWriteId(), reference.GetChunkIndex(),
		keys.RangeKey(reference.GetOwner().GetRangeKey()), chunk.intact.getCount(), p.record.Code.GetDataCount(), reason)
}

// rebuildChunks writes the shards of chunks to the target. Only a failure of the target is an error.
func (p *rebuildPass) rebuildChunks(ctx context.Context, chunks <-chan *listedChunk) error {
	for chunk := range chunks {
		size := min(int64(chunk.header.ChunkSize), maxBufferedSize)
		if err := p.bufferedBytes.Acquire(ctx, size); err != nil {
			return err
		}
		err := p.rebuildChunk(ctx, chunk)
		p.bufferedBytes.Release(size)
		if err != nil {
			return err
		}
	}
	return nil
}

func (p *rebuildPass) rebuildChunk(ctx context.Context, chunk *listedChunk) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	shard, err := p.readShard(ctx, chunk)
	if err != nil {
		p.resultMutex.Lock()
		defer p.resultMutex.Unlock()
		p.readError = cmp.Or(p.readError, err)
		return nil
	}
	defer shard.Release()
	request := &pb.WriteShardRequest{Member: p.target, Header: chunk.header, IsRepair: true}
	for {
		if _, _, err = rpc.WriteShard.CallWithPayload(ctx, p.options.Client, p.address, request, shard); err == nil {
			break
		} else if !errors.Is(err, object.SlowDown) || ctx.Err() != nil {
			return err
		}
		time.Sleep(overloadDelay)
	}
	p.resultMutex.Lock()
	defer p.resultMutex.Unlock()
	p.writtenBytes += int64(len(shard.Bytes))
	return nil
}

// readShard copies the slot's shard from its current member if it can, and otherwise rebuilds it.
func (p *rebuildPass) readShard(ctx context.Context, chunk *listedChunk) (buffer.Slice, error) {
	id := getChunkID(chunk.header.Chunk)
	if chunk.intact.hasSlot(p.slot) {
		lane := rpc.LaneBackground
		if chunk.header.ChunkSize >= bulkChunkSize {
			lane = rpc.LaneBulk
		}
		request := &pb.ReadShardRequest{Member: getMemberID(p.record, p.slot), Chunk: id, IsRepair: true}
		if p.record.Code.GetDataCount() > 1 {
			request.Slot = new(uint32(p.slot))
		}
		_, shard, err := rpc.ReadShard.WithLane(lane).CallWithPayload(ctx, p.options.Client, p.record.Members[p.slot].Address, request, buffer.Slice{})
		if err == nil {
			return shard, nil
		}
	}
	// Vacating the other slots keeps the rebuild from waiting for members that cannot help.
	holders := &pb.Volume{Id: p.record.Id, Generation: p.record.Generation, Code: p.record.Code, Members: make([]*pb.VolumeMember, len(p.record.Members))}
	vacant := &pb.VolumeMember{}
	for slot, member := range p.record.Members {
		if holders.Members[slot] = vacant; chunk.intact.hasSlot(slot) {
			holders.Members[slot] = member
		}
	}
	return p.options.Volumes.RebuildShard(ctx, holders, id, int(chunk.header.ChunkSize), p.slot)
}
