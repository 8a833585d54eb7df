package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/controller/buckets"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/objectstate"
	"github.com/rangestore/rangestore/internal/pb"
)

func TestRecountPassesThroughARangeOfSeveralPages(t *testing.T) {
	const secondPageID, lastID = 1 + objectstate.MaxInspectedBucketCount, 5000
	inspection := &clusterInspection{buckets: map[uint64]*buckets.Copies{}}
	start := keys.MakeObjectKey(1, "")
	addPage := func(end keys.RangeKey, firstBucketID, lastBucketID uint64, recovery *pb.RangeRecovery) {
		page := &pb.RangeInspection{Recovery: recovery, NextKey: end}
		for id := firstBucketID; id <= lastBucketID; id++ {
			page.Copies = append(page.Copies, &pb.BucketCopy{BucketId: id, Config: &pb.BucketConfig{}})
		}
		inspection.addPage(keys.Span{Start: start, End: end}, page)
		start = end
	}
	addPage(keys.MakeObjectKey(1, "m"), 1, 1, &pb.RangeRecovery{IsUnreconciled: true})
	addPage(keys.MakeObjectKey(secondPageID, ""), 1, secondPageID-1, nil)
	addPage(keys.MakeObjectKey(lastID, "m"), secondPageID, lastID, nil)
	addPage(keys.MakeObjectKey(lastID+1, ""), lastID, lastID, nil)
	addPage(keys.SpaceObject.GetSpan().End, lastID+1, lastID+1, nil)

	require.Equal(t, inspection.ranges[:4], inspection.listRecountedRanges())
	require.EqualValues(t, 4, countRanges(inspection.ranges))
}

func TestRunWithDifferentUsageEpochsIsRecounted(t *testing.T) {
	inspection := &clusterInspection{buckets: map[uint64]*buckets.Copies{}}
	for index, epochs := range [][2]*uint64{{new(uint64(1)), new(uint64(0))}, {new(uint64(1)), new(uint64(1))}, {new(uint64(1)), nil}} {
		span, boundary := keys.GetBucketSpan(uint64(1+index)), keys.MakeObjectKey(uint64(1+index), "m")
		inspection.addPage(keys.Span{Start: span.Start, End: boundary}, &pb.RangeInspection{UsageEpoch: epochs[0]})
		inspection.addPage(keys.Span{Start: boundary, End: span.End}, &pb.RangeInspection{UsageEpoch: epochs[1]})
	}
	require.Equal(t, inspection.ranges[:2], inspection.listRecountedRanges())
}
