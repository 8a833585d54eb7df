package clients_test

import (
	"bytes"
	"context"
	"io"
	"net"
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

func sendPresigned(t *testing.T, presigned *v4.PresignedHTTPRequest, body string) string {
	request, err := http.NewRequestWithContext(t.Context(), presigned.Method, presigned.URL, strings.NewReader(body))
	require.NoError(t, err)
	request.Header = presigned.SignedHeader
	response, err := new(http.Transport).RoundTrip(request)
	require.NoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return string(content)
}

func TestPresignedRoundTrip(t *testing.T) {
	t.Parallel()
	client := cluster.NewS3Client(0)
	bucket, key, presigner := createLockedBucket(t, client), new("disk +ü"), s3.NewPresignClient(client)
	upload, err := presigner.PresignPutObject(t.Context(), &s3.PutObjectInput{Bucket: bucket, Key: key, Metadata: map[string]string{"host": "a"}})
	require.NoError(t, err)
	require.Empty(t, sendPresigned(t, upload, "content"))
	download, err := presigner.PresignGetObject(t.Context(), &s3.GetObjectInput{Bucket: bucket, Key: key})
	require.NoError(t, err)
	require.Equal(t, "content", sendPresigned(t, download, ""))
	_, output := readText(t, client, &s3.GetObjectInput{Bucket: bucket, Key: key})
	require.Equal(t, map[string]string{"host": "a"}, output.Metadata)
}

// A development cluster takes BUCKET.localhost as the name of a bucket.
func TestVirtualHostedAddressing(t *testing.T) {
	t.Parallel()
	endpoint, err := url.Parse(cluster.Endpoints[0])
	require.NoError(t, err)
	client := cluster.NewS3Client(0, func(options *s3.Options) {
		options.UsePathStyle, options.BaseEndpoint = false, new("http://localhost:"+endpoint.Port())
		options.HTTPClient = &http.Client{Transport: &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) {
			return net.Dial("tcp", endpoint.Host)
		}}}
	})
	bucket := createLockedBucket(t, client)
	putText(t, client, bucket, "a/b", "content")
	text, _ := readText(t, cluster.NewS3Client(1), &s3.GetObjectInput{Bucket: bucket, Key: new("a/b")})
	require.Equal(t, "content", text)
}

func TestKeysSurviveEveryEncoding(t *testing.T) {
	t.Parallel()
	client := cluster.NewS3Client(0)
	bucket := createLockedBucket(t, client)
	keys := []string{"/", "a\x01\r\n", "a//../b", "vm 1", "vm%20", "vm%2B", "vm&<3>", "vm+1", "vm?#", "vmé", "vmＡ", "vm💾"}
	for _, key := range keys {
		putText(t, client, bucket, key, key)
		text, _ := readText(t, client, &s3.GetObjectInput{Bucket: bucket, Key: &key})
		require.Equal(t, key, text)
	}
	decodeKey := func(text *string) *string {
		decoded, err := url.QueryUnescape(*text)
		require.NoError(t, err)
		return &decoded
	}
	var objectMarker, keyMarker, versionMarker *string
	for index, key := range keys {
		objects, err := client.ListObjects(t.Context(), &s3.ListObjectsInput{Bucket: bucket, MaxKeys: new(int32(1)), EncodingType: "url", Marker: objectMarker})
		require.NoError(t, err)
		versions, err := client.ListObjectVersions(t.Context(), &s3.ListObjectVersionsInput{
			Bucket: bucket, MaxKeys: new(int32(1)), EncodingType: "url", KeyMarker: keyMarker, VersionIdMarker: versionMarker,
		})
		require.NoError(t, err)
		hasMore := index < len(keys)-1
		require.Equal(t, []any{key, key, hasMore, hasMore},
			[]any{*decodeKey(objects.Contents[0].Key), *decodeKey(versions.Versions[0].Key), *objects.IsTruncated, *versions.IsTruncated})
		if hasMore {
			objectMarker, keyMarker, versionMarker = decodeKey(objects.NextMarker), decodeKey(versions.NextKeyMarker), versions.NextVersionIdMarker
		}
	}
}

