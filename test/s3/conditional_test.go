package s3_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
)

func (f *fixture) makeConditionalPut(content string, ifMatch, ifNoneMatch *string) *s3.PutObjectInput {
	put := f.makePut("key", content)
	put.IfMatch, put.IfNoneMatch = ifMatch, ifNoneMatch
	return put
}

func TestPreconditionsApplyToPutCompleteAndCopy(t *testing.T) {
	for name, write := range map[string]func(f *fixture, ifMatch, ifNoneMatch *string) (any, error){
		"put": func(f *fixture, ifMatch, ifNoneMatch *string) (any, error) {
			return f.writer.PutObject(f.ctx, f.makeConditionalPut("new", ifMatch, ifNoneMatch))
		},
		"complete": func(f *fixture, ifMatch, ifNoneMatch *string) (any, error) {
			upload := f.openUpload("key", []byte("new"))
			upload.IfMatch, upload.IfNoneMatch = ifMatch, ifNoneMatch
			return f.writer.CompleteMultipartUpload(f.ctx, upload)
		},
		"copy": func(f *fixture, ifMatch, ifNoneMatch *string) (any, error) {
			input := f.makeCopy("key", "source")
			input.IfMatch, input.IfNoneMatch = ifMatch, ifNoneMatch
			return f.writer.CopyObject(f.ctx, input)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, versionedBucket)
			otherETag := f.putObject("source", "new").ETag
			f.expectError(404, "NoSuchKey")(write(f, otherETag, nil))
			etag := f.putObject("key", "old").ETag
			f.expectError(412, "PreconditionFailed")(write(f, otherETag, nil))
			f.expectError(412, "PreconditionFailed")(write(f, nil, new("*")))
			f.expectError(412, "PreconditionFailed")(write(f, new("W/"+*etag), nil))
			f.expectError(412, "PreconditionFailed")(write(f, nil, new("W/"+*etag)))
			f.requireContent("key", nil, "old")

			f.requireSuccess(write(f, etag, nil))
			etag = f.requireContent("key", nil, "new").ETag
			f.deleteObject("key", nil)
			f.expectError(404, "NoSuchKey")(write(f, etag, nil))
			f.requireSuccess(write(f, nil, new("*")))
			f.requireEntryCounts(4, 1)
		})
	}
}

func TestIfMatchIsStrongAndIfNoneMatchIsWeak(t *testing.T) {
	f := newFixture(t, unversionedBucket)
	key, etag := new("key"), *f.putObject("key", "ab").ETag
	weak, requireFailed := new("W/"+etag), f.expectError(412, "PreconditionFailed")
	copyObject := func(ifMatch, ifNoneMatch *string) (any, error) {
		input := f.makeCopy("copy", "key")
		input.CopySourceIfMatch, input.CopySourceIfNoneMatch = ifMatch, ifNoneMatch
		return f.writer.CopyObject(f.ctx, input)
	}
	for _, ifMatch := range []string{*weak, `"other", ` + *weak, `W/"*"`, `W/"other,` + etag[1:]} {
		requireFailed(f.reader.GetObject(f.ctx, &s3.GetObjectInput{Bucket: f.bucket, Key: key, IfMatch: &ifMatch}))
		requireFailed(copyObject(&ifMatch, nil))
		requireFailed(f.writer.DeleteObject(f.ctx, &s3.DeleteObjectInput{Bucket: f.bucket, Key: key, IfMatch: &ifMatch}))
		batch, err := f.writer.DeleteObjects(f.ctx, &s3.DeleteObjectsInput{
			Bucket: f.bucket, Delete: &types.Delete{Objects: []types.ObjectIdentifier{{Key: key, ETag: &ifMatch}}},
		})
		require.NoError(t, err)
		require.Len(t, batch.Errors, 1)
	}
	f.requireSuccess(copyObject(new(*weak+", "+etag), nil))
	requireFailed(copyObject(nil, weak))
	f.expectError(304, "NotModified")(f.reader.GetObject(f.ctx, &s3.GetObjectInput{Bucket: f.bucket, Key: key, IfNoneMatch: weak}))
	head, err := f.reader.HeadObject(f.ctx, &s3.HeadObjectInput{Bucket: f.bucket, Key: key, Range: new("bytes=0-0")},
		withHeader("If-Range", *weak))
	require.NoError(t, err)
	require.EqualValues(t, 2, *head.ContentLength)

	// As a list, this text would exceed the size of a command.
	f.expectError(400, "MalformedXML")(f.writer.DeleteObjects(f.ctx, &s3.DeleteObjectsInput{
		Bucket: f.bucket, Delete: &types.Delete{Objects: []types.ObjectIdentifier{{Key: key, ETag: new(strings.Repeat(",", 4<<20-1000))}}},
	}))
}

