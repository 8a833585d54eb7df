package s3_test

import (
	"io"
	"net/http"
	"syscall"
	"testing"
	"time"

	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/stretchr/testify/require"
)

// dropFirstResponse makes the SDK retry a call whose first attempt the server has fully processed.
func dropFirstResponse(options *s3.Options) {
	client, isDropped := options.HTTPClient, false
	options.Retryer = retry.NewStandard(func(options *retry.StandardOptions) { options.MaxBackoff = time.Millisecond })
	options.HTTPClient = smithyhttp.ClientDoFunc(func(request *http.Request) (*http.Response, error) {
		response, err := client.Do(request)
		if err != nil || isDropped {
			return response, err
		}
		isDropped = true
		_, _ = io.Copy(io.Discard, response.Body)
		response.Body.Close()
		return nil, &smithyhttp.RequestSendError{Err: syscall.ECONNRESET}
	})
}

func TestSDKRetryAfterLostResponseAppliesOnce(t *testing.T) {
	f := newFixture(t, versionedBucket)
	etag := f.putObject("key", "a").ETag
	f.requireSuccess(f.writer.PutObject(f.ctx, f.makeConditionalPut("b", etag, nil), dropFirstResponse))
	f.requireSuccess(f.writer.CopyObject(f.ctx, f.makeCopy("copy", "key"), dropFirstResponse))
	upload := f.openUpload("image", []byte("a"))
	upload.IfNoneMatch = new("*")
	f.completeUpload(upload, dropFirstResponse)
	f.requireSuccess(f.writer.DeleteObject(f.ctx, &s3.DeleteObjectInput{Bucket: f.bucket, Key: new("key")}, dropFirstResponse))
	f.requireEntryCounts(4, 1)

	created, err := f.writer.CreateMultipartUpload(f.ctx, &s3.CreateMultipartUploadInput{Bucket: f.bucket, Key: new("image")}, dropFirstResponse)
	require.NoError(t, err)
	f.requireSuccess(f.writer.AbortMultipartUpload(f.ctx,
		&s3.AbortMultipartUploadInput{Bucket: f.bucket, Key: created.Key, UploadId: created.UploadId}, dropFirstResponse))
	uploads, err := f.reader.ListMultipartUploads(f.ctx, &s3.ListMultipartUploadsInput{Bucket: f.bucket})
	require.NoError(t, err)
	require.Empty(t, uploads.Uploads)

	other := new(*f.bucket + "-other")
	f.requireSuccess(f.writer.CreateBucket(f.ctx, &s3.CreateBucketInput{Bucket: other}, dropFirstResponse))
	f.requireSuccess(f.writer.DeleteBucket(f.ctx, &s3.DeleteBucketInput{Bucket: other}, dropFirstResponse))
}

func TestRetryOfAnObjectACLHasNoHeadersOfALaterDeleteMarker(t *testing.T) {
	f := newFixture(t, versionedBucket)
	f.putObject("key", "a")
	input := &s3.PutObjectAclInput{Bucket: f.bucket, Key: new("key"), ACL: types.ObjectCannedACLPrivate}
	f.requireSuccess(f.writer.PutObjectAcl(f.ctx, input, withToken("acl")))
	f.deleteObject("key", nil)
	output, err := f.reader.PutObjectAcl(f.ctx, input, withToken("acl"))
	require.NoError(t, err)
	header := awsmiddleware.GetRawResponse(output.ResultMetadata).(*smithyhttp.Response).Header
	require.Empty(t, header.Get("x-amz-delete-marker")+header.Get("x-amz-version-id"))
}

