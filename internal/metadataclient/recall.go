package metadataclient

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/rangestore/rangestore/internal/delegation"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
)

const recallConcurrency = 16

// requestRecall takes nil, or the encoded abort that waits for the recall. The leader may commit that.
func (c *Client) requestRecall(ctx context.Context, key keys.RangeKey, abort []byte) error {
	_, err := c.sendRequest(ctx, &pb.RangeRequest{Kind: pb.RequestKind_REQUEST_KIND_RECALL, Key: key, Body: abort})
	return err
}

// recallDelegations takes pb.UsagePage.delegations.
func (c *Client) recallDelegations(ctx context.Context, delegations [][]byte) error {
	recalls, ctx := errgroup.WithContext(ctx)
	recalls.SetLimit(recallConcurrency)
	for _, listed := range delegations {
		recalls.Go(func() error { return c.requestRecall(ctx, listed[delegation.IDSize:], nil) })
	}
	return recalls.Wait()
}

// queryRecalledUsage repeats query until the delegations of its first answer have ended. Later ones have only later parts.
func (c *Client) queryRecalledUsage(ctx context.Context, key keys.RangeKey, query *pb.Query) (*pb.QueryResult, error) {
	var isAwaited map[string]bool
	for {
		result, err := sendTyped[pb.QueryResult](ctx, c, pb.RequestKind_REQUEST_KIND_QUERY, key, query)
		if err != nil {
			return result, err
		}
		open := result.UsagePage.Delegations
		if isAwaited == nil {
			isAwaited = map[string]bool{}
			for _, listed := range open {
				isAwaited[string(listed)] = true
			}
		}
		if open = slices.DeleteFunc(open, func(listed []byte) bool { return !isAwaited[string(listed)] }); len(open) == 0 {
			result.UsagePage.Delegations = nil
			return result, nil
		}
		if err := c.recallDelegations(ctx, open); err != nil {
			return nil, err
		}
	}
}
