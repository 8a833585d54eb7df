package s3api

import (
	"cmp"
	"errors"

	"github.com/rangestore/rangestore/internal/accesscache"
	"github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/authorization"
	"github.com/rangestore/rangestore/internal/httpserver"
	"github.com/rangestore/rangestore/internal/object"
)

const (
	// bucketCacheSize holds about 100,000 buckets with short policies.
	bucketCacheSize = 128 << 20
	// defaultOwnerID owns the buckets without an account.
	defaultOwnerID = "rangestore"
	// anonymousTenant is charged for the lookups of requests that are not authenticated. No other tenant has a space in its name.
	anonymousTenant = "no key"
)

// bucketAccess is what one call knows of a bucket name.
type bucketAccess struct {
	// bucket is nil if none has the name.
	bucket *authorization.Bucket
	// isLoaded means that the call itself has read bucket.
	isKnown, isLoaded bool
}

// getBucketAccess answers from the cache unless mustLoad is set. A call keeps the result for its own bucket.
func (c *call) getBucketAccess(name string, mustLoad bool) (access bucketAccess, err error) {
	if name == c.bucket && c.bucketAccess.isKnown && !mustLoad {
		return c.bucketAccess, nil
	}
	if access.bucket, access.isKnown = c.server.buckets.GetValue(name); !access.isKnown || mustLoad {
		if access, err = c.fetchBucketAccess(name, mustLoad); err != nil {
			return bucketAccess{}, err
		}
	}
	if name == c.bucket {
		c.bucketAccess = access
	}
	return access, nil
}

// fetchBucketAccess shares a lookup only within a tenant and a class, so that no call waits in the queue of another.
func (c *call) fetchBucketAccess(name string, mustLoad bool) (access bucketAccess, err error) {
	load := func() (*authorization.Bucket, error) {
		access.isLoaded = true
		return c.loadBucketAccess(name)
	}
	if access.isKnown = true; mustLoad {
		access.bucket, err = load()
	} else {
		group := admission.Label{Tenant: admission.GetTenant(c.getCallerTenant()), Class: c.getClass()}
		access.bucket, err = c.server.buckets.GetOrLoadValue(c.Request.Context, name, group, load)
	}
	return access, err
}

// loadBucketAccess charges the lookup to the caller, so that nobody can use up the share of a tenant without a right on its buckets.
func (c *call) loadBucketAccess(name string) (*authorization.Bucket, error) {
	if object.CheckBucketName(name) != nil {
		return nil, nil
	}
	stamp := c.server.tracker.TakeStamp()
	ctx := admission.WithRequest(c.Request.Context, admission.MakeOwner(c.getCallerTenant(), name), c.getClass())
	record, err := c.server.gateway.GetBucketAccess(ctx, name)
	if errors.Is(err, object.NoSuchBucket) {
		c.server.buckets.RemoveEntry(name)
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	var bucket *authorization.Bucket
	compileBucket := func() { bucket, err = authorization.NewBucket(record) }
	// The keys of a tenant take turns, so one that keeps replacing the policy does not delay the others' requests.
	if owner := admission.MakeOwner(c.getCallerTenant(), c.identity.AccessKey.GetId()); record.Access.GetPolicy() == nil {
		compileBucket()
	} else if err := c.server.evaluations.RunWork(ctx, owner, compileBucket); err != nil {
		return nil, err
	}
	if err == nil {
		c.server.buckets.PutEntry(record.Name, bucket.MakeCacheEntry(stamp))
	}
	return bucket, err
}

// evictBucket makes a change of c.bucket, whatever its outcome, apply to the next request of this gateway.
func (c *call) evictBucket() { c.server.tracker.EvictSubjects(accesscache.GetBucketSubject(c.bucket)) }

func (c *call) getCallerTenant() string {
	if principal := c.identity.Principal; principal != nil {
		return cmp.Or(principal.GetAccountID(), principal.Key.Id)
	}
	return anonymousTenant
}

// getOwnerID takes nil for no bucket.
func (c *call) getOwnerID(bucket *authorization.Bucket) string {
	return cmp.Or(c.identity.Principal.GetAccountID(), bucket.GetRecord().GetAccountId(), defaultOwnerID)
}

// checkExpectedOwner does not name the owner, because the caller's grant may be for an earlier bucket of that name.
func checkExpectedOwner(header httpserver.Fields, name, ownerID string) error {
	if expected := header.Join(name); expected != "" && expected != ownerID {
		return object.NewError(object.AccessDenied, "%s is %.64q, which is not the owner of the bucket.", name, expected)
	}
	return nil
}
