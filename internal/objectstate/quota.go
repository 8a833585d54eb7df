package objectstate

import (
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// checkQuota refuses new bytes while the controller has found the bucket, which may be nil, at or above its quota.
func checkQuota(bucket *pb.BucketConfig) error {
	if quota := object.GetExceededQuota(bucket); quota != nil {
		// Outcomes store the message, so that of a bucket's quota must equal the previous release's.
		owner := "bucket"
		if quota != bucket.Quota {
			owner = "account"
		}
		return object.NewError(object.QuotaExceeded,
			"the %s has reached its quota of %d bytes: delete versions, abort uploads or have the quota raised", owner, quota.MaxBytes)
	}
	return nil
}

// maxAllowedPutSize bounds a write that may use the allowance of a quota.
const maxAllowedPutSize = 8 << 20

// checkPutQuota is checkQuota, but admits a small write with If-Match while every exceeded quota has its allowance. An upload
// can be completed at the quota, and is of no use unless its manifest is updated too.
func (t *transaction) checkPutQuota(bucket *pb.BucketConfig, size int64) error {
	isAdmitted := func(quota *pb.Quota) bool { return !quota.GetIsExceeded() || quota.HasAllowance }
	if len(t.command.Precondition.GetIfMatch()) > 0 && size <= maxAllowedPutSize &&
		isAdmitted(bucket.GetQuota()) && isAdmitted(bucket.GetAccountLimits().GetExceededQuota()) {
		return nil
	}
	return checkQuota(bucket)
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
