package feed

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/objectstate/objectstatetest"
	"github.com/rangestore/rangestore/internal/pb"
)

// promisedDelay is the documented delay of a change on a healthy cluster.
const promisedDelay = 5 * time.Second

// The collector has cached 3,000 ranges of the bucket. One range answers for all of them, and takes no simulated time.
func TestRoundsOfManyRangesAreFrequent(t *testing.T) {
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
		require.Less(t, measureInterval(3000), promisedDelay/2, "a change waits for an interval and a round")
	})
}

// A round that began at the lowest key again would never reach the manifest while such writes continue.
func TestTruncatedRoundContinuesAtItsPosition(t *testing.T) {
	t.Parallel()
	const manifestID, laterID, keySize = 0, 1, 1000
	c := newTestCluster(t, objectstatetest.NewStore(t))
	round := c.readControl().Round
	requests := []objectstatetest.Request{c.makeWrite("manifest", manifestID, round)}
	for index := range maxRoundSize / keySize {
		requests = append(requests, c.makeWrite(fmt.Sprintf("%0*d", keySize, index), laterID+1+index, round))
	}
	c.ApplyBatch(requests...)
	writeLowestKey := sync.OnceFunc(func() { c.ApplyRequest(c.makeWrite("!", laterID, round)) })
	c.collector.AfterRound = func(uint64, *pb.FeedControl) { writeLowestKey() }
	c.collector.collectChanges(t.Context(), testBucketID)
	ids, _ := c.readFeed(1000)
	require.Equal(t, len(requests)-1, slices.Index(ids, manifestID))
}
