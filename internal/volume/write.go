package volume

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/rpc"
)

const (
	writeTimeout = 30 * time.Second
	// attemptTimeout moves a write whose nodes answer probes but not the write itself.
	attemptTimeout = 10 * time.Second
	// refusalTimeout is how long a write retries while disks are full or their queues are.
	refusalTimeout = 3 * time.Second
	// replicationDelay is how long a large chunk waits for a usable coded volume before it is replicated.
	replicationDelay   = time.Second
	retryInterval      = 100 * time.Millisecond
	maxRunningAttempts = 3
)

// chunkWrite is the state of one WriteChunk call.
type chunkWrite struct {
	client *Client
	// rpc encodes a request before Start returns, so all members share one.
	request   pb.WriteShardRequest
	member    pb.MemberID
	header    pb.ShardHeader
	data      *buffer.Buffer
	turn      int64
	startedAt time.Time
	// finished is signaled when an attempt has succeeded or failed.
	finished chan struct{}
	running  []*writeAttempt
	// failedVolumes are skipped until the next retry interval.
	failedVolumes []*openVolume
	lastErr       error
}

// writeAttempt writes the chunk to one volume.
type writeAttempt struct {
	volume    *openVolume
	startedAt time.Time
	// unansweredCount falls to 0 only after a failure has been stored in err.
	unansweredCount atomic.Int32
	err             atomic.Pointer[error]
}

// WriteChunk stores data, at most object.ChunkSize bytes, on every member of one volume, and returns
// that volume's ID. It retains data as long as it needs; the caller releases its own reference.
func (c *Client) WriteChunk(ctx context.Context, chunk *pb.ChunkReference, data *buffer.Buffer) (volumeID uint64, err error) {
	size := int64(len(data.Bytes))
	if size > object.ChunkSize {
		return 0, object.NewError(object.InvalidArgument, "chunk has %d bytes, and the limit is %d", size, object.ChunkSize)
	}
	if size >= smallChunkLimit {
		if err := c.largeWrites.Acquire(ctx, size); err != nil {
			return 0, err
		}
		defer c.largeWrites.Release(size)
	}
	w := &chunkWrite{
		client: c, header: pb.ShardHeader{Chunk: chunk, ChunkSize: uint32(size)}, data: data,
		turn: c.writtenBytes.Add(max(size, 1024)) / rotationSize, startedAt: time.Now(), finished: make(chan struct{}, 1),
	}
	var retry <-chan time.Time
	for now := w.startedAt; ; now = time.Now() {
		changed := c.health.getChangeSignal()
		if succeeded := w.collectAttempts(); succeeded != nil {
			return succeeded.Id, nil
		}
		if err := w.checkTimeout(now); err != nil {
			return 0, err
		}
		if w.isAttemptDue(now) {
			if volume := w.selectVolume(now); volume != nil {
				err = w.startAttempt(volume, now)
			} else if c.requestRefresh(); len(w.running) == 0 && c.openVolumes.Load().isFull {
				err = object.NewError(object.StorageFull, "no volume can be opened because the disks are full")
			} else if retry == nil {
				retry = time.After(retryInterval)
			}
			if err != nil {
				return 0, err
			}
		}
		select {
		case <-w.finished:
		case <-changed:
		case <-retry:
			retry, w.failedVolumes = nil, nil
		case <-ctx.Done():
			return 0, context.Cause(ctx)
		}
	}
}

// collectAttempts removes the failed attempts, and returns the volume of one that succeeded.
func (w *chunkWrite) collectAttempts() (succeeded *openVolume) {
	w.running = slices.DeleteFunc(w.running, func(attempt *writeAttempt) bool {
		isAnswered := attempt.unansweredCount.Load() == 0
		if err := attempt.err.Load(); err != nil {
			w.failedVolumes, w.lastErr = append(w.failedVolumes, attempt.volume), *err
			return true
		}
		if isAnswered {
			succeeded = attempt.volume
		}
		return false
	})
	return succeeded
}

