package feedclient_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/metadataclient/feedclient"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

const bucketID = 7

var (
	put  = &pb.Command{Operation: &pb.Command_PutObject{}}
	part = &pb.Command{Operation: &pb.Command_CommitPart{}}
)

// controlRecord answers with the round that was open when a query arrived.
type controlRecord struct {
	round, queryCount atomic.Uint64
	latency           atomic.Int64
}

func (c *controlRecord) runQuery(context.Context, keys.RangeKey, *pb.Query) (*pb.QueryResult, error) {
	c.queryCount.Add(1)
	round := c.round.Load()
	if time.Sleep(time.Duration(c.latency.Load())); round == 0 {
		return nil, object.NewFeedNotEnabledError()
	}
	return &pb.QueryResult{Feed: &pb.FeedResult{Control: &pb.FeedControl{Round: round}}}, nil
}

func startFeed(latency time.Duration) (*controlRecord, *feedclient.RoundReader) {
	control := &controlRecord{}
	control.round.Store(1)
	control.latency.Store(int64(latency))
	reader := &feedclient.RoundReader{Client: feedclient.Client{Query: control.runQuery}}
	reader.ObserveOutcome(keys.MakeObjectKey(bucketID, "key"), &pb.Outcome{LacksFeedRound: true})
	return control, reader
}

func TestWritesShareOnlyAReadThatBeginsAfterThem(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		control, reader := startFeed(10 * time.Millisecond)
		first := reader.StartRead(bucketID, put)
		synctest.Wait()
		control.round.Store(2)
		second, third := reader.StartRead(bucketID, put), reader.StartRead(bucketID, put)
		require.Equal(t, []uint64{1, 2, 2}, []uint64{first.WaitForRound(), second.WaitForRound(), third.WaitForRound()})
		require.EqualValues(t, 2, control.queryCount.Load())
	})
}

func TestPartsAndBucketsWithoutAFeedReadNoRound(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		control, reader := startFeed(time.Millisecond)
		require.Nil(t, reader.StartRead(bucketID, part))
		require.Nil(t, reader.StartRead(bucketID+1, put))

		control.round.Store(0)
		require.Zero(t, reader.StartRead(bucketID, put).WaitForRound())
		synctest.Wait()
		require.Nil(t, reader.StartRead(bucketID, put))
		synctest.Wait()
		require.EqualValues(t, 1, control.queryCount.Load())
	})
}

func TestWritesGoWithoutARoundUntilAReadSucceedsInTime(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		control, reader := startFeed(time.Minute)
		startedAt := time.Now()
		require.Zero(t, reader.StartRead(bucketID, put).WaitForRound())
		require.Zero(t, reader.StartRead(bucketID, put).WaitForRound())
		require.Equal(t, feedclient.RoundTimeout, time.Since(startedAt), "only the first write waits")

		control.latency.Store(int64(time.Millisecond))
		time.Sleep(2 * time.Minute)
		require.Zero(t, reader.StartRead(bucketID, put).WaitForRound())
		time.Sleep(time.Second)
		require.EqualValues(t, 1, reader.StartRead(bucketID, put).WaitForRound())
	})
}
