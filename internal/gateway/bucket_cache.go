package gateway

import (
	"context"
	"errors"
	"strings"
	"sync"

	"github.com/rangestore/rangestore/internal/object"
)

const maxCachedBucketCount = 100_000

// bucketCache maps bucket names to IDs. An entry may be stale: IDs are never reused, so the ranges
// answer NoSuchBucket for it. Absent names are not cached.
type bucketCache struct {
	mutex sync.RWMutex
	ids   map[string]bucketIdentity
}

// bucketIdentity holds the fields of a bucket that never change.
type bucketIdentity struct{ id, minConfigVersion uint64 }

func (c *bucketCache) getID(name string) (id bucketIdentity, found bool) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	id, found = c.ids[name]
	return id, found
}

func (c *bucketCache) setID(name string, id bucketIdentity) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.ids == nil || len(c.ids) >= maxCachedBucketCount {
		c.ids = make(map[string]bucketIdentity)
	}
	// name may be a substring of a large request.
	c.ids[strings.Clone(name)] = id
}

func (c *bucketCache) removeID(name string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.ids, name)
}

// resolveBucket returns the ID of a bucket, which is possibly stale.
func (g *Gateway) resolveBucket(ctx context.Context, name string) (uint64, error) {
	if cached, found := g.bucketIDs.getID(name); found {
		return cached.id, checkGrantVersion(ctx, name, cached.minConfigVersion)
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