func TestConditionalDelete(t *testing.T) {
	f := newFixture(t, unversionedBucket)
	etag, otherETag := f.putObject("key", "a").ETag, f.putObject("other", "b").ETag
	f.expectError(412, "PreconditionFailed")(f.writer.DeleteObject(f.ctx, &s3.DeleteObjectInput{Bucket: f.bucket, Key: new("key"), IfMatch: otherETag}))
	batch, err := f.writer.DeleteObjects(f.ctx, &s3.DeleteObjectsInput{Bucket: f.bucket, Delete: &types.Delete{
		Objects: []types.ObjectIdentifier{{Key: new("key"), ETag: otherETag}, {Key: new("other"), ETag: otherETag}},
	}})
	require.NoError(t, err)
	require.Len(t, batch.Errors, 1)
	require.Equal(t, []string{"key", "PreconditionFailed"}, []string{*batch.Errors[0].Key, *batch.Errors[0].Code})
	f.requireSuccess(f.writer.DeleteObject(f.ctx, &s3.DeleteObjectInput{Bucket: f.bucket, Key: new("key"), IfMatch: etag}))
	f.requireEntryCounts(0, 0)
}

// Every writer stores the bytes that the key already has, so the MD5 alone would let all of them win.
func TestOneWriterWinsAgainstETagEvenWithEqualContent(t *testing.T) {
	f := newFixture(t, versionedBucket)
	etag := f.putObject("key", "a").ETag
	var winnerCount atomic.Int64
	f.runConcurrently(32, func(index int) error {
		_, err := f.cluster.NewS3Client(index, disableRetries).PutObject(f.ctx, f.makeConditionalPut("a", etag, nil))
		if err == nil {
			winnerCount.Add(1)
		} else if describeError(err) != "412 PreconditionFailed" {
			return err
		}
		return nil
	})
	require.EqualValues(t, 1, winnerCount.Load())
	f.requireEntryCounts(2, 0)
}

func TestCompareAndSwapLosesNoUpdate(t *testing.T) {
	f := newFixture(t, versionedBucket)
	const writerCount, updateCount = 12, 5
	f.putObject("key", "")
	var expected []string
	for index := range writerCount * updateCount {
		expected = append(expected, fmt.Sprint(index))
	}
	f.runConcurrently(writerCount, func(index int) error {
		client := f.cluster.NewS3Client(index, disableRetries)
		for records := expected[index*updateCount:][:updateCount]; len(records) > 0; {
			current, content, err := readObject(f.ctx, client, f.makeGet("key", nil))
			if err != nil {
				return err
			}
			if _, err = client.PutObject(f.ctx, f.makeConditionalPut(string(content)+" "+records[0], current.ETag, nil)); err == nil {
				records = records[1:]
			} else if describeError(err) != "412 PreconditionFailed" {
				return err
			}
		}
		return nil
	})
	_, content, err := readObject(f.ctx, f.reader, f.makeGet("key", nil))
	require.NoError(t, err)
	require.ElementsMatch(t, expected, strings.Fields(string(content)))
	f.requireEntryCounts(1+len(expected), 0)
}

func TestIfRangeAcceptsTheDateOfAVersion(t *testing.T) {
	f := newFixture(t, versionedBucket)
	get := f.makeGet("key", f.putObject("key", "0123").VersionId)
	get.Range = new("bytes=3-")
	_, content, err := readObject(f.ctx, s3.New(f.reader.Options(), withHeader("If-Range", f.headObject("key").LastModified.Format(http.TimeFormat))), get)
	require.NoError(t, err)
	require.Equal(t, "3", string(content))
}
