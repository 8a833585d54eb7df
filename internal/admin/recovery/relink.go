package recovery

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/clusterkey"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
)

const (
	relinkConcurrency = 16
	shardPageSize     = 4096
	shardPageTimeout  = 30 * time.Second
)

// relinkMetadata is the part of *metadataclient.Client that a relinker uses.
type relinkMetadata interface {
	GetVolume(ctx context.Context, volumeID uint64) (*pb.Volume, error)
	ScanVolumes(ctx context.Context, firstVolumeID uint64, visit func(*pb.Volume)) error
	Query(ctx context.Context, key keys.RangeKey, query *pb.Query) (*pb.QueryResult, error)
	Propose(ctx context.Context, key keys.RangeKey, command *pb.Command) (*pb.Outcome, error)
}

// relinker repeats the MoveChunk commands that an accepted loss has undone. The copies of such a chunk may be reclaimed,
// but its coded shards are quarantined, and their headers name the part.
type relinker struct {
	metadata   relinkMetadata
	listShards func(ctx context.Context, address string, request *pb.ListShardsRequest) (*pb.ListShardsResponse, error)
	key        *clusterkey.Key
	// spans are those of the object ranges with an accepted loss.
	spans []keys.Span
}

type chunkKey struct {
	writeID string
	index   uint32
}

func makeChunkKey(chunk *pb.ChunkReference) chunkKey {
	return chunkKey{string(chunk.GetWriteId()), chunk.GetChunkIndex()}
}

// storedChunk is what the members of a volume have of one chunk.
type storedChunk struct {
	// reference has the owner as it is stored, unless no header is readable.
	reference   *pb.ChunkReference
	intactCount int
}

// relinkChunks does nothing unless a loss was accepted: otherwise the archive has every move whose source was reclaimed.
func (r *coordinator) relinkChunks(ctx context.Context) (chunkCount int, err error) {
	linker := &relinker{metadata: r.Metadata,
		listShards: func(ctx context.Context, address string, request *pb.ListShardsRequest) (*pb.ListShardsResponse, error) {
			ctx, cancel := context.WithTimeout(ctx, shardPageTimeout)
			defer cancel()
			return rpc.ListShards.Call(ctx, r.Transport, address, request)
		}}
	for _, span := range r.listLosses() {
		if len(span.loss.Defects) > 0 && span.Start.GetSpace() == keys.SpaceObject {
			linker.spans = append(linker.spans, span.Span)
		}
	}
	if len(linker.spans) == 0 {
		return 0, nil
	}
	targets, err := linker.listTargets(ctx)
	if err == nil {
		linker.key, err = r.GetClusterKey(ctx)
	}
	for index := 0; index < len(targets) && err == nil; index++ {
		r.reportProgress("Searching %d volumes for the chunks of lost re-encodings.", len(targets))
		var status *admin.Status
		if status, err = admin.GetStatus(ctx, r.Metadata); err == nil {
			var count int
			count, err = linker.relinkVolume(ctx, targets[index], status.Cluster.Time)
			chunkCount += count
		}
	}
	if err != nil {
		return chunkCount, fmt.Errorf("search for the chunks of lost re-encodings: %w. Repeat the command", err)
	}
	return chunkCount, nil
}

// listTargets returns the volumes to which a lost command may have moved a chunk, newest first. A range refuses a target that
// began before its commit floor, and the quarantine starts at the floor of the recovered state. After a conversion, all volumes
// have been targets.
func (l *relinker) listTargets(ctx context.Context) (targets []*pb.Volume, _ error) {
	minUptimeUs := int64(math.MaxInt64)
	for _, span := range l.spans {
		for key := span.Start; span.Contains(key); {
			result, err := l.metadata.Query(ctx, key, &pb.Query{Operation: &pb.Query_InspectRange{InspectRange: &pb.InspectRange{}}})
			if err != nil {
				return nil, err
			}
			minUptimeUs, key = min(minUptimeUs, result.Inspection.Recovery.GetQuarantineStartUptimeUs()), result.Inspection.NextKey
		}
	}
	err := l.metadata.ScanVolumes(ctx, 0, func(volume *pb.Volume) {
		if volume.ReencodingUptimeUs != 0 && volume.ReencodingUptimeUs >= minUptimeUs {
			targets = append(targets, volume)
		}
	})
	slices.Reverse(targets)
	return targets, err
}

// relinkVolume moves each chunk that target can supply, if the volume that its part names cannot, and one of its members has no intact
// shard. A failed read replaces a deleted shard by a damaged placeholder, so both count alike.
func (l *relinker) relinkVolume(ctx context.Context, target *pb.Volume, now *pb.TimeSample) (chunkCount int, err error) {
	bySource, err := l.findUnlinkedChunks(ctx, target)
	if err != nil {
		return 0, err
	}
	for sourceID, chunks := range bySource {
		source, err := l.metadata.GetVolume(ctx, sourceID)
		if err != nil && !errors.Is(err, object.NotFound) {
			return chunkCount, err
		}
		remaining, answerCount := l.listChunks(ctx, source)
		for _, chunk := range chunks {
			stored := remaining[makeChunkKey(chunk)]
			isDeleted := len(source.GetMembers()) == 0 ||
				stored.intactCount < int(source.Code.GetDataCount()) && stored.intactCount < answerCount
			if !isDeleted {
				continue
			}
			if isMoved, err := l.moveChunk(ctx, chunk, sourceID, target, now); err != nil {
				return chunkCount, err
			} else if isMoved {
				chunkCount++
			}
		}
	}
	return chunkCount, nil
}

