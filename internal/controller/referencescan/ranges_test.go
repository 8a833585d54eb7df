package referencescan

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
)

const rangeLatency = 100 * time.Millisecond

// slowRanges answers a query with the end of its range, after rangeLatency.
type slowRanges struct {
	Ranges
	spans []keys.Span
}

func (r slowRanges) Query(_ context.Context, key keys.RangeKey, _ *pb.Query) (*pb.QueryResult, error) {
	time.Sleep(rangeLatency)
	index := slices.IndexFunc(r.spans, func(span keys.Span) bool { return span.Contains(key) })
	return &pb.QueryResult{ReferencePage: &pb.ReferencePage{RangeEndKey: r.spans[index].End}}, nil
}

func TestRangesAreListedConcurrentlyDespiteAnOutdatedDirectory(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		remainder := keys.SpaceObject.GetSpan()
		var expected []keys.Span
		for index := range 639 {
			start := makeKey(fmt.Sprintf("%03d", index))
			expected, remainder.Start = append(expected, keys.Span{Start: remainder.Start, End: start}), start
		}
		expected = append(expected, remainder)
		// The directory lacks one split, and has one that no range has.
		presumed := slices.Clone(expected)
		presumed[7].Start = makeKey("006x")
		options := Options{Ranges: slowRanges{spans: expected}, SplitSpan: func(keys.Span) []keys.Span { return presumed }}
		s, startedAt := &scan{Options: options, limits: New(options).limits}, time.Now()
		require.NoError(t, s.listSpans(t.Context()))
		require.Equal(t, 11*rangeLatency, time.Since(startedAt))
		require.Len(t, s.spans, len(expected))
		for index, listed := range s.spans {
			require.Equal(t, expected[index], listed.Span)
		}
	})
}
