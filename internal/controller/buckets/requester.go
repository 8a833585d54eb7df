package buckets

import (
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
	"github.com/rangestore/rangestore/internal/systemstate"
)

// omitAmbiguousRequester removes the ID of a key that relies on a named grant, if that is also the ID of the bucket's account. Below
// cluster version 6, apply would take the key for the bucket's creator. It runs in the queue of the bucket, so no creation intervenes.
func (c *Coordinator) omitAmbiguousRequester(begin *pb.BeginBucketChange) error {
	requester := begin.Requester
	if c.term.GetClusterVersion() >= clusterversion.Version6 || requester.GrantedBucketId == nil || requester.AccountId != "" || begin.Change.GetCreate() != nil {
		return nil
	}
	var bucket *pb.Bucket
	if err := c.term.ReadView(func(view statemachine.View) (err error) {
		bucket, err = systemstate.ReadBucketHeader(view, begin.Change.GetName())
		return err
	}); err != nil {
		return err
	}
	if bucket.GetAccountId() == requester.AccessKeyId {
		begin.Requester = &pb.BucketRequester{GrantedBucketId: requester.GrantedBucketId}
	}
	return nil
}
