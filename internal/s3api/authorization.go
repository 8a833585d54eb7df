package s3api

import (
	"errors"
	"slices"
	"strconv"

	"github.com/rangestore/rangestore/internal/authorization"
	"github.com/rangestore/rangestore/internal/gateway"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/policy"
)

func (c *call) authorizeOperation() error {
	if text, found := c.Header.Lookup("x-amz-bypass-governance-retention"); found {
		var err error
		if c.bypassesGovernance, err = strconv.ParseBool(text); err != nil {
			return object.NewError(object.InvalidArgument, "x-amz-bypass-governance-retention must be true or false, not %q.", text)
		}
	}
	c.server.gateway.ObserveConfigVersion(c.identity.AccessKey.ConfigVersion)
	c.setListingConditions()
	if err := c.authorizeRequiredAction(); err != nil {
		return err
	}
	c.document.ownerID = c.getOwnerID(c.bucketAccess.bucket)
	if err := checkExpectedOwner(c.Header, "x-amz-expected-bucket-owner", c.document.ownerID); err != nil {
		return err
	}
	// Every principal of an account is held to the retention bounds.
	c.mayConfigureLock = c.operation.setsRetention && c.identity.Principal.Account == nil && c.useOptionalPermission(configureLockPermission, "")
	return nil
}

// refreshIdentity follows a wait whose length the client chooses. The client could otherwise keep a request open, and complete
// it long after a revocation. A request that transfers an object uses authorizeCommit.
func (c *call) refreshIdentity() error {
	return c.server.authenticator.RefreshIdentity(&c.Request, c.getCurrentTime(), &c.identity)
}

// repeatAuthorization is refreshIdentity for an S3 operation.
func (c *call) repeatAuthorization() error {
	if err := c.refreshIdentity(); err != nil {
		return err
	}
	c.bucketAccess.isKnown = false
	return c.authorizeOperation()
}

func (c *call) authorizeRequiredAction() error {
	permission := c.operation.getPermission(c.Query.HasField("versionId"))
	if !c.operation.isAuthorizedByHandler {
		return c.authorizeAction(permission, c.bucket, c.key)
	}
	principal := c.identity.Principal
	if principal.Account == nil && !authorization.IsBucketVisible(principal.Key, c.bucket) {
		// A retry of DeleteBucket must get its outcome after the grant has ended with the bucket.
		if permission.Grant == authorization.DeleteBucket {
			return nil
		}
		return object.NewError(object.AccessDenied, "The access key has no grant on bucket %q.", c.bucket)
	}
	c.confineToBucket(&authorization.Request{Bucket: c.bucket}, nil)
	_, err := c.getBucketAccess(c.bucket, false)
	return err
}

// evaluateRequest looks up no bucket for a key that lacks the grant, so its denial reveals nothing. With isRequired,
// a denial is never based on a cached bucket, whose name may have another owner or policy by now.
func (c *call) evaluateRequest(request *authorization.Request, isRequired bool) (authorization.Decision, *authorization.Bucket, error) {
	principal := c.identity.Principal
	if request.Conditions = &c.conditions; principal.Account == nil && !principal.HasGrant(request) {
		return authorization.DeniedWithoutGrant, nil, nil
	}
	for mustLoad := false; ; mustLoad = true {
		access, err := c.getBucketAccess(request.Bucket, mustLoad)
		if err != nil {
			return authorization.DeniedWithoutAllow, nil, err
		}
		if principal.User != nil || principal.Session != nil || access.bucket.HasPolicy() {
			c.setConditions()
		}
		var decision authorization.Decision
		if !authorization.IsCostly(principal, access.bucket, len(request.Bucket)+len(request.Key), request.Conditions) {
			decision = authorization.EvaluateRequest(principal, access.bucket, request)
		} else if decision, err = c.evaluateCostlyRequest(access.bucket, request, isRequired); err != nil {
			return decision, nil, err
		}
		if decision.IsAllowed() || access.isLoaded || !isRequired {
			return decision, access.bucket, nil
		}
	}
}

// evaluateCostlyRequest keeps waiting for an optional permission, whose caller would take SlowDown for a denial.
func (c *call) evaluateCostlyRequest(bucket *authorization.Bucket, request *authorization.Request, isRequired bool) (authorization.Decision, error) {
	principal := c.identity.Principal
	for {
		decision, err := c.server.evaluations.RunEvaluation(c.Context, principal, func() authorization.Decision {
			return authorization.EvaluateRequest(principal, bucket, request)
		})
		if isRequired || !errors.Is(err, object.SlowDown) {
			return decision, err
		}
	}
}

// authorizeAction changes c.Context.
func (c *call) authorizeAction(permission authorization.Permission, bucketName, key string) error {
	request := &authorization.Request{Permission: permission, Bucket: bucketName, Key: key}
	decision, bucket, err := c.evaluateRequest(request, true)
	switch c.traffic.isAuthorized = decision.IsAllowed(); {
	case err != nil:
		return err
	case !decision.IsAllowed():
		return c.describeDenial(request, decision)
	case decision != authorization.AllowedByBucketPolicy:
		bucket = nil
	}
	c.confineToBucket(request, bucket)
	return nil
}

