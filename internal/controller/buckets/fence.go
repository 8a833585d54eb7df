package buckets

import (
	"context"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
	"github.com/rangestore/rangestore/internal/systemstate"
)

// fenceQueueSuffix gives the fences of a bucket a queue of their own. No bucket name has it.
const fenceQueueSuffix = "/fence"

// fenceBucket is ChangeBucket for a fence, which waits for no other change: the system range adds it to the pending one.
// It is not stored, because its sender repeats it.
func (c *Coordinator) fenceBucket(ctx context.Context, change *pb.BucketChange, requester *pb.BucketRequester) (*pb.Bucket, error) {
	ctx, cancel := context.WithTimeout(ctx, bucketChangeTimeout)
	defer cancel()
	var bucket *pb.Bucket
	var rejection error
	done := make(chan struct{})
	defer c.enqueueBucketChange(change.Name+fenceQueueSuffix, func() {
		defer close(done)
		bucket, rejection = c.runBucketChange(ctx, change, requester)
	})()
	if err := c.term.WaitForEvent(ctx, done); err != nil {
		return nil, object.NewError(object.ServiceUnavailable, "the fence of bucket %q has not reached every range yet", change.Name)
	}
	return bucket, rejection
}

// isSuperseded reports whether a later step has replaced the one with target. Only a fence lets the steps of a bucket overlap.
func (c *Coordinator) isSuperseded(target *pb.Bucket) bool {
	var latest *pb.Bucket
	err := c.term.ReadView(func(view statemachine.View) (err error) {
		latest, err = systemstate.ReadLatestBucket(view, target.Name)
		return err
	})
	return err == nil && (latest.GetId() != target.Id || latest.Config.Generation > target.Config.Generation)
}
