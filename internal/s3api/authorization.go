package s3api

import (
	"errors"
	"slices"
	"strconv"

	"github.com/rangestore/rangestore/internal/auth"
	"github.com/rangestore/rangestore/internal/gateway"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// Values of operation.action that are not grant actions.
const (
	// anyGrant admits a key with any grant on the bucket. The handler checks the rest, if anything.
	anyGrant auth.Action = "(any grant)"
	// anyKey admits every authenticated key. The handler filters its result.
	anyKey auth.Action = "(any key)"
)

func (c *call) authorizeOperation() error {
	if text, found := c.Header.Lookup("x-amz-bypass-governance-retention"); found {
		var err error
		if c.bypassesGovernance, err = strconv.ParseBool(text); err != nil {
			return object.NewError(object.InvalidArgument, "x-amz-bypass-governance-retention must be true or false, not %q.", text)
		}
	}
	if err := c.authorizeRequiredAction(); err != nil {
		return err
	}
	c.mayConfigureLock = c.operation.setsRetention && c.useOptionalGrant(auth.WriteBucketConfig, "")
	return nil
}

func (c *call) authorizeRequiredAction() error {
	switch action := c.operation.action; action {
	case anyKey:
		return nil
	case anyGrant:
		if !auth.IsBucketVisible(c.identity.AccessKey, c.bucket) {
			return object.NewError(object.AccessDenied, "The access key has no grant on bucket %q.", c.bucket)
		}
		c.confineToGrant("", c.bucket, "")
		return nil
	case auth.DeleteBucket:
		// The handler authorizes, because a retry must get its outcome after the grant has ended with the bucket.
		if auth.IsBucketVisible(c.identity.AccessKey, c.bucket) {
			c.confineToGrant("", c.bucket, "")
		}
		return nil
	case auth.List:
		return c.authorizeAction(action, c.bucket, c.Query.Get("prefix"))
	default:
		return c.authorizeAction(action, c.bucket, c.key)
	}
}

// isConfinementNeeded reports whether an allowed action is the first of the request that relies on a grant on the name of bucket.
func (c *call) isConfinementNeeded(action auth.Action, bucket, key string) bool {
	_, isConfined := gateway.FindNamedGrant(c.Context, bucket)
	return !isConfined && !auth.IsAllowedOnEveryBucket(c.identity.AccessKey, action, key)
}

// confineToGrant keeps a request that relies on a grant on a name out of each bucket of that name that the grant does not cover.
func (c *call) confineToGrant(action auth.Action, bucket, key string) {
	if c.isConfinementNeeded(action, bucket, key) {
		c.Context = gateway.WithNamedGrant(c.Context, bucket, object.GetNamedGrant(c.identity.AccessKey, bucket))
	}
}

// useOptionalGrant reports whether the access key has an action on c.bucket that the request can do without. It changes c.Context.
func (c *call) useOptionalGrant(action auth.Action, key string) bool {
	accessKey := c.identity.AccessKey
	if !auth.IsAllowed(accessKey, action, c.bucket, key) {
		return false
	}
	// A grant for another bucket of this name must not deny a request that a grant on every bucket allows.
	if c.isConfinementNeeded(action, c.bucket, key) && auth.IsBucketVisible(accessKey, auth.Wildcard) {
		ctx := gateway.WithNamedGrant(c.withTenant(accessKey.Id), c.bucket, object.GetNamedGrant(accessKey, c.bucket))
		if _, err := c.server.gateway.GetBucket(ctx, c.bucket); errors.Is(err, object.AccessDenied) {
			reduced := accessKey.CloneVT()
			reduced.Grants = slices.DeleteFunc(reduced.Grants, func(grant *pb.Grant) bool { return grant.Bucket == c.bucket })
			c.identity.AccessKey = reduced
			return false
		}
	}
	c.confineToGrant(action, c.bucket, key)
	return true
}

// authorizeAction changes c.Context.
func (c *call) authorizeAction(action auth.Action, bucket, key string) error {
	if !auth.IsAllowed(c.identity.AccessKey, action, bucket, key) {
		return object.NewError(object.AccessDenied, "The access key has no grant for the action %q on %q.", action, bucket+"/"+key)
	}
	c.confineToGrant(action, bucket, key)
	return nil
}

func (c *call) authorizeBypass(key string) error {
	if !c.bypassesGovernance {
		return nil
	}
	return c.authorizeAction(auth.BypassGovernance, c.bucket, key)
}

func (c *call) authorizeDeletion(key, versionID string) error {
	action := auth.Delete
	if versionID != "" {
		action = auth.DeleteVersion
	}
	if err := c.authorizeAction(action, c.bucket, key); err != nil {
		return err
	}
	return c.authorizeBypass(key)
}
