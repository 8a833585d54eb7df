package archive

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"github.com/rangestore/rangestore/internal/pb"
)

const (
	logWorkerCount = 4
	// The age at which steps are copied to a log is logAgePerRange for each range of the store that has any, within these
	// limits. So many ranges with few commands cause few logs, and a store with few ranges retains few tails.
	minLogAge      = 10 * time.Second
	maxLogAge      = 5 * time.Minute
	logAgePerRange = time.Second
	// maxPendingStepCount is far below the entry count at which a replica stops holding its log.
	maxPendingStepCount = 10_000
	// blobOverhead is charged for each log, so that many small ones lead to a new base too.
	blobOverhead = 4 << 10
)

// makeLogJob copies the steps of a range that are in tails to logs, which releases those tails and the Raft log.
func (w *Writer) makeLogJob() *job {
	buffers := sync.Pool{New: func() any { return new([]byte) }}
	return &job{workerCount: logWorkerCount, selectRange: w.selectLogRange, processRange: func(r *trackedRange) error {
		buffer := buffers.Get().(*[]byte)
		defer buffers.Put(buffer)
		return w.writeLogs(r, buffer)
	}}
}

func (w *Writer) selectLogRange() *trackedRange {
	var maxAge time.Duration
	for _, r := range w.ranges {
		if !r.pending.since.IsZero() {
			maxAge += logAgePerRange
		}
	}
	now := time.Now()
	r := w.selectRange(func(r *trackedRange) bool {
		return !r.pending.since.IsZero() && !r.isWritingLog && (r.isLogUrgent() || now.Sub(r.pending.since) >= r.limitLogAge(maxAge) ||
			r.pending.size >= w.limits.segmentSize/2 || w.tailSize-r.pending.tailOffset >= w.limits.tailWindowSize ||
			r.tail.Position.Progress-r.checkpoint.Cursor.Position.Progress >= maxPendingStepCount)
	}, func(left, right *trackedRange) bool {
		if left.isLogUrgent() != right.isLogUrgent() {
			return left.isLogUrgent()
		}
		return left.pending.since.Before(right.pending.since)
	})
	if r != nil {
		r.isWritingLog = true
	}
	return r
}

// limitLogAge returns minLogAge for the system range, whose followers wait for a log to purge a secret and cannot request one.
func (r *trackedRange) limitLogAge(age time.Duration) time.Duration {
	if r.isSystemRange() {
		return minLogAge
	}
	return min(max(age, minLogAge), maxLogAge)
}

// isLogUrgent is also true after a split, because the leader of the right side may be waiting for the checkpoint.
func (r *trackedRange) isLogUrgent() bool {
	return r.state.IsCheckpointRequested || r.pending.hasUnreadableTail || !bytes.Equal(r.tail.EndKey, r.checkpoint.Cursor.EndKey)
}

// writeLogs advances the checkpoint to the current end of the tails.
func (w *Writer) writeLogs(r *trackedRange, buffer *[]byte) (err error) {
	w.mutex.Lock()
	cursor, target, targetTime, pending := r.checkpoint.Cursor, r.tail, r.tailTime, r.pending
	r.pending = pendingSteps{}
	w.mutex.Unlock()
	defer func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		if r.isWritingLog = false; err != nil {
			pending.size += r.pending.size
			pending.frames, pending.framedSize = nil, 0 // Only successful logs bound their memory.
			r.pending = pending
		}
	}()
	*buffer = slices.Grow((*buffer)[:0], min(pending.size, w.limits.segmentSize))
	for !hasReached(cursor, target) {
		encoded, err := w.encodeSegment(cursor, target, pending.frames, buffer)
		if err != nil {
			return err
		}
		if cursor = encoded.end; hasReached(cursor, target) {
			encoded.segment.Time = targetTime
		}
		if err := w.writeMessage(r.ctx, MakeLogName(encoded.segment), encoded.segment); err != nil {
			return err
		}
		w.mutex.Lock()
		w.updateCheckpoint(r, func(checkpoint *pb.ArchiveCheckpoint) {
			checkpoint.Cursor = cursor
			if checkpoint.LogSize += int64(len(encoded.segment.Steps)) + blobOverhead; encoded.segment.RightRangeId != 0 {
				checkpoint.BaseSize = 0
			}
		})
		w.mutex.Unlock()
	}
	return nil
}
