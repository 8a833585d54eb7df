package s3_test

import (
	"encoding/xml"
	"io"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
)

// sendPresigned presigns a request for target, which follows the bucket's path, and returns its status and body.
func (f *fixture) sendPresigned(method, target, body string) (int, string) {
	f.Helper()
	options := f.writer.Options()
	credentials, err := options.Credentials.Retrieve(f.ctx)
	require.NoError(f, err)
	request, err := http.NewRequest(method, *options.BaseEndpoint+"/"+*f.bucket+target+"&X-Amz-Expires=600", strings.NewReader(body))
	require.NoError(f, err)
	signedURL, _, err := v4.NewSigner().PresignHTTP(f.ctx, credentials, request, "UNSIGNED-PAYLOAD", "s3", options.Region, time.Now())
	require.NoError(f, err)
	request.URL, err = url.Parse(signedURL)
	require.NoError(f, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(f, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(f, err)
	return response.StatusCode, string(content)
}

func (f *fixture) requirePresigned(expectedStatus int, method, target, body string) string {
	f.Helper()
	status, content := f.sendPresigned(method, target, body)
	require.Equal(f, expectedStatus, status, "%s %s: %s", method, target, content)
	return content
}

func TestBucketFeaturesReportTheirDefaultState(t *testing.T) {
	f := newFixture(t, unversionedBucket)
	for query, expected := range map[string]string{
		"abac": "Disabled", "accelerate": "AccelerateConfiguration", "analytics": "IsTruncated", "encryption": "AES256",
		"intelligent-tiering": "IsTruncated", "inventory": "IsTruncated", "logging": "BucketLoggingStatus", "metrics": "IsTruncated",
		"notification": "NotificationConfiguration", "ownershipControls": "BucketOwnerEnforced", "publicAccessBlock": "BlockPublicAcls",
		"requestPayment": "BucketOwner",
	} {
		require.Contains(t, f.requirePresigned(200, "GET", "?"+query, ""), expected)
		require.Contains(t, f.requirePresigned(404, "GET", "-absent?"+query, ""), "<Code>NoSuchBucket<")
	}
	for query, expected := range map[string]string{
		"cors": "NoSuchCORSConfiguration", "policy": "NoSuchBucketPolicy", "policyStatus": "NoSuchBucketPolicy",
		"replication": "ReplicationConfigurationNotFoundError", "website": "NoSuchWebsiteConfiguration", "metrics&id=a": "NoSuchConfiguration",
	} {
		require.Contains(t, f.requirePresigned(404, "GET", "?"+query, ""), expected)
	}
	response, err := http.Head(*f.reader.Options().BaseEndpoint + "/" + *f.bucket)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, []any{403, "us-east-1"}, []any{response.StatusCode, response.Header.Get("X-Amz-Bucket-Region")})
}

func TestRequestForTheFixedStateSucceeds(t *testing.T) {
	f := newFixture(t, unversionedBucket)
	for _, query := range []string{"?abac", "?accelerate", "?logging", "?ownershipControls", "?publicAccessBlock", "?requestPayment"} {
		state := f.requirePresigned(200, "GET", query, "")
		f.requirePresigned(200, "PUT", query, state)
		require.Contains(t, f.requirePresigned(404, "PUT", "-absent"+query, state), "<Code>NoSuchBucket<")
	}
	block := &types.PublicAccessBlockConfiguration{BlockPublicAcls: new(true), BlockPublicPolicy: new(true), IgnorePublicAcls: new(true),
		RestrictPublicBuckets: new(true)}
	f.requireSuccess(f.writer.PutPublicAccessBlock(f.ctx, &s3.PutPublicAccessBlockInput{Bucket: f.bucket, PublicAccessBlockConfiguration: block}))
	block.BlockPublicPolicy = new(false)
	f.expectError(501, "NotImplemented")(f.writer.PutPublicAccessBlock(f.ctx,
		&s3.PutPublicAccessBlockInput{Bucket: f.bucket, PublicAccessBlockConfiguration: block}))
	f.requirePresigned(200, "PUT", "?accelerate", "<AccelerateConfiguration>\r\n <Status> Suspended </Status></AccelerateConfiguration>")
	f.requirePresigned(204, "DELETE", "?website", "")
	for _, query := range []string{"?ownershipControls", "?publicAccessBlock"} {
		state := f.requirePresigned(200, "GET", query, "")
		f.requirePresigned(204, "DELETE", query, "")
		f.requirePresigned(404, "GET", query, "")
		f.requirePresigned(200, "PUT", query, state)
		require.Equal(t, state, f.requirePresigned(200, "GET", query, ""))
	}
	f.requireSuccess(f.writer.CreateBucket(f.ctx, &s3.CreateBucketInput{Bucket: f.bucket}, withHeader("X-Amz-Bucket-Namespace", "global")))
}

func TestHeadersThatRequestNothingAreIgnored(t *testing.T) {
	f := newFixture(t, versionedBucket)
	first := f.putObject("key", "content")
	copied, err := f.writer.CopyObject(f.ctx, &s3.CopyObjectInput{Bucket: f.bucket, Key: new("key"), CopySource: new(*f.bucket + "/key"),
		MetadataDirective: types.MetadataDirectiveReplace}, withHeader("X-Amz-Version-Id", *first.VersionId), withHeader("X-Amz-Id-2", "host"))
	require.NoError(t, err)
	require.NotEqual(t, *first.VersionId, *copied.VersionId)
	f.requireSuccess(f.writer.CreateMultipartUpload(f.ctx, &s3.CreateMultipartUploadInput{Bucket: f.bucket, Key: new("image")},
		withHeader("Content-Md5", "mgNkuembtIDdJeHwKEyFVQ==")))

	keyed := f.useCustomerKey(firstKey)
	keyed.deleteObject("key", nil)
	keyed.requireEntryCounts(2, 1)
}

func TestUnimplementedOperationIsNamedWithoutASignature(t *testing.T) {
	f := newFixture(t, unversionedBucket)
	for _, test := range []struct {
		status                      int
		method, target, contentType string
	}{{501, "POST", "", "multipart/form-data; boundary=b"}, {501, "GET", "?events=b&events=a", ""}, {403, "GET", "", ""}} {
		request, err := http.NewRequest(test.method, *f.writer.Options().BaseEndpoint+"/"+*f.bucket+test.target, nil)
		require.NoError(t, err)
		request.Header.Set("Content-Type", test.contentType)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, test.status, response.StatusCode, test)
	}
}