// listChunks skips the members that do not answer. A member or disk that its node lacks counts as an answer. volume may be nil.
func (l *relinker) listChunks(ctx context.Context, volume *pb.Volume) (chunks map[chunkKey]storedChunk, answerCount int) {
	chunks = map[chunkKey]storedChunk{}
	for _, member := range volume.GetMembers() {
		request := &pb.ListShardsRequest{Member: &pb.MemberID{DiskId: member.DiskId, VolumeId: volume.Id}, Limit: shardPageSize}
		for hasMore := member.DiskId != 0; hasMore; {
			page, err := l.listShards(ctx, member.Address, request)
			for _, shard := range page.GetShards() {
				reference := shard.Header.GetChunk()
				stored := chunks[makeChunkKey(reference)]
				if !shard.IsDamaged {
					stored.reference, stored.intactCount = reference, stored.intactCount+1
				}
				chunks[makeChunkKey(reference)], request.After = stored, &pb.ChunkID{WriteId: reference.GetWriteId(), Index: reference.GetChunkIndex()}
			}
			if hasMore = page.GetHasMore(); !hasMore && (err == nil || errors.Is(err, object.NoSuchMember) || errors.Is(err, object.NoSuchDisk)) {
				answerCount++
			}
		}
	}
	return chunks, answerCount
}

// findUnlinkedChunks returns the readable chunks of target whose parts name another volume, by the ID of that volume.
func (l *relinker) findUnlinkedChunks(ctx context.Context, target *pb.Volume) (map[uint64][]*pb.ChunkReference, error) {
	chunks, _ := l.listChunks(ctx, target)
	var mutex sync.Mutex
	bySource := map[uint64][]*pb.ChunkReference{}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(relinkConcurrency)
	for _, stored := range chunks {
		chunk := l.openReference(stored.reference)
		if chunk == nil || stored.intactCount < int(target.Code.GetDataCount()) ||
			!slices.ContainsFunc(l.spans, func(span keys.Span) bool { return span.Contains(chunk.Owner.RangeKey) }) {
			continue
		}
		group.Go(func() error {
			request := &pb.GetParts{ContentId: chunk.Owner.ContentId, AfterNumber: chunk.Owner.PartNumber - 1, MaxParts: 1}
			result, err := l.metadata.Query(ctx, chunk.Owner.RangeKey, &pb.Query{Operation: &pb.Query_GetParts{GetParts: request}})
			mutex.Lock()
			defer mutex.Unlock()
			for _, part := range result.GetParts() {
				if bytes.Equal(part.WriteId, chunk.WriteId) && int(chunk.ChunkIndex) < len(part.VolumeIds) && part.VolumeIds[chunk.ChunkIndex] != target.Id {
					bySource[part.VolumeIds[chunk.ChunkIndex]] = append(bySource[part.VolumeIds[chunk.ChunkIndex]], chunk)
				}
			}
			return err
		})
	}
	return bySource, group.Wait()
}

// openReference returns stored with its owner in plain text, or nil if it has no authentic owner.
func (l *relinker) openReference(stored *pb.ChunkReference) *pb.ChunkReference {
	if stored.GetOwner() == nil {
		return nil
	} else if len(stored.Owner.SealedRangeKey) == 0 {
		return stored
	}
	owner, err := l.key.OpenOwner(stored.WriteId, stored.Owner)
	if err != nil {
		return nil
	}
	return &pb.ChunkReference{Owner: owner, WriteId: stored.WriteId, ChunkIndex: stored.ChunkIndex}
}

// moveChunk skips a chunk whose shards in target can be deleted, by the sweeper or for a garbage record.
func (l *relinker) moveChunk(ctx context.Context, chunk *pb.ChunkReference, sourceID uint64, target *pb.Volume, now *pb.TimeSample,
) (isMoved bool, err error) {
	// Only the re-encoding may protect the shards: without its uptime, a garbage record would leave them undecided.
	for reencodingUptimeUs, expectsReclaimable := range map[int64]bool{target.ReencodingUptimeUs: false, 0: true} {
		check := &pb.CheckChunks{VolumeId: target.Id, Chunks: []*pb.ChunkReference{chunk}, ReencodingUptimeUs: reencodingUptimeUs}
		result, err := l.metadata.Query(ctx, chunk.Owner.RangeKey, &pb.Query{Operation: &pb.Query_CheckChunks{CheckChunks: check}})
		if err != nil || slices.Contains(result.ChunkStates, pb.ChunkState_CHUNK_STATE_RECLAIMABLE) != expectsReclaimable {
			return false, err
		}
	}
	// A quarantine outlasts the commit floor, which a reference scan may raise at any time, so the floor must not refuse the move.
	move := &pb.MoveChunk{Chunk: chunk, SourceVolumeId: sourceID, TargetVolumeId: target.Id, ReencodingUptimeUs: math.MaxInt64}
	_, err = l.metadata.Propose(ctx, chunk.Owner.RangeKey, &pb.Command{
		Time:      &pb.CommandTime{WallUs: now.GetWallUs(), UptimeUs: now.GetUptimeUs(), UnverifiedOffsetUs: max(0, now.GetUnverifiedOffsetUs())},
		Operation: &pb.Command_MoveChunk{MoveChunk: move},
	})
	if errors.Is(err, object.Conflict) {
		return false, nil // The version is deleted, or the chunk has moved.
	}
	return err == nil, err
}