func TestResponseHeaders(t *testing.T) {
	t.Parallel()
	ctx, client := t.Context(), cluster.NewS3Client(0)
	bucket, key, retainUntil := createLockedBucket(t, client), new("report"), time.Now().Add(time.Hour).Truncate(time.Millisecond).UTC()
	stored, err := client.PutObject(ctx, &s3.PutObjectInput{
		Bucket: bucket, Key: key, Body: strings.NewReader("0123456789"), ContentType: new("text/plain"), ContentEncoding: new("aws-chunked, br"),
		ChecksumAlgorithm: "CRC32", CacheControl: new("no-store"), Tagging: new("b=2&a=x%20y"),
		ObjectLockMode: types.ObjectLockModeGovernance, ObjectLockRetainUntilDate: &retainUntil,
	})
	require.NoError(t, err)
	text, output := readText(t, client, &s3.GetObjectInput{Bucket: bucket, Key: key, Range: new("bytes=-3"), ChecksumMode: "ENABLED",
		ResponseContentType: new("text/csv")})
	require.Equal(t, []any{"789", "bytes 7-9/10", "text/csv", "br", "no-store", int32(2), retainUntil, *stored.VersionId},
		[]any{text, *output.ContentRange, *output.ContentType, *output.ContentEncoding, *output.CacheControl, *output.TagCount,
			*output.ObjectLockRetainUntilDate, *output.VersionId})
	require.NotNil(t, stored.ChecksumCRC32)
	require.Nil(t, output.ChecksumCRC32, "the checksum of the whole object does not describe a range")

	for validator, expected := range map[string]string{*stored.ETag: "9", `"stale"`: "0123456789"} {
		text, _ := readText(t, s3.New(client.Options(), withHeader("If-Range", validator)), &s3.GetObjectInput{Bucket: bucket, Key: key, Range: new("bytes=9-")})
		require.Equal(t, expected, text)
	}
	require.Equal(t, "InvalidRange", getErrorCode(client.GetObject(ctx, &s3.GetObjectInput{Bucket: bucket, Key: key, Range: new("bytes=10-")})))
	require.Equal(t, "NotModified", getErrorCode(client.GetObject(ctx, &s3.GetObjectInput{Bucket: bucket, Key: key, IfNoneMatch: stored.ETag})))
	require.Equal(t, "NotModified", getErrorCode(client.GetObject(ctx, &s3.GetObjectInput{Bucket: bucket, Key: key, IfModifiedSince: output.LastModified})))
	require.Equal(t, "PreconditionFailed", getErrorCode(client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: bucket, Key: key, IfMatch: new("stale")})))
	marker, err := client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: bucket, Key: key, IfMatch: new(strings.Trim(*stored.ETag, `"`))})
	require.NoError(t, err)
	require.Equal(t, "MethodNotAllowed", getErrorCode(client.GetObject(ctx, &s3.GetObjectInput{Bucket: bucket, Key: key, VersionId: marker.VersionId})))
	require.Equal(t, "NoSuchKey", getErrorCode(client.PutObject(ctx, &s3.PutObjectInput{Bucket: bucket, Key: key, IfMatch: stored.ETag})))
}

// CRC64NVME implies a full-object checksum, and Complete may omit the checksums of the parts.
func TestMultipartUploadHasFullObjectChecksumAndDefaultRetention(t *testing.T) {
	t.Parallel()
	ctx, client := t.Context(), cluster.NewS3Client(0)
	bucket, key := createLockedBucket(t, client), new("image")
	_, err := client.PutObjectLockConfiguration(ctx, &s3.PutObjectLockConfigurationInput{Bucket: bucket, ObjectLockConfiguration: &types.ObjectLockConfiguration{
		ObjectLockEnabled: "Enabled", Rule: &types.ObjectLockRule{DefaultRetention: &types.DefaultRetention{Mode: "COMPLIANCE", Days: new(int32(1))}},
	}})
	require.NoError(t, err)
	upload, err := client.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: bucket, Key: key, ChecksumAlgorithm: types.ChecksumAlgorithmCrc64nvme})
	require.NoError(t, err)
	var parts []types.CompletedPart
	for index, content := range [][]byte{bytes.Repeat([]byte("a"), 5<<20), bytes.Repeat([]byte("b"), 1000)} {
		number := new(int32(index + 1))
		part, err := client.UploadPart(ctx, &s3.UploadPartInput{
			Bucket: bucket, Key: key, UploadId: upload.UploadId, PartNumber: number, Body: bytes.NewReader(content), ChecksumAlgorithm: types.ChecksumAlgorithmCrc64nvme,
		})
		require.NoError(t, err)
		parts = append(parts, types.CompletedPart{PartNumber: number, ETag: part.ETag})
	}
	completed, err := client.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
		Bucket: bucket, Key: key, UploadId: upload.UploadId, MultipartUpload: &types.CompletedMultipartUpload{Parts: parts},
	})
	require.NoError(t, err)
	head, err := client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: bucket, Key: key, ChecksumMode: types.ChecksumModeEnabled})
	require.NoError(t, err)
	require.Equal(t, []any{"6kicW+ugDI8=", types.ChecksumTypeFullObject, types.ObjectLockModeCompliance},
		[]any{*head.ChecksumCRC64NVME, head.ChecksumType, head.ObjectLockMode})
	require.WithinDuration(t, time.Now().AddDate(0, 0, 1), *head.ObjectLockRetainUntilDate, 2*time.Hour)
	_, second := readText(t, client, &s3.GetObjectInput{Bucket: bucket, Key: key, PartNumber: new(int32(2)), ChecksumMode: types.ChecksumModeEnabled})
	require.Equal(t, []any{"/uwNWkFeE8g=", int32(2), "bytes 5242880-5243879/5243880"}, []any{*second.ChecksumCRC64NVME, *second.PartsCount, *second.ContentRange})
	require.Equal(t, "NoSuchUpload", getErrorCode(client.AbortMultipartUpload(ctx,
		&s3.AbortMultipartUploadInput{Bucket: bucket, Key: key, UploadId: upload.UploadId})))
	require.Equal(t, "AccessDenied", getErrorCode(client.DeleteObject(ctx,
		&s3.DeleteObjectInput{Bucket: bucket, Key: key, VersionId: completed.VersionId, BypassGovernanceRetention: new(true)})))
}

func TestRecreatingABucketNeverPretendsToLockIt(t *testing.T) {
	t.Parallel()
	client, input := cluster.NewS3Client(0), &s3.CreateBucketInput{Bucket: new(newBucketName())}
	require.Equal(t, "OK", getErrorCode(client.CreateBucket(t.Context(), input)))
	require.Equal(t, "OK", getErrorCode(client.CreateBucket(t.Context(), input)))
	input.ObjectLockEnabledForBucket = new(true)
	require.Equal(t, "BucketAlreadyOwnedByYou", getErrorCode(client.CreateBucket(t.Context(), input)))
}