func TestClientTokenKeepsItsOutcomeAcrossGatewaysAndSplits(t *testing.T) {
	f := newFixture(t, versionedBucket)
	etag := f.putObject("key", "a").ETag
	winner, err := f.writer.PutObject(f.ctx, f.makeConditionalPut("b", etag, nil), withToken("winner"))
	require.NoError(t, err)
	requireFailed := f.expectError(412, "PreconditionFailed")
	requireFailed(f.writer.PutObject(f.ctx, f.makeConditionalPut("c", nil, new("*")), withToken("loser")))

	// Evaluated anew, the winner would now fail and the loser would succeed.
	f.deleteObject("key", nil)
	f.splitRange("key")
	repeated, err := f.reader.PutObject(f.ctx, f.makeConditionalPut("b", etag, nil), withToken("winner"))
	require.NoError(t, err)
	require.Equal(t, []*string{winner.VersionId, winner.ETag}, []*string{repeated.VersionId, repeated.ETag})
	requireFailed(f.reader.PutObject(f.ctx, f.makeConditionalPut("c", nil, new("*")), withToken("loser")))

	requireMismatch := f.expectError(400, "IdempotentParameterMismatch")
	requireMismatch(f.reader.PutObject(f.ctx, f.makeConditionalPut("other body", etag, nil), withToken("winner")))
	requireMismatch(f.reader.PutObject(f.ctx, f.makePut("key", "b"), withToken("winner")))
	f.requireEntryCounts(2, 1)
	f.requireContent("key", winner.VersionId, "b")
}

// One token covers the whole call, so two items of one key must not share one recorded outcome.
func TestDeleteObjectsTokenCoversEachItemSeparately(t *testing.T) {
	f := newFixture(t, versionedBucket)
	key := new("key")
	input := &s3.DeleteObjectsInput{Bucket: f.bucket, Delete: &types.Delete{Objects: []types.ObjectIdentifier{
		{Key: key, VersionId: f.putObject("key", "a").VersionId}, {Key: key, VersionId: f.putObject("key", "b").VersionId}, {Key: key}, {Key: key},
	}}}
	first, err := f.writer.DeleteObjects(f.ctx, input, withToken("batch"))
	require.NoError(t, err)
	require.Len(t, first.Deleted, 4)
	repeated, err := f.reader.DeleteObjects(f.ctx, input, withToken("batch"))
	require.NoError(t, err)
	require.Equal(t, first.Deleted, repeated.Deleted)
	f.requireEntryCounts(0, 2)
}

// A client that times out retries while its first attempt is still streaming. Each attempt stores
// its own bytes, but all must name one readable version.
func TestOverlappingAttemptsWithOneTokenCreateOneVersion(t *testing.T) {
	f := newFixture(t, versionedBucket)
	content := string(generateBytes(1, 2<<20))
	versionIDs := make([]*string, 8)
	f.runConcurrently(len(versionIDs), func(index int) error {
		output, err := f.cluster.NewS3Client(index, disableRetries).PutObject(f.ctx, f.makeConditionalPut(content, nil, new("*")), withToken("overlapping"))
		if err == nil {
			versionIDs[index] = output.VersionId
		}
		return err
	})
	f.requireEntryCounts(1, 0)
	for _, versionID := range versionIDs {
		f.requireContent("key", versionID, content)
	}
}

// DeleteBucket aborts open uploads before it reaches the controller. A retry must not do that to
// the uploads of a bucket that has since been created under the same name.
func TestRetriedDeleteBucketAbortsNoUpload(t *testing.T) {
	f := newFixture(t, versionedBucket)
	f.requireSuccess(f.writer.DeleteBucket(f.ctx, &s3.DeleteBucketInput{Bucket: f.bucket}, withToken("deletion")))
	f.requireSuccess(f.writer.CreateBucket(f.ctx, &s3.CreateBucketInput{Bucket: f.bucket}))
	upload := f.openUpload("key", []byte("a"))
	f.requireSuccess(f.reader.DeleteBucket(f.ctx, &s3.DeleteBucketInput{Bucket: f.bucket}, withToken("deletion")))
	f.completeUpload(upload)
	f.requireContent("key", nil, "a")
}

func TestTokenKeepsItsOutcomeWhenItsBucketIsRecreated(t *testing.T) {
	f := newFixture(t, versionedBucket)
	original, err := f.writer.PutObject(f.ctx, f.makePut("key", "old"), withToken("put"))
	require.NoError(t, err)
	f.deleteObject("key", original.VersionId)
	deletion := &s3.DeleteObjectInput{Bucket: f.bucket, Key: new("other")}
	marker, err := f.writer.DeleteObject(f.ctx, deletion, withToken("delete"))
	require.NoError(t, err)
	f.deleteObject("other", marker.VersionId)
	f.splitRange("m")
	for range 2 {
		f.requireSuccess(f.writer.DeleteBucket(f.ctx, &s3.DeleteBucketInput{Bucket: f.bucket}))
		f.requireSuccess(f.writer.CreateBucket(f.ctx, &s3.CreateBucketInput{Bucket: f.bucket}))
	}
	f.putObject("key", "new")
	f.putObject("other", "new")

	retried, err := f.writer.PutObject(f.ctx, f.makePut("key", "old"), withToken("put"))
	require.NoError(t, err)
	require.Equal(t, original.VersionId, retried.VersionId)
	f.requireSuccess(f.writer.DeleteObject(f.ctx, deletion, withToken("delete")))
	f.expectError(http.StatusBadRequest, "IdempotentParameterMismatch")(f.writer.PutObject(f.ctx, f.makePut("key", "different"), withToken("put")))
	f.requireContent("key", nil, "new")
	f.requireContent("other", nil, "new")
}

