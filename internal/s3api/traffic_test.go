package s3api

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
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
