package s3api

import (
	"net/http"
	"slices"

	"github.com/rangestore/rangestore/internal/authorization"
	"github.com/rangestore/rangestore/internal/policy"
)

// operation describes one S3 operation. Its handler either sends a response or returns an error.
type operation struct {
	name string
	// route is the method, the path, and the query parameter that selects the operation, if any.
	route string
	// isCopy means that x-amz-copy-source selects the operation.
	isCopy bool
	action authorization.Action
	// isAuthorizedByHandler means that the router checks only that the key has some grant on the bucket.
	isAuthorizedByHandler bool
	handle                func(*call) error
	// parameters and headers list the query parameters and x-amz-* headers that handle implements.
	parameters, headers []string
	// An audited operation or a deletion always writes an audit record.
	isAudited, isDeletion bool
	// setsRetention means that the bucket's default and maximum retention apply to most keys.
	setsRetention bool
	// isConditional means that handle evaluates or refuses each of If-Match, If-None-Match and If-Unmodified-Since.
	isConditional bool
	// storesMetadata means that handle implements the x-amz-meta-* headers.
	storesMetadata bool

	method, selector                    string
	policyAction, versionedPolicyAction policy.Action
	metrics                             operationMetrics
}

// isUpload reports whether the method is one that sends content.
func (o *operation) isUpload() bool { return o.method == http.MethodPut || o.method == http.MethodPost }

// readsBody reports whether handle reads a body, and verifies the checksum of the request.
func (o *operation) readsBody() bool { return o.isUpload() && !o.isCopy && o.selector != "uploads" }

// listOperations returns the supported operations. The first that matches a request is selected.
func listOperations() []*operation {
	return slices.Concat(listObjectOperations(), listFixedFeatureOperations(), listBucketOperations())
}

func listObjectOperations() []*operation {
	version := []string{"versionId"}
	read := []string{"versionId", "partNumber"}
	for _, header := range storedHeaders {
		read = append(read, header.overrideParameter)
	}
	// `mc --preserve` sends this header with a read, for which S3 ignores it.
	readHeaders := append(listCustomerKeyHeaders(customerKeyPrefix), "x-amz-tagging-directive")
	customerKey := listCustomerKeyHeaders(customerKeyPrefix)
	encryption := slices.Concat(customerKey, []string{encryptionHeader, kmsKeyHeader, kmsContextHeader,
		encryptionHeader + "-bucket-key-enabled"})
	bypass := []string{"x-amz-bypass-governance-retention"}
	attributes := append([]string{
		"x-amz-tagging", "x-amz-object-lock-mode", "x-amz-object-lock-retain-until-date", "x-amz-object-lock-legal-hold",
	}, encryption...)
	source := append([]string{
		"x-amz-copy-source", "x-amz-copy-source-if-match", "x-amz-copy-source-if-none-match",
		"x-amz-copy-source-if-modified-since", "x-amz-copy-source-if-unmodified-since",
	}, listCustomerKeyHeaders(sourceKeyPrefix)...)
	directives := []string{"x-amz-metadata-directive", "x-amz-tagging-directive", "x-amz-object-annotation-directive"}
	// s3cmd builds a copy, also a multipart one, from the source's response headers and a directive. The directive changes no upload.
	copiedHeaders := []string{"x-amz-metadata-directive"}
	return []*operation{
		{
			name: "UploadPartCopy", route: "PUT /bucket/key?uploadId", isCopy: true, action: authorization.Write, handle: (*call).copyPart,
			parameters: []string{"partNumber"}, headers: slices.Concat(source, encryption, []string{"x-amz-copy-source-range"}), isConditional: true,
			storesMetadata: true,
		},
		{name: "UploadPart", route: "PUT /bucket/key?uploadId", action: authorization.Write, handle: (*call).uploadPart,
			parameters: []string{"partNumber"}, headers: encryption, isConditional: true, storesMetadata: true},
		{name: "PutObjectRetention", route: "PUT /bucket/key?retention", action: authorization.SetRetention, handle: (*call).putRetention,
			setsRetention: true, parameters: version, headers: bypass, isAudited: true},
		{name: "PutObjectLegalHold", route: "PUT /bucket/key?legal-hold", action: authorization.SetLegalHold, handle: (*call).putLegalHold,
			parameters: version, isAudited: true},
		{name: "PutObjectTagging", route: "PUT /bucket/key?tagging", action: authorization.Tag, handle: (*call).putObjectTags, parameters: version},
		{name: "PutObjectAcl", route: "PUT /bucket/key?acl", action: authorization.Write, handle: (*call).putObjectACL, parameters: version},
		{name: "CopyObject", route: "PUT /bucket/key", isCopy: true, action: authorization.Write, handle: (*call).copyObject, setsRetention: true,
			isConditional: true, storesMetadata: true, headers: slices.Concat(source, directives, attributes)},
		{name: "PutObject", route: "PUT /bucket/key", action: authorization.Write, handle: (*call).putObject, setsRetention: true,
			isConditional: true, storesMetadata: true, headers: attributes},

		{name: "CreateMultipartUpload", route: "POST /bucket/key?uploads", action: authorization.Write, handle: (*call).createUpload,
			setsRetention: true, isConditional: true, storesMetadata: true, headers: slices.Concat(attributes, copiedHeaders)},
		{name: "CompleteMultipartUpload", route: "POST /bucket/key?uploadId", action: authorization.Write, handle: (*call).completeUpload,
			setsRetention: true, isConditional: true, storesMetadata: true, headers: append([]string{"x-amz-mp-object-size"}, encryption...)},

		{name: "ListParts", route: "GET /bucket/key?uploadId", action: authorization.Write, handle: (*call).listParts,
			parameters: []string{"max-parts", "part-number-marker", "encoding-type"}, headers: customerKey},
		{name: "GetObjectRetention", route: "GET /bucket/key?retention", action: authorization.Read, handle: (*call).getRetention, parameters: version},
		{name: "GetObjectLegalHold", route: "GET /bucket/key?legal-hold", action: authorization.Read, handle: (*call).getLegalHold, parameters: version},
		{name: "GetObjectTagging", route: "GET /bucket/key?tagging", action: authorization.Read, handle: (*call).getObjectTags, parameters: version},
		{name: "GetObjectAcl", route: "GET /bucket/key?acl", action: authorization.Read, handle: (*call).getObjectACL, parameters: version},
		{
			name: "GetObjectAttributes", route: "GET /bucket/key?attributes", action: authorization.Read, handle: (*call).getObjectAttributes, isConditional: true,
			parameters: version, headers: append([]string{"x-amz-object-attributes", "x-amz-max-parts", "x-amz-part-number-marker"}, customerKey...),
		},
		{name: "GetObject", route: "GET /bucket/key", action: authorization.Read, handle: (*call).getObject, parameters: read, headers: readHeaders,
			isConditional: true},
		{name: "HeadObject", route: "HEAD /bucket/key", action: authorization.Read, handle: (*call).getObject, parameters: read, headers: readHeaders,
			isConditional: true},

		{name: "AbortMultipartUpload", route: "DELETE /bucket/key?uploadId", action: authorization.Write, handle: (*call).abortUpload, isConditional: true},
		{name: "DeleteObjectTagging", route: "DELETE /bucket/key?tagging", action: authorization.Tag, handle: (*call).deleteObjectTags, parameters: version},
		{name: "DeleteObject", route: "DELETE /bucket/key", action: authorization.AnyGrant, handle: (*call).deleteObject, parameters: version, headers: bypass,
			isDeletion: true, isConditional: true, isAuthorizedByHandler: true},
		{name: "DeleteObjects", route: "POST /bucket?delete", action: authorization.AnyGrant, handle: (*call).deleteObjects, headers: bypass, isDeletion: true,
			isAuthorizedByHandler: true},
	}
}

