package s3_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/object"
)

func TestObjectsOfAllSizesRoundTrip(t *testing.T) {
	f := newFixture(t, unversionedBucket)
	for _, size := range []int{0, 1, 4096, 128 << 10, 128<<10 + 1, object.ChunkSize, 2*object.ChunkSize + 1} {
		data := generateBytes(size, size)
		output := f.putObject("key", string(data))
		require.Equal(t, computeETag(data), *output.ETag)
		require.Nil(t, output.VersionId)
		require.Equal(t, output.ETag, f.requireBytes(f.makeGet("key", nil), data).ETag)
		require.EqualValues(t, size, *f.headObject("key").ContentLength)
	}
	f.requireEntryCounts(1, 0)
	require.Nil(t, f.deleteObject("key", nil).DeleteMarker)
	f.deleteObject("key", nil)
	f.expectError(404, "NoSuchKey")(f.reader.GetObject(f.ctx, f.makeGet("key", nil)))
	f.requireEntryCounts(0, 0)
}

func TestHeadersAreStoredAndOverridden(t *testing.T) {
	f := newFixture(t, unversionedBucket)
	put := f.makePut("key", "a")
	put.ContentType, put.CacheControl, put.ContentEncoding, put.ContentLanguage = new("text/plain"), new("no-cache"), new("gzip"), new("de")
	put.ContentDisposition, put.Metadata, put.ACL = new(`attachment; filename="a"`), map[string]string{"host": "<vm 1>&", "empty": ""},
		types.ObjectCannedACLPrivate
	f.requireSuccess(f.writer.PutObject(f.ctx, put))
	head := f.headObject("key")
	require.Equal(t, []any{put.ContentType, put.CacheControl, put.ContentEncoding, put.ContentLanguage, put.ContentDisposition, put.Metadata},
		[]any{head.ContentType, head.CacheControl, head.ContentEncoding, head.ContentLanguage, head.ContentDisposition, head.Metadata})
	require.WithinDuration(t, time.Now(), *head.LastModified, 10*time.Minute)

	get := f.makeGet("key", nil)
	get.ResponseContentType, get.ResponseCacheControl = new("image/png"), new("max-age=1")
	output := f.requireBytes(get, []byte("a"))
	require.Equal(t, []string{"image/png", "max-age=1"}, []string{*output.ContentType, *output.CacheControl})

	f.requireSuccess(f.writer.PutObjectAcl(f.ctx, &s3.PutObjectAclInput{Bucket: f.bucket, Key: put.Key, ACL: types.ObjectCannedACLPrivate}))
	acl, err := f.reader.GetObjectAcl(f.ctx, &s3.GetObjectAclInput{Bucket: f.bucket, Key: put.Key})
	require.NoError(t, err)
	require.Equal(t, types.PermissionFullControl, acl.Grants[0].Permission)
	f.requireContent("key", nil, "a")
}

func TestRangesSelectBytesAcrossChunks(t *testing.T) {
	f := newFixture(t, unversionedBucket)
	const size = object.ChunkSize + 1000
	data := generateBytes(1, size)
	f.putObject("key", string(data))
	get := f.makeGet("key", nil)
	for header, bounds := range map[string][2]int{
		"0-0": {0, 0}, "-10": {size - 10, size - 1}, "-99999999": {0, size - 1}, "8389000-": {8389000, size - 1},
		"8388607-8388608": {8388607, 8388608}, "8389500-99999999": {8389500, size - 1},
	} {
		get.Range = new("bytes=" + header)
		output := f.requireBytes(get, data[bounds[0]:bounds[1]+1])
		require.Equal(t, fmt.Sprintf("bytes %d-%d/%d", bounds[0], bounds[1], size), *output.ContentRange)
	}
	get.Range = new(fmt.Sprintf("bytes=%d-", size))
	f.expectError(416, "InvalidRange")(f.reader.GetObject(f.ctx, get))
	f.putObject("key", "")
	get.Range = new("bytes=0-10")
	f.expectError(416, "InvalidRange")(f.reader.GetObject(f.ctx, get))
}

