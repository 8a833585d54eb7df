package gateway

import (
	"context"
	"sync/atomic"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// namedGrantKey is the context key of WithNamedGrant.
type namedGrantKey struct{}

// namedGrants is a list, so that a lookup, which every request makes several times, allocates no key.
type namedGrants struct {
	bucket string
	grant  object.NamedGrant
	next   *namedGrants
	// recheck may be nil. recheckedBucketID is the last bucket for which it has succeeded.
	recheck           func(context.Context) error
	recheckedBucketID atomic.Uint64
}

func getNamedGrants(ctx context.Context) *namedGrants {
	grants, _ := ctx.Value(namedGrantKey{}).(*namedGrants)
	return grants
}

// WithNamedGrant returns a context for a request that relies on a grant on the name of a bucket. Every lookup of that name
// under the context refuses a bucket that the grant does not cover, however old the gateway's copy of the access key is.
func WithNamedGrant(ctx context.Context, bucket string, grant object.NamedGrant) context.Context {
	return WithRecheckedGrant(ctx, bucket, grant, nil)
}

// WithRecheckedGrant is WithNamedGrant for a grant without a bucket ID. Before cluster version 3, the creation of a bucket can only
// revoke such a grant, and wait until every copy of the key has expired. So the request reaches a bucket from that time only
// after recheck has found the grant in the current copy of the key.
func WithRecheckedGrant(ctx context.Context, bucket string, grant object.NamedGrant, recheck func(context.Context) error) context.Context {
	return context.WithValue(ctx, namedGrantKey{}, &namedGrants{bucket: bucket, grant: grant, next: getNamedGrants(ctx), recheck: recheck})
}

func findGrantEntry(ctx context.Context, bucket string) *namedGrants {
	entry := getNamedGrants(ctx)
	for entry != nil && entry.bucket != bucket {
		entry = entry.next
	}
	return entry
}

// FindNamedGrant returns the grant that WithNamedGrant stored for bucket.
func FindNamedGrant(ctx context.Context, bucket string) (grant object.NamedGrant, found bool) {
	if entry := findGrantEntry(ctx, bucket); entry != nil {
		return entry.grant, true
	}
	return grant, false
}

func checkNamedGrant(ctx context.Context, name string, bucket *pb.Bucket) error {
	entry := findGrantEntry(ctx, name)
	if entry == nil {
		return nil
	}
	if err := entry.grant.CheckBucket(bucket); err != nil {
		return err
	}
	if entry.recheck != nil && bucket.CreatorKeyId == "" && entry.recheckedBucketID.Load() != bucket.Id {
		if err := entry.recheck(ctx); err != nil {
			return err
		}
		entry.recheckedBucketID.Store(bucket.Id)
	}
	return nil
}
