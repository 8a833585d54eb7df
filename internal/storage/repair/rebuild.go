package repair

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/slotset"
	"github.com/rangestore/rangestore/internal/volume"
)

const (
	// maxRebuildCount is the number of chunks in progress for one member. Small shards need that many
	// to share an fsync.
	maxRebuildCount = 256
	// maxWaitingCount is how many of those may wait for their buffers.
	maxWaitingCount = 32
	// overloadDelay is the wait before a write that the disk refused as overloaded is repeated.
	overloadDelay = 50 * time.Millisecond
)

// rebuildPass copies or reconstructs, once, every shard of the union that the target lacks.
type rebuildPass struct {
	*memberRepair
	// isLast means that a chunk whose shards cannot be read is not left to another pass.
	isLast bool
	// cursors has one entry per slot, and the target's at targetIndex.
	cursors     []*cursor
	targetIndex int

	// unrebuildable holds chunks with too few intact shards until their owners are asked.
	unrebuildable []*listedChunk
	// hasUnreadableChunk means that the target has its shard of a chunk that has too few.
	hasUnreadableChunk bool
	// skippedCount counts the chunks that the target needs and lacks. firstSkipCause describes one.
	skippedCount   int
	firstSkipCause string
	// hasOmittedChunk means that the target lacks an undecided chunk that may have been acknowledged.
	hasOmittedChunk bool
	// disputed holds chunks that a supposedly complete member lacks until their owners are asked.
	disputed []*listedChunk

	resultMutex  sync.Mutex
	writtenBytes int64
	// hasReadFailure means that a shard that the listing showed as available could not be obtained.
	hasReadFailure bool
	// undecodable holds those chunks of the last pass.
	undecodable []*listedChunk
}

func (p *rebuildPass) rebuildUnion(ctx context.Context) error {
	p.cursors, p.targetIndex = p.openCursors(), p.slot
	if !p.request.ReliesOnScan && len(p.record.FormerMembers) > 0 { // The comparisons did not include those members.
		p.cursors = p.members.openCursors()
	}
	if !p.isInPlace() {
		p.cursors, p.targetIndex = append(p.cursors, nil), len(p.cursors)
	}
	if p.cursors[p.targetIndex] == nil {
		// A reused target may be the empty member of a volume that never opened.
		p.cursors[p.targetIndex] = newCursor(p.address, p.target, nil)
	}
	if err := p.rebuildMissingChunks(ctx); err != nil {
		return err
	}
	p.unrebuildable = p.undecodable
	return p.resolveUnrebuildable(ctx)
}

// rebuildMissingChunks keeps several chunks waiting for their buffers, so that no less urgent task gets one in between.
func (p *rebuildPass) rebuildMissingChunks(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(1 + maxRebuildCount)
	waitingSize := semaphore.NewWeighted(maxDiskBufferSize)
	group.Go(func() error {
		return p.listMissingChunks(ctx, func(chunk *listedChunk) {
			weight := min(max(p.getBufferSize(chunk, chunk.intact), maxDiskBufferSize/maxWaitingCount), maxDiskBufferSize)
			if waitingSize.Acquire(ctx, weight) != nil {
				return
			}
			group.Go(func() error {
				readErr, err := p.rebuildChunk(ctx, chunk, chunk.intact, func() { waitingSize.Release(weight) })
				if err == nil && readErr != nil {
					return p.recordReadFailure(chunk, readErr)
				}
				return err
			})
		})
	})
	return group.Wait()
}

