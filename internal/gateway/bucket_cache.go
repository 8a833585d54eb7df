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
	mutex sync.RWMutex
	// An entry is read-only. It has the tenant, the account, and the fields that never change.
	entries map[string]*pb.Bucket
	// recoveryNumber is that of the newest configuration version that a request has had.
	recoveryNumber atomic.Uint64
}

func (c *bucketCache) getEntry(name string) (entry *pb.Bucket, found bool) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	entry, found = c.entries[name]
	return entry, found
}

func (c *bucketCache) setBucket(name string, bucket *pb.Bucket) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if cached := c.entries[name]; cached != nil && cached.Id == bucket.Id && cached.Tenant == bucket.Tenant && cached.AccountId == bucket.AccountId {
		return
	}
	if c.entries == nil || len(c.entries) >= maxCachedBucketCount {
		c.entries = make(map[string]*pb.Bucket)
	}
	// name may be a substring of a large request.
	name = strings.Clone(name)
	c.entries[name] = &pb.Bucket{
		Name: name, Id: bucket.Id, MinConfigVersion: bucket.MinConfigVersion, CreatorKeyId: bucket.CreatorKeyId, Tenant: bucket.Tenant,
		CreatedAtUs: bucket.CreatedAtUs, AccountId: bucket.AccountId,
	}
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

// ObserveConfigVersion precedes a request whose access key was read at that version of the cluster configuration.
func (g *Gateway) ObserveConfigVersion(version uint64) {
	g.bucketIDs.observeRecovery(object.GetRecoveryNumber(version))
}

// GuessTenant returns the last known name of the tenant of a bucket.
func (g *Gateway) GuessTenant(name string) (tenant string, found bool) {
	entry, found := g.bucketIDs.getEntry(name)
	if !found {
		return "", false
	}
	return object.GetTenantName(entry), true
}

// GuessBucketID returns the last known ID of the bucket with that name, or 0.
func (g *Gateway) GuessBucketID(name string) uint64 {
	entry, _ := g.bucketIDs.getEntry(name)
	return entry.GetId()
}

// resolveBucket returns the ID of a bucket, which is possibly stale. It refuses only after a lookup, because the
// grant may be for a later bucket than the cached one.
func (g *Gateway) resolveBucket(ctx context.Context, name string) (uint64, error) {
	if entry, found := g.bucketIDs.getEntry(name); found && checkNamedGrant(ctx, name, entry) == nil {
		return entry.Id, nil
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
