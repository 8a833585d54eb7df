package object

import (
	"slices"

	"github.com/rangestore/rangestore/internal/pb"
)

const (
	// MaxAccessKeyIDSize is the length of the longest ID of an access key.
	MaxAccessKeyIDSize = 128
	// GrantWildcard stands for every bucket or every action in a grant.
	GrantWildcard = "*"
	// CreateBucketAction is the grant action that allows CreateBucket.
	CreateBucketAction = "create-bucket"
)

// AllowsCreation reports whether grant allows CreateBucket.
func AllowsCreation(grant *pb.Grant) bool {
	return grant.Prefix == "" && (slices.Contains(grant.Actions, CreateBucketAction) || slices.Contains(grant.Actions, GrantWildcard))
}

// MayCreateBucket reports whether key may create the bucket with this name. Only then do its grants
// on that name outlive the bucket.
func MayCreateBucket(key *pb.AccessKey, name string) bool {
	return slices.ContainsFunc(key.Grants, func(grant *pb.Grant) bool {
		return (grant.Bucket == name || grant.Bucket == GrantWildcard) && AllowsCreation(grant)
	})
}

// NamedGrant decides which of the successive buckets of one name the grants of an access key on that name cover.
// The decision uses only immutable fields of the bucket, so a stale copy of the key never covers another key's later bucket.
type NamedGrant struct {
	AccessKeyID string
	// AccountID, if set, replaces the grants: the buckets of that account are covered, and if BucketID is set only that one.
	AccountID string
	// BucketID is the bucket_id of the grants.
	BucketID uint64
	// ConfigVersion is that of the copy of the key. It is 0 for the stored key, and if the grants outlive their bucket.
	ConfigVersion uint64
	// PredatesVersion6 is for apply, which below that cluster version takes an account for the key with the same ID.
	PredatesVersion6 bool
}

// GetNamedGrant describes the grants of key on name. The caller has checked that it has one.
func GetNamedGrant(key *pb.AccessKey, name string) NamedGrant {
	named := NamedGrant{AccessKeyID: key.Id}
	if index := slices.IndexFunc(key.Grants, func(grant *pb.Grant) bool { return grant.Bucket == name }); index >= 0 {
		named.BucketID = key.Grants[index].BucketId
	}
	if !MayCreateBucket(key, name) {
		named.ConfigVersion = key.ConfigVersion
	}
	return named
}

// CoversBucket reports whether the grants were stored for bucket, or their key created it. bucket may be nil.
func (g NamedGrant) CoversBucket(bucket *pb.Bucket) bool {
	switch {
	case bucket == nil:
		return false
	case g.AccountID != "":
		return bucket.AccountId == g.AccountID && (g.BucketID == 0 || bucket.Id == g.BucketID)
	case bucket.CreatorKeyId != "":
		return bucket.Id == g.BucketID || IsCreatedByKey(bucket, g.AccessKeyID) || g.PredatesVersion6 && bucket.CreatorKeyId == g.AccessKeyID
	case g.BucketID != 0:
		return bucket.Id == g.BucketID
	default:
		// Both predate cluster version 3. Every later bucket has a creator, so this is the last one that the grants cover by name.
		return g.ConfigVersion == 0 || g.ConfigVersion >= bucket.MinConfigVersion
	}
}

// IsCreatedByKey is false if an account has created bucket. The creator is then its ID, which a key can have too.
func IsCreatedByKey(bucket *pb.Bucket, keyID string) bool {
	return bucket.CreatorKeyId == keyID && bucket.CreatorKeyId != bucket.AccountId
}

// CheckBucket returns AccessDenied unless the grants cover bucket, which must not be nil.
func (g NamedGrant) CheckBucket(bucket *pb.Bucket) error {
	switch {
	case g.CoversBucket(bucket):
		return nil
	case g.AccountID != "":
		return NewError(AccessDenied, "The bucket that has the name %q now is outside the account, or has another policy.", bucket.Name)
	default:
		// Replicas of two releases store this text in an outcome.
		return NewError(AccessDenied, "The grant of the access key on the name %q does not cover the bucket that has this name now.", bucket.Name)
	}
}
