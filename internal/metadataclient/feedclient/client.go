// Package feedclient reads the change feeds of buckets, and the rounds that order their writes. Package metadata/feed
// describes the protocol.
package feedclient

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"github.com/rangestore/rangestore/internal/backoff"
	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/metadataclient"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	cutPollInterval = 50 * time.Millisecond
	// A wait for a cut repeats its request after pollsPerRequest polls, because the collector may have stopped.
	pollsPerRequest = 30
)

var changePollBackoff = backoff.Policy[time.Duration]{Min: 100 * time.Millisecond, Max: time.Second}

// Client is safe for concurrent use. Every method but ScanVersions fails with object.FeedNotEnabled unless the bucket has a feed.
type Client struct{ Query metadataclient.QueryFunction }

// RunQuery sends a query to the range of key.
func (c Client) RunQuery(ctx context.Context, key keys.RangeKey, query *pb.FeedQuery) (*pb.FeedResult, error) {
	result, err := c.Query(ctx, key, &pb.Query{Operation: &pb.Query_Feed{Feed: query}})
	return result.GetFeed(), err
}

// ReadControl returns the control record. A cut with a higher round than the record's is opened after this call has begun.
func (c Client) ReadControl(ctx context.Context, bucketID uint64) (*pb.FeedControl, error) {
	query := &pb.FeedQuery{Operation: &pb.FeedQuery_GetControl{GetControl: true}}
	result, err := c.RunQuery(ctx, keys.MakeObjectKey(bucketID, ""), query)
	return result.GetControl(), err
}

// RequestRound is ReadControl, and makes the collector open another round even if the bucket is idle.
func (c Client) RequestRound(ctx context.Context, bucketID uint64) (*pb.FeedControl, error) {
	query := &pb.FeedQuery{Operation: &pb.FeedQuery_RequestRound{RequestRound: true}}
	result, err := c.RunQuery(ctx, keys.MakeObjectKey(bucketID, ""), query)
	return result.GetControl(), err
}

// WaitForCut returns a cut that was opened during the call, and the position at it.
func (c Client) WaitForCut(ctx context.Context, bucketID uint64) (*pb.FeedPosition, *pb.FeedCut, error) {
	var firstRound uint64
	for pollCount := 0; ; pollCount++ {
		read := c.ReadControl
		if pollCount%pollsPerRequest == 0 {
			read = c.RequestRound
		}
		control, err := read(ctx, bucketID)
		if err != nil {
			return nil, nil, err
		}
		if pollCount == 0 {
			firstRound = control.Round
		}
		if control.LastCut.GetRound() > firstRound {
			predecessor := &pb.FeedPredecessor{SegmentNumber: control.LastChangeNumber}
			return &pb.FeedPosition{FeedId: control.FeedId, SegmentNumber: control.NextNumber, Predecessor: predecessor}, control.LastCut, nil
		}
		if clock.WaitForDuration(ctx, cutPollInterval) != nil {
			return nil, nil, object.NewError(object.ServiceUnavailable,
				"the change feed has not reached the present, because a range of the bucket is unavailable or behind")
		}
	}
}

// ReadChanges returns the changes from request.Position. At the end of the feed it waits up to timeout for another segment,
// which may hold only a cut. It requests that cut if the feed ends without one, because no outbox may be left to do so.
func (c Client) ReadChanges(
	ctx context.Context, bucketID uint64, request *pb.ReadSegments, timeout time.Duration,
) (*pb.ChangePage, error) {
	query := &pb.FeedQuery{Operation: &pb.FeedQuery_ReadSegments{ReadSegments: request}}
	for deadline, pollCount := time.Now().Add(timeout), 0; ; pollCount++ {
		result, err := c.RunQuery(ctx, keys.MakeObjectKey(bucketID, ""), query)
		if err != nil {
			return nil, err
		}
		next, delay := result.NextPosition, min(changePollBackoff.GetDelay(pollCount), time.Until(deadline))
		isTruncated := next != nil && next.SegmentNumber < result.Control.NextNumber
		waits := !isTruncated && next.EqualVT(request.Position) && delay > 0
		if waits && pollCount == 0 && result.Control.LastCut == nil {
			if _, err := c.RequestRound(ctx, bucketID); err != nil {
				return nil, err
			}
		}
		if !waits || clock.WaitForDuration(ctx, delay) != nil {
			page := &pb.ChangePage{Cuts: result.Cuts, NextPosition: next, IsTruncated: isTruncated, Round: result.Control.Round}
			page.Changes, err = decodeChanges(result.Changes)
			return page, err
		}
	}
}

// ScanVersions returns at most maxCount changes from position. It needs no feed.
func (c Client) ScanVersions(ctx context.Context, bucketID uint64, position *pb.ScanPosition, maxCount int) (*pb.ScanPage, error) {
	span := keys.Span{Start: keys.MakeObjectKey(bucketID, position.GetKey()), End: keys.GetBucketSpan(bucketID).End}
	if len(position.GetEndKey()) > 0 {
		span.End = keys.MakeObjectKey(bucketID, position.EndKey)
	}
	request := &pb.ScanVersions{EndKey: span.End, StartSuffix: position.GetSuffix(), MaxCount: uint32(maxCount)}
	result, err := c.RunQuery(ctx, span.Start, &pb.FeedQuery{Operation: &pb.FeedQuery_ScanVersions{ScanVersions: request}})
	if err != nil {
		return nil, err
	}
	page := &pb.ScanPage{HoldsDeletions: result.HoldsDeletions}
	if bytes.Compare(result.NextKey, span.End) < 0 {
		_, objectKey, _ := keys.RangeKey(result.NextKey).ParseObjectKey()
		page.NextPosition = &pb.ScanPosition{Key: objectKey, Suffix: result.NextSuffix, EndKey: position.GetEndKey()}
	}
	page.Changes, err = decodeChanges(result.Changes)
	return page, err
}

func decodeChanges(encoded [][]byte) ([]*pb.Change, error) {
	changes := make([]*pb.Change, len(encoded))
	for index := range encoded {
		changes[index] = &pb.Change{}
		if err := changes[index].UnmarshalVT(encoded[index]); err != nil {
			return nil, fmt.Errorf("decode change %d of the page: %w", index, err)
		}
	}
	return changes, nil
}
