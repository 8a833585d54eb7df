package objectstate_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/knownissue"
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
func TestKnownIssueUsageIsWrongBetweenTheRecountsOfTwoRanges(t *testing.T) {
	store := newDividedBucket(t)
	recountRange := func(name string) {
		applySuccessfully(t, store, name, &pb.Command{Time: makeTime(0), Operation: &pb.Command_RecountUsage{RecountUsage: firstEpoch}})
		backfillUsage(t, store, makeKey(name))
	}
	recountRange("a")
	sums := sumUsage(t, store, keys.GetBucketSpan(testBucketID))
	knownissue.RequireSymptom(t, len(sums.IncompleteSpans) == 0 && sums.Buckets[testBucketID].ObjectCount != 2,
		"usage is wrong and complete between the recounts of two ranges")
	recountRange("z")
	require.True(t, requireListedUsage(t, store, testBucketID))
}
