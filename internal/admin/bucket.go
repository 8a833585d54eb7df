package admin

import (
	"context"
	"crypto/rand"

	"github.com/rangestore/rangestore/internal/pb"
)

// SetMaxRetention sets the maximum retention of a bucket, or for a zero period restores the default, and returns the bucket.
func (c *Client) SetMaxRetention(ctx context.Context, name string, maximum *pb.RetentionPeriod) (*pb.Bucket, error) {
	return c.changeBucket(ctx, &pb.BucketChange{Name: name, Change: &pb.BucketChange_SetMaxRetention{SetMaxRetention: maximum}})
}

// SetTenant sets the tenant of a bucket, or for an empty tenant restores the default, and returns the bucket.
func (c *Client) SetTenant(ctx context.Context, name, tenant string) (*pb.Bucket, error) {
	return c.changeBucket(ctx, &pb.BucketChange{Name: name, Change: &pb.BucketChange_SetTenant{SetTenant: tenant}})
}

// SetQuota sets the quota of a bucket, or for a maxBytes of 0 removes it, and returns the bucket.
func (c *Client) SetQuota(ctx context.Context, name string, maxBytes int64) (*pb.Bucket, error) {
	return c.changeBucket(ctx, &pb.BucketChange{Name: name, Change: &pb.BucketChange_SetQuotaBytes{SetQuotaBytes: maxBytes}})
}

// SetFeed enables or disables the change feed of a bucket, and returns the bucket.
func (c *Client) SetFeed(ctx context.Context, name string, isEnabled bool) (*pb.Bucket, error) {
	return c.changeBucket(ctx, &pb.BucketChange{Name: name, Change: &pb.BucketChange_SetFeed{SetFeed: isEnabled}})
}

func (c *Client) changeBucket(ctx context.Context, change *pb.BucketChange) (*pb.Bucket, error) {
	change.RequestId = []byte(rand.Text())
	response, err := c.Metadata.CallController(ctx, &pb.ControlRequest{Operation: &pb.ControlRequest_ChangeBucket{ChangeBucket: change}})
	return response.GetBucket(), err
}
