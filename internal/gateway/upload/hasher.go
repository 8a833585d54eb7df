package upload

import (
	"cmp"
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
	arrivals arrivalHasher
	batcher  md5lanes.Batcher
	// writeTime is the moving average of the duration of large chunk writes. Updates may be lost.
	writeTime atomic.Int64
	taskCount atomic.Int64
}

// hashTask is the hashing of one chunk.
type hashTask struct {
	endBatching context.CancelFunc
	// done follows checksummed, which is nil without a checksum.
	checksummed, done chan struct{}
	// sequence numbers the tasks of all bodies, and those from runStart on belong to this one.
	sequence, runStart int64
}

func (h *chunkHasher) recordWrite(startedAt time.Time) {
	sample := int64(time.Since(startedAt))
	average := cmp.Or(h.writeTime.Load(), sample)
	h.writeTime.Store(average + (sample-average)/8)
}

// startTask adds data to digests after the data of previous, unless that is nil. The two digests run on separate cores.
func (h *chunkHasher) startTask(digests digester, data *buffer.Buffer, previous *hashTask) *hashTask {
	task := &hashTask{done: make(chan struct{}), sequence: h.taskCount.Add(1)}
	unhashed := data.Bytes[digests.hashedSize:]
	slack := time.Duration(h.writeTime.Load()) - hashTimePerMiB*time.Duration(len(unhashed))>>20
	if task.runStart = task.sequence; previous != nil && previous.sequence+1 == task.sequence {
		task.runStart = previous.runStart
	}
	if task.sequence-task.runStart >= maxChunksInFlight {
		// No other body has sent a chunk meanwhile, so waiting would only idle the one core that can hash this body.
		slack = 0
	}
	ctx, cancel := context.WithTimeout(context.Background(), slack)
	task.endBatching = cancel
	data.Retain()
	if digests.checksum != nil {
		task.checksummed = make(chan struct{})
		go func() {
			if previous != nil {
				<-previous.checksummed
			}
			digests.checksum.Write(data.Bytes)
			close(task.checksummed)
		}()
	}
	go func() {
		if previous != nil {
			<-previous.done
		}
		if h.batcher.Write(ctx, digests.md5, unhashed); task.checksummed != nil {
			<-task.checksummed
		}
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
