package controller

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

func TestBucketHistoryIsBoundedAndEndsWithItsBucket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		c.createBucket(1)
		report := &pb.UsageReport{ControllerId: c.nodes[1].GetControllerID(), ReporterId: 1}
		reportHour := func(hour uint32) {
			report.Sequence, report.Histories = report.Sequence+1, nil
			for _, name := range []string{"absent", "bucket"} {
				report.Histories = append(report.Histories, &pb.BucketHistory{Name: name, Hours: []*pb.BucketHour{{Hour: hour, FailedCount: 3}}})
			}
			c.requireControlResponse(&pb.ControlRequest{Operation: &pb.ControlRequest_ReportUsage{ReportUsage: report}})
		}
		listHistories := func() []*pb.BucketHistory {
			time.Sleep(time.Minute)
			result, err := c.querySystem(c.ctx, keys.MakeSystemKey(),
				&pb.SystemQuery{Operation: &pb.SystemQuery_ListBucketHistories{ListBucketHistories: &pb.ListBucketHistories{Limit: 10}}})
			require.NoError(t, err)
			return result.BucketHistories
		}
		const firstHour, futureHour = 500_000, 900_000
		for offset := range uint32(2 * object.HistoryHourCount) {
			reportHour(futureHour + offset)
		}
		require.Len(t, listHistories()[0].Hours, object.HistoryHourCount)
		for range 2 {
			for offset := range uint32(object.HistoryHourCount) {
				reportHour(firstHour + offset)
			}
			require.Len(t, listHistories(), 1)
		}
		hours := listHistories()[0].Hours
		require.Len(t, hours, object.HistoryHourCount)
		for _, hour := range hours {
			require.Less(t, hour.Hour, uint32(futureHour))
			require.EqualValues(t, 6, hour.FailedCount)
		}
		require.NoError(t, c.deleteBucket())
		require.Empty(t, listHistories())
	})
}

func TestHistoryOmitsAnEarlierBucketWithItsNameAndIsStoredSoon(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		formerID := c.createBucket(1).Id
		require.NoError(t, c.deleteBucket())
		currentID := c.createBucket(1).Id
		report := &pb.UsageReport{ControllerId: c.nodes[1].GetControllerID(), ReporterId: 1, Sequence: 1}
		for bucketID, count := range map[uint64]uint64{formerID: 100, currentID: 10, 0: 1} {
			hours := []*pb.BucketHour{{Hour: 500_000, FailedCount: count}}
			report.Histories = append(report.Histories, &pb.BucketHistory{Name: "bucket", BucketId: bucketID, Hours: hours})
		}
		c.requireControlResponse(&pb.ControlRequest{Operation: &pb.ControlRequest_ReportUsage{ReportUsage: report}})
		time.Sleep(3 * time.Second)
		result, err := c.querySystem(c.ctx, keys.MakeSystemKey(),
			&pb.SystemQuery{Operation: &pb.SystemQuery_ListBucketHistories{ListBucketHistories: &pb.ListBucketHistories{Limit: 1}}})
		require.NoError(t, err)
		require.Len(t, result.BucketHistories, 1)
		require.EqualValues(t, 11, result.BucketHistories[0].Hours[0].FailedCount)
		require.Zero(t, result.BucketHistories[0].BucketId, "earlier releases do not know the field")
	})
}
