package scale

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/bench"
	"github.com/rangestore/rangestore/internal/keys"
)

// listingInterval paces the listings that run beside the deletes.
const listingInterval = 20 * time.Millisecond

// SurvivorOptions select the keys that stay live, and size the listings after the deletes.
type SurvivorOptions struct {
	LiveInterval int `default:"10000" help:"One key in this many is not deleted. A directory has 1,000 keys."`
	PageCount    int `name:"pages" default:"200" help:"Flat pages, and as many delimiter pages, to list after the deletes."`
}

// Validate is also called by the flag parser.
func (o SurvivorOptions) Validate() error {
	if o.LiveInterval < 1 || o.PageCount < 1 {
		return fmt.Errorf("live interval %d and page count %d must be positive", o.LiveInterval, o.PageCount)
	}
	return nil
}

func (o SurvivorOptions) isLive(keyIndex int) bool {
	return keyIndex%o.LiveInterval == o.LiveInterval/2
}

// chooseFirstIndex leaves enough live keys for a full page, if the dataset has that many.
func (o SurvivorOptions) chooseFirstIndex(dataset Dataset, random *rand.Rand) int {
	return random.IntN(max(1, dataset.KeyCount-pageSize*o.LiveInterval))
}

// DeleteOptions configure DeleteKeys.
type DeleteOptions struct {
	WriteOptions    `embed:""`
	SurvivorOptions `embed:""`
	IsRandomOrder   bool `name:"random-order" help:"Delete in random order instead of key order."`
	SplitCount      int  `name:"splits" default:"16" help:"Ranges to split during the deletes, in addition to the cluster's own splits."`
}

// ListingResult holds the latencies of pages that were all correct.
type ListingResult struct {
	Flat      bench.Latency `json:"flat"`
	Delimiter bench.Latency `json:"delimiter"`
}

// DeleteResult is the outcome of DeleteKeys.
type DeleteResult struct {
	Deletes WriteResult   `json:"deletes"`
	During  ListingResult `json:"during"`
	After   ListingResult `json:"after"`
}

// deleteLog orders deletes and listings by a logical clock. A time of 0 means "not yet".
type deleteLog struct {
	clock                    atomic.Uint32
	sentTimes, answeredTimes []atomic.Uint32
}

func (l *deleteLog) stampKeys(times []atomic.Uint32, keyIndexes []int) {
	now := l.clock.Add(1)
	for _, keyIndex := range keyIndexes {
		times[keyIndex].Store(now)
	}
}

// beginListing forbids the keys whose delete was answered before the call, and requires those whose
// delete was not sent before the first use of the result.
func (l *deleteLog) beginListing() func(int) visibility {
	start, end := l.clock.Load(), uint32(0)
	return func(keyIndex int) visibility {
		if end == 0 {
			end = l.clock.Add(1)
		}
		if answered := l.answeredTimes[keyIndex].Load(); answered != 0 && answered <= start {
			return visibilityForbidden
		}
		if sent := l.sentTimes[keyIndex].Load(); sent != 0 && sent < end {
			return visibilityOptional
		}
		return visibilityRequired
	}
}

// DeleteKeys adds a delete marker to all but a few keys of a fully loaded bucket, while it splits
// ranges and checks listings. It checks further listings as soon as the last delete is answered.
func DeleteKeys(ctx context.Context, client *admin.Client, clients *S3Clients, dataset Dataset, options DeleteOptions,
	progress io.Writer) (result DeleteResult, err error) {
	w, err := newWriter(ctx, client, dataset)
	if err != nil {
		return result, err
	}
	order, random := make([]int, 0, dataset.KeyCount), rand.New(rand.NewPCG(1, 1))
	for keyIndex := range dataset.KeyCount {
		if !options.isLive(keyIndex) {
			order = append(order, keyIndex)
		}
	}
	if options.IsRandomOrder {
		random.Shuffle(len(order), func(left, right int) { order[left], order[right] = order[right], order[left] })
	}
	log := &deleteLog{sentTimes: make([]atomic.Uint32, dataset.KeyCount), answeredTimes: make([]atomic.Uint32, dataset.KeyCount)}
	checker := &listingChecker{clients: clients, dataset: dataset, beginListing: log.beginListing}
	group, groupContext := errgroup.WithContext(ctx)
	takenCount := w.startStreams(group, options.WriteOptions, len(order), func(s *stream, first, end int) error {
		return s.deleteBatch(groupContext, log, order[first:end])
	})
	isDeleting := func() bool { return int(takenCount.Load()) < len(order) }
	group.Go(func() error {
		for index := 1; index <= options.SplitCount && len(order) > 0; index++ {
			position := len(order) * index / (options.SplitCount + 1)
			for int(takenCount.Load()) < position && groupContext.Err() == nil {
				time.Sleep(listingInterval)
			}
			if err := client.SplitRange(groupContext, keys.MakeObjectKey(w.bucketID, FormatKey(order[position]))); err != nil {
				return err
			}
		}
		return nil
	})
	group.Go(func() error {
		for isFirst := true; isFirst || isDeleting(); isFirst = false {
			if err := checker.checkPages(groupContext, options.chooseFirstIndex(dataset, random), options.chooseFirstIndex(dataset, random)); err != nil {
				return err
			}
			time.Sleep(listingInterval)
		}
		return nil
	})
	result.Deletes, err = w.meter.measureWrites(progress, group.Wait)
	if result.During = checker.getResult(); err == nil {
		result.After, err = ListSurvivors(ctx, clients, dataset, options.SurvivorOptions)
	}
	return result, err
}

func (s *stream) deleteBatch(ctx context.Context, log *deleteLog, keyIndexes []int) error {
	for _, keyIndex := range keyIndexes {
		s.addDelete(ctx, keyIndex)
	}
	log.stampKeys(log.sentTimes, keyIndexes)
	if err := s.sendBatch(ctx); err != nil {
		return err
	}
	log.stampKeys(log.answeredTimes, keyIndexes)
	return nil
}

// ListSurvivors checks and times listings of a bucket after DeleteKeys. The pages start at even
// intervals, and together cover every key.
func ListSurvivors(ctx context.Context, clients *S3Clients, dataset Dataset, options SurvivorOptions) (ListingResult, error) {
	checker := &listingChecker{clients: clients, dataset: dataset, beginListing: func() func(int) visibility {
		return func(keyIndex int) visibility {
			if options.isLive(keyIndex) {
				return visibilityRequired
			}
			return visibilityForbidden
		}
	}}
	lastStart := max(0, dataset.KeyCount-pageSize*options.LiveInterval)
	// The stride visits distant positions first, while the caches are still cold.
	const stride = 7919
	var err error
	for index := 0; index < options.PageCount && err == nil; index++ {
		step := index * stride % options.PageCount
		firstIndex := lastStart * step / max(1, options.PageCount-1)
		err = checker.checkPages(ctx, firstIndex, lastStart-firstIndex)
	}
	return checker.getResult(), err
}

func (c *listingChecker) checkPages(ctx context.Context, flatIndex, delimiterIndex int) error {
	return errors.Join(c.checkFlatPage(ctx, flatIndex), c.checkDelimiterPage(ctx, delimiterIndex))
}

func (c *listingChecker) getResult() ListingResult {
	return ListingResult{Flat: c.flatLatency.SummarizeSamples(), Delimiter: c.delimiterLatency.SummarizeSamples()}
}
