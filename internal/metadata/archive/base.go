package archive

import (
	"bytes"
	"time"

	"golang.org/x/time/rate"

	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/replica"
	"github.com/rangestore/rangestore/internal/wakeup"
)

const (
	firstBaseWorkerCount = 4
	// maxPieceRecordsSize ends a piece that compresses very well.
	maxPieceRecordsSize = 16 << 20
	// The bytes of records per second and store, for ranges that are not restorable and for the others.
	firstBaseRate = 128 << 20
	renewalRate   = 32 << 20
	// A range renews its base when the logs are as large. Replay is slower than loading, so after idleRenewalDelay without a step
	// it does so when they are idleRenewalDivisor times smaller. After dormantRenewalDelay, dormantRenewalDivisor leaves fewer logs
	// than pieces. A base for any log would rewrite the whole archive after each reference scan, which is a step of every range.
	idleRenewalDelay      = time.Minute
	idleRenewalDivisor    = 8
	dormantRenewalDelay   = time.Hour
	dormantRenewalDivisor = 128
)

// makeFirstBaseJob serves the ranges that are not restorable, smallest first.
func (w *Writer) makeFirstBaseJob() *job {
	return w.makeBaseJob(firstBaseWorkerCount, firstBaseRate, func(r *trackedRange) bool {
		return !r.checkpoint.IsRestorable && (r.checkpoint.ParentRangeId == 0 || time.Since(r.trackedAt) >= takeoverDelay)
	}, func(left, right *trackedRange) bool { return left.state.Size < right.state.Size })
}

// makeRenewalJob keeps the archive proportional to the metadata.
func (w *Writer) makeRenewalJob() *job {
	return w.makeBaseJob(1, renewalRate, func(r *trackedRange) bool {
		threshold := r.checkpoint.BaseSize
		if idleTime := time.Since(r.changedAt); idleTime >= dormantRenewalDelay {
			threshold /= dormantRenewalDivisor
		} else if idleTime >= idleRenewalDelay {
			threshold /= idleRenewalDivisor
		}
		return r.checkpoint.IsRestorable && time.Since(r.renewedAt) >= w.limits.minRenewalInterval &&
			(r.checkpoint.BaseSize == 0 || r.checkpoint.LogSize >= max(threshold, w.limits.minRenewalSize))
	}, func(left, right *trackedRange) bool { return left.renewedAt.Before(right.renewedAt) })
}

func (w *Writer) makeBaseJob(workerCount int, limit rate.Limit, isDue func(*trackedRange) bool,
	isBefore func(left, right *trackedRange) bool,
) *job {
	limiter := rate.NewLimiter(limit, w.limits.segmentSize)
	return &job{
		workerCount: workerCount,
		selectRange: func() *trackedRange {
			r := w.selectRange(func(r *trackedRange) bool { return !r.isWritingBase && isDue(r) }, isBefore)
			if r != nil {
				r.isWritingBase = true
			}
			return r
		},
		processRange: func(r *trackedRange) error { return w.renewBase(r, limiter) },
	}
}

func (w *Writer) renewBase(r *trackedRange, limiter *rate.Limiter) error {
	w.mutex.Lock()
	supersededSize, descriptor := r.checkpoint.LogSize, r.state.Range
	w.mutex.Unlock()
	base, size, err := w.writeBase(r, descriptor, limiter)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if r.isWritingBase = false; err != nil {
		return err
	}
	r.renewedAt = time.Now()
	w.updateCheckpoint(r, func(checkpoint *pb.ArchiveCheckpoint) {
		if checkpoint.LogSize -= supersededSize; bytes.Compare(base.Range.EndKey, checkpoint.Cursor.EndKey) <= 0 {
			checkpoint.BaseSize = size
		}
		if !checkpoint.IsRestorable {
			checkpoint.IsRestorable, checkpoint.FirstProgress, checkpoint.ParentRangeId = true, base.Progress, 0
			wakeup.NotifyWaiter(w.Requests)
		}
	})
	return nil
}

// writeBase holds one piece in memory at a time, and returns the stored size.
func (w *Writer) writeBase(r *trackedRange, descriptor *pb.RangeDescriptor, limiter *rate.Limiter) (base *pb.ArchiveBase, size int64, err error) {
	// Of two bases of one position, that with the higher writer ID supersedes the other.
	now, startTime := w.Cluster.GetTime(), w.getTime()
	if !w.confirmLeadership(r.ctx, descriptor)[r.id] {
		return nil, 0, &replica.RedirectError{}
	}
	writerID := uint64(now.GetUptimeUs() + now.GetElapsedUs())
	var piece []byte
	flushPiece := func(base *pb.ArchiveBase) error {
		data := piece
		piece, size = piece[:0], size+int64(len(data))
		return w.writeBlob(r.ctx, MakeBaseName(base, writerID).MakePieceName(len(base.Pieces)-1), data)
	}
	base, err = w.Store.ExportSnapshot(r.id, func(base *pb.ArchiveBase, records []byte) error {
		frame := w.codec.CompressFields(records)
		if len(piece) > 0 && (len(piece)+len(frame) > w.limits.segmentSize || base.Pieces[len(base.Pieces)-1].Size >= maxPieceRecordsSize) {
			if err := flushPiece(base); err != nil {
				return err
			}
		}
		if len(piece) == 0 {
			base.Pieces = append(base.Pieces, &pb.ArchivePiece{})
		}
		piece = append(piece, frame...)
		base.Pieces[len(base.Pieces)-1].Size += int64(len(records))
		return limiter.WaitN(r.ctx, min(len(records), limiter.Burst()))
	})
	if err == nil && len(piece) > 0 {
		err = flushPiece(base)
	}
	if err != nil {
		return nil, 0, err
	}
	base.Time = startTime
	return base, size + blobOverhead, w.writeMessage(r.ctx, MakeBaseName(base, writerID), base)
}