func TestConditionalGet(t *testing.T) {
	f := newFixture(t, unversionedBucket)
	etag, otherETag := f.putObject("key", "a").ETag, new(computeETag(nil))
	modified := f.headObject("key").LastModified
	earlier := new(modified.Add(-time.Second))
	for index, testCase := range []struct {
		input    s3.GetObjectInput
		expected string
	}{
		{s3.GetObjectInput{IfMatch: etag}, ""},
		{s3.GetObjectInput{IfMatch: new(*otherETag + ", " + *etag)}, ""},
		{s3.GetObjectInput{IfMatch: otherETag}, "412 PreconditionFailed"},
		{s3.GetObjectInput{IfMatch: otherETag, Range: new("bytes=5-")}, "412 PreconditionFailed"},
		{s3.GetObjectInput{IfNoneMatch: etag}, "304 NotModified"},
		{s3.GetObjectInput{IfNoneMatch: otherETag, IfModifiedSince: modified}, ""},
		{s3.GetObjectInput{IfModifiedSince: modified}, "304 NotModified"},
		{s3.GetObjectInput{IfModifiedSince: earlier}, ""},
		{s3.GetObjectInput{IfUnmodifiedSince: modified}, ""},
		{s3.GetObjectInput{IfUnmodifiedSince: earlier}, "412 PreconditionFailed"},
		{s3.GetObjectInput{IfMatch: etag, IfUnmodifiedSince: earlier}, ""},
	} {
		testCase.input.Bucket, testCase.input.Key = f.bucket, new("key")
		_, _, err := readObject(f.ctx, f.reader, &testCase.input)
		require.Equal(t, testCase.expected, describeError(err), "case %d", index)
	}
}

func TestObjectTagsBelongToOneVersion(t *testing.T) {
	f := newFixture(t, versionedBucket)
	put := f.makePut("key", "a")
	put.Tagging = new("night=1+2")
	first, err := f.writer.PutObject(f.ctx, put)
	require.NoError(t, err)
	f.putObject("key", "b")
	require.Equal(t, map[string]string{"night": "1 2"}, f.getTags("key", first.VersionId))
	require.Empty(t, f.getTags("key", nil))

	f.requireSuccess(f.writer.PutObjectTagging(f.ctx, &s3.PutObjectTaggingInput{
		Bucket: f.bucket, Key: put.Key, Tagging: &types.Tagging{TagSet: []types.Tag{{Key: new("state"), Value: new("verified")}}},
	}))
	f.requireSuccess(f.writer.DeleteObjectTagging(f.ctx, &s3.DeleteObjectTaggingInput{Bucket: f.bucket, Key: put.Key, VersionId: first.VersionId}))
	require.Empty(t, f.getTags("key", first.VersionId))
	require.Equal(t, map[string]string{"state": "verified"}, f.getTags("key", nil))
	require.EqualValues(t, 1, *f.requireContent("key", nil, "b").TagCount)
	f.requireEntryCounts(2, 0)
}

func (f *fixture) getTags(key string, versionID *string) map[string]string {
	f.Helper()
	output, err := f.reader.GetObjectTagging(f.ctx, &s3.GetObjectTaggingInput{Bucket: f.bucket, Key: &key, VersionId: versionID})
	require.NoError(f, err)
	tags := map[string]string{}
	for _, tag := range output.TagSet {
		tags[*tag.Key] = *tag.Value
	}
	return tags
}

