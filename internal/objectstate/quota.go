package objectstate

import (
	"regexp"

	"github.com/rangestore/rangestore/internal/clusterversion"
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

// These bound the writes that may use the allowance of a quota.
const maxAllowedPutSize, maxLockFileSize = 8 << 20, 4 << 10

// lockFilePattern matches the key of the file that restic writes before it restores or prunes.
var lockFilePattern = regexp.MustCompile(`(^|/)locks/[0-9a-f]{64}$`)

// checkPutQuota is checkQuota, but admits a small write with If-Match while every exceeded quota has its allowance. An upload
// can be completed at the quota, and is of no use unless its manifest is updated too. The same holds for a lock file, without
// which a client can neither read its repository nor delete from it.
func (t *transaction) checkPutQuota(bucket *pb.BucketConfig, size int64) error {
	isAdmitted := func(quota *pb.Quota) bool { return !quota.GetIsExceeded() || quota.HasAllowance }
	err := checkQuota(bucket)
	if err == nil || !isAdmitted(bucket.GetQuota()) || !isAdmitted(bucket.GetAccountLimits().GetExceededQuota()) {
		return err
	}
	_, objectKey, _ := t.key.ParseObjectKey()
	if len(t.command.Precondition.GetIfMatch()) > 0 && size <= maxAllowedPutSize ||
		t.version >= clusterversion.Version6 && size <= maxLockFileSize && lockFilePattern.Match(objectKey) {
		return nil
	}
	return err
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
