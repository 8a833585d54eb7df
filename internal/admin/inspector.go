package admin

import (
	"context"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
)

// Reader sends the requests of the listing commands. It is a *metadataclient.Client or a *TokenClient.
type Reader interface {
	CallController(ctx context.Context, request *pb.ControlRequest) (*pb.ControlResponse, error)
	Query(ctx context.Context, key keys.RangeKey, query *pb.Query) (*pb.QueryResult, error)
	QuerySystem(ctx context.Context, key keys.RangeKey, query *pb.SystemQuery) (*pb.SystemResult, error)
}

// Inspector has the calls that change nothing and return no secret.
type Inspector struct{ Reader }

// GetSettings returns the cluster's settings.
func (i Inspector) GetSettings(ctx context.Context) (*pb.Settings, error) {
	response, err := i.CallController(ctx, &pb.ControlRequest{Operation: &pb.ControlRequest_GetSettings{GetSettings: &pb.Empty{}}})
	return response.GetSettings(), err
}

// ListAccessKeys returns all keys without their secrets.
func (i Inspector) ListAccessKeys(ctx context.Context) (accessKeys []*pb.AccessKey, _ error) {
	const pageSize = 1000
	for afterID := ""; ; {
		page := &pb.NamePage{AfterName: afterID, Limit: pageSize}
		response, err := i.CallController(ctx, &pb.ControlRequest{Operation: &pb.ControlRequest_ListAccessKeys{ListAccessKeys: page}})
		if err != nil {
			return nil, err
		}
		for _, key := range response.AccessKeys {
			// A controller of cluster version 5 ignores the page.
			if key.Id > afterID {
				accessKeys = append(accessKeys, key)
			}
		}
		if afterID = string(response.NextKey); afterID == "" {
			return accessKeys, nil
		}
	}
}

// GetBucket returns the record of a bucket, without its tags and lifecycle.
func (i Inspector) GetBucket(ctx context.Context, name string) (*pb.Bucket, error) {
	result, err := i.QuerySystem(ctx, keys.MakeSystemKey(), &pb.SystemQuery{Operation: &pb.SystemQuery_GetBucket{GetBucket: name}})
	if err != nil {
		return nil, err
	}
	return result.Buckets[0], nil
}