func TestPresignedURLsWriteAndRead(t *testing.T) {
	f := newFixture(t, unversionedBucket)
	sendRequest := func(presigned *v4.PresignedHTTPRequest, url, body string) (int, string) {
		request, err := http.NewRequestWithContext(f.ctx, presigned.Method, url, strings.NewReader(body))
		require.NoError(t, err)
		response, err := f.writer.Options().HTTPClient.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		content, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		return response.StatusCode, string(content)
	}
	presigner := s3.NewPresignClient(f.writer)
	put, err := presigner.PresignPutObject(f.ctx, &s3.PutObjectInput{Bucket: f.bucket, Key: new("vm 1+/key")})
	require.NoError(t, err)
	status, content := sendRequest(put, put.URL, "a")
	require.Equal(t, http.StatusOK, status, content)

	get, err := presigner.PresignGetObject(f.ctx, &s3.GetObjectInput{Bucket: f.bucket, Key: new("vm 1+/key")})
	require.NoError(t, err)
	_, content = sendRequest(get, get.URL, "")
	require.Equal(t, "a", content)
	status, _ = sendRequest(get, strings.Replace(get.URL, "/key", "/other", 1), "")
	require.Equal(t, http.StatusForbidden, status)
}

func TestReadersSeeWholeVersionsDuringOverwrites(t *testing.T) {
	f := newFixture(t, unversionedBucket)
	const size = 300 << 10
	f.putObject("key", string(make([]byte, size)))
	f.runConcurrently(100, func(index int) error {
		if index%4 == 0 {
			_, err := f.writer.PutObject(f.ctx, f.makePut("key", string(bytes.Repeat([]byte{byte(index)}, size))))
			return err
		}
		output, content, err := readObject(f.ctx, f.reader, f.makeGet("key", nil))
		if err == nil && (len(content) != size || bytes.Count(content, content[:1]) != size || *output.ETag != computeETag(content)) {
			return fmt.Errorf("read %d bytes that are not one version", len(content))
		}
		return err
	})
}

func TestDeleteObjectsRefusesAnEmptyVersionID(t *testing.T) {
	f := newFixture(t, unversionedBucket)
	f.putObject("key", "content")
	output, err := f.writer.DeleteObjects(f.ctx, &s3.DeleteObjectsInput{Bucket: f.bucket,
		Delete: &types.Delete{Objects: []types.ObjectIdentifier{{Key: new("key"), VersionId: new("")}}}})
	require.NoError(t, err)
	require.Len(t, output.Errors, 1)
	require.Equal(t, "InvalidArgument", *output.Errors[0].Code)
	f.requireContent("key", nil, "content")
}

func TestDeleteObjectsOfMinioJSOmitsAVersionIDWithAnEmptyElement(t *testing.T) {
	f := newFixture(t, unversionedBucket)
	f.putObject("key", "content")
	f.requireSuccess(f.writer.DeleteObjects(f.ctx, &s3.DeleteObjectsInput{Bucket: f.bucket,
		Delete: &types.Delete{Objects: []types.ObjectIdentifier{{Key: new("key"), VersionId: new("")}}}},
		withHeader("User-Agent", "MinIO (linux; x64) minio-js/8.0.7")))
	f.expectError(404, "NoSuchKey")(f.reader.GetObject(f.ctx, &s3.GetObjectInput{Bucket: f.bucket, Key: new("key")}))
}

func TestObjectAttributesEvaluateConditions(t *testing.T) {
	f := newFixture(t, unversionedBucket)
	etag := *f.putObject("key", "content").ETag
	input := &s3.GetObjectAttributesInput{Bucket: f.bucket, Key: new("key"), ObjectAttributes: []types.ObjectAttributes{types.ObjectAttributesEtag}}
	f.requireSuccess(f.reader.GetObjectAttributes(f.ctx, input, withHeader("If-Match", etag)))
	f.expectError(412, "PreconditionFailed")(f.reader.GetObjectAttributes(f.ctx, input, withHeader("If-Match", computeETag(nil))))
	f.expectError(304, "NotModified")(f.reader.GetObjectAttributes(f.ctx, input, withHeader("If-None-Match", etag)))
}

func TestListPartsIsValidXMLForAnyKey(t *testing.T) {
	f := newFixture(t, unversionedBucket)
	upload := f.openUpload("control\x01character", []byte("content"))
	output, err := f.reader.ListParts(f.ctx, &s3.ListPartsInput{Bucket: f.bucket, Key: upload.Key, UploadId: upload.UploadId})
	require.NoError(t, err)
	require.Len(t, output.Parts, 1)
}