func (c *call) describeDenial(request *authorization.Request, decision authorization.Decision) error {
	switch {
	case decision != authorization.DeniedWithoutGrant:
		return object.NewError(object.AccessDenied, "The action %s on %q is denied, because %s.", request.Policy, request.Bucket+"/"+request.Key, decision.DescribeCause())
	case request.Grant == authorization.AnyGrant:
		return object.NewError(object.AccessDenied, "The access key has no grant on bucket %q.", request.Bucket)
	default:
		return object.NewError(object.AccessDenied, "The access key has no grant for the action %q on %q.", request.Grant, request.Bucket+"/"+request.GetGrantedKey())
	}
}

// reliesOnNamedGrant reports whether an allowed request of a key without an account is the first of the call that needs a
// grant on the name of its bucket.
func (c *call) reliesOnNamedGrant(request *authorization.Request) bool {
	_, isConfined := gateway.FindNamedGrant(c.Context, request.Bucket)
	return !isConfined && !authorization.IsAllowedOnEveryBucket(c.identity.AccessKey, request.Grant, request.GetGrantedKey())
}

// confineToBucket keeps an allowed request out of each bucket of its name that its decision does not cover. only, unless nil,
// is the bucket whose policy has allowed it.
func (c *call) confineToBucket(request *authorization.Request, only *authorization.Bucket) {
	principal := c.identity.Principal
	if request.Bucket == "" {
		return
	}
	if principal.Account == nil {
		if c.reliesOnNamedGrant(request) {
			c.Context = gateway.WithNamedGrant(c.Context, request.Bucket, object.GetNamedGrant(principal.Key, request.Bucket))
		}
		return
	}
	if previous, found := gateway.FindNamedGrant(c.Context, request.Bucket); !found || previous.BucketID == 0 && only != nil {
		c.Context = gateway.WithNamedGrant(c.Context, request.Bucket, object.NamedGrant{AccountID: principal.Account.Id, BucketID: only.GetRecord().GetId()})
	}
}

// useOptionalPermission reports whether the principal has a permission on c.bucket that the request can do without. It changes c.Context.
func (c *call) useOptionalPermission(permission authorization.Permission, key string) bool {
	request := &authorization.Request{Permission: permission, Bucket: c.bucket, Key: key}
	decision, bucket, _ := c.evaluateRequest(request, false)
	if !decision.IsAllowed() {
		return false
	}
	// A grant for another bucket of this name must not deny a request that a grant on every bucket allows.
	if accessKey := c.identity.AccessKey; authorization.IsBucketVisible(accessKey, authorization.Wildcard) && c.reliesOnNamedGrant(request) {
		ctx := gateway.WithNamedGrant(c.withTenant(accessKey.Id), c.bucket, object.GetNamedGrant(accessKey, c.bucket))
		if _, err := c.server.gateway.GetBucket(ctx, c.bucket); errors.Is(err, object.AccessDenied) {
			reduced := accessKey.CloneVT()
			reduced.Grants = slices.DeleteFunc(reduced.Grants, func(grant *pb.Grant) bool { return grant.Bucket == c.bucket })
			c.identity.AccessKey, c.identity.Principal = reduced, &authorization.Principal{Key: reduced}
			return false
		}
	}
	if decision != authorization.AllowedByBucketPolicy {
		bucket = nil
	}
	c.confineToBucket(request, bucket)
	return true
}

// authorizeSource judges the source of a copy like a read, for which the lock of the copy does not count. It changes c.Context.
func (c *call) authorizeSource(permission authorization.Permission, source gateway.VersionName) error {
	c.setConditions()
	defer func(conditions policy.Conditions) { c.conditions = conditions }(c.conditions)
	c.setLockConditions(nil)
	return c.authorizeAction(permission, source.Bucket, source.Key)
}

func (c *call) authorizeBypass(key string) error {
	if !c.bypassesGovernance {
		return nil
	}
	return c.authorizeAction(bypassPermission, c.bucket, key)
}

func (c *call) authorizeDeletion(key, versionID string) error {
	permission := deletePermission
	if versionID != "" {
		permission = deleteVersionPermission
	}
	if err := c.authorizeAction(permission, c.bucket, key); err != nil {
		return err
	}
	if versionID == "" {
		if err := c.checkUnversionedDeletion(key); err != nil {
			return err
		}
	}
	return c.authorizeBypass(key)
}

// checkUnversionedDeletion applies a Deny of s3:DeleteObjectVersion to a bucket that has never had versioning, as S3 does. No Allow is needed.
func (c *call) checkUnversionedDeletion(key string) error {
	request := &authorization.Request{Permission: authorization.Permission{Grant: deletePermission.Grant, Policy: deleteVersionPermission.Policy},
		Bucket: c.bucket, Key: key}
	for {
		decision, bucket, err := c.evaluateRequest(request, false)
		if decision != authorization.DeniedByPolicy || bucket == nil || bucket.Record.Config.GetVersioning() != pb.Versioning_VERSIONING_NEVER_ENABLED {
			return err
		}
		if c.bucketAccess.isLoaded {
			c.traffic.isAuthorized = false
			return c.describeDenial(request, decision)
		}
		// A change of the versioning evicts no cached bucket.
		if _, err := c.getBucketAccess(c.bucket, true); err != nil {
			return err
		}
	}
}
