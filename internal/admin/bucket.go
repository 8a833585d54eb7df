package admin

import (
	"context"
	"crypto/rand"

	"github.com/rangestore/rangestore/internal/pb"
)

// ChangeBucket applies change once, and returns the bucket.
func (c *Client) ChangeBucket(ctx context.Context, change *pb.BucketChange) (*pb.Bucket, error) {
	change.RequestId = []byte(rand.Text())
	response, err := c.Metadata.CallController(ctx, &pb.ControlRequest{Operation: &pb.ControlRequest_ChangeBucket{ChangeBucket: change}})
	return response.GetBucket(), err
}
