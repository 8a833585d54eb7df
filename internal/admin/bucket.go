package admin

import (
	"context"
	"crypto/rand"

	"github.com/rangestore/rangestore/internal/pb"
)

// SetMaxRetention sets the maximum retention of a bucket, or for a zero period restores the default, and returns the bucket.
func (c *Client) SetMaxRetention(ctx context.Context, name string, maximum *pb.RetentionPeriod) (*pb.Bucket, error) {
	change := &pb.BucketChange{Name: name, RequestId: []byte(rand.Text())}
	change.Change = &pb.BucketChange_SetMaxRetention{SetMaxRetention: maximum}
	response, err := c.Metadata.Control(ctx, &pb.ControlRequest{Operation: &pb.ControlRequest_ChangeBucket{ChangeBucket: change}})
	return response.GetBucket(), err
}
