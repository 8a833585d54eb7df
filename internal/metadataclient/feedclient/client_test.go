package feedclient_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/metadataclient/feedclient"
	"github.com/rangestore/rangestore/internal/pb"
)

func TestWaitingReaderRequestsARoundOnlyIfTheFeedEndsWithoutACut(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		control, requestCount := &pb.FeedControl{NextNumber: 5}, 0
		client := feedclient.Client{Query: func(_ context.Context, _ keys.RangeKey, query *pb.Query) (*pb.QueryResult, error) {
			if query.GetFeed().GetRequestRound() {
				requestCount++
			}
			return &pb.QueryResult{Feed: &pb.FeedResult{Control: control, NextPosition: &pb.FeedPosition{SegmentNumber: 5}}}, nil
		}}
		for _, control.LastCut = range []*pb.FeedCut{nil, {Round: 4}} {
			_, err := client.ReadChanges(t.Context(), 1, &pb.ReadSegments{Position: &pb.FeedPosition{SegmentNumber: 5}}, 5*time.Second)
			require.NoError(t, err)
			require.Equal(t, 1, requestCount)
		}
	})
}
