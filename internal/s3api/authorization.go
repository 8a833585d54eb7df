package s3api

import (
	"strconv"

	"github.com/rangestore/rangestore/internal/auth"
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
	switch action := c.operation.action; action {
	case anyKey:
		return nil
	case anyGrant:
		if !auth.IsBucketVisible(c.identity.AccessKey, c.bucket) {
			return object.NewError(object.AccessDenied, "The access key has no grant on bucket %q.", c.bucket)
		}
		return nil
	case auth.List:
		return c.authorizeAction(action, c.bucket, c.Query.Get("prefix"))
	default:
		return c.authorizeAction(action, c.bucket, c.key)
	}
}

func (c *call) authorizeAction(action auth.Action, bucket, key string) error {
	if !auth.IsAllowed(c.identity.AccessKey, action, bucket, key) {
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
