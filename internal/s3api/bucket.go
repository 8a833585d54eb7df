package s3api

import (
	"cmp"
	"errors"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/rangestore/rangestore/internal/authorization"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

// defaultRegion is the region whose location constraint is empty.
const defaultRegion = "us-east-1"

// versioningNames is indexed by pb.Versioning.
var versioningNames = []string{"", "Enabled", "Suspended"}

func (c *call) getRegion() string {
	return cmp.Or(c.server.cluster.GetSettings().GetRegion(), defaultRegion)
}

func (c *call) getBucket() (*pb.Bucket, error) {
	return c.server.gateway.GetBucket(c.Context, c.bucket)
}

func (c *call) createBucket() error {
	if err := object.CheckBucketName(c.bucket); err != nil {
		return err
	}
	if denial := c.authorizeCreation(createBucketPermission); denial != nil {
		// Some clients try to create the bucket before every upload, and go on after this error.
		if _, err := c.getBucket(); err == nil {
			return object.NewError(object.BucketAlreadyOwnedByYou, "The bucket %q exists.", c.bucket)
		}
		return denial
	}
	isLockEnabled, err := strconv.ParseBool(cmp.Or(c.Header.Get("x-amz-bucket-object-lock-enabled"), "false"))
	if err != nil {
		return object.NewError(object.InvalidArgument, "x-amz-bucket-object-lock-enabled must be true or false.")
	}
	if err := ownershipModes.checkValue("x-amz-object-ownership", c.Header.Get("x-amz-object-ownership")); err != nil {
		return err
	}
	for _, permission := range createLockedPermissions {
		if err := c.authorizeCreation(permission); isLockEnabled && err != nil {
			return err
		}
	}
	create := &pb.CreateBucket{IsLockEnabled: isLockEnabled}
	if create.Tags, err = c.readCreationTags(); err != nil {
		return err
	}
	c.auditDetails = []any{"object_lock", isLockEnabled}
	err = c.server.gateway.CreateBucket(c.Context, c.getCaller(), c.bucket, create)
	if errors.Is(err, object.BucketAlreadyOwnedByYou) {
		err = c.checkExistingBucket(create)
	}
	if err == nil {
		c.response.AddHeader("Location", "/"+c.bucket)
	}
	return c.sendStatus(http.StatusOK, err)
}

// authorizeCreation ignores a bucket of another account that has the name, for which the request gets BucketAlreadyExists.
func (c *call) authorizeCreation(permission authorization.Permission) error {
	if principal := c.identity.Principal; principal.Account != nil {
		c.bucketAccess = bucketAccess{isKnown: true, isLoaded: true}
	}
	return c.authorizeAction(permission, c.bucket, "")
}

// checkExistingBucket lets CreateBucket succeed again for the creator of the bucket, unless it would then wrongly assume a lock or tags.
func (c *call) checkExistingBucket(create *pb.CreateBucket) error {
	accessKey := c.identity.AccessKey
	bucket, err := c.getBucket()
	switch {
	case errors.Is(err, object.AccessDenied):
		return object.NewError(object.BucketAlreadyExists, "The bucket %q exists, and the rights of the access key do not cover it.", c.bucket)
	case errors.Is(err, object.NoSuchBucket):
		return object.NewError(object.BucketAlreadyOwnedByYou, "The bucket %q existed, and has been deleted during this request.", c.bucket)
	case err != nil:
		return err
	case c.identity.Principal.Account == nil && !object.IsCreatedByKey(bucket, accessKey.Id) && (bucket.CreatorKeyId != "" || !accessKey.IsRoot):
		return object.NewError(object.BucketAlreadyOwnedByYou, "The bucket %q exists, and this access key is not its recorded creator.", c.bucket)
	case create.IsLockEnabled && !bucket.Config.GetIsLockEnabled():
		return object.NewError(object.BucketAlreadyOwnedByYou, "The bucket %q exists without object lock.", c.bucket)
	case create.Tags == nil:
		return nil
	}
	tags, err := c.server.gateway.GetBucketTags(c.Context, c.bucket)
	if err == nil && !slices.EqualFunc(tags, create.Tags, (*pb.Attribute).EqualVT) {
		return object.NewError(object.BucketAlreadyOwnedByYou, "The bucket %q exists with other tags.", c.bucket)
	}
	return err
}

// readCreationTags also checks the location constraint.
func (c *call) readCreationTags() ([]*pb.Attribute, error) {
	if c.identity.Payload.Size == 0 {
		return nil, nil
	}
	root, err := c.readDocument("CreateBucketConfiguration")
	if err == nil {
		// The right may have ended while the body arrived.
		err = c.authorizeCreation(createBucketPermission)
	}
	if err != nil {
		return nil, err
	}
	location := root.allowChildren("LocationConstraint", "Tags").getChild("LocationConstraint").getTrimmedText()
	if location != "" && !strings.EqualFold(location, c.getRegion()) {
		root.recordError(invalidLocationConstraint, "LocationConstraint is %.64q, but the region of this cluster is %q.", location, c.getRegion())
	}
	tags := parseTags(root.getChild("Tags").allowChildren("Tag"))
	if err := root.getError(); err != nil || tags == nil {
		return nil, err
	}
	return tags, cmp.Or(c.authorizeCreation(tagBucketPermission), normalizeTags(tags, maxBucketTagCount))
}

func (c *call) deleteBucket() error {
	if denial := c.authorizeAction(deleteBucketPermission, c.bucket, ""); denial != nil {
		return c.sendStatus(http.StatusNoContent, c.server.gateway.ReplayDeleteBucket(c.Context, c.getCaller(), c.bucket, denial))
	}
	err := c.server.gateway.DeleteBucket(c.Context, c.getCaller(), c.bucket)
	c.evictBucket()
	return c.sendStatus(http.StatusNoContent, err)
}

func (c *call) headBucket() error {
	_, err := c.getBucket()
	return c.sendStatus(http.StatusOK, err)
}

func (c *call) getBucketLocation() error {
	if _, err := c.getBucket(); err != nil {
		return err
	}
	c.document.startDocument("LocationConstraint")
	if region := c.getRegion(); region != defaultRegion {
		c.document.bytes = appendEscaped(c.document.bytes, region)
	}
	return c.sendDocument()
}

// listBuckets lists the buckets of the account, or those on which the access key has a grant.
func (c *call) listBuckets() error {
	maxCount, err := parseCount(c.Query, "max-buckets", math.MaxInt32-1, math.MaxInt32-1)
	if err != nil || maxCount == 0 {
		return object.NewError(object.InvalidArgument, "max-buckets must be a positive integer.")
	}
	prefix, region := c.Query.Get("prefix"), c.getRegion()
	var buckets []*pb.Bucket
	if cmp.Or(c.Query.Get("bucket-region"), region) == region {
		// One more bucket shows whether the listing goes on.
		if buckets, err = c.listVisibleBuckets(prefix, c.Query.Get("continuation-token"), maxCount+1); err != nil {
			return err
		}
	}
	nextToken := ""
	if len(buckets) > maxCount {
		buckets, nextToken = buckets[:maxCount], buckets[maxCount-1].Name
	}
	w := &c.document
	w.startDocument("ListAllMyBucketsResult")
	w.writeOwner("Owner")
	w.openElement("Buckets")
	for _, bucket := range buckets {
		w.openElement("Bucket")
		w.writeText("Name", bucket.Name)
		w.writeTime("CreationDate", bucket.CreatedAtUs)
		w.writeText("BucketRegion", region)
		w.closeElement("Bucket")
	}
	w.closeElement("Buckets")
	w.writeOptionalText("ContinuationToken", nextToken)
	w.writeOptionalText("Prefix", prefix)
	return c.sendDocument()
}

func (c *call) listVisibleBuckets(prefix, afterName string, maxCount int) ([]*pb.Bucket, error) {
	accessKey, selection := c.identity.AccessKey, &pb.ListBuckets{Prefix: prefix, AfterName: afterName}
	selection.AccountId = c.identity.Principal.GetAccountID()
	seesEveryBucket := selection.AccountId != "" || authorization.IsBucketVisible(accessKey, authorization.Wildcard)
	if !seesEveryBucket {
		if selection.Names = authorization.ListGrantedBuckets(accessKey); len(selection.Names) == 0 {
			return nil, nil
		}
	}
	return c.server.gateway.ListBuckets(c.Context, selection, maxCount, func(bucket *pb.Bucket) bool {
		return seesEveryBucket || object.GetNamedGrant(accessKey, bucket.Name).CoversBucket(bucket)
	})
}

func (c *call) getVersioning() error {
	versioning, err := c.server.gateway.GetBucketVersioning(c.Context, c.bucket)
	if err != nil {
		return err
	}
	c.document.startDocument("VersioningConfiguration")
	c.document.writeOptionalText("Status", versioningNames[versioning])
	return c.sendDocument()
}

func (c *call) putVersioning() error {
	root, err := c.readDocument("VersioningConfiguration")
	if err != nil {
		return err
	}
	versioning := root.allowChildren("Status", "MfaDelete").requireChild("Status").getChoice(versioningNames...)
	if root.getChild("MfaDelete").getChoice("", "Disabled", "Enabled") == 2 {
		root.recordError(object.NotImplemented, "MfaDelete is not implemented.")
	}
	if err := root.getError(); err != nil {
		return err
	}
	c.auditDetails = []any{"status", versioningNames[versioning]}
	err = c.server.gateway.PutBucketVersioning(c.Context, c.getCaller(), c.bucket, pb.Versioning(versioning))
	if errors.Is(err, object.InvalidBucketState) {
		if bucket, _ := c.getBucket(); bucket.GetConfig().GetIsLockEnabled() {
			// Terraform recognizes this refusal by S3's text, and then goes on to delete the bucket.
			err = object.NewError(object.InvalidBucketState,
				"An Object Lock configuration is present on this bucket, so the versioning state cannot be changed.")
		}
	}
	return c.sendStatus(http.StatusOK, err)
}
