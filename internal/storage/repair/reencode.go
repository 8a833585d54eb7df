package repair

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
	"github.com/rangestore/rangestore/internal/volume"
)

const (
	// maxMoveCount is the number of chunks that one task re-encodes at a time.
	maxMoveCount = 8
	// moveBufferFactor times a chunk's size covers the shards that are read, the encoder's input and the parity shards.
	moveBufferFactor = 3
)

var errFloorPassed = errors.New("the commit floor has passed the start of the re-encoding")

func isLargeCopy(record *pb.Volume, chunk *listedChunk) bool {
	return record.Code.GetDataCount() == 1 && !object.IsSmallChunk(chunk.header.ChunkSize)
}

func (w *Worker) reencodeVolume(ctx context.Context, request *pb.ReencodeVolumeRequest) (*pb.VolumeTaskResult, error) {
	source, err := w.options.Metadata.GetVolume(ctx, request.VolumeId)
	if err != nil {
		return nil, err
	}
	result := &pb.VolumeTaskResult{Volume: source}
	chunks, err := w.listMovableChunks(ctx, source, result)
	if err == nil && request.TargetVolumeId != 0 {
		result.ReencodedBytes, err = w.moveChunks(ctx, source, request.TargetVolumeId, chunks)
	} else if err == nil && source.HasLargeCopies && len(chunks) == 0 && !result.HasUndecidedCopies {
		result.Volume, err = w.updateRecord(ctx, source, func(updated *pb.Volume) { updated.HasLargeCopies = false })
	}
	if err != nil {
		return nil, err
	}
	result.UptimeUs = w.options.Cluster.GetTime().GetUptimeUs() // A controller of an earlier release needs it.
	return result, nil
}

// listMovableChunks returns the referenced, readable chunks that are coded or are large copies, and describes them in result.
// A volume has at most 262,144.
func (w *Worker) listMovableChunks(ctx context.Context, source *pb.Volume, result *pb.VolumeTaskResult) ([]*listedChunk, error) {
	if !source.IsSealed {
		return nil, object.NewError(object.Conflict, "volume %d is not sealed", source.Id)
	}
	members := w.collectMemberStatuses(ctx, source, 0, rpc.SealMember)
	if count := members.present.GetCount(); count < len(source.Members) {
		return nil, object.NewError(object.ServiceUnavailable, "%d of the %d members of volume %d answer", count, len(source.Members), source.Id)
	}
	result.MemberSize = members.getMemberSize()
	var listed, referenced []*listedChunk
	for cursors := members.openCursors(); ; {
		chunk, err := w.readNextChunk(ctx, cursors)
		if err != nil {
			return nil, err
		} else if chunk == nil {
			break
		}
		if dataCount := int(source.Code.GetDataCount()); chunk.header.Chunk.GetOwner() != nil && chunk.intact.GetCount() >= dataCount &&
			(dataCount > 1 || isLargeCopy(source, chunk)) {
			listed = append(listed, chunk)
		}
	}
	states, err := w.checkChunks(ctx, source, listed)
	for index, state := range states {
		if state == pb.ChunkState_CHUNK_STATE_REFERENCED && listed[index].reference != nil {
			referenced, result.CopiedBytes = append(referenced, listed[index]), result.CopiedBytes+int64(listed[index].header.ChunkSize)
		}
		result.HasUndecidedCopies = result.HasUndecidedCopies || state == pb.ChunkState_CHUNK_STATE_UNDECIDED
	}
	return referenced, err
}