func TestProvisionedSettingsAreReportedBack(t *testing.T) {
	f := newFixture(t, unversionedBucket)
	bucket, tags := new(*f.bucket+"-tagged"), []types.Tag{{Key: new("purpose"), Value: new("backup")}}
	create := &s3.CreateBucketInput{Bucket: bucket, CreateBucketConfiguration: &types.CreateBucketConfiguration{Tags: tags}}
	f.requireSuccess(f.writer.CreateBucket(f.ctx, create))
	f.requireSuccess(f.writer.CreateBucket(f.ctx, create))
	stored, err := f.reader.GetBucketTagging(f.ctx, &s3.GetBucketTaggingInput{Bucket: bucket, ExpectedBucketOwner: new("rangestore")})
	require.NoError(t, err)
	require.Equal(t, tags, stored.TagSet)
	create.Bucket = f.bucket
	f.expectError(409, "BucketAlreadyOwnedByYou")(f.writer.CreateBucket(f.ctx, create))

	for requested, expected := range map[types.TransitionDefaultMinimumObjectSize]string{
		"": "all_storage_classes_128K", "varies_by_storage_class": "varies_by_storage_class",
	} {
		rule := types.LifecycleRule{Status: "Enabled", Expiration: &types.LifecycleExpiration{Days: new(int32(30))}}
		put, err := f.writer.PutBucketLifecycleConfiguration(f.ctx, &s3.PutBucketLifecycleConfigurationInput{Bucket: bucket,
			TransitionDefaultMinimumObjectSize: requested, LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: []types.LifecycleRule{rule}}})
		require.NoError(t, err)
		get, err := f.reader.GetBucketLifecycleConfiguration(f.ctx, &s3.GetBucketLifecycleConfigurationInput{Bucket: bucket})
		require.NoError(t, err)
		require.EqualValues(t, expected, put.TransitionDefaultMinimumObjectSize)
		require.EqualValues(t, expected, get.TransitionDefaultMinimumObjectSize)
	}
}

