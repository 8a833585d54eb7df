package gateway

import (
	"context"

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
}

func getNamedGrants(ctx context.Context) *namedGrants {
	grants, _ := ctx.Value(namedGrantKey{}).(*namedGrants)
	return grants
}

// WithNamedGrant returns a context for a request that relies on a grant on the name of a bucket. Every lookup of that name
// under the context refuses a bucket that the grant does not cover, however old the gateway's copy of the access key is.
func WithNamedGrant(ctx context.Context, bucket string, grant object.NamedGrant) context.Context {
	return context.WithValue(ctx, namedGrantKey{}, &namedGrants{bucket: bucket, grant: grant, next: getNamedGrants(ctx)})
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
	return entry.grant.CheckBucket(bucket)
}
