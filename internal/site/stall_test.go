package site_test

import (
	"context"
	"fmt"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/objectstate/objectstatetest"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/replica"
	"github.com/rangestore/rangestore/internal/site"
)

// aheadSource opens cuts that its reader never reaches.
type aheadSource struct{ *testSource }

func (s aheadSource) WaitForCut(context.Context) (*pb.FeedPosition, *pb.FeedCut, error) {
	return &pb.FeedPosition{}, &pb.FeedCut{Round: 1 << 40}, nil
}

// runPuller continues the inbox from source for a second of simulated time.
func (l *testLink) runPuller(source site.Source) {
	ctx, cancel := context.WithTimeout(l.t.Context(), time.Second)
	defer cancel()
	puller := &site.Puller{Replica: l.replica, Source: source, StartFetch: l.startFetch, Link: l.secondary.config.Link, Monitor: site.NewMonitor()}
	_, err := puller.Run(ctx)
	require.ErrorIs(l.t, err, context.DeadlineExceeded)
}

func (s *testSource) appendCut() { s.appendSegment(s.collectChanges()...) }

func TestReclaimedVersionDelaysTheReleaseOnlyUntilItsRemoval(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		l := makeTestLink(t)
		require.NoError(t, l.pullChanges())
		l.primary.putVersion("manifest", nil)
		temporary := l.primary.putVersion("temporary", nil)
		l.primary.appendCut()
		l.primary.sendCommand("temporary", objectstatetest.NewDelete(nil, temporary.Id))
		l.runPuller(aheadSource{l.primary})
		require.Empty(t, l.secondary.describeVersions(), "the only cut has the reclaimed version")

		l.primary.appendCut()
		l.runPuller(aheadSource{l.primary})
		require.Equal(t, l.primary.describeVersions(), l.secondary.describeVersions())
	})
}

func TestRemovedEmptyVersionKeepsItsPartForTheSecondary(t *testing.T) {
	l := newTestLink(t)
	l.primary.config.Link.Peer = "secondary"
	l.primary.publishConfig()
	part := l.primary.newPart(1, 0)
	version := l.primary.sendCommand("lock", objectstatetest.NewPut(nil, part, nil)).Version
	require.Nil(t, l.primary.sendCommand("lock", objectstatetest.NewDelete(nil, version.Id)).Error)
	require.Len(t, l.primary.readParts([]byte("lock"), part.WriteId), 1)
}

func TestOmissionInAFormerFeedDoesNotDelayTheNextFeed(t *testing.T) {
	for _, isComplete := range []bool{false, true} {
		t.Run(fmt.Sprint("complete ", isComplete), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				l := makeTestLink(t)
				require.NoError(t, l.pullChanges())
				link := l.secondary.config.Link
				link.IsComplete = false
				temporary := l.primary.putVersion("temporary", nil)
				l.primary.appendCut()
				l.primary.sendCommand("temporary", objectstatetest.NewDelete(nil, temporary.Id))
				l.runPuller(aheadSource{l.primary})

				link.Epoch, link.IsComplete, l.primary = 4, isComplete, makeTestLink(t).primary
				l.secondary.publishConfig()
				for range 10 {
					l.primary.appendCut()
				}
				l.primary.putVersion("later", nil)
				require.NoError(t, l.pullChanges())
				require.True(t, link.IsComplete)
				require.Equal(t, l.primary.describeVersions(), l.secondary.describeVersions())
			})
		})
	}
}

// runLongPulls lets the timeout of a pull bound its CPU time, except under the race detector, which alone can need that minute.
func runLongPulls(t *testing.T, test func(*testing.T, *testLink)) {
	t.Parallel()
	if build, _ := debug.ReadBuildInfo(); slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		synctest.Test(t, func(t *testing.T) { test(t, makeTestLink(t)) })
	} else {
		test(t, makeTestLink(t))
	}
}

func TestDifferenceOfLongKeysFitsIntoCommands(t *testing.T) {
	runLongPulls(t, testDifferenceOfLongKeys)
}

func testDifferenceOfLongKeys(t *testing.T, l *testLink) {
	for index := range 9000 {
		l.primary.sendCommand(fmt.Sprintf("%04d%s", index, strings.Repeat("k", 1020)), objectstatetest.NewDelete(nil, nil))
	}
	l.primary.collectChanges()
	require.NoError(t, l.pullChanges())
	l.primary.testRanges = newTestRanges(t, 1, nil)
	l.observeCommand = func(request objectstatetest.Request, _ *pb.PullProgress) error {
		if len(request.Command) > replica.MaxCommandSize {
			return fmt.Errorf("the command has %d bytes, expected at most %d", len(request.Command), replica.MaxCommandSize)
		}
		return nil
	}
	require.NoError(t, l.pullChanges(&pb.Change{Type: pb.ChangeType_CHANGE_TYPE_GAP}))
	require.Empty(t, l.secondary.describeVersions())
}

func TestLagOutlastsGapsUntilTheirScanHasEnded(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		l := makeTestLink(t)
		require.NoError(t, l.pullChanges())
		getLag := func(isPaused bool) time.Duration {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			puller := &site.Puller{
				Replica: l.replica, Source: l.primary, StartFetch: l.startFetch, Link: l.secondary.config.Link, IsPaused: isPaused, Monitor: site.NewMonitor(),
			}
			_, _ = puller.Run(ctx)
			return time.Duration(puller.Monitor.GetStatus(l.replica.GetTime().GetWallUs()+1).LagUs) * time.Microsecond
		}
		const age = time.Hour
		l.primary.putVersion("image", nil)
		changes := l.primary.collectChanges()
		changes[0].TimeUs = l.replica.GetTime().GetWallUs() - age.Microseconds()
		l.primary.appendSegment(changes...)
		require.Greater(t, getLag(true), age)
		for range 2 {
			l.primary.appendSegment(&pb.Change{Type: pb.ChangeType_CHANGE_TYPE_GAP})
			require.Greater(t, getLag(true), age)
		}
		require.Zero(t, getLag(false))
		require.Equal(t, l.primary.describeVersions(), l.secondary.describeVersions())
	})
}