func (w *chunkWrite) checkTimeout(now time.Time) error {
	elapsed := now.Sub(w.startedAt)
	if w.lastErr != nil && len(w.running) == 0 {
		code := object.GetCode(w.lastErr)
		if code == object.InvalidArgument || elapsed > refusalTimeout && (code == object.SlowDown || code == object.StorageFull) {
			return w.lastErr
		}
	}
	if elapsed > writeTimeout || w.client.ctx.Err() != nil {
		return object.NewError(object.ServiceUnavailable, "no volume accepted a chunk of %d bytes within %v; last error: %v",
			w.header.ChunkSize, elapsed.Round(time.Millisecond), w.lastErr)
	}
	return nil
}

// isAttemptDue reports whether no running attempt makes progress. Stalled attempts keep running,
// and the first to succeed wins.
func (w *chunkWrite) isAttemptDue(now time.Time) bool {
	return len(w.running) < maxRunningAttempts && !slices.ContainsFunc(w.running, func(attempt *writeAttempt) bool {
		return now.Sub(attempt.startedAt) < attemptTimeout && !attempt.volume.hasMember((*diskHealth).isNodeStalled)
	})
}

func (w *chunkWrite) selectVolume(now time.Time) *openVolume {
	isExcluded := func(volume *openVolume) bool {
		return slices.Contains(w.failedVolumes, volume) ||
			slices.ContainsFunc(w.running, func(attempt *writeAttempt) bool { return attempt.volume == volume })
	}
	volumes := w.client.openVolumes.Load()
	if w.header.ChunkSize >= smallChunkLimit && len(volumes.coded) > 0 {
		volume := chooseVolume(volumes.coded, w.turn, isExcluded)
		// Copies would add load to disks that are overloaded already.
		if volume != nil || now.Sub(w.startedAt) < replicationDelay || errors.Is(w.lastErr, object.SlowDown) {
			return volume
		}
	}
	return chooseVolume(volumes.replicated, w.turn, isExcluded)
}

func (w *chunkWrite) startAttempt(volume *openVolume, now time.Time) error {
	var shards []buffer.Slice
	if volume.Code.DataCount > 1 {
		var err error
		if shards, err = w.client.encodeChunk(volume.Code, w.data); err != nil {
			return err
		}
		defer releaseSlices(shards)
	}
	attempt := &writeAttempt{volume: volume, startedAt: now}
	attempt.unansweredCount.Store(int32(len(volume.disks)))
	volume.pendingBytes.Add(int64(w.header.ChunkSize))
	w.running = append(w.running, attempt)
	w.request.Member, w.request.Header, w.member.VolumeId = &w.member, &w.header, volume.Id
	for slot, disk := range volume.disks {
		if disk == nil {
			w.finishShard(attempt)
			continue
		}
		shard := w.data.GetSlice()
		if shards != nil {
			shard = shards[slot]
		}
		w.member.DiskId = disk.diskID
		disk.writes.started.Add(1)
		rpc.WriteShard.WithLane(selectLane(int(w.header.ChunkSize))).Start(w.client.options.Client, disk.address, &w.request, shard,
			func(_ *pb.Empty, _ buffer.Slice, err error) {
				disk.writes.finished.Add(1)
				if err != nil {
					w.failAttempt(attempt, disk, err)
				}
				w.finishShard(attempt)
			})
	}
	return nil
}

func (w *chunkWrite) finishShard(attempt *writeAttempt) {
	if attempt.unansweredCount.Add(-1) == 0 {
		attempt.volume.pendingBytes.Add(-int64(w.header.ChunkSize))
		w.signalFinished()
	}
}

func (w *chunkWrite) failAttempt(attempt *writeAttempt, disk *diskHealth, err error) {
	switch object.GetCode(err) {
	case object.MemberSealed, object.NoSuchMember, object.NoSuchDisk, object.StorageFull:
		if attempt.volume.isClosed.CompareAndSwap(false, true) {
			w.client.requestRefresh()
		}
	case object.SlowDown, object.InvalidArgument:
	default:
		w.client.health.markStalled(disk, err)
	}
	attempt.err.CompareAndSwap(nil, &err)
	w.signalFinished()
}

func (w *chunkWrite) signalFinished() {
	select {
	case w.finished <- struct{}{}:
	default:
	}
}