// listMissingChunks calls rebuild for each chunk that the target lacks and the members can supply.
func (p *rebuildPass) listMissingChunks(ctx context.Context, rebuild func(*listedChunk)) error {
	for ctx.Err() == nil {
		chunk, err := p.readNextChunk(ctx, p.cursors)
		if err == nil {
			p.checkOtherMembers(ctx, chunk)
		}
		switch {
		case err != nil:
			return err
		case chunk == nil:
			return p.resolveUnrebuildable(ctx)
		case chunk.intact.HasSlot(p.targetIndex):
			p.hasUnreadableChunk = p.hasUnreadableChunk || chunk.intact.GetCount() < int(p.record.Code.GetDataCount())
		case p.canRebuildFrom(chunk.intact):
			rebuild(chunk)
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

func (p *rebuildPass) canRebuildFrom(holders slotset.Set) bool {
	return (holders & p.members.present).HasSlot(p.slot) || p.hasEnoughShards(holders)
}

// hasEnoughShards reports whether the present members among holders suffice for a read.
func (p *rebuildPass) hasEnoughShards(holders slotset.Set) bool {
	return (holders & p.members.present).GetCount() >= int(p.record.Code.GetDataCount())
}

func (p *rebuildPass) recordReadFailure(chunk *listedChunk, readErr error) error {
	p.resultMutex.Lock()
	defer p.resultMutex.Unlock()
	switch p.hasReadFailure = true; {
	case !p.isLast:
	case errors.Is(readErr, object.ShardDamaged) || errors.Is(readErr, object.InvalidArgument):
		p.undecodable = append(p.undecodable, chunk)
	default: // The members are slow or unreachable, which is no property of the chunk.
		return object.NewError(object.ServiceUnavailable, "%v", readErr)
	}
	return nil
}

// getBufferSize returns the memory for reading the shard of chunk from holders: one copy, or the sources and the result.
func (p *rebuildPass) getBufferSize(chunk *listedChunk, holders slotset.Set) int64 {
	size := int64(buffer.GetCapacity(volume.GetShardSize(p.record.Code, int(chunk.header.ChunkSize))))
	if dataCount := int64(p.record.Code.GetDataCount()); dataCount > 1 && !holders.HasSlot(p.slot) {
		return size * (dataCount + 1)
	}
	return size
}

// rebuildChunk writes the target's shard from those of holders. It calls onReserved once it has its buffer. err is a
// failure of the target.
func (p *rebuildPass) rebuildChunk(ctx context.Context, chunk *listedChunk, holders slotset.Set, onReserved func()) (readErr, err error) {
	reserved, err := p.buffers.reserveBytes(ctx, p.owner, p.getBufferSize(chunk, holders))
	if err != nil {
		return nil, err
	}
	defer reserved.releaseBytes()
	onReserved()
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	shard, readErr := p.readShard(ctx, p.record, chunk, holders&p.members.present, p.slot)
	if readErr != nil {
		return readErr, nil
	}
	defer shard.Release()
	reserved.shrinkTo(int64(buffer.GetCapacity(len(shard.Bytes))))
	request := &pb.WriteShardRequest{Member: p.target, Header: p.sealHeader(chunk.header), IsRepair: true}
	if err = p.sendShard(ctx, rpc.LaneShard, p.address, request, shard); err != nil {
		return nil, err
	}
	if p.isInPlace() {
		err = p.verifyWrittenShard(ctx, chunk)
	}
	p.resultMutex.Lock()
	defer p.resultMutex.Unlock()
	p.writtenBytes += int64(len(shard.Bytes))
	return nil, err
}

// sendShard repeats a write while the disk refuses it as overloaded.
func (w *Worker) sendShard(ctx context.Context, lane rpc.Lane, address string, request *pb.WriteShardRequest, shard buffer.Slice) error {
	for {
		_, _, err := rpc.WriteShard.WithLane(lane).CallWithPayload(ctx, w.options.Client, address, request, shard)
		if !errors.Is(err, object.SlowDown) || ctx.Err() != nil {
			return err
		}
		time.Sleep(overloadDelay)
	}
}

// verifyWrittenShard reads a shard back from a disk that has lost data before, so that the member moves
// if the disk accepts writes and cannot return them.
func (p *rebuildPass) verifyWrittenShard(ctx context.Context, chunk *listedChunk) error {
	request := &pb.ReadShardRequest{Member: p.target, Chunk: getChunkID(chunk.header.Chunk), IsRepair: true}
	_, shard, err := rpc.ReadShard.CallWithPayload(ctx, p.options.Client, p.address, request, buffer.Slice{})
	if errors.Is(err, object.ShardDamaged) || errors.Is(err, object.NoSuchMember) {
		return object.NewError(object.InternalError, "a rebuilt shard cannot be read back: %v", err)
	}
	shard.Release()
	return nil
}

// readShard copies the shard of slot from its member if it can, and otherwise rebuilds it.
func (w *Worker) readShard(ctx context.Context, record *pb.Volume, chunk *listedChunk, holders slotset.Set, slot int) (buffer.Slice, error) {
	id := getChunkID(chunk.header.Chunk)
	if holders.HasSlot(slot) {
		lane := rpc.LaneBackground
		if !object.IsSmallChunk(chunk.header.ChunkSize) {
			lane = rpc.LaneBulk
		}
		request := &pb.ReadShardRequest{Member: getMemberID(record, slot), Chunk: id, IsRepair: true}
		if record.Code.GetDataCount() > 1 {
			request.Slot = new(uint32(slot))
		}
		_, shard, err := rpc.ReadShard.WithLane(lane).CallWithPayload(ctx, w.options.Client, record.Members[slot].Address, request, buffer.Slice{})
		if err == nil {
			return shard, nil
		}
		// A shard that may be intact must not count as lost.
		isLost := errors.Is(err, object.ShardDamaged) || errors.Is(err, object.NoSuchShard) || errors.Is(err, object.NoSuchMember)
		if !isLost && (holders&^(1<<slot)).GetCount() < int(record.Code.GetDataCount()) {
			return buffer.Slice{}, err
		}
	}
	return w.reconstructShard(ctx, record, chunk, holders, slot)
}

// reconstructShard computes the shard of slot from those of the other holders.
func (w *Worker) reconstructShard(
	ctx context.Context, record *pb.Volume, chunk *listedChunk, holders slotset.Set, slot int,
) (buffer.Slice, error) {
	// Vacating the other slots keeps the rebuild from waiting for members that cannot help.
	sources := &pb.Volume{Id: record.Id, Generation: record.Generation, Code: record.Code}
	sources.Members = make([]*pb.VolumeMember, len(record.Members))
	vacant := &pb.VolumeMember{}
	for index, member := range record.Members {
		if sources.Members[index] = vacant; holders.HasSlot(index) {
			sources.Members[index] = member
		}
	}
	return w.options.Volumes.RebuildShard(ctx, sources, getChunkID(chunk.header.Chunk), int(chunk.header.ChunkSize), slot)
}
