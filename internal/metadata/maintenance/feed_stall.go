package maintenance

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/rangestore/rangestore/internal/pb"
)

const (
	// feedStallTimeout is the time without a cut after which a feed with waiting changes has stalled.
	feedStallTimeout = time.Minute
	// feedIdleTimeout is the time without a request after which no change of a feed waits here. It exceeds the time between two
	// requests for one that does.
	feedIdleTimeout = 15 * time.Second
	// maxStalledFeedSampleCount bounds the buckets that a heartbeat names.
	maxStalledFeedSampleCount = 8
)

// feedWatch finds the feeds that reach no cut although rounds are requested. The node that requests them notices any cause,
// also the absence of a collector. The zero value is ready for use.
type feedWatch struct {
	mutex sync.Mutex
	feeds map[uint64]watchedFeed
}

type watchedFeed struct {
	cutRound               uint64
	advancedAt, observedAt time.Time
}

// observeRequest takes the answer to a request for a round, or nil.
func (w *feedWatch) observeRequest(bucketID uint64, control *pb.FeedControl) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.feeds == nil {
		w.feeds = map[uint64]watchedFeed{}
	}
	feed, now := w.feeds[bucketID], time.Now()
	if cut := control.GetLastCut(); cut != nil && cut.Round != feed.cutRound {
		feed.cutRound, feed.advancedAt = cut.Round, now
	} else if now.Sub(feed.observedAt) > feedIdleTimeout {
		feed.advancedAt = now
	}
	feed.observedAt = now
	w.feeds[bucketID] = feed
}

// GetStalledFeeds returns nil unless changes in the ranges that the store leads have waited for a cut for feedStallTimeout.
func (w *Worker) GetStalledFeeds() *pb.StalledFeeds {
	watch, now := &w.feedWatch, time.Now()
	watch.mutex.Lock()
	defer watch.mutex.Unlock()
	maps.DeleteFunc(watch.feeds, func(_ uint64, feed watchedFeed) bool { return now.Sub(feed.observedAt) > feedIdleTimeout })
	var bucketIDs []uint64
	for bucketID, feed := range watch.feeds {
		if feed.observedAt.Sub(feed.advancedAt) >= feedStallTimeout {
			bucketIDs = append(bucketIDs, bucketID)
		}
	}
	if len(bucketIDs) == 0 {
		return nil
	}
	slices.Sort(bucketIDs)
	return &pb.StalledFeeds{Count: uint64(len(bucketIDs)), BucketIds: bucketIDs[:min(len(bucketIDs), maxStalledFeedSampleCount)]}
}
