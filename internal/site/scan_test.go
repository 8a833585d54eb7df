package site_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/site"
)

const scanRoundTrip = 80 * time.Millisecond

// distantSource answers a scan after scanRoundTrip, and a read of the feed no sooner.
type distantSource struct {
	*testSource
	scanCount atomic.Int64
}

func (s *distantSource) ScanVersions(ctx context.Context, position *pb.ScanPosition) (*pb.ScanPage, error) {
	s.scanCount.Add(1)
	time.Sleep(scanRoundTrip)
	return s.testSource.ScanVersions(ctx, position)
}

func (s *distantSource) ReadChanges(ctx context.Context, position *pb.FeedPosition, waits bool) (*pb.ChangePage, error) {
	time.Sleep(scanRoundTrip)
	return s.testSource.ReadChanges(ctx, position, waits)
}

// newDistantPuller returns a puller that is at the start of a backfill.
func newDistantPuller(l *testLink) (*site.Puller, *distantSource) {
	source, link := &distantSource{testSource: l.primary}, l.secondary.config.Link
	puller := &site.Puller{Replica: l.replica, Source: source, StartFetch: l.startFetch, Link: link, Monitor: site.NewMonitor()}
	require.NoError(l.t, puller.PrepareInbox(l.t.Context(), link.Epoch, nil, false))
	return puller, source
}

func TestScanReadsSpansInParallel(t *testing.T) {
	const keyCount, pageSize = 2000, 4
	for name, makeKey := range map[string]func(int) string{
		"counter": func(index int) string { return fmt.Sprintf("a/long/common/prefix/%012d", index) },
		"digests": func(index int) string { return fmt.Sprintf("data/%016x", uint64(index)*0x9e3779b97f4a7c15) },
		"hosts":   func(index int) string { return fmt.Sprintf("backups/host-%04d/2026-%05d.img", index%100, index) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				l := makeTestLink(t)
				for index := range keyCount {
					l.primary.putVersion(makeKey(index), nil)
				}
				l.primary.maxScanCount = pageSize
				puller, source := newDistantPuller(l)
				startedAt := time.Now()
				_, err := puller.Run(t.Context())
				require.NoError(t, err)
				require.Equal(t, l.primary.describeVersions(), l.secondary.describeVersions())
				speedup := keyCount / pageSize * scanRoundTrip.Seconds() / time.Since(startedAt).Seconds()
				t.Logf("%.1f times the rate of one span, with %d requests for %d pages", speedup, source.scanCount.Load(), keyCount/pageSize)
				require.Greater(t, speedup, 2.0)
			})
		})
	}
}

func TestScanWaitsForASlotAndFollowsTheFeedMeanwhile(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		l, slots := makeTestLink(t), semaphore.NewWeighted(1)
		l.primary.putVersion("old", nil)
		puller, source := newDistantPuller(l)
		puller.ScanSlot = &site.ScanSlot{Slots: slots}
		l.primary.putVersion("new", nil)
		l.primary.appendSegment(l.primary.collectChanges()...)
		require.True(t, slots.TryAcquire(1))
		result := make(chan error)
		go func() {
			_, err := puller.Run(t.Context())
			result <- err
		}()
		time.Sleep(time.Minute)
		require.Zero(t, source.scanCount.Load())
		require.Len(t, l.secondary.describeVersions(), 1)
		slots.Release(1)
		require.NoError(t, <-result)
		require.Len(t, l.secondary.describeVersions(), 2)
		require.True(t, slots.TryAcquire(1), "the scan has kept its slot")
	})
}

func TestGapDuringAScanKeepsAllOfItsSpans(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		l := makeTestLink(t)
		for index := range 1000 {
			l.primary.putVersion(fmt.Sprintf("%c/%04d", 'a'+index%4, index), nil)
		}
		l.primary.maxScanCount = 4
		puller, source := newDistantPuller(l)
		l.primary.prepareCall = func() {
			if source.scanCount.Load() > 20 && len(l.primary.segments) == 1 {
				l.primary.appendSegment(&pb.Change{Type: pb.ChangeType_CHANGE_TYPE_GAP, Key: []byte("a/0000"), GapEndKey: []byte("a/0001")})
			}
		}
		_, err := puller.Run(t.Context())
		require.NoError(t, err)
		require.Equal(t, l.primary.describeVersions(), l.secondary.describeVersions())
	})
}
