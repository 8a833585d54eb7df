package importscan

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
)

// sortedLister lists versions, each page after one second. The ID of a version is its index.
type sortedLister []Version

func newSortedLister(keys []string) (lister sortedLister) {
	for index, key := range slices.Sorted(slices.Values(keys)) {
		lister = append(lister, Version{Key: key, ID: strconv.Itoa(index)})
	}
	return lister
}

func (l sortedLister) ListVersions(ctx context.Context, marker Marker, maxCount int32) (Page, error) {
	time.Sleep(time.Second)
	start, _ := slices.BinarySearchFunc(l, marker.Key+"\x00", func(version Version, key string) int { return cmp.Compare(version.Key, key) })
	if index, err := strconv.Atoi(marker.VersionID); err == nil {
		start = index + 1
	}
	page := Page{Versions: l[start:min(len(l), start+int(maxCount))]}
	if end := start + len(page.Versions); end < len(l) {
		page.Next = &Marker{Key: l[end-1].Key, VersionID: l[end-1].ID}
	}
	return page, ctx.Err()
}

func TestWalkerVisitsEachVersionOnceAcrossFailures(t *testing.T) {
	t.Parallel()
	errInjected := errors.New("injected failure")
	for seed := range uint64(200) {
		synctest.Test(t, func(t *testing.T) {
			random, keys := rand.New(rand.NewPCG(seed, 0)), []string{}
			for range random.IntN(300) {
				key := ""
				for range 1 + random.IntN(4) {
					key += []string{"a", "b", "/", "ü", "\U0010FFFF"}[random.IntN(5)]
				}
				keys = append(keys, key)
			}
			var mutex sync.Mutex
			var visited []Version
			lister, remaining := newSortedLister(keys), []*pb.KeyInterval{{}}
			walker := Walker{Lister: lister, PageSize: 1 + random.Int32N(8), MaxSpanCount: 1 + random.IntN(6)}
			walker.VisitWindow = func(_ context.Context, window Window) error {
				mutex.Lock()
				defer mutex.Unlock()
				if len(window.Versions) > 0 && random.IntN(4) == 0 {
					first, second := window.SplitAfter(window.Versions[0].Key)
					visited, remaining, window = append(visited, first.Versions...), SubtractWindow(remaining, first), second
				}
				if random.IntN(20) == 0 {
					return errInjected
				}
				require.False(t, slices.ContainsFunc(window.Versions, func(version Version) bool { return !window.ContainsKey(version.Key) }), "seed %d", seed)
				visited, remaining = append(visited, window.Versions...), SubtractWindow(remaining, window)
				require.LessOrEqual(t, len(remaining), walker.MaxSpanCount, "seed %d", seed)
				return nil
			}
			for err := errInjected; err != nil; err = walker.WalkIntervals(t.Context(), remaining) {
				require.ErrorIs(t, err, errInjected)
			}
			require.Empty(t, remaining, "seed %d", seed)
			slices.SortStableFunc(visited, func(left, right Version) int { return cmp.Compare(left.Key, right.Key) })
			require.Equal(t, []Version(lister), visited, "seed %d", seed)
		})
	}
}

func TestWalkerListsAnyLayoutInParallel(t *testing.T) {
	t.Parallel()
	const keyCount, pageSize, spanCount = 100_000, 50, 16
	random := rand.New(rand.NewPCG(1, 2))
	for name, makeKey := range map[string]func(int) string{
		"counter": func(index int) string { return fmt.Sprintf("a/long/common/prefix/%012d", index) },
		"digests": func(int) string { return fmt.Sprintf("data/%016x", random.Uint64()) },
		"hosts":   func(index int) string { return fmt.Sprintf("backups/host-%04d/2026-%05d.img", index%3000, index) },
		"uneven tree": func(index int) string {
			return fmt.Sprintf("%c/%c/%d", 'a'+min(index, 25), 'a'+min(index/30, 25), index)
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			keys := make([]string, keyCount)
			for index := range keys {
				keys[index] = makeKey(index)
			}
			walker := Walker{Lister: newSortedLister(keys), PageSize: pageSize, MaxSpanCount: spanCount, SplitInterval: 16}
			walker.VisitWindow = func(context.Context, Window) error { return nil }
			startedAt := time.Now()
			require.NoError(t, walker.WalkIntervals(t.Context(), []*pb.KeyInterval{{}}))
			speedup := keyCount / pageSize / time.Since(startedAt).Seconds()
			t.Logf("%s: %.1f times the rate of one span", name, speedup)
			require.Greater(t, speedup, spanCount/4.0, name)
		})
	}
}

func TestWalkerContinuesAfterAnOversizedKey(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		lister := newSortedLister(append(slices.Repeat([]string{"b"}, MaxKeyVersionCount+1), "a", "c"))
		var keys, oversizedKeys []string
		walker := Walker{Lister: lister, PageSize: 1000, MaxSpanCount: 1, VisitWindow: func(_ context.Context, window Window) error {
			for _, version := range window.Versions {
				keys = append(keys, version.Key)
			}
			if require.False(t, window.ContainsKey("b")); window.OversizedKey != "" {
				oversizedKeys = append(oversizedKeys, window.OversizedKey)
			}
			return nil
		}}
		require.NoError(t, walker.WalkIntervals(t.Context(), []*pb.KeyInterval{{}}))
		require.Equal(t, [][]string{{"a", "c"}, {"b"}}, [][]string{keys, oversizedKeys})
	})
}
