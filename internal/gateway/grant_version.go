package gateway

import (
	"context"

	"github.com/rangestore/rangestore/internal/object"
)

// grantVersionKey is the context key of WithGrantVersion.
type grantVersionKey struct{ bucket string }

// WithGrantVersion returns a context for a request that relies on a grant which ends with the named bucket, and which
// it has read from the cluster configuration with configVersion. Every lookup of that name under the context refuses a
// bucket that was created after that grant had ended, however old the gateway's copy of the access key is.
func WithGrantVersion(ctx context.Context, bucket string, configVersion uint64) context.Context {
	if getGrantVersion(ctx, bucket) == configVersion {
		return ctx
	}
	return context.WithValue(ctx, grantVersionKey{bucket}, configVersion)
}

// getGrantVersion returns 0 if the request relies on no grant that ends with the bucket.
func getGrantVersion(ctx context.Context, bucket string) uint64 {
	configVersion, _ := ctx.Value(grantVersionKey{bucket}).(uint64)
	return configVersion
}

func checkGrantVersion(ctx context.Context, bucket string, minConfigVersion uint64) error {
	if minConfigVersion == 0 {
		return nil
	}
	return object.CheckGrantVersion(bucket, getGrantVersion(ctx, bucket), minConfigVersion)
}
