package archive

import (
	"context"
	"fmt"
	"time"

	"github.com/rangestore/rangestore/internal/archivestore"
	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/replica"
)

const (
	// A round begins tailInterval after the last one began or, on request, minRoundPause after it ended.
	tailInterval  = time.Second
	minRoundPause = 100 * time.Millisecond
	tailTimeout   = 5 * time.Second
	// idleInterval is the period at which a tail states that the idle ranges are still archived.
	idleInterval = 5 * time.Second
)

// tailRound writes the steps that the ranges had applied when it began, usually as one tail.
type tailRound struct {
	*Writer
	time      *pb.ArchiveTime
	startedAt time.Time
	// isLeaderConfirmed is set, by range ID, if the state of this round has every command that was acknowledged before time.
	isLeaderConfirmed map[uint64]bool
	// tail is not written yet. It has size bytes, and one element of advances for each segment.
	tail     *pb.ArchiveTail
	size     int
	advances []tailAdvance
}

type tailAdvance struct {
	tracked *trackedRange
	encodedSegment
}

type encodedSegment struct {
	segment *pb.ArchiveSegment
	end     *pb.ArchiveCursor
	steps   frame
}

func (w *Writer) runTailRounds(ctx context.Context) {
	var idleStatedAt time.Time
	var buffer []byte
	for clock.WaitForDuration(ctx, minRoundPause) == nil {
		if w.Cluster.GetClusterVersion() == 0 {
			continue
		}
		round := tailRound{Writer: w, startedAt: time.Now(), time: w.getTime(), tail: &pb.ArchiveTail{}}
		includesIdle := time.Since(idleStatedAt) >= idleInterval
		if round.runRound(ctx, includesIdle, &buffer) == nil && includesIdle {
			idleStatedAt = round.startedAt
		}
		select {
		case <-time.After(time.Until(round.startedAt.Add(tailInterval - minRoundPause))):
		case <-w.Requests:
		case <-ctx.Done():
		}
	}
}

func (t *tailRound) runRound(ctx context.Context, includesIdle bool, buffer *[]byte) (err error) {
	t.isLeaderConfirmed = t.confirmLeadership(ctx, t.listStatedRanges(includesIdle)...)
	states := t.Store.ListArchiveStates()
	t.mutex.Lock()
	ranges := t.trackRanges(ctx, states)
	t.confirmRanges(ranges)
	for _, r := range ranges {
		if (includesIdle || r.lacksTime) && t.isLeaderConfirmed[r.id] && r.hasArchived(r.state.Applied) {
			t.tail.IdlePositions, r.lacksTime = append(t.tail.IdlePositions, r.tail.Position), false
		}
	}
	t.mutex.Unlock()

	for index := 0; index < len(ranges) && err == nil; index++ {
		err = t.addSteps(ctx, ranges[index], buffer)
	}
	if err == nil {
		err = t.flushTail(ctx)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.confirmRanges(ranges)
	return err
}

// listStatedRanges returns the ranges for which the tail of this round will probably state a time.
func (t *tailRound) listStatedRanges(includesIdle bool) (stated []*pb.RangeDescriptor) {
	states := t.Store.ListArchiveStates()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, state := range states {
		r := t.ranges[state.Range.RangeId]
		if state.HasLiveQuorum && (includesIdle || r == nil || !r.isActive() || r.lacksTime || !hasReached(r.tail, state.Applied)) {
			stated = append(stated, state.Range)
		}
	}
	return stated
}

// confirmRanges records which ranges are archived up to the start of the round. It requires the mutex.
func (t *tailRound) confirmRanges(ranges []*trackedRange) {
	progresses := make(map[uint64]uint64, len(ranges))
	for _, r := range ranges {
		if t.linkToParent(r); r.hasArchived(r.state.Applied) {
			r.archivedAt = t.startedAt
		}
		if r.isRestorable() {
			progresses[r.id] = r.tail.Position.Progress
		}
	}
	t.archivedProgresses.Store(&progresses)
	t.notifyProgress()
}

// addSteps returns only the error of a write. It reads the state and the tail of r without the mutex, because only rounds set them.
func (t *tailRound) addSteps(ctx context.Context, r *trackedRange, buffer *[]byte) error {
	for cursor, target := r.tail, r.state.Applied; !hasReached(cursor, target); {
		encoded, err := t.encodeSegment(cursor, target, nil, buffer)
		if err != nil {
			t.handleRangeError(r, err)
			return nil
		}
		if cursor = encoded.end; hasReached(cursor, target) && t.isLeaderConfirmed[r.id] {
			encoded.segment.Time = t.time
		}
		size := encoded.segment.SizeVT()
		if t.size+size > t.limits.segmentSize {
			if err := t.flushTail(ctx); err != nil {
				return err
			}
		}
		t.tail.Segments, t.advances = append(t.tail.Segments, encoded.segment), append(t.advances, tailAdvance{r, encoded})
		t.size += size
	}
	return nil
}

// encodeSegment returns the first segment from start toward target, without a time. It may reuse frames.
func (w *Writer) encodeSegment(start, target *pb.ArchiveCursor, frames []frame, buffer *[]byte) (encodedSegment, error) {
	segment, end, err := w.Store.ReadSegment(start, target.Index, w.limits.segmentSize, (*buffer)[:0])
	if err != nil {
		return encodedSegment{}, err
	}
	*buffer, segment.Steps = segment.Steps, w.codec.compressWithFrames(segment.Steps, frames)
	const maxFramingSize = 128
	if size := segment.SizeVT(); size > archivestore.MaxBlobSize-maxFramingSize {
		err = fmt.Errorf("%w: entry %d takes %d bytes, which exceeds a blob", replica.ErrLogGap, end.Index, size)
	}
	return encodedSegment{segment, end, w.codec.makeFrame(*buffer, segment.Steps)}, err
}

func (t *tailRound) flushTail(ctx context.Context) error {
	if len(t.tail.Segments)+len(t.tail.IdlePositions) == 0 {
		return nil
	}
	t.tail.Time = t.time
	t.tailCount++
	ctx, cancel := context.WithTimeout(ctx, tailTimeout)
	defer cancel()
	if err := t.writeMessage(ctx, Name{Kind: KindTail, WriterID: t.id, Index: t.tailCount}, t.tail); err != nil {
		return err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, advance := range t.advances {
		r := advance.tracked
		r.tail, r.tailTime, r.changedAt = advance.end, advance.segment.Time, t.startedAt
		r.lacksTime = r.tailTime == nil
		if r.pending.since.IsZero() {
			r.pending = pendingSteps{since: t.startedAt, tailOffset: t.tailSize}
		}
		r.pending.addSteps(advance.steps, t.limits)
	}
	t.tailSize += int64(t.size)
	t.tail, t.size, t.advances = &pb.ArchiveTail{}, 0, nil
	return nil
}