func listBucketOperations() []*operation {
	listing := func(parameters ...string) []string { return append(parameters, "prefix", "delimiter", "encoding-type") }
	return []*operation{
		{name: "ListBuckets", route: "GET /", action: authorization.AnyKey, handle: (*call).listBuckets,
			parameters: []string{"prefix", "max-buckets", "continuation-token", "bucket-region"}},

		{name: "ListChanges", route: "GET /bucket?x-changes", action: authorization.List, handle: (*call).listChanges,
			parameters: []string{"cursor", "prefix", "max-changes", "wait"}},
		{name: "ListObjectsV2", route: "GET /bucket?list-type", action: authorization.List, handle: (*call).listObjectsV2,
			parameters: listing("max-keys", "continuation-token", "start-after", "fetch-owner")},
		{name: "ListObjectVersions", route: "GET /bucket?versions", action: authorization.List, handle: (*call).listVersions,
			parameters: listing("max-keys", "key-marker", "version-id-marker")},
		{name: "ListMultipartUploads", route: "GET /bucket?uploads", action: authorization.List, handle: (*call).listUploads,
			parameters: listing("max-uploads", "key-marker", "upload-id-marker")},
		{name: "GetBucketLocation", route: "GET /bucket?location", action: authorization.AnyGrant, handle: (*call).getBucketLocation},
		{name: "GetBucketVersioning", route: "GET /bucket?versioning", action: authorization.ReadBucketConfig, handle: (*call).getVersioning},
		{name: "GetObjectLockConfiguration", route: "GET /bucket?object-lock", action: authorization.ReadBucketConfig, handle: (*call).getLockConfiguration},
		{name: "GetBucketLifecycleConfiguration", route: "GET /bucket?lifecycle", action: authorization.ReadBucketConfig, handle: (*call).getLifecycle},
		{name: "GetBucketTagging", route: "GET /bucket?tagging", action: authorization.ReadBucketConfig, handle: (*call).getBucketTags},
		{name: "GetBucketEncryption", route: "GET /bucket?encryption", action: authorization.ReadBucketConfig, handle: (*call).getBucketEncryption},
		{name: "GetBucketNotificationConfiguration", route: "GET /bucket?notification", action: authorization.ReadBucketConfig,
			handle: (*call).getNotifications},
		{name: "GetBucketAcl", route: "GET /bucket?acl", action: authorization.ReadBucketConfig, handle: (*call).getBucketACL},
		{name: "GetBucketPolicy", route: "GET /bucket?policy", action: authorization.ReadBucketConfig, handle: (*call).getBucketPolicy},
		{name: "GetBucketPolicyStatus", route: "GET /bucket?policyStatus", action: authorization.ReadBucketConfig, handle: (*call).getBucketPolicyStatus},
		{name: "GetBucketReplication", route: "GET /bucket?replication", action: authorization.ReadBucketConfig, handle: (*call).getBucketReplication},
		{name: "GetBucketCors", route: "GET /bucket?cors", action: authorization.ReadBucketConfig, handle: (*call).getBucketCors},
		{name: "ListObjects", route: "GET /bucket", action: authorization.List, handle: (*call).listObjectsV1, parameters: listing("max-keys", "marker")},
		{name: "HeadBucket", route: "HEAD /bucket", action: authorization.AnyGrant, handle: (*call).headBucket},

		{name: "PutBucketVersioning", route: "PUT /bucket?versioning", action: authorization.WriteBucketConfig, handle: (*call).putVersioning, isAudited: true},
		{name: "PutObjectLockConfiguration", route: "PUT /bucket?object-lock", action: authorization.WriteBucketConfig,
			handle: (*call).putLockConfiguration, headers: []string{"x-amz-bucket-object-lock-token"}, isAudited: true},
		{name: "PutBucketLifecycleConfiguration", route: "PUT /bucket?lifecycle", action: authorization.WriteBucketConfig,
			handle: (*call).putLifecycle, headers: []string{transitionSizeHeader}, isAudited: true},
		{name: "PutBucketTagging", route: "PUT /bucket?tagging", action: authorization.WriteBucketConfig, handle: (*call).putBucketTags},
		{name: "PutBucketEncryption", route: "PUT /bucket?encryption", action: authorization.WriteBucketConfig, handle: (*call).putBucketEncryption,
			isAudited: true},
		{name: "PutBucketNotificationConfiguration", route: "PUT /bucket?notification", action: authorization.WriteBucketConfig,
			handle: (*call).putNotifications, headers: []string{"x-amz-skip-destination-validation"}, isAudited: true},
		{name: "PutBucketAcl", route: "PUT /bucket?acl", action: authorization.WriteBucketConfig, handle: (*call).putBucketACL},
		{name: "PutBucketPolicy", route: "PUT /bucket?policy", action: authorization.WriteBucketConfig, handle: (*call).putBucketPolicy, isAudited: true},
		{name: "PutBucketReplication", route: "PUT /bucket?replication", action: authorization.WriteBucketConfig,
			handle: (*call).putBucketReplication, headers: []string{"x-amz-bucket-object-lock-token"}, isAudited: true},
		{name: "PutBucketCors", route: "PUT /bucket?cors", action: authorization.WriteBucketConfig, handle: (*call).putBucketCors, isAudited: true},
		{name: "CreateBucket", route: "PUT /bucket", action: authorization.AnyGrant, handle: (*call).createBucket,
			headers: []string{"x-amz-bucket-object-lock-enabled", "x-amz-object-ownership"}, isAudited: true, isAuthorizedByHandler: true},

		{name: "DeleteBucketLifecycle", route: "DELETE /bucket?lifecycle", action: authorization.WriteBucketConfig, handle: (*call).deleteLifecycle, isAudited: true},
		{name: "DeleteBucketEncryption", route: "DELETE /bucket?encryption", action: authorization.WriteBucketConfig,
			handle: (*call).deleteBucketEncryption, isAudited: true},
		{name: "DeleteBucketTagging", route: "DELETE /bucket?tagging", action: authorization.WriteBucketConfig, handle: (*call).deleteBucketTags},
		{name: "DeleteBucketPolicy", route: "DELETE /bucket?policy", action: authorization.WriteBucketConfig, handle: (*call).deleteBucketPolicy,
			isAudited: true},
		{name: "DeleteBucketReplication", route: "DELETE /bucket?replication", action: authorization.WriteBucketConfig,
			handle: (*call).deleteBucketReplication, isAudited: true},
		{name: "DeleteBucketCors", route: "DELETE /bucket?cors", action: authorization.WriteBucketConfig, handle: (*call).deleteBucketCors, isAudited: true},
		{name: "DeleteBucket", route: "DELETE /bucket", action: authorization.DeleteBucket, handle: (*call).deleteBucket, isAudited: true,
			isAuthorizedByHandler: true},
	}
}