func TestCopyRetryReturnsItsOriginalSource(t *testing.T) {
	f := newFixture(t, versionedBucket)
	sourceIDs, upload := []*string{f.putObject("source", "one").VersionId}, f.openUpload("image")
	partInput := &s3.UploadPartCopyInput{
		Bucket: f.bucket, Key: upload.Key, UploadId: upload.UploadId, PartNumber: new(int32(1)),
		CopySource: f.makeCopy("", "source").CopySource,
	}
	sendCopies := func(client *s3.Client) []any {
		version, err := client.CopyObject(f.ctx, f.makeCopy("target", "source"), withToken("copy"))
		require.NoError(t, err)
		part, err := client.UploadPartCopy(f.ctx, partInput, withToken("copy"))
		require.NoError(t, err)
		require.Equal(t, []*string{sourceIDs[0], sourceIDs[0]}, []*string{version.CopySourceVersionId, part.CopySourceVersionId})
		return []any{version.VersionId, version.CopyObjectResult, part.CopyPartResult}
	}
	original := sendCopies(f.writer)
	for _, content := range []string{"one", "two"} {
		sourceIDs = append(sourceIDs, f.putObject("source", content).VersionId)
		require.Equal(t, original, sendCopies(f.reader))
	}
	for _, versionID := range sourceIDs {
		f.deleteObject("source", versionID)
	}
	require.Equal(t, original, sendCopies(f.reader))

	upload.MultipartUpload.Parts = []types.CompletedPart{{PartNumber: partInput.PartNumber, ETag: new(computeETag([]byte("one")))}}
	f.completeUpload(upload)
	require.Equal(t, original, sendCopies(f.reader))
	f.requireContent("image", nil, "one")
	f.requireEntryCounts(2, 0)
	partInput.CopySourceRange = new("bytes=0-1")
	f.expectError(400, "IdempotentParameterMismatch")(f.writer.UploadPartCopy(f.ctx, partInput, withToken("copy")))
}

func TestBucketTokenAdmitsOneRequest(t *testing.T) {
	f := newFixture(t, unversionedBucket)
	putVersioning := func(bucket *string, status types.BucketVersioningStatus) (any, error) {
		return f.writer.PutBucketVersioning(f.ctx, &s3.PutBucketVersioningInput{
			Bucket: bucket, VersioningConfiguration: &types.VersioningConfiguration{Status: status},
		}, withToken("setup"))
	}
	requireMismatch, other := f.expectError(400, "IdempotentParameterMismatch"), new(*f.bucket+"-other")
	f.requireSuccess(putVersioning(f.bucket, types.BucketVersioningStatusEnabled))
	requireMismatch(putVersioning(f.bucket, types.BucketVersioningStatusSuspended))
	f.requireSuccess(putVersioning(f.bucket, types.BucketVersioningStatusEnabled))
	require.NotNil(t, f.putObject("key", "a").VersionId)

	// Another bucket or operation is another scope.
	f.requireSuccess(f.writer.CreateBucket(f.ctx, &s3.CreateBucketInput{Bucket: other}, withToken("setup")))
	f.requireSuccess(putVersioning(other, types.BucketVersioningStatusSuspended))
	f.requireSuccess(f.writer.DeleteBucket(f.ctx, &s3.DeleteBucketInput{Bucket: other}, withToken("setup")))
	withLock := &s3.CreateBucketInput{Bucket: other, ObjectLockEnabledForBucket: new(true)}
	requireMismatch(f.writer.CreateBucket(f.ctx, withLock, withToken("setup")))
}
