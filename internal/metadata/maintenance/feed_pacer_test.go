package maintenance_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/objectstate/objectstatetest"
	"github.com/rangestore/rangestore/internal/pb"
)

// No collector empties the outbox.
func TestLifecycleWaitsForTheFeed(t *testing.T) {
	const markerCount = 3000
	for feedID, expectedCount := range []int{0, markerCount - 2048} {
		runWithWorker(t, nil, func(t *testing.T, f *fixture) {
			config := &pb.BucketConfig{Generation: 2, Versioning: pb.Versioning_VERSIONING_ENABLED}
			require.Nil(t, f.ConfigureBucket(bucketID, config))
			for index := range markerCount {
				f.applyCommand(fmt.Sprint(index), objectstatetest.NewDelete(f.GetTime(), nil))
			}
			config.Generation, config.FeedId = 3, uint64(feedID)
			config.Lifecycle = &pb.Lifecycle{Rules: []*pb.LifecycleRule{{IsEnabled: true, ExpiredObjectDeleteMarker: new(true)}}}
			require.Nil(t, f.ConfigureBucket(bucketID, config))
			for f.proposalCount.Load() == 0 {
				advanceTime(time.Second)
			}
			require.Equal(t, expectedCount, f.CountRecords(keys.ColumnVersion))
			advanceTime(10 * time.Second)
			require.Zero(t, f.CountRecords(keys.ColumnVersion), "a stalled feed does not stop the rules")
		})
	}
}
