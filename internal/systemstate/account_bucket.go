package systemstate

import (
	"cmp"
	"slices"

	"github.com/rangestore/rangestore/internal/accesscache"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// GetAccountQuota returns the quota with its state. MaxBytes is 0 if the account has none.
func GetAccountQuota(account *pb.Account) *pb.Quota {
	return &pb.Quota{MaxBytes: account.Settings.GetQuotaBytes(), IsExceeded: account.IsQuotaExceeded,
		HasAllowance: account.IsQuotaExceeded && account.HasQuotaAllowance}
}

// GetAccountLimits returns what the ranges of the account's buckets must enforce.
func GetAccountLimits(account *pb.Account) *pb.AccountLimits {
	settings := account.Settings
	limits := &pb.AccountLimits{MinRetentionDays: settings.GetMinRetentionDays(), MaxRetentionDays: settings.GetMaxRetentionDays()}
	if account.IsQuotaExceeded {
		limits.ExceededQuota = GetAccountQuota(account)
	}
	return limits
}

// getBucketLimits is GetAccountLimits for a bucket with link. The primary enforces the quota of an imported account. At its
// secondary, that quota would refuse a version that precedes the deletions which end the excess.
func getBucketLimits(account *pb.Account, link *pb.Link) *pb.AccountLimits {
	limits := GetAccountLimits(account)
	if account.ImportedFrom != "" && object.HasPeer(link) && object.IsReplica(link) {
		limits.ExceededQuota = nil
	}
	return limits
}

// HasAccountLimits reports whether config, which may be nil, needs no refresh of the limits of account. Below cluster version 6,
// a refresh stores those of GetAccountLimits at a secondary too.
func HasAccountLimits(config *pb.BucketConfig, account *pb.Account, version clusterversion.Version) bool {
	stored := config.GetAccountLimits()
	return stored.EqualVT(getBucketLimits(account, config.GetLink())) || version < clusterversion.Version6 && stored.EqualVT(GetAccountLimits(account))
}

// applyAccessChange applies a change of the access settings, the minimum retention or the account.
func applyAccessChange(target *pb.Bucket, request *pb.BucketChange) error {
	access := cmp.Or(target.Access, &pb.BucketAccess{})
	switch change := request.Change.(type) {
	case *pb.BucketChange_SetPolicy:
		access.Policy = omitEmpty(change.SetPolicy)
	case *pb.BucketChange_SetCors:
		access.Cors = omitEmpty(change.SetCors)
	case *pb.BucketChange_SetFeatureRemoval:
		name := change.SetFeatureRemoval.GetSubresource()
		access.RemovedFeatures = slices.DeleteFunc(access.RemovedFeatures, func(removed string) bool { return removed == name })
		if change.SetFeatureRemoval.GetIsRemoved() {
			access.RemovedFeatures = slices.Sorted(slices.Values(append(access.RemovedFeatures, name)))
		}
	case *pb.BucketChange_SetMinRetention:
		target.Config.MinRetention = omitEmpty(change.SetMinRetention)
		if maximum := object.GetMaxRetention(target.Config); object.IsShorterPeriod(maximum, change.SetMinRetention) {
			return object.NewError(object.InvalidArgument, "the minimum retention %s exceeds the maximum retention %s of bucket %q",
				object.FormatPeriod(change.SetMinRetention), object.FormatPeriod(maximum), target.Name)
		}
	case *pb.BucketChange_SetAccountId:
		if target.AccountId != "" && target.AccountId != change.SetAccountId {
			return object.NewError(object.InvalidBucketState, "bucket %q belongs to account %s, which cannot change", target.Name, target.AccountId)
		}
		target.AccountId, target.Tenant = change.SetAccountId, change.SetAccountId
	}
	target.Access = omitEmpty(access)
	return nil
}

// recordPolicyOrigin lets a later import tell a client's policy from its own.
func (t *transaction) recordPolicyOrigin(target *pb.Bucket, request *pb.BeginBucketChange) {
	setsPolicy := request.Change.GetSetPolicy() != nil && !request.Requester.GetKeepsPolicyOrigin()
	if t.state.ClusterVersion < clusterversion.Version6 || !setsPolicy && !object.HasPeer(request.Change.GetCreate().GetLink()) {
		return
	}
	target.Access = cmp.Or(target.Access, &pb.BucketAccess{})
	target.Access.PolicyOrigin = pb.PolicyOrigin_POLICY_ORIGIN_IMPORT
	if setsPolicy && request.Requester.GetAccessKeyId() != "" {
		target.Access.PolicyOrigin = pb.PolicyOrigin_POLICY_ORIGIN_CLIENT
	}
}

func omitEmpty[Message interface{ SizeVT() int }](message Message) (result Message) {
	if message.SizeVT() > 0 {
		return message
	}
	return result
}

// applyAccountLimits copies the limits of the account to target, which replaces published, and checks it against them.
// It returns the account if the bucket is new to it.
func (t *transaction) applyAccountLimits(published, target *pb.Bucket, request *pb.BeginBucketChange) (*pb.Account, error) {
	// A change of the tags has not read the lifecycle, so it must leave the configuration as it is.
	if target.AccountId == "" || request.Change.GetSetTags() != nil && t.state.ClusterVersion >= clusterversion.Version6 {
		return nil, nil
	}
	account, err := t.getAccount(target.AccountId)
	if err != nil {
		return nil, err
	}
	if target.Config.AccountLimits = GetAccountLimits(account); t.state.ClusterVersion >= clusterversion.Version6 {
		target.Config.AccountLimits = getBucketLimits(account, target.Config.Link)
	}
	if request.Change.GetSetObjectLock() != nil && request.Requester.GetAccountId() != "" {
		return nil, object.CheckDefaultRetention(target.Config)
	}
	if published.GetAccountId() != "" {
		return nil, nil
	}
	// The account has such a bucket at the peer already.
	isImported := account.ImportedFrom != "" && request.Change.GetSetAccountId() != "" && object.IsLinked(target.Config.Link) &&
		t.state.ClusterVersion >= clusterversion.Version6
	if maxCount := account.Settings.GetMaxBuckets(); account.BucketCount >= maxCount && !isImported {
		return nil, object.NewError(object.TooManyBuckets, "account %s has reached its limit of %d buckets", account.Id, maxCount)
	}
	return account, nil
}

// addAccountBucket runs when the change begins, so that neither the limit nor a deletion of the account misses the bucket.
func (t *transaction) addAccountBucket(account *pb.Account, name string) {
	account.BucketCount++
	t.putAccount(account)
	t.putRecord(makeAccountKey(kindAccountBucket, account.Id, name), &pb.Bucket{Name: name})
}

func (t *transaction) removeAccountBucket(bucket *pb.Bucket) {
	if account, err := t.getAccount(bucket.AccountId); bucket.AccountId != "" && err == nil {
		account.BucketCount--
		t.putAccount(account)
		t.deleteRecord(makeAccountKey(kindAccountBucket, account.Id, bucket.Name))
	}
}

// evictChangedBucket precedes the publication of target, and makes gateways read it if that changes how they treat its requests.
func (t *transaction) evictChangedBucket(target *pb.Bucket) {
	if t.state.ClusterVersion < clusterversion.Version5 {
		return
	}
	published := t.getBucket(target.Name, false)
	if published != nil && (target.Config.State == pb.BucketState_BUCKET_STATE_DELETED || target.Tenant != published.Tenant ||
		target.AccountId != published.AccountId || !target.Access.EqualVT(published.Access)) {
		t.raiseConfigVersion(accesscache.GetBucketSubject(target.Name))
		t.putState()
	}
}