// moveChunks returns the size of the chunks that have moved, and an error only if none has. It leaves the others to another target
// once this one is full or fails, or the commit floor of an owner range has passed its start.
func (w *Worker) moveChunks(ctx context.Context, source *pb.Volume, targetID uint64, chunks []*listedChunk) (int64, error) {
	target, err := w.options.Metadata.GetVolume(ctx, targetID)
	if err != nil {
		return 0, err
	}
	if target.ReencodingUptimeUs == 0 || slices.ContainsFunc(target.Members, func(member *pb.VolumeMember) bool { return member.DiskId == 0 }) {
		return 0, object.NewError(object.InvalidArgument, "volume %d was not opened for re-encoding, or has a vacant slot", targetID)
	}
	// Member files are in about this order, and so is their read-ahead. A rebuild will read the target in it too.
	slices.SortFunc(chunks, func(a, b *listedChunk) int { return compareChunks(a.header.Chunk, b.header.Chunk) })
	var movedSize atomic.Int64
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(maxMoveCount)
	for index, chunk := range chunks {
		if groupContext.Err() != nil {
			break
		}
		group.Go(func() error {
			// A chunk goes to all members, so their disks take turns to account for its buffer.
			owner := bufferOwner{diskID: target.Members[index%len(target.Members)].DiskId, spareCount: lowestUrgency}
			isMoved, err := w.moveChunk(groupContext, owner, source, target, chunk)
			if isMoved {
				movedSize.Add(int64(chunk.header.ChunkSize))
			}
			return err
		})
	}
	err = group.Wait()
	if err == nil || errors.Is(err, errFloorPassed) {
		return movedSize.Load(), nil
	}
	if movedSize.Load() == 0 {
		return 0, err
	}
	w.options.Logger.Info("re-encoding continues on another target", "volume_id", source.Id, "target_volume_id", targetID, "cause", err)
	return movedSize.Load(), nil
}

// moveChunk skips a chunk that has been deleted, replaced or damaged since it was listed.
func (w *Worker) moveChunk(ctx context.Context, owner bufferOwner, source, target *pb.Volume, chunk *listedChunk) (isMoved bool, err error) {
	reserved, err := w.buffers.reserveBytes(ctx, owner, moveBufferFactor*int64(chunk.header.ChunkSize))
	if err != nil {
		return false, err
	}
	defer reserved.releaseBytes()
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	data := w.readChunk(ctx, source, chunk)
	if data == nil {
		return false, ctx.Err()
	}
	defer data.Release()
	if err := w.writeCodedShards(ctx, target, w.sealHeader(chunk.header), data); err != nil {
		return false, err
	}
	move := &pb.MoveChunk{
		Chunk: chunk.reference, SourceVolumeId: source.Id, TargetVolumeId: target.Id, ReencodingUptimeUs: target.ReencodingUptimeUs,
	}
	_, err = w.options.Metadata.Propose(ctx, move.Chunk.Owner.RangeKey, &pb.Command{
		Time: w.options.Cluster.GetTime(), Operation: &pb.Command_MoveChunk{MoveChunk: move},
	})
	if !errors.Is(err, object.Conflict) {
		return err == nil, err
	}
	states, err := w.queryChunks(ctx, source, []*listedChunk{chunk})
	if err == nil && states[0] == pb.ChunkState_CHUNK_STATE_REFERENCED {
		return false, errFloorPassed
	}
	return false, err
}

// readChunk returns the verified bytes of chunk, or nil if the members cannot supply them. It prefers a local copy.
func (w *Worker) readChunk(ctx context.Context, source *pb.Volume, chunk *listedChunk) *buffer.Buffer {
	dataCount, firstSlot := int(source.Code.GetDataCount()), 0
	if dataCount == 1 {
		firstSlot = max(0, slices.IndexFunc(source.Members, func(member *pb.VolumeMember) bool { return member.Address == w.address }))
	}
	data := buffer.GetBuffer(int(chunk.header.ChunkSize))
	shardSize := volume.GetShardSize(source.Code, len(data.Bytes))
	var group errgroup.Group
	for index := range dataCount {
		group.Go(func() error {
			shard, err := w.readShard(ctx, source, chunk, chunk.intact, firstSlot+index)
			defer shard.Release()
			if err == nil && len(shard.Bytes) != shardSize {
				return object.ShardDamaged
			}
			copy(data.Bytes[min(index*shardSize, len(data.Bytes)):], shard.Bytes)
			return err
		})
	}
	if group.Wait() != nil {
		data.Release()
		return nil
	}
	return data
}

// writeCodedShards returns nil once every member of target has synced its shard of data.
func (w *Worker) writeCodedShards(ctx context.Context, target *pb.Volume, header *pb.ShardHeader, data *buffer.Buffer) error {
	shards, err := w.options.Volumes.EncodeChunk(target.Code, data)
	var group errgroup.Group
	for slot, shard := range shards {
		group.Go(func() error {
			defer shard.Release()
			if err != nil {
				return nil
			}
			request := &pb.WriteShardRequest{Member: getMemberID(target, slot), Header: header, IsBackground: true}
			return w.sendShard(ctx, rpc.LaneBulk, target.Members[slot].Address, request, shard)
		})
	}
	return errors.Join(group.Wait(), err)
}
