package gateway

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/md5lanes"
)

// hashTimePerMiB is the duration of a multi-lane pass.
const hashTimePerMiB = 4 * time.Millisecond

// chunkHasher hashes large chunks while they are stored. If writes take longer than hashing, a chunk
// spends the difference waiting for others with which it can share a pass of multi-lane MD5.
type chunkHasher struct {
	batcher md5lanes.Batcher
	// writeTime is the moving average of the duration of large chunk writes. Updates may be lost.
	writeTime atomic.Int64
}

// hashTask is the hashing of one chunk.
type hashTask struct {
	endBatching context.CancelFunc
	done        chan struct{}
}

func (h *chunkHasher) recordWrite(startedAt time.Time) {
	average := h.writeTime.Load()
	h.writeTime.Store(average + (int64(time.Since(startedAt))-average)/8)
}

// startTask adds data to digests once previous, unless nil, is done.
func (h *chunkHasher) startTask(digests digester, data *buffer.Buffer, previous *hashTask) *hashTask {
	slack := time.Duration(h.writeTime.Load()) - hashTimePerMiB*time.Duration(len(data.Bytes))>>20
	ctx, cancel := context.WithTimeout(context.Background(), slack)
	task := &hashTask{endBatching: cancel, done: make(chan struct{})}
	data.Retain()
	go func() {
		if previous != nil {
			<-previous.done
		}
		if digests.checksum != nil {
			digests.checksum.Write(data.Bytes)
		}
		h.batcher.Write(ctx, digests.md5, data.Bytes)
		data.Release()
		close(task.done)
	}()
	return task
}

// waitUntilDone also ends the task's wait for other chunks.
func (t *hashTask) waitUntilDone() {
	t.endBatching()
	<-t.done
}