func TestPresignedRequestForms(t *testing.T) {
	f := newFixture(t, lockedBucket)
	f.requirePresigned(200, "PUT", "/key?job_id=17&x-amz-security-token=&x-amz-checksum-crc32=AAAAAA%3D%3D", "content")
	require.NotNil(t, f.requireContent("key", nil, "content").ChecksumCRC32)
	require.Equal(t, "content", f.requirePresigned(200, "GET", "/key?x-amz-tagging-directive=ACCESS", ""))
	require.Contains(t, f.requirePresigned(400, "PUT", "/key?x-amz-checksum-crc32=AAAAAQ%3D%3D", "content"), "BadDigest")

	upload := "/image?uploadId=" + *f.openUpload("image").UploadId
	f.requirePresigned(200, "PUT", upload+"&partNumber=1&x-amz-checksum-crc32=AAAAAA%3D%3D", "part")
	f.requirePresigned(200, "POST", upload, `<?xml version="1.0" encoding="ISO-8859-1"?><CompletedMultipartUpload><Part>`+
		"<PartNumber>1</PartNumber><ETag>"+computeETag([]byte("part"))+"</ETag></Part></CompletedMultipartUpload>")
	f.requireContent("image", nil, "part")

	retainUntil := time.Now().UTC().Add(time.Hour).Truncate(time.Second)
	f.requirePresigned(200, "PUT", "/key?retention",
		"<Retention><Mode>GOVERNANCE</Mode><RetainUntilDate>"+retainUntil.Format("2006-01-02T15:04:05")+"</RetainUntilDate></Retention>")
	require.Equal(t, retainUntil, *f.headObject("key").ObjectLockRetainUntilDate)

	var listing struct{ Prefix string }
	content := f.requirePresigned(200, "GET", "?metadata=true&encoding-type=url&prefix="+url.QueryEscape("03:00+02 ü%\x01/"), "")
	require.NoError(t, xml.Unmarshal([]byte(content), &listing))
	require.Equal(t, "03:00%2B02 ü%25%01/", listing.Prefix)
}

func TestCopyAndRangeForms(t *testing.T) {
	f := newFixture(t, unversionedBucket)
	f.putObject("disk 1", "space")
	f.putObject("disk+1", "plus")
	for source, expected := range map[string]string{"disk+1": "space", "disk%2B1": "plus"} {
		f.requireSuccess(f.writer.CopyObject(f.ctx, &s3.CopyObjectInput{Bucket: f.bucket, Key: new("copy"), CopySource: new(*f.bucket + "/" + source)}))
		f.requireContent("copy", nil, expected)
	}
	f.requireSuccess(f.writer.CopyObject(f.ctx,
		&s3.CopyObjectInput{Bucket: f.bucket, Key: new("copy"), CopySource: new(*f.bucket + "/copy"), StorageClass: "STANDARD"}))

	f.putObject("empty", "")
	get := f.makeGet("empty", nil)
	get.Range = new("bytes=-8")
	require.Nil(t, f.requireBytes(get, nil).ContentRange)
	get.Range = new("bytes=0-7")
	f.expectError(416, "InvalidRange")(f.reader.GetObject(f.ctx, get))
}

func TestListingsReportTheChecksumKind(t *testing.T) {
	f := newFixture(t, versionedBucket)
	requireListed := func(target, algorithm, checksumType string) {
		t.Helper()
		require.Contains(t, f.requirePresigned(200, "GET", target, ""),
			"<ChecksumAlgorithm>"+algorithm+"</ChecksumAlgorithm><ChecksumType>"+checksumType+"</ChecksumType>")
	}
	f.requirePresigned(200, "PUT", "/key?x-amz-checksum-algorithm=SHA256&x-amz-meta-a=b", "content")
	upload := f.uploadParts(&s3.CreateMultipartUploadInput{Key: new("key"), ChecksumAlgorithm: "CRC32C"}, []byte("part"))
	requireListed("?uploads", "CRC32C", "COMPOSITE")
	versionID := f.completeUpload(upload).VersionId
	requireListed("?list-type=2", "CRC32C", "COMPOSITE")
	requireListed("?versions", "CRC32C", "COMPOSITE")
	requireListed("?versions", "SHA256", "FULL_OBJECT")
	f.deleteObject("key", versionID)
	requireListed("?prefix=key", "SHA256", "FULL_OBJECT")
	f.requirePresigned(200, "PUT", "/key?x-id=PutObject", "content")
	require.NotContains(t, f.requirePresigned(200, "GET", "?list-type=2", ""), "Checksum")
}
