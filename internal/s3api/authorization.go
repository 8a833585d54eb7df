package s3api

import (
	"strconv"

	"github.com/rangestore/rangestore/internal/auth"
	"github.com/rangestore/rangestore/internal/gateway"
	"github.com/rangestore/rangestore/internal/object"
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
	c.mayConfigureLock = c.operation.setsRetention && c.useGrant(auth.WriteBucketConfig, c.bucket, "")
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
		return nil
	case auth.List:
		return c.authorizeAction(action, c.bucket, c.Query.Get("prefix"))
	default:
		return c.authorizeAction(action, c.bucket, c.key)
	}
}

// confineToGrant keeps a request that relies on a grant on a named bucket out of any later bucket of that name.
func (c *call) confineToGrant(action auth.Action, bucket, key string) {
	if accessKey := c.identity.AccessKey; auth.EndsWithBucket(accessKey, action, bucket, key) {
		c.Context = gateway.WithGrantVersion(c.Context, bucket, accessKey.ConfigVersion)
	}
}

// useGrant reports whether the access key has action. It changes c.Context.
func (c *call) useGrant(action auth.Action, bucket, key string) bool {
	isAllowed := auth.IsAllowed(c.identity.AccessKey, action, bucket, key)
	if isAllowed {
		c.confineToGrant(action, bucket, key)
	}
	return isAllowed
}

func (c *call) authorizeAction(action auth.Action, bucket, key string) error {
	if !c.useGrant(action, bucket, key) {
		return object.NewError(object.AccessDenied, "The access key has no grant for the action %q on %q.", action, bucket+"/"+key)
	}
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
