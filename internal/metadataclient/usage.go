package metadataclient

import (
	"bytes"
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	usageConcurrency = 32
	// A span holds its slot for at most maxSlotDuration, and all spans start within maxStartDelay, however many ranges do not answer.
	maxSlotDuration = 50 * time.Millisecond
	maxStartDelay   = 2 * time.Second
)

// UsageSums are the usages of buckets by ID.
type UsageSums struct {
	Buckets map[uint64]*pb.Usage
	// IncompleteSpans are those whose counters await their backfill, and the buckets of which only some ranges have recounted.
	IncompleteSpans []keys.Span
	// FailedSpans are those whose query has failed. The sums of the buckets that overlap them are wrong.
	FailedSpans []keys.Span
	// usageEpochs has, by ID, that of the first page of each bucket that a page begins or ends in.
	usageEpochs map[uint64]uint64
}

// QueryFunction is Client.Query.
type QueryFunction func(ctx context.Context, key keys.RangeKey, query *pb.Query) (*pb.QueryResult, error)

// SumUsage reads disjoint spans in parallel. Each starts at the first key of a bucket or of a range.
// It also returns the sums with an error.
func SumUsage(ctx context.Context, runQuery QueryFunction, spans []keys.Span) (*UsageSums, error) {
	sums := &UsageSums{Buckets: map[uint64]*pb.Usage{}, usageEpochs: map[uint64]uint64{}}
	var mutex sync.Mutex
	var group errgroup.Group
	slots := make(chan struct{}, usageConcurrency)
	slotDuration := min(maxSlotDuration, maxStartDelay*usageConcurrency/time.Duration(max(1, len(spans))))
	for _, span := range spans {
		slots <- struct{}{}
		group.Go(func() error {
			releaseSlot := sync.OnceFunc(func() { <-slots })
			defer releaseSlot()
			defer time.AfterFunc(slotDuration, releaseSlot).Stop()
			query := &pb.Query{Operation: &pb.Query_GetUsage{GetUsage: &pb.GetUsage{EndKey: span.End}}}
			for key := span.Start; bytes.Compare(key, span.End) < 0; {
				result, err := runQuery(ctx, key, query)
				mutex.Lock()
				if err != nil {
					sums.FailedSpans = append(sums.FailedSpans, keys.Span{Start: key, End: span.End})
					mutex.Unlock()
					return err
				}
				sums.addPage(key, result.UsagePage)
				mutex.Unlock()
				key = result.UsagePage.NextKey
			}
			return nil
		})
	}
	return sums, group.Wait()
}

func (s *UsageSums) addPage(startKey keys.RangeKey, page *pb.UsagePage) {
	if page.IsIncomplete {
		s.IncompleteSpans = append(s.IncompleteSpans, keys.Span{Start: startKey, End: page.NextKey})
	}
	for _, boundary := range []keys.RangeKey{startKey, page.NextKey} {
		bucketID, objectKey, _ := boundary.ParseObjectKey()
		if len(objectKey) == 0 || page.UsageEpoch == nil {
			continue
		}
		if epoch, found := s.usageEpochs[bucketID]; !found {
			s.usageEpochs[bucketID] = *page.UsageEpoch
		} else if epoch != *page.UsageEpoch {
			s.IncompleteSpans = append(s.IncompleteSpans, keys.GetBucketSpan(bucketID))
		}
	}
	for _, term := range page.Terms {
		if sum := s.Buckets[term.BucketId]; sum != nil {
			object.AddUsage(sum, term)
		} else {
			s.Buckets[term.BucketId] = term
		}
	}
}
