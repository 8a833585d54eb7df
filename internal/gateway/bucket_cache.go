package gateway

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

const maxCachedBucketCount = 100_000

// bucketCache maps bucket names to IDs. An entry may be stale: IDs are never reused, so the ranges
// answer NoSuchBucket for it. Absent names are not cached.
type bucketCache struct {
	mutex   sync.RWMutex
	entries map[string]cachedBucket
	// recoveryNumber is that of the newest configuration version that a request has had.
	recoveryNumber atomic.Uint64
}

type cachedBucket struct {
	// bucket is read-only. It has the tenant, and the fields that never change.
	bucket *pb.Bucket
	// configVersion is that of the cluster configuration for which the tenant was last requested, or 0.
	configVersion uint64
}

func (c *bucketCache) getEntry(name string) (entry cachedBucket, found bool) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	entry, found = c.entries[name]
	return entry, found
}

func (c *bucketCache) setBucket(name string, bucket *pb.Bucket) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if cached := c.entries[name].bucket; cached != nil && cached.Id == bucket.Id && cached.Tenant == bucket.Tenant {
		return
	}
	if c.entries == nil || len(c.entries) >= maxCachedBucketCount {
		c.entries = make(map[string]cachedBucket)
	}
	// name may be a substring of a large request.
	name = strings.Clone(name)
	// configVersion is 0, because this lookup may be older than the entry that it replaces.
	c.entries[name] = cachedBucket{bucket: &pb.Bucket{
		Name: name, Id: bucket.Id, MinConfigVersion: bucket.MinConfigVersion, CreatorKeyId: bucket.CreatorKeyId, Tenant: bucket.Tenant,
		CreatedAtUs: bucket.CreatedAtUs,
	}}
}

// swapConfigVersion reports whether the entry of name had the version expected, which it then replaces.
func (c *bucketCache) swapConfigVersion(name string, expected, updated uint64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry, found := c.entries[name]
	if !found || entry.configVersion != expected {
		return false
	}
	c.entries[entry.bucket.Name] = cachedBucket{bucket: entry.bucket, configVersion: updated}
	return true
}

// observeRecovery drops all entries after a recovery, because an ID may then belong to another name.
func (c *bucketCache) observeRecovery(number uint64) {
	if number <= c.recoveryNumber.Load() {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.entries = nil
	c.recoveryNumber.Store(max(number, c.recoveryNumber.Load()))
}

func (c *bucketCache) removeID(name string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.entries, name)
}

// GetCachedTenant returns the name of the tenant of a bucket without a lookup. It finds none if the caller has to call LoadTenant,
// which one caller has to at each new version of the cluster configuration.
func (g *Gateway) GetCachedTenant(ctx context.Context, name string, configVersion uint64) (tenant string, found bool) {
	g.bucketIDs.observeRecovery(object.GetRecoveryNumber(configVersion))
	entry, found := g.bucketIDs.getEntry(name)
	if !found || checkNamedGrant(ctx, name, entry.bucket) != nil ||
		entry.configVersion < configVersion && g.bucketIDs.swapConfigVersion(name, entry.configVersion, configVersion) {
		return "", false
	}
	return object.GetTenantName(entry.bucket), true
}

// GuessTenant returns the last known name of the tenant of a bucket.
func (g *Gateway) GuessTenant(name string) (tenant string, found bool) {
	entry, found := g.bucketIDs.getEntry(name)
	if !found {
		return "", false
	}
	return object.GetTenantName(entry.bucket), true
}

// LoadTenant reads the name of the tenant of a bucket linearizably.
func (g *Gateway) LoadTenant(ctx context.Context, name string, configVersion uint64) (string, error) {
	bucket, err := g.GetBucket(ctx, name)
	if err != nil {
		// The next request repeats the lookup.
		g.bucketIDs.swapConfigVersion(name, configVersion, 0)
		return "", err
	}
	return object.GetTenantName(bucket), nil
}

// resolveBucket returns the ID of a bucket, which is possibly stale. It refuses only after a lookup, because the
// grant may be for a later bucket than the cached one.
func (g *Gateway) resolveBucket(ctx context.Context, name string) (uint64, error) {
	if entry, found := g.bucketIDs.getEntry(name); found && checkNamedGrant(ctx, name, entry.bucket) == nil {
		return entry.bucket.Id, nil
	}
	bucket, err := g.GetBucket(ctx, name)
	return bucket.GetId(), err
}

// runInBucket calls operation with the bucket's ID. If operation fails with NoSuchBucket and the
// name now has another ID, it is called once more. A second NoSuchBucket is final: that bucket
// existed during this request and has been deleted since.
func (g *Gateway) runInBucket(ctx context.Context, name string, operation func(bucketID uint64) error) error {
	id, err := g.resolveBucket(ctx, name)
	if err != nil {
		return err
	}
	if err = operation(id); !errors.Is(err, object.NoSuchBucket) {
		return err
	}
	bucket, lookupErr := g.GetBucket(ctx, name)
	if lookupErr != nil {
		return lookupErr
	}
	if bucket.Id == id {
		return err
	}
	return operation(bucket.Id)
}
