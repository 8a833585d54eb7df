package authorization

import (
	"fmt"
	"slices"

	"github.com/rangestore/rangestore/internal/accesscache"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/policy"
)

// Bucket is a bucket's record with its compiled policy. It is immutable.
type Bucket struct {
	// Record has its access settings.
	Record *pb.Bucket
	policy *policy.Policy
}

// NewBucket compiles the policy of record, which it takes over.
func NewBucket(record *pb.Bucket) (bucket *Bucket, err error) {
	bucket = &Bucket{Record: record}
	stored := record.Access.GetPolicy()
	if stored == nil {
		return bucket, nil
	}
	bucket.policy, err = policy.CompileBucketPolicy(stored.Document, record.Name, func(arn string) (string, error) {
		index := slices.IndexFunc(stored.UserIds, func(user *pb.Attribute) bool { return user.Name == arn })
		if index < 0 {
			return "", fmt.Errorf("no user ID is stored for %q", arn)
		}
		return string(stored.UserIds[index].Value), nil
	})
	if err != nil {
		return nil, fmt.Errorf("compile the policy of bucket %q: %w", record.Name, err)
	}
	return bucket, nil
}

// MakeCacheEntry describes b, whose load began at stamp.
func (b *Bucket) MakeCacheEntry(stamp accesscache.Stamp) accesscache.Entry[*Bucket] {
	return accesscache.Entry[*Bucket]{Value: b, Stamp: stamp, Subjects: []accesscache.Subject{accesscache.GetBucketSubject(b.Record.Name)},
		AccountID: b.Record.AccountId, Size: decodedSizeFactor*b.Record.Access.SizeVT() + b.policy.GetSize()}
}

// GetRecord returns nil for a nil bucket.
func (b *Bucket) GetRecord() *pb.Bucket {
	if b == nil {
		return nil
	}
	return b.Record
}

// HasPolicy is false for a nil bucket.
func (b *Bucket) HasPolicy() bool { return b != nil && b.policy != nil }
