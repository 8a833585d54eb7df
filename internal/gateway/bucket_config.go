package gateway

import (
	"context"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// A read of a setting that is being changed is repeated after each of these delays, which double.
const (
	minConfigRetryDelay = 10 * time.Millisecond
	maxConfigRetryDelay = 2 * time.Second
)

// GetBucketVersioning returns the versioning state that every range of a bucket applies.
func (g *Gateway) GetBucketVersioning(ctx context.Context, name string) (pb.Versioning, error) {
	config, err := g.readEffectiveConfig(ctx, name, &pb.SystemQuery{}, func(published, pending *pb.BucketConfig) bool {
		return published.Versioning == pending.Versioning
	})
	return config.GetVersioning(), err
}

// GetBucketLock returns the object lock state that every range of a bucket applies. defaultRetention may be nil.
func (g *Gateway) GetBucketLock(ctx context.Context, name string) (isEnabled bool, defaultRetention *pb.DefaultRetention, err error) {
	config, err := g.readEffectiveConfig(ctx, name, &pb.SystemQuery{}, func(published, pending *pb.BucketConfig) bool {
		return published.IsLockEnabled == pending.IsLockEnabled && published.DefaultRetention.EqualVT(pending.DefaultRetention)
	})
	return config.GetIsLockEnabled(), config.GetDefaultRetention(), err
}

// GetBucketLifecycle returns the lifecycle configuration that every range of a bucket applies, or nil.
func (g *Gateway) GetBucketLifecycle(ctx context.Context, name string) (*pb.Lifecycle, error) {
	config, err := g.readEffectiveConfig(ctx, name, &pb.SystemQuery{IncludesLifecycle: true}, func(published, pending *pb.BucketConfig) bool {
		return published.Lifecycle.EqualVT(pending.Lifecycle)
	})
	return config.GetLifecycle(), err
}

// GetBucketEncryption returns the encryption configuration that every range of a bucket applies, or nil.
func (g *Gateway) GetBucketEncryption(ctx context.Context, name string) (*pb.BucketEncryption, error) {
	config, err := g.readEffectiveConfig(ctx, name, &pb.SystemQuery{}, func(published, pending *pb.BucketConfig) bool {
		return published.Encryption.EqualVT(pending.Encryption)
	})
	return config.GetEncryption(), err
}

// readEffectiveConfig returns the published configuration once no pending change alters the setting that hasEqualSetting
// compares. Such a change takes effect range by range, so neither its value nor the published one holds for the whole bucket.
func (g *Gateway) readEffectiveConfig(
	ctx context.Context, name string, query *pb.SystemQuery, hasEqualSetting func(published, pending *pb.BucketConfig) bool,
) (*pb.BucketConfig, error) {
	query.IncludesPendingChange = true
	for delay := minConfigRetryDelay; ; delay *= 2 {
		result, err := g.queryBucket(ctx, name, query)
		if err != nil {
			return nil, err
		}
		published, pending := result.Buckets[0].Config, result.PendingChange.GetTarget().GetConfig()
		// A bucket that is being deleted accepts no write under either configuration.
		if pending == nil || pending.State == pb.BucketState_BUCKET_STATE_DELETED || hasEqualSetting(published, pending) {
			return published, nil
		}
		if delay > maxConfigRetryDelay || clock.WaitForDuration(ctx, delay) != nil {
			return nil, object.NewError(object.ServiceUnavailable, "a change of this setting has not reached every range of bucket %q yet", name)
		}
	}
}
