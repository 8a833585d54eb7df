package repair

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/volume"
)

const (
	defaultMissingShardInterval = 10 * time.Second
	// maxMissingShardCount bounds Worker.missingShards. Further chunks are left to sweeps and reads.
	maxMissingShardCount = 32768
)

type memberKey struct{ diskID, volumeID uint64 }

type shardKey struct {
	memberKey
	writeID    string
	chunkIndex uint32
}

func makeShardKey(member memberKey, header *pb.ShardHeader) shardKey {
	return shardKey{member, string(header.Chunk.WriteId), header.Chunk.ChunkIndex}
}

// watchMissingShard registers a shard that a local member lacks, and that was classified as an interrupted write. Only the owner
// range can tell that from the loss of an acknowledged shard, and only once the write has committed.
func (w *Worker) watchMissingShard(member *pb.MemberID, header *pb.ShardHeader) {
	if header.Chunk.GetOwner() == nil || object.IsArchiveVolume(member.VolumeId) {
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.missingShards) < maxMissingShardCount {
		w.missingShards[makeShardKey(memberKey{member.DiskId, member.VolumeId}, header)] = header.CloneVT()
	}
}

// pollMissingShards checks the registered shards periodically until ctx ends.
func (w *Worker) pollMissingShards(ctx context.Context) {
	interval := cmp.Or(w.options.MissingShardInterval, defaultMissingShardInterval)
	for delay := interval; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(delay):
		}
		startTime := time.Now()
		if w.options.DrainTornShards != nil {
			w.options.DrainTornShards(w.watchMissingShard)
		}
		if w.options.Cluster.GetClusterVersion() < clusterversion.Version4 {
			continue
		}
		for member, chunks := range w.groupMissingShards() {
			if err := w.resolveMissingShards(ctx, member, chunks); ctx.Err() != nil {
				return
			} else if err != nil {
				w.options.Logger.Debug("checking missing shards failed", "volume_id", member.volumeID, "error", err)
			}
		}
		// Timeouts during an outage must not postpone the next check for long.
		delay = max(interval, min(sweepIdleFactor*time.Since(startTime), requestTimeout))
	}
}

func (w *Worker) groupMissingShards() map[memberKey][]*listedChunk {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	groups := map[memberKey][]*listedChunk{}
	for key, header := range w.missingShards {
		groups[key.memberKey] = append(groups[key.memberKey], &listedChunk{header: header})
	}
	return groups
}

// resolveMissingShards has member record each referenced chunk as damaged unless it has a shard by now. Undecided chunks stay registered.
func (w *Worker) resolveMissingShards(ctx context.Context, member memberKey, chunks []*listedChunk) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	record, err := w.options.Metadata.GetVolume(ctx, member.volumeID)
	if errors.Is(err, object.NotFound) {
		w.unwatchMissingShards(member, chunks...)
		return nil
	} else if err != nil {
		return err
	}
	states, err := w.checkChunks(ctx, record, chunks)
	if err != nil {
		return err
	}
	for index, chunk := range chunks {
		if states[index] == pb.ChunkState_CHUNK_STATE_REFERENCED && chunk.reference != nil {
			request := &pb.WriteShardRequest{Member: &pb.MemberID{DiskId: member.diskID, VolumeId: member.volumeID}, Header: chunk.header}
			if _, err := w.checkMissingShard(ctx, request); err != nil && !errors.Is(err, object.NoSuchDisk) && !errors.Is(err, object.NoSuchMember) {
				return err
			}
			if err := w.forwardMissingShard(ctx, member, chunk.header); err != nil {
				return err
			}
		}
		if states[index] != pb.ChunkState_CHUNK_STATE_UNDECIDED {
			w.unwatchMissingShards(member, chunk)
		}
	}
	return nil
}

// forwardMissingShard has the recorded members check their shards of a chunk if member has left the record. A move copies only
// listed shards, so the successor does not know of the chunk.
func (w *Worker) forwardMissingShard(ctx context.Context, member memberKey, header *pb.ShardHeader) error {
	record, err := w.options.Metadata.GetVolume(ctx, member.volumeID)
	if err != nil || findSlot(record, member.diskID) >= 0 {
		return err
	}
	for slot, recorded := range record.Members {
		if recorded.DiskId == 0 {
			continue
		}
		request := &pb.WriteShardRequest{Member: getMemberID(record, slot), Header: header}
		_, err := volume.CheckMissingShard.Call(ctx, w.options.Client, recorded.Address, request)
		if err != nil && !errors.Is(err, object.NoSuchDisk) && !errors.Is(err, object.NoSuchMember) {
			return err
		}
	}
	return nil
}

func (w *Worker) unwatchMissingShards(member memberKey, chunks ...*listedChunk) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, chunk := range chunks {
		delete(w.missingShards, makeShardKey(member, chunk.header))
	}
}
