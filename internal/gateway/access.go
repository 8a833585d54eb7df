package gateway

import (
	"context"
	"crypto/rand"
	"time"

	"github.com/rangestore/rangestore/internal/gateway/clustercall"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// accessArchiveTimeout is as long as the controller waits for the archive after a revocation.
const accessArchiveTimeout = 10 * time.Second

// GetBucketAccess is GetBucket with the policy and the CORS rules.
func (g *Gateway) GetBucketAccess(ctx context.Context, name string) (*pb.Bucket, error) {
	result, err := g.queryBucket(ctx, name, &pb.SystemQuery{IncludesAccess: true})
	if err != nil {
		return nil, err
	}
	return result.Buckets[0], nil
}

// PutBucketPolicy replaces the bucket's policy, or with an empty one removes it.
func (g *Gateway) PutBucketPolicy(ctx context.Context, caller Caller, name string, policy *pb.BucketPolicy) error {
	return g.changeBucket(ctx, &caller, &pb.BucketChange{Name: name, Change: &pb.BucketChange_SetPolicy{SetPolicy: policy}})
}

// PutBucketCors replaces the bucket's CORS rules.
func (g *Gateway) PutBucketCors(ctx context.Context, caller Caller, name string, rules *pb.CorsRules) error {
	return g.changeBucket(ctx, &caller, &pb.BucketChange{Name: name, Change: &pb.BucketChange_SetCors{SetCors: rules}})
}

// QueryAccount reads linearizably. It fails with object.NotFound if the account does not exist.
func (g *Gateway) QueryAccount(ctx context.Context, query *pb.AccountQuery) (*pb.AccountRecords, error) {
	result, err := g.metadata.QuerySystem(ctx, keys.MakeSystemKey(), &pb.SystemQuery{Operation: &pb.SystemQuery_QueryAccount{QueryAccount: query}})
	return result.GetAccountRecords(), clustercall.ConvertMetadataError(err)
}

// ChangeAccount applies change at most once, and returns the account.
func (g *Gateway) ChangeAccount(ctx context.Context, change *pb.AccountChange) (*pb.Account, error) {
	request := &pb.ControlRequest{RequestId: []byte(rand.Text()), Operation: &pb.ControlRequest_ChangeAccount{ChangeAccount: change}}
	response, err := g.metadata.CallController(ctx, request)
	return response.GetAccount(), clustercall.ConvertMetadataError(err)
}

// WaitUntilAccessIsArchived returns nil once the archive has every committed change of keys, accounts and buckets.
func (g *Gateway) WaitUntilAccessIsArchived(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, accessArchiveTimeout)
	defer cancel()
	if _, err := g.metadata.WaitUntilArchived(ctx, keys.MakeSystemKey()); err != nil {
		return object.NewError(object.ServiceUnavailable, "an earlier change may not be archived yet, so a recovery could undo it: %v", err)
	}
	return nil
}

// GetCapacity returns the quota and the usage that limit bucket. The total is 0 without a quota.
func (g *Gateway) GetCapacity(ctx context.Context, bucket *pb.Bucket) (*pb.Capacity, error) {
	response, err := g.metadata.CallController(ctx, &pb.ControlRequest{Operation: &pb.ControlRequest_GetCapacity{GetCapacity: bucket}})
	return response.GetCapacity(), clustercall.ConvertMetadataError(err)
}

// SetFeatureRemoved records whether a client has deleted the configuration of a feature whose state is fixed.
func (g *Gateway) SetFeatureRemoved(ctx context.Context, caller Caller, name string, removal *pb.FeatureRemoval) error {
	return g.changeBucket(ctx, &caller, &pb.BucketChange{Name: name, Change: &pb.BucketChange_SetFeatureRemoval{SetFeatureRemoval: removal}})
}
