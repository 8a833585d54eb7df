package importscan

import (
	"context"
	"errors"
	"slices"
	"sort"
	"sync/atomic"
	"unicode/utf8"

	"golang.org/x/sync/errgroup"

	"github.com/rangestore/rangestore/internal/pb"
)

const (
	// maxInconsistencyCount bounds the consecutive restarts of a Scanner at one key.
	maxInconsistencyCount = 3
	// splitRetryPageCount is the number of pages between two searches of a span for a key at which to split.
	splitRetryPageCount = 16
)

// Lister reads the listing of a source. It is safe for concurrent use.
type Lister interface {
	ListVersions(ctx context.Context, marker Marker, maxCount int32) (Page, error)
}

// Walker lists spans of keys in parallel. It needs no knowledge of the keys, because a span splits whenever there are fewer
// than MaxSpanCount.
type Walker struct {
	Lister       Lister
	PageSize     int32
	MaxSpanCount int
	// SplitInterval is the number of pages that a span lists before each of its splits. MinIO starts a walk of the rest of the bucket
	// for every new marker, so only a long span repays a split.
	SplitInterval int
	// VisitWindow is called concurrently, and in key order within a span.
	VisitWindow func(context.Context, Window) error
}

// walk is one call of WalkIntervals.
type walk struct {
	Walker
	group     *errgroup.Group
	spanCount atomic.Int64
}

// WalkIntervals visits disjoint windows whose keys together are those of intervals, unless it fails.
func (w Walker) WalkIntervals(ctx context.Context, intervals []*pb.KeyInterval) error {
	group, ctx := errgroup.WithContext(ctx)
	run := &walk{Walker: w, group: group}
	run.spanCount.Store(int64(len(intervals)))
	for _, interval := range intervals {
		run.startSpan(ctx, string(interval.AfterKey), string(interval.LastKey))
	}
	return group.Wait()
}

// startSpan takes a span that spanCount includes. An empty lastKey is the end of the bucket.
func (w *walk) startSpan(ctx context.Context, afterKey, lastKey string) {
	w.group.Go(func() error {
		defer w.spanCount.Add(-1)
		return w.walkSpan(ctx, afterKey, lastKey)
	})
}

func (w *walk) walkSpan(ctx context.Context, afterKey, lastKey string) error {
	scanner := NewScanner(afterKey)
	for inconsistencyCount, splitDelay := 0, w.SplitInterval; ; splitDelay-- {
		page, err := w.Lister.ListVersions(ctx, scanner.GetMarker(), w.PageSize)
		if err != nil {
			return err
		}
		window, err := scanner.AddPage(page)
		if errors.Is(err, ErrInconsistentListing) && inconsistencyCount < maxInconsistencyCount {
			scanner, inconsistencyCount = NewScanner(afterKey), inconsistencyCount+1
			continue
		} else if err != nil {
			return err
		}
		reachedKey := scanner.getReachedKey()
		switch {
		case lastKey != "" && (window.IsLast || reachedKey > lastKey):
			return w.VisitWindow(ctx, window.endAt(lastKey))
		case window.IsLast || lastKey != "" && window.LastKey == lastKey:
			return w.VisitWindow(ctx, window)
		case window.LastKey == afterKey:
			continue
		}
		if splitDelay <= 0 && w.spanCount.Load() < int64(w.MaxSpanCount) {
			if splitKey := w.splitSpan(ctx, reachedKey, lastKey); splitKey != "" {
				lastKey, splitDelay = splitKey, w.SplitInterval
			} else {
				splitDelay = splitRetryPageCount
			}
		}
		if err := w.VisitWindow(ctx, window); err != nil {
			return err
		}
		afterKey, inconsistencyCount = window.LastKey, 0
	}
}

// splitSpan starts a span from a key between reachedKey and lastKey, and returns that key, or "" without a split.
func (w *walk) splitSpan(ctx context.Context, reachedKey, lastKey string) (splitKey string) {
	if w.spanCount.Add(1) <= int64(w.MaxSpanCount) {
		splitKey = w.findSplitKey(ctx, reachedKey, lastKey)
	}
	if splitKey == "" {
		w.spanCount.Add(-1)
	} else {
		w.startSpan(ctx, splitKey, lastKey)
	}
	return splitKey
}

// findSplitKey returns the first key before lastKey that follows all keys with the shortest possible prefix of reachedKey, or "".
// It is a binary search over the length of that prefix. Any key is correct, so a failed request counts as an empty page.
func (w *walk) findSplitKey(ctx context.Context, reachedKey, lastKey string) (splitKey string) {
	characters := []rune(reachedKey)
	sort.Search(len(characters), func(index int) bool {
		marker := string(characters[:index+1]) + string(utf8.MaxRune)
		if lastKey != "" && marker >= lastKey {
			return false
		}
		page, _ := w.Lister.ListVersions(ctx, Marker{Key: marker}, 1)
		if len(page.Versions) == 0 || page.Versions[0].Key <= reachedKey || lastKey != "" && page.Versions[0].Key >= lastKey {
			return false
		}
		splitKey = page.Versions[0].Key
		return true
	})
	return splitKey
}

// endAt returns the window of the keys after w.AfterKey up to lastKey. The scanner has completed all of them.
func (w Window) endAt(lastKey string) Window {
	w.Versions = w.Versions[:countLeading(w.Versions, func(version Version) bool { return version.Key <= lastKey })]
	if w.LastKey, w.IsLast = lastKey, false; w.OversizedKey > lastKey {
		w.OversizedKey = ""
	}
	return w
}

// SplitAfter divides w after key, which it contains.
func (w Window) SplitAfter(key string) (first, second Window) {
	first, second = w.endAt(key), w
	second.AfterKey, second.LastKey, second.Versions = key, max(key, w.LastKey), w.Versions[len(first.Versions):]
	if first.OversizedKey != "" {
		second.OversizedKey = ""
	}
	return first, second
}

// SubtractWindow returns intervals, which are ascending and disjoint, without the keys of window. It does not modify them.
func SubtractWindow(intervals []*pb.KeyInterval, window Window) (remaining []*pb.KeyInterval) {
	if !window.IsLast && window.AfterKey == window.LastKey {
		return slices.Clone(intervals)
	}
	for _, interval := range intervals {
		afterKey, lastKey := string(interval.AfterKey), string(interval.LastKey)
		if lastKey != "" && lastKey <= window.AfterKey || !window.IsLast && window.LastKey <= afterKey {
			remaining = append(remaining, interval)
			continue
		}
		if afterKey < window.AfterKey {
			remaining = append(remaining, &pb.KeyInterval{AfterKey: interval.AfterKey, LastKey: []byte(window.AfterKey)})
		}
		if !window.IsLast && (lastKey == "" || window.LastKey < lastKey) {
			remaining = append(remaining, &pb.KeyInterval{AfterKey: []byte(window.LastKey), LastKey: interval.LastKey})
		}
	}
	return remaining
}
