package systemstate

import (
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// setQuota removes the quota for a maxBytes of 0. A higher quota admits writes until the controller has compared it with the usage.
func setQuota(bucket *pb.Bucket, maxBytes int64) error {
	previous := bucket.Config.Quota
	switch {
	case maxBytes < 0:
		return object.NewError(object.InvalidArgument, "the quota of bucket %q is %d bytes, expected 0 or more", bucket.Name, maxBytes)
	case maxBytes == 0:
		bucket.Config.Quota = nil
	default:
		bucket.Config.Quota = &pb.Quota{MaxBytes: maxBytes, IsExceeded: previous.GetIsExceeded() && maxBytes <= previous.MaxBytes}
		bucket.Config.Quota.HasAllowance = bucket.Config.Quota.IsExceeded && previous.HasAllowance
	}
	return nil
}

// setQuotaState ignores a finding about another bucket of this name, or about another quota.
func setQuotaState(bucket *pb.Bucket, state *pb.QuotaState) {
	if quota := bucket.Config.Quota; quota != nil && bucket.Id == state.GetBucketId() && quota.MaxBytes == state.Quota.GetMaxBytes() {
		quota.IsExceeded, quota.HasAllowance = state.Quota.IsExceeded, state.Quota.HasAllowance
	}
}
