package feed

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sort"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	maxParallelSpans = 16
	// A segment ends with the page of an outbox that reaches segmentSize.
	segmentSize = 128 << 10
	// A round reads no further page once it has taken either amount, which bounds the memory of the next round's trim.
	maxRoundChangeCount = 100_000
	maxRoundSize        = 32 << 20
	// maxTrimCount bounds the time for which one command occupies its range.
	maxTrimCount = 1024
)

var errNoTime = errors.New("the node has no valid cluster time")

// round is one round of one bucket.
type round struct {
	*Collector
	bucketID uint64
	// spans cover the bucket. Each was one range when it was cached.
	spans []keys.Span
	// readSpans are those whose outboxes the round reads.
	readSpans []keys.Span
	// number is the round that the collector has opened.
	number uint64

	// mutex guards the remaining fields while the outboxes are read.
	mutex                 sync.Mutex
	control               *pb.FeedControl
	pending               [][]byte
	pendingSize           int
	takenCount, takenSize int
	appendErr             error
	// Either of these means that the round ends in no cut.
	isTruncated, hasUnorderedChange bool
	// unreadSpans are the parts of readSpans for which the round has had no capacity.
	unreadSpans []keys.Span
}

func (c *Collector) newRound(bucketID uint64) *round {
	r := &round{Collector: c, bucketID: bucketID}
	for remaining := keys.GetBucketSpan(bucketID); remaining.Contains(remaining.Start); {
		span := remaining
		if cached := c.Ranges.LookupRanges(span.Start, 1); len(cached) > 0 && remaining.Contains(cached[0].End) {
			span.End = cached[0].End
		}
		r.spans, remaining.Start = append(r.spans, span), span.End
	}
	r.readSpans = r.spans
	return r
}

// newContinuation returns a round that reads only what r has left, so that a backlog of lower keys cannot starve higher ones.
func (r *round) newContinuation() *round {
	next := r.newRound(r.bucketID)
	next.readSpans, next.isTruncated = r.unreadSpans, true
	return next
}

func (r *round) runRound(ctx context.Context) error {
	stamp, isValid := r.GetCommitTime()
	if !isValid {
		return errNoTime
	}
	if err := r.updateControl(ctx, &pb.FeedCommand{Operation: &pb.FeedCommand_OpenRound{OpenRound: true}}); err != nil {
		return err
	}
	r.number = r.control.Round
	if err := r.trimOutboxes(ctx); err != nil {
		return err
	}
	if err := visitSpans(ctx, r.readSpans, r.readOutboxes); err != nil {
		return err
	}
	if r.isTruncated || r.hasUnorderedChange {
		return r.appendSegment(ctx, nil)
	}
	// Commit times are rounded down to milliseconds.
	resolvedTime := time.UnixMicro(stamp.EarliestWallUs).Truncate(time.Millisecond).Add(-time.Millisecond)
	cut := &pb.FeedCut{Round: r.number, ResolvedTimeUs: resolvedTime.UnixMicro()}
	if r.Cluster.GetClusterVersion() >= clusterversion.Version6 {
		cut.ResolvedUptimeUs = max(0, stamp.LatestUptimeUs-(stamp.LatestWallUs-cut.ResolvedTimeUs))
	}
	return r.appendSegment(ctx, cut)
}

func visitSpans(ctx context.Context, spans []keys.Span, visit func(context.Context, keys.Span) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelSpans)
	for _, span := range spans {
		group.Go(func() error { return visit(ctx, span) })
	}
	return group.Wait()
}

func (r *round) proposeCommand(ctx context.Context, key keys.RangeKey, command *pb.FeedCommand) (*pb.Outcome, error) {
	now := r.Cluster.GetReconciledTime()
	if now == nil {
		return nil, errNoTime
	}
	return r.Ranges.Propose(ctx, key, &pb.Command{Time: now, Operation: &pb.Command_Feed{Feed: command}})
}

func (r *round) updateControl(ctx context.Context, command *pb.FeedCommand) error {
	outcome, err := r.proposeCommand(ctx, keys.MakeObjectKey(r.bucketID, ""), command)
	if err == nil {
		r.control = outcome.FeedControl
	}
	return err
}

