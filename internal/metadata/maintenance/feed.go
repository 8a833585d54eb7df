package maintenance

import (
	"context"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/objectstate"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
)

const (
	feedConcurrency = 4
	// maxRoundRequestCount bounds the requests in flight, of which each bucket has at most one.
	maxRoundRequestCount   = 1024
	roundRequestTimeout    = 2 * time.Second
	feedPassesPerRetention = 4
	deliveryCheckInterval  = 5 * time.Second
)

// makeOutboxJob requests a round at each poll for the buckets whose outbox is not empty.
func (w *Worker) makeOutboxJob() job {
	return w.makeBacklogJob("outbox", (*pb.ObjectRangeState).GetOutboxWriteCount, 0, objectstate.ListOutboxBuckets)
}

// makeDeliveryJob resumes the deliveries to webhooks that another leader has left. They start after each round.
func (w *Worker) makeDeliveryJob() job {
	return w.makeBacklogJob("webhooks", (*pb.ObjectRangeState).GetDeliveryWriteCount, deliveryCheckInterval, objectstate.ListPendingDeliveries)
}

// makeBacklogJob requests rounds until listBuckets returns none.
func (w *Worker) makeBacklogJob(name string, getWriteCount func(*pb.ObjectRangeState) uint64, interval time.Duration,
	listBuckets func(statemachine.View) ([]uint64, error),
) job {
	return job{
		name:          name,
		getWriteCount: getWriteCount,
		getInterval:   func(*pb.Settings) time.Duration { return interval },
		runPass: func(ctx context.Context, startKey keys.RangeKey) (passResult, error) {
			bucketCount, err := w.requestRounds(ctx, startKey, listBuckets)
			if bucketCount == 0 {
				return passResult{dueUptime: noDueUptime}, err
			}
			return passResult{}, err
		},
		slots: make(chan struct{}, feedConcurrency),
	}
}

// makeFeedExpiryJob requests the rounds that drop the segments of idle buckets. It is due again after every interval,
// because segments age without any write.
func (w *Worker) makeFeedExpiryJob() job {
	return job{
		name:          "feed expiry",
		getWriteCount: (*pb.ObjectRangeState).GetFeedWriteCount,
		getInterval: func(settings *pb.Settings) time.Duration {
			return min(maxExpiryInterval, clock.ConvertMicroseconds(object.GetFeedLimits(settings).RetentionUs)/feedPassesPerRetention)
		},
		runPass: func(ctx context.Context, startKey keys.RangeKey) (passResult, error) {
			cluster := w.options.Cluster
			_, err := w.requestRounds(ctx, startKey, func(view statemachine.View) ([]uint64, error) {
				return objectstate.ListExpiredFeeds(view, object.GetFeedLimits(cluster.GetSettings()), cluster.GetTime().GetUptimeUs())
			})
			return passResult{}, err
		},
		isStaggered: true,
		slots:       make(chan struct{}, feedConcurrency),
	}
}

// requestRounds does not wait for the answers, so that an unavailable control record delays no other bucket.
func (w *Worker) requestRounds(
	ctx context.Context, startKey keys.RangeKey, listBuckets func(statemachine.View) ([]uint64, error),
) (bucketCount int, _ error) {
	var bucketIDs []uint64
	err := w.readRange(startKey, func(view statemachine.View) (err error) {
		bucketIDs, err = listBuckets(view)
		return err
	})
	for _, bucketID := range bucketIDs {
		if _, isInFlight := w.roundRequests.LoadOrStore(bucketID, nil); isInFlight {
			continue
		}
		w.roundRequestSlots <- struct{}{}
		w.passes.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, roundRequestTimeout)
			defer cancel()
			control, _ := w.rounds.Client.RequestRound(ctx, bucketID) // The next pass repeats it.
			w.feedWatch.observeRequest(bucketID, control)
			w.roundRequests.Delete(bucketID)
			<-w.roundRequestSlots
		})
	}
	return len(bucketIDs), err
}
