package objectstate_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/objectstate/objectstatetest"
	"github.com/rangestore/rangestore/internal/pb"
)

// newDividedBucket returns a bucket with the objects a and z, in two ranges of which the left one has the counters of both.
func newDividedBucket(t *testing.T) *objectstatetest.Store {
	store := configureBucket(t, objectstatetest.NewStore(t), &pb.BucketConfig{Generation: 1})
	for _, name := range []string{"a", "z"} {
		applySuccessfully(t, store, name, objectstatetest.NewPut(makeTime(0), objectstatetest.NewPart(1, 10, startUptime, testVolumeID), nil))
	}
	backfillUsage(t, store, makeKey("a"))
	store.SplitRange(makeKey("m"))
	require.True(t, requireListedUsage(t, store, testBucketID))
	return store
}

func TestUsageOfARebuiltRangeIsIncompleteUntilItsReconciliation(t *testing.T) {
	store := newDividedBucket(t)
	applySuccessfully(t, store, "z", &pb.Command{Operation: &pb.Command_MarkRecovered{MarkRecovered: &pb.MarkRecovered{Epoch: firstEpoch}}})
	require.False(t, requireListedUsage(t, store, testBucketID))
	request := &pb.ReconcileRange{Epoch: firstEpoch, LastVolumeId: testVolumeID, FloorLagUs: hour}
	applySuccessfully(t, store, "z", &pb.Command{Time: makeTime(0), Operation: &pb.Command_ReconcileRange{ReconcileRange: request}})
	require.True(t, requireListedUsage(t, store, testBucketID))
}

// Neither range was rebuilt. They are recounted because another divided bucket connects one of them to a rebuilt range.
func TestUsageIsIncompleteBetweenTheRecountsOfTwoRanges(t *testing.T) {
	for _, names := range [][]string{{"a", "z"}, {"z", "a"}} {
		store := newDividedBucket(t)
		for index, name := range names {
			applySuccessfully(t, store, name, &pb.Command{Time: makeTime(0), Operation: &pb.Command_RecountUsage{RecountUsage: firstEpoch}})
			backfillUsage(t, store, makeKey(name))
			require.Equal(t, index == 1, requireListedUsage(t, store, testBucketID))
		}
		store.SplitRange(makeKey("x"))
		require.True(t, requireListedUsage(t, store, testBucketID), "both sides of a split inherit the epoch")
	}
}