// listUntrimmedRecords returns the outbox records of the last round's segments, in key order.
func (r *round) listUntrimmedRecords(ctx context.Context) (records []*pb.OutboxID, _ error) {
	position := &pb.FeedPosition{FeedId: r.control.FeedId, SegmentNumber: r.control.UntrimmedNumber}
	for position.SegmentNumber < r.control.NextNumber {
		page, err := r.client.ReadChanges(ctx, r.bucketID, &pb.ReadSegments{Position: position, MaxCount: maxRoundChangeCount}, 0)
		if err != nil {
			return nil, err
		}
		if position = page.NextPosition; position == nil || page.Round != r.number {
			return nil, object.NewError(object.Conflict, "round %d has been opened after round %d", page.Round, r.number)
		}
		for _, change := range page.Changes {
			records = append(records, &pb.OutboxID{ObjectKey: change.Key, Sequence: change.Sequence})
		}
	}
	slices.SortFunc(records, func(left, right *pb.OutboxID) int { return bytes.Compare(left.ObjectKey, right.ObjectKey) })
	return records, nil
}

func (r *round) trimOutboxes(ctx context.Context) error {
	records, err := r.listUntrimmedRecords(ctx)
	if err != nil {
		return err
	}
	getKey := func(index int) keys.RangeKey { return keys.MakeObjectKey(r.bucketID, records[index].ObjectKey) }
	findIndex := func(key keys.RangeKey) int {
		return sort.Search(len(records), func(index int) bool { return bytes.Compare(getKey(index), key) >= 0 })
	}
	return visitSpans(ctx, r.spans, func(ctx context.Context, span keys.Span) error {
		for index, endIndex := findIndex(span.Start), findIndex(span.End); index < endIndex; {
			request := &pb.TrimOutbox{Records: records[index:min(endIndex, index+maxTrimCount)]}
			outcome, err := r.proposeCommand(ctx, getKey(index), &pb.FeedCommand{Operation: &pb.FeedCommand_TrimOutbox{TrimOutbox: request}})
			if err != nil {
				return err
			}
			// The range may have split.
			index = min(index+len(request.Records), findIndex(outcome.RangeEndKey))
		}
		return nil
	})
}

// readOutboxes continues at the end that each range has actually read, so it skips no key during splits.
func (r *round) readOutboxes(ctx context.Context, span keys.Span) error {
	for page := (&pb.FeedResult{NextKey: span.Start}); span.Contains(page.NextKey) && r.hasCapacity(keys.Span{Start: page.NextKey, End: span.End}); {
		request := &pb.ReadOutbox{EndKey: span.End, Round: r.number, StartSuffix: page.NextSuffix}
		var err error
		if page, err = r.client.RunQuery(ctx, page.NextKey, &pb.FeedQuery{Operation: &pb.FeedQuery_ReadOutbox{ReadOutbox: request}}); err != nil {
			return err
		}
		if err := r.takeChanges(ctx, page); err != nil {
			return err
		}
	}
	return nil
}

// hasCapacity precedes the read of the first page of remaining, and truncates the round unless that may happen.
func (r *round) hasCapacity(remaining keys.Span) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.takenCount < maxRoundChangeCount && r.takenSize < maxRoundSize {
		return true
	}
	r.isTruncated, r.unreadSpans = true, append(r.unreadSpans, remaining)
	return false
}

func (r *round) takeChanges(ctx context.Context, page *pb.FeedResult) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, change := range page.Changes {
		r.pendingSize, r.takenSize = r.pendingSize+len(change), r.takenSize+len(change)
	}
	r.pending, r.takenCount = append(r.pending, page.Changes...), r.takenCount+len(page.Changes)
	if r.hasUnorderedChange = r.hasUnorderedChange || page.HasUnorderedChange; r.pendingSize < segmentSize {
		return nil
	}
	return r.appendSegment(ctx, nil)
}

// appendSegment stores the pending changes. After a failure its outcome is unknown, and another segment with the same number
// would be taken for its duplicate, so every later call fails too.
func (r *round) appendSegment(ctx context.Context, cut *pb.FeedCut) error {
	if r.appendErr != nil {
		return r.appendErr
	}
	request := &pb.AppendSegment{
		Round: r.number, Number: r.control.NextNumber, Limits: object.GetFeedLimits(r.Cluster.GetSettings()),
		Segment: &pb.FeedSegment{Changes: r.pending, Cut: cut},
	}
	r.appendErr = r.updateControl(ctx, &pb.FeedCommand{Operation: &pb.FeedCommand_AppendSegment{AppendSegment: request}})
	if r.appendErr == nil {
		r.changeCount.Add(float64(len(r.pending)))
	}
	r.pending, r.pendingSize = nil, 0
	return r.appendErr
}
