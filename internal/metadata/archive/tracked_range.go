package archive

import (
	"context"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/replica"
	"github.com/rangestore/rangestore/internal/wakeup"
)

// trackedRange is the archive's state of a range for one term of leadership, and one sequence of logs without a gap.
// Its messages are immutable.
type trackedRange struct {
	id uint64
	// ctx ends with the term or the sequence.
	ctx    context.Context
	cancel context.CancelFunc
	// gapIndex, if set, is the applied index when a gap was found.
	gapIndex uint64
	// state is that of the last round.
	state *replica.ArchiveState
	// checkpoint is true of the archive, and may not be replicated yet. It is nil until the sequence has begun.
	checkpoint *pb.ArchiveCheckpoint
	// tail is the end of the steps in logs and tails. tailTime may be nil.
	tail     *pb.ArchiveCursor
	tailTime *pb.ArchiveTime
	// lacksTime is set from a segment without a time until a tail states one for its end.
	lacksTime bool
	// pending describes the steps that are only in tails, and that no log is being written for.
	pending pendingSteps

	// archivedAt is the time up to which every acknowledged command is restorable.
	archivedAt                                time.Time
	trackedAt, changedAt, renewedAt, failedAt time.Time
	isWritingLog, isWritingBase               bool
}

type pendingSteps struct {
	// since is zero if there are none.
	since time.Time
	size  int
	// tailOffset is Writer.tailSize before the first.
	tailOffset        int64
	hasUnreadableTail bool
	// frames has the first framedSize bytes as the tails do, so that the log need not compress them again.
	frames     []frame
	framedSize int
}

// addSteps keeps no frame after a small one, which compresses better together with others.
func (p *pendingSteps) addSteps(steps frame, limits limits) {
	if p.framedSize == p.size && steps.inputSize >= limits.minReusedSize && p.size+steps.inputSize <= limits.segmentSize {
		p.frames, p.framedSize = append(p.frames, steps), p.framedSize+steps.inputSize
	}
	p.size += steps.inputSize
}

func (r *trackedRange) isActive() bool { return r.checkpoint != nil && r.gapIndex == 0 }

func (r *trackedRange) isSystemRange() bool {
	return keys.RangeKey(r.state.Range.StartKey).GetSpace() == keys.SpaceSystem
}

func (r *trackedRange) isRestorable() bool { return r.isActive() && r.checkpoint.IsRestorable }

// hasArchived reports whether the archive restores cursor, which is of the same term.
func (r *trackedRange) hasArchived(cursor *pb.ArchiveCursor) bool {
	return r.isRestorable() && hasReached(r.tail, cursor)
}

func hasReached(cursor, target *pb.ArchiveCursor) bool {
	return cursor.Index >= target.Index || cursor.Position.EqualVT(target.Position)
}

// trackRanges makes states the tracked ranges, and returns the active ones. It requires the mutex.
func (w *Writer) trackRanges(ctx context.Context, states []*replica.ArchiveState) (active []*trackedRange) {
	previous := w.ranges
	w.ranges = make(map[uint64]*trackedRange, len(states))
	for _, state := range states {
		r := previous[state.Range.RangeId]
		if r == nil || r.state.Term != state.Term || !r.isActive() && state.Checkpoint.GetCursor().GetIndex() > r.gapIndex {
			r = w.newTrackedRange(ctx, state, r)
		}
		r.state, w.ranges[r.id] = state, r
		if !r.isActive() {
			w.Store.ProposeCheckpoint(r.id, state.Term,
				&pb.ArchiveCheckpoint{Cursor: &pb.ArchiveCursor{Index: r.gapIndex}, UptimeUs: w.convertToUptime(r.archivedAt)})
			wakeup.NotifyWaiter(w.Requests)
			continue
		}
		if active = append(active, r); !r.checkpoint.EqualVT(state.Checkpoint) {
			w.Store.ProposeCheckpoint(r.id, state.Term, r.checkpoint)
		}
	}
	for rangeID, r := range previous {
		if w.ranges[rangeID] != r {
			r.cancel()
		}
	}
	return active
}

// newTrackedRange continues at the replicated checkpoint. predecessor may be nil.
func (w *Writer) newTrackedRange(ctx context.Context, state *replica.ArchiveState, predecessor *trackedRange) *trackedRange {
	now := time.Now()
	r := &trackedRange{id: state.Range.RangeId, checkpoint: state.Checkpoint, tail: state.Checkpoint.GetCursor(),
		archivedAt: now, trackedAt: now, changedAt: now, renewedAt: now}
	r.ctx, r.cancel = context.WithCancel(ctx)
	if predecessor != nil {
		r.archivedAt, r.trackedAt, r.renewedAt = predecessor.archivedAt, predecessor.trackedAt, predecessor.renewedAt
	} else if state.Checkpoint != nil {
		r.archivedAt = now.Add(-clock.ConvertMicroseconds(max(0, w.getTime().UptimeUs-state.Checkpoint.UptimeUs)))
	}
	return r
}

func (w *Writer) convertToUptime(past time.Time) int64 {
	return w.getTime().UptimeUs - time.Since(past).Microseconds()
}

// updateCheckpoint changes and proposes the checkpoint of r, unless r has ended. It requires the mutex.
func (w *Writer) updateCheckpoint(r *trackedRange, change func(*pb.ArchiveCheckpoint)) {
	if r.ctx.Err() != nil {
		return
	}
	r.checkpoint = r.checkpoint.CloneVT()
	r.checkpoint.UptimeUs = w.convertToUptime(r.archivedAt)
	change(r.checkpoint)
	w.Store.ProposeCheckpoint(r.id, r.state.Term, r.checkpoint)
}

// linkToParent makes the right side of a split restorable once the left side has archived the split. It requires the mutex.
func (w *Writer) linkToParent(r *trackedRange) {
	if r.checkpoint.ParentRangeId == 0 {
		return
	}
	parent, end := r.state.ParentCheckpoint, r.state.ParentCheckpoint.GetCursor()
	if tracked := w.ranges[r.checkpoint.ParentRangeId]; tracked != nil {
		parent, end = tracked.checkpoint, tracked.tail
	}
	splitProgress := r.checkpoint.FirstProgress
	if parent.GetIsRestorable() && end.Position.Epoch == r.tail.Position.Epoch &&
		parent.FirstProgress < splitProgress && splitProgress <= end.Position.Progress {
		w.updateCheckpoint(r, func(checkpoint *pb.ArchiveCheckpoint) { checkpoint.IsRestorable, checkpoint.ParentRangeId = true, 0 })
	}
}

// selectRange returns the active range that isDue accepts and that isBefore orders first, or nil. A range that has just failed
// yields to the others. It requires the mutex.
func (w *Writer) selectRange(isDue func(*trackedRange) bool, isBefore func(left, right *trackedRange) bool) (first *trackedRange) {
	for _, r := range w.ranges {
		if r.isActive() && isDue(r) && time.Since(r.failedAt) >= 2*retryDelay && (first == nil || isBefore(r, first)) {
			first = r
		}
	}
	return first
}
