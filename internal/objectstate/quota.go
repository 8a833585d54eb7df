package objectstate

import (
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// checkQuota refuses new bytes while the controller has found the bucket, which may be nil, at or above its quota.
func checkQuota(bucket *pb.BucketConfig) error {
	if quota := object.GetExceededQuota(bucket); quota != nil {
		return object.NewError(object.QuotaExceeded,
			"the bucket or its account has reached its quota of %d bytes: delete versions, abort uploads or have the quota raised", quota.MaxBytes)
	}
	return nil
}

// checkPartQuota is checkQuota for the command's key. It reads nothing in a range in which no quota was ever exceeded.
func (t *transaction) checkPartQuota() error {
	if !t.state.HasExceededQuotas {
		return nil
	}
	return checkQuota(t.getBucket())
}

// recordQuotaRefusal precedes the fence of a part that its upload would accept once the bucket is below its quota again.
func (t *transaction) recordQuotaRefusal(writeID object.WriteID) {
	t.state.QuotaFenceEndUptimeUs = max(t.state.QuotaFenceEndUptimeUs, writeID.GetStartUptime()+1)
}

// mayHaveQuotaFence reports whether a quota may have refused a part, whose chunks are then garbage.
func (t *transaction) mayHaveQuotaFence(writeID object.WriteID) bool {
	return writeID.GetStartUptime() < t.state.QuotaFenceEndUptimeUs
}
