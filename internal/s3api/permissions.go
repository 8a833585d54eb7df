package s3api

import (
	"cmp"
	"strings"

	"github.com/rangestore/rangestore/internal/authorization"
	"github.com/rangestore/rangestore/internal/policy"
)

// The permissions that handlers check, besides that of their operation.
var (
	readPermission            = authorization.NewPermission(authorization.Read, "s3:GetObject")
	readVersionPermission     = authorization.NewPermission(authorization.Read, "s3:GetObjectVersion")
	readTagsPermission        = authorization.NewPermission(authorization.Read, "s3:GetObjectTagging")
	readVersionTagsPermission = authorization.NewPermission(authorization.Read, "s3:GetObjectVersionTagging")
	readRetentionPermission   = authorization.NewPermission(authorization.Read, "s3:GetObjectRetention")
	readLegalHoldPermission   = authorization.NewPermission(authorization.Read, "s3:GetObjectLegalHold")
	tagPermission             = authorization.NewPermission(authorization.Tag, "s3:PutObjectTagging")
	retentionPermission       = authorization.NewPermission(authorization.SetRetention, "s3:PutObjectRetention")
	legalHoldPermission       = authorization.NewPermission(authorization.SetLegalHold, "s3:PutObjectLegalHold")
	bypassPermission          = authorization.NewPermission(authorization.BypassGovernance, "s3:BypassGovernanceRetention")
	deletePermission          = authorization.NewPermission(authorization.Delete, "s3:DeleteObject")
	deleteVersionPermission   = authorization.NewPermission(authorization.DeleteVersion, "s3:DeleteObjectVersion")
	createBucketPermission    = authorization.NewPermission(authorization.CreateBucket, "s3:CreateBucket")
	deleteBucketPermission    = authorization.NewPermission(authorization.DeleteBucket, "s3:DeleteBucket")
	tagBucketPermission       = authorization.NewPermission(authorization.WriteBucketConfig, "s3:PutBucketTagging")
	configureLockPermission   = authorization.NewPermission(authorization.WriteBucketConfig, "s3:PutBucketObjectLockConfiguration")
	// A grant of create-bucket includes these two at the creation.
	createLockedPermissions = [...]authorization.Permission{
		authorization.NewPermission(authorization.CreateBucket, "s3:PutBucketObjectLockConfiguration"),
		authorization.NewPermission(authorization.CreateBucket, "s3:PutBucketVersioning"),
	}
)

// policyActionNames holds the policy action of each operation whose name is not that of its action.
var policyActionNames = map[string]string{
	"HeadObject": "GetObject", "CopyObject": "PutObject", "UploadPart": "PutObject", "UploadPartCopy": "PutObject",
	"CreateMultipartUpload": "PutObject", "CompleteMultipartUpload": "PutObject", "ListParts": "ListMultipartUploadParts",
	"DeleteObjects": "DeleteObject", "ListBuckets": "ListAllMyBuckets", "HeadBucket": "ListBucket",
	"ListObjects": "ListBucket", "ListObjectsV2": "ListBucket", "ListObjectVersions": "ListBucketVersions", "ListChanges": "ListBucketVersions",
	"ListMultipartUploads": "ListBucketMultipartUploads", "DeleteBucketTagging": "PutBucketTagging",
	"GetObjectLockConfiguration": "GetBucketObjectLockConfiguration", "PutObjectLockConfiguration": "PutBucketObjectLockConfiguration",
	"GetBucketLifecycleConfiguration": "GetLifecycleConfiguration", "PutBucketLifecycleConfiguration": "PutLifecycleConfiguration",
	"DeleteBucketLifecycle": "PutLifecycleConfiguration", "GetBucketEncryption": "GetEncryptionConfiguration",
	"PutBucketEncryption": "PutEncryptionConfiguration", "DeleteBucketEncryption": "PutEncryptionConfiguration",
	"GetBucketCors": "GetBucketCORS", "PutBucketCors": "PutBucketCORS", "DeleteBucketCors": "PutBucketCORS",
	"GetBucketAccelerateConfiguration": "GetAccelerateConfiguration", "PutBucketAccelerateConfiguration": "PutAccelerateConfiguration",
	"GetBucketAnalyticsConfiguration": "GetAnalyticsConfiguration", "GetBucketInventoryConfiguration": "GetInventoryConfiguration",
	"GetBucketIntelligentTieringConfiguration": "GetIntelligentTieringConfiguration", "GetBucketMetricsConfiguration": "GetMetricsConfiguration",
	"GetBucketMetadataConfiguration": "GetBucketMetadataTableConfiguration", "DeleteBucketMetadataConfiguration": "DeleteBucketMetadataTableConfiguration",
	"GetBucketNotificationConfiguration": "GetBucketNotification", "PutBucketNotificationConfiguration": "PutBucketNotification",
	"GetBucketReplication": "GetReplicationConfiguration", "PutBucketReplication": "PutReplicationConfiguration",
	"DeletePublicAccessBlock": "PutBucketPublicAccessBlock", "DeleteBucketOwnershipControls": "PutBucketOwnershipControls",
	"DeleteBucketReplication": "PutReplicationConfiguration",
	"GetPublicAccessBlock":    "GetBucketPublicAccessBlock", "PutPublicAccessBlock": "PutBucketPublicAccessBlock",
}

// resolvePermissions finds the policy actions. That for a request with a version ID has Version after Object, if it exists.
func (o *operation) resolvePermissions() {
	name := "s3:" + cmp.Or(policyActionNames[o.name], o.name)
	o.policyAction, _ = policy.FindAction(name)
	versioned, _ := policy.FindAction(strings.Replace(name, "Object", "ObjectVersion", 1))
	o.versionedPolicyAction = cmp.Or(versioned, o.policyAction)
}

func (o *operation) getPermission(hasVersionID bool) authorization.Permission {
	if hasVersionID {
		return authorization.Permission{Grant: o.action, Policy: o.versionedPolicyAction}
	}
	return authorization.Permission{Grant: o.action, Policy: o.policyAction}
}

func getReadPermission(versionID string) authorization.Permission {
	if versionID != "" {
		return readVersionPermission
	}
	return readPermission
}
