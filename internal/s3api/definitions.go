package s3api

import (
	"cmp"
	"slices"
	"strings"

	"github.com/rangestore/rangestore/internal/object"
)

// definedParameters holds the subresources and query parameters of the S3 API. The last line has those by which
// clients of other stores select an operation.
var definedParameters = strings.Fields(`
	abac accelerate acl analytics annotation annotation-prefix annotationName attributes bucket-region continuation-token cors delete
	delimiter encoding-type encryption fetch-owner id intelligent-tiering inventory key-marker legal-hold lifecycle list-type location
	logging marker max-annotation-results max-buckets max-directory-buckets max-keys max-parts max-uploads metadataAnnotationTable
	metadataConfiguration metadataInventoryTable metadataJournalTable metadataTable metrics notification object-lock ownershipControls
	part-number-marker partNumber policy policyStatus prefix publicAccessBlock renameObject replication requestPayment
	response-cache-control response-content-disposition response-content-encoding response-content-language response-content-type
	response-expires restore retention select select-type session start-after tagging torrent upload-id-marker uploadId uploads
	version-id-marker versionId versioning versions website
	append events lambdaArn position replication-check replication-metrics replication-reset replication-reset-status`)

// responseOnlyHeaders holds the headers that S3 defines only for responses. A client that builds a write from the
// response to a read repeats them, and they request nothing.
var responseOnlyHeaders = strings.Fields(`
	x-amz-abort-date x-amz-abort-rule-id x-amz-archive-status x-amz-bucket-region x-amz-copy-source-version-id x-amz-delete-marker
	x-amz-expiration x-amz-id-2 x-amz-missing-meta x-amz-mp-parts-count x-amz-object-size x-amz-replication-status
	x-amz-request-charged x-amz-request-id x-amz-restore x-amz-tagging-count x-amz-version-id`)

// isDefinedParameter ignores case, so that a deletion with "versionid" is not taken for one without a version.
func isDefinedParameter(name string) bool { return containsFold(definedParameters, name) }

func containsFold(candidates []string, text string) bool {
	return slices.ContainsFunc(candidates, func(candidate string) bool { return strings.EqualFold(candidate, text) })
}

// enumeration holds the values that the S3 API defines for a header.
type enumeration struct {
	supported, unsupported []string
	// undefinedCode defaults to InvalidArgument.
	undefinedCode object.Code
}

const (
	transitionSizeHeader  = "x-amz-transition-default-minimum-object-size"
	defaultTransitionSize = "all_storage_classes_128K"
	transitionSizeByClass = "varies_by_storage_class"
)

var (
	cannedACLs = enumeration{
		supported:   []string{"private", "bucket-owner-full-control", "bucket-owner-read"},
		unsupported: []string{"public-read", "public-read-write", "authenticated-read", "aws-exec-read", "log-delivery-write"},
	}
	storageClasses = enumeration{
		supported: object.ListStorageClassNames(), undefinedCode: invalidStorageClass,
		unsupported: strings.Fields(`GLACIER DEEP_ARCHIVE OUTPOSTS SNOW EXPRESS_ONEZONE FSX_OPENZFS FSX_ONTAP AWS_BACKUP_WARM
			AWS_BACKUP_LOW_COST_WARM`),
	}
	bucketNamespaces = enumeration{supported: []string{"global"}, unsupported: []string{"account-regional"}}
	encryptionModes  = enumeration{supported: []string{encryptionAlgorithm},
		unsupported: []string{"aws:fsx", "aws:backup", "aws:kms", "aws:kms:dsse"}}
	ownershipModes  = enumeration{supported: []string{"BucketOwnerEnforced", "BucketOwnerPreferred"}, unsupported: []string{"ObjectWriter"}}
	transitionSizes = enumeration{supported: []string{defaultTransitionSize, transitionSizeByClass}}
)

// checkValue accepts an empty value and the supported ones.
func (e *enumeration) checkValue(name, value string) error {
	if value == "" || containsFold(e.supported, value) {
		return nil
	}
	code, problem := cmp.Or(e.undefinedCode, object.InvalidArgument), "is not valid"
	if containsFold(e.unsupported, value) {
		code, problem = object.NotImplemented, "is not implemented"
	}
	return object.NewError(code, "%s: %.64q %s; supported: %s.", name, value, problem, cmp.Or(strings.Join(e.supported, ", "), "none"))
}
