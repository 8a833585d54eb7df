package gateway

import (
	"context"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// namedGrantKey is the context key of WithNamedGrant.
type namedGrantKey struct{ bucket string }

// WithNamedGrant returns a context for a request that relies on a grant on the name of a bucket. Every lookup of that name
// under the context refuses a bucket that the grant does not cover, however old the gateway's copy of the access key is.
func WithNamedGrant(ctx context.Context, bucket string, grant object.NamedGrant) context.Context {
	return context.WithValue(ctx, namedGrantKey{bucket}, grant)
}

// FindNamedGrant returns the grant that WithNamedGrant stored for bucket.
func FindNamedGrant(ctx context.Context, bucket string) (grant object.NamedGrant, found bool) {
	grant, found = ctx.Value(namedGrantKey{bucket}).(object.NamedGrant)
	return grant, found
}

func checkNamedGrant(ctx context.Context, name string, bucket *pb.Bucket) error {
	if grant, found := FindNamedGrant(ctx, name); found {
		return grant.CheckBucket(bucket)
	}
	return nil
}
