package feed

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/knownissue"
	"github.com/rangestore/rangestore/internal/objectstate/objectstatetest"
)

// promisedDelay is the documented delay of a change on a healthy cluster.
const promisedDelay = 5 * time.Second

// The collector has cached 3,000 ranges of the bucket. One range answers for all of them, and takes no simulated time.
func TestKnownIssueManyRangesDelayTheFeed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, objectstatetest.NewStore(t))
		measureInterval := func(rangeCount int) time.Duration {
			remaining := keys.GetBucketSpan(testBucketID)
			c.cachedSpans = nil
			for index := 1; index < rangeCount; index++ {
				boundary := keys.MakeObjectKey(testBucketID, fmt.Sprintf("%05d", index))
				c.cachedSpans, remaining.Start = append(c.cachedSpans, keys.Span{Start: remaining.Start, End: boundary}), boundary
			}
			c.cachedSpans = append(c.cachedSpans, remaining)
			startedAt, previousNumber := time.Now(), c.readControl().NextNumber
			c.collector.collectChanges(t.Context(), testBucketID)
			require.Greater(t, c.readControl().NextNumber, previousNumber, "the round has appended no cut")
			return time.Since(startedAt)
		}
		require.Equal(t, minRoundInterval, measureInterval(10))
		knownissue.RequireSymptom(t, measureInterval(3000) > promisedDelay, "the rounds of a bucket with 3,000 ranges are more than 5 s apart")
	})
}

// The writes of the lower keys stand for a lifecycle pass, which fills the outbox faster than rounds empty it.
// Each round has only roundSize bytes left, so that a small backlog truncates it.
func TestKnownIssueBacklogOfLowerKeysDelaysAnEarlierChange(t *testing.T) {
	t.Parallel()
	const manifestID, roundSize, writesPerRound = 0, 1 << 20, 2000
	c := newTestCluster(t, objectstatetest.NewStore(t))
	c.ApplyRequest(c.makeWrite("manifest", manifestID, c.readControl().Round))
	for roundIndex := range 3 {
		var requests []objectstatetest.Request
		round := c.readControl().Round
		for index := range writesPerRound {
			id := 1 + roundIndex*writesPerRound + index
			requests = append(requests, c.makeWrite(fmt.Sprintf("%01000d", id), id, round))
		}
		c.ApplyBatch(requests...)
		r := c.collector.newRound(testBucketID)
		r.takenSize = maxRoundSize - roundSize
		require.NoError(t, r.runRound(t.Context()))
	}
	ids, _ := c.readFeed(1000)
	require.Greater(t, len(ids), writesPerRound)
	knownissue.RequireSymptom(t, !slices.Contains(ids, manifestID), "a change waits for the whole backlog of lower keys, including later changes")
}
