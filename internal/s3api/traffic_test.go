package s3api

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/authorization"
)

func TestInventedBucketNamesDoNotDisplaceKnownBuckets(t *testing.T) {
	server := &Server{}
	for range 2 {
		for index := range 10 * maxUnknownBucketCount {
			if entry := server.traffic.getEntryLocked(trafficKey{bucket: fmt.Sprint("invented-", index)}, false); entry != nil {
				entry.history.FailedCount++
			}
		}
		server.traffic.getEntryLocked(trafficKey{bucket: "known"}, true).history.FailedCount++
		days, histories := server.TakeTraffic()
		require.Empty(t, days)
		require.Len(t, histories, maxUnknownBucketCount+1)
	}
	require.Nil(t, server.traffic.getEntryLocked(trafficKey{bucket: "Invalid name"}, false))
}

func TestRunningTransferIsReportedOnce(t *testing.T) {
	t.Parallel()
	server := startServer(t, Options{})
	c := &call{server: server.Server, now: testTime, bucket: "bucket", traffic: callTraffic{accountID: "account", isAuthorized: true},
		bucketAccess: bucketAccess{bucket: &authorization.Bucket{}}}
	c.meterDownload()
	c.transfer.startTransfer()
	c.transfer.addBytes(meterBatchSize)
	c.transfer.addBytes(7)
	days, _ := server.TakeTraffic()
	require.Len(t, days, 1)
	require.Equal(t, []uint64{0, meterBatchSize}, []uint64{days[0].RequestCount, days[0].SentBytes})
	c.transfer.finishTransfer()
	c.recordTraffic(nil, 0)
	days, _ = server.TakeTraffic()
	require.Equal(t, []uint64{1, 7}, []uint64{days[0].RequestCount, days[0].SentBytes})
}
