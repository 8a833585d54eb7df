package sites

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/pb"
)

func TestBacklogWithoutProgressBlocksTheLink(t *testing.T) {
	t.Parallel()
	const never = time.Duration(0)
	failure := errors.New("the command is too large")
	for name, test := range map[string]struct {
		makeSample       func(elapsed time.Duration) stallSample
		expectedDuration time.Duration
		expectedCause    string
	}{
		"no backlog": {func(time.Duration) stallSample { return stallSample{} }, never, ""},
		"no cut":     {func(elapsed time.Duration) stallSample { return stallSample{lag: elapsed} }, stallTimeout, "consistent cut"},
		"a new controller": {
			func(elapsed time.Duration) stallSample { return stallSample{lag: time.Hour + elapsed} }, minStallDuration, "1h0m",
		},
		"a failing scan": {
			func(time.Duration) stallSample {
				return stallSample{isScanning: true, err: failure, failedAt: time.Now()}
			}, stallTimeout, failure.Error(),
		},
		"a failing fetch": {
			func(elapsed time.Duration) stallSample {
				return stallSample{lag: elapsed, isFetching: true, err: failure, failedAt: time.Now()}
			}, stallTimeout, failure.Error(),
		},
		"a slow fetch": {func(elapsed time.Duration) stallSample {
			return stallSample{lag: time.Hour + elapsed, isFetching: true}
		}, never, ""},
		"a pause": {func(elapsed time.Duration) stallSample { return stallSample{lag: elapsed, isWaiting: true} }, never, ""},
		"a long release": {
			func(elapsed time.Duration) stallSample {
				return stallSample{lag: elapsed, appliedPage: uint64(elapsed / (stallTimeout / 2))}
			}, never, "",
		},
		"a long scan": {
			func(elapsed time.Duration) stallSample {
				return stallSample{isScanning: true, scan: &pb.PullCursor{Scan: &pb.ScanPosition{Key: []byte(elapsed.String())}}}
			}, never, "",
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			var detector stallDetector
			for elapsed := time.Duration(0); elapsed < 5*stallTimeout; elapsed += stallCheckInterval {
				if reason := detector.observeSample(test.makeSample(elapsed)); reason != "" {
					require.Equal(t, test.expectedDuration, elapsed, name)
					require.Contains(t, reason, test.expectedCause, name)
					return
				}
				time.Sleep(stallCheckInterval)
			}
			require.Equal(t, never, test.expectedDuration, name)
		})
	}
}
