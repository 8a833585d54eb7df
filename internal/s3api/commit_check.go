package s3api

import (
	"cmp"
	"context"
	"time"

	"github.com/rangestore/rangestore/internal/object"
)

// minReauthorizedDuration spares a quick write its second authorization. It is a small part of the time that a revocation may take.
const minReauthorizedDuration = 100 * time.Millisecond

// checkCopyCommit is gateway.CopySource.BeforeCommit.
func (c *call) checkCopyCommit() error {
	c.response.ConfirmClient()
	return c.authorizeCommit()
}

// authorizeCommit refuses an object or part whose caller has lost a right that it needs during the transfer. It judges the request
// at the time of its arrival, so the expiry of a key or session ends no transfer. It does not change c, which keepAlive may be using.
func (c *call) authorizeCommit() error {
	if time.Since(c.arrivedAt) < minReauthorizedDuration {
		return nil
	}
	// A copy can outlast its connection.
	request := *c.Request.Request
	request.Context = context.WithoutCancel(request.Context)
	current := &call{
		Request: c.Request, Context: request.Context, server: c.server, operation: c.operation, bucket: c.bucket, key: c.key,
		conditions: c.conditions, hasConditions: c.hasConditions,
	}
	current.Request.Request, current.identity.ClaimedKeyID = &request, c.identity.ClaimedKeyID
	err := c.server.authenticator.RefreshIdentity(&current.Request, c.now, &current.identity)
	if err == nil && current.identity.AccessKey.ExpiresAtUs != c.identity.AccessKey.ExpiresAtUs {
		// An expiry that was set during the transfer is a revocation.
		err = current.refreshIdentity()
	}
	if err == nil {
		err = current.authorizeOperation()
	}
	if err == nil && c.operation.isCopy {
		err = current.authorizeCopySource(c.mayCopyTags)
	}
	if isPart := c.Query.HasField("uploadId"); err != nil || isPart {
		return err
	}
	attributes, err := current.parseAttributes()
	if err != nil || !c.mayConfigureLock || current.mayConfigureLock {
		return err
	}
	// A minimum also applies to the default retention.
	access, err := current.getBucketAccess(c.bucket, true)
	if err == nil && (attributes.Retention != nil || object.GetMinRetention(access.bucket.GetRecord().GetConfig()) != nil) {
		return object.NewError(object.AccessDenied, "The access key has lost its exemption from the retention bounds during the transfer.")
	}
	return err
}

func (c *call) authorizeCopySource(includesTags bool) error {
	source, err := c.parseCopySource()
	if err = cmp.Or(err, source.Refusal); err != nil || !includesTags {
		return err
	}
	return c.authorizeCopiedTags(source.VersionName)
}
