package s3_test

import (
	"fmt"
	"net/url"
	"slices"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/object"
)

func (f *fixture) makeCopy(key, sourceKey string) *s3.CopyObjectInput {
	return &s3.CopyObjectInput{Bucket: f.bucket, Key: &key, CopySource: new(*f.bucket + "/" + url.QueryEscape(sourceKey))}
}

func TestCopyIsIndependentOfItsSource(t *testing.T) {
	f := newFixture(t, versionedBucket)
	destination := newFixtureIn(t, f.cluster, unversionedBucket)
	const sourceKey = "vm 1/é?+"
	parts := [][]byte{generateBytes(1, object.ChunkSize+1), generateBytes(2, 100)}
	versionID := f.completeUpload(f.uploadParts(&s3.CreateMultipartUploadInput{
		Key: new(sourceKey), Metadata: map[string]string{"host": "vm1"}, Tagging: new("night=1"), ChecksumAlgorithm: types.ChecksumAlgorithmCrc32c,
	}, parts...)).VersionId
	marker := f.deleteObject(sourceKey, nil)

	input := f.makeCopy("copy", sourceKey)
	source := *input.CopySource
	input.Bucket = destination.bucket
	f.expectError(404, "NoSuchKey")(f.writer.CopyObject(f.ctx, input))
	input.CopySource = new(source + "?versionId=" + *marker.VersionId)
	f.expectError(400, "InvalidRequest")(f.writer.CopyObject(f.ctx, input))
	input.CopySource = new(source + "?versionId=" + *versionID)
	output, err := f.writer.CopyObject(f.ctx, input)
	require.NoError(t, err)
	require.Equal(t, versionID, output.CopySourceVersionId)

	f.deleteObject(sourceKey, versionID)
	content := slices.Concat(parts...)
	require.Equal(t, computeETag(content), *output.CopyObjectResult.ETag)
	copied := destination.requireBytes(destination.makeGet("copy", nil), content)
	require.Equal(t, []string{"vm1", computeChecksum(types.ChecksumAlgorithmCrc32c, content)}, []string{copied.Metadata["host"], *copied.ChecksumCRC32C})
	require.Equal(t, map[string]string{"night": "1"}, destination.getTags("copy", nil))
}

func TestCopyOntoItselfMustReplaceMetadata(t *testing.T) {
	f := newFixture(t, unversionedBucket)
	f.putObject("key", "a")
	input := f.makeCopy("key", "key")
	f.expectError(400, "InvalidRequest")(f.writer.CopyObject(f.ctx, input))
	input.MetadataDirective, input.Metadata = types.MetadataDirectiveReplace, map[string]string{"mtime": "1"}
	input.TaggingDirective, input.Tagging = types.TaggingDirectiveReplace, new("night=2")
	f.requireSuccess(f.writer.CopyObject(f.ctx, input))
	require.Equal(t, input.Metadata, f.requireContent("key", nil, "a").Metadata)
	require.Equal(t, map[string]string{"night": "2"}, f.getTags("key", nil))
}

func TestCopySourceConditions(t *testing.T) {
	f := newFixture(t, unversionedBucket)
	etag, input := f.putObject("source", "a").ETag, f.makeCopy("copy", "source")
	input.CopySourceIfNoneMatch = etag
	f.expectError(412, "PreconditionFailed")(f.writer.CopyObject(f.ctx, input))
	input.CopySourceIfMatch, input.CopySourceIfNoneMatch = new(computeETag(nil)), nil
	f.expectError(412, "PreconditionFailed")(f.writer.CopyObject(f.ctx, input))
	f.requireEntryCounts(1, 0)
	input.CopySourceIfMatch = etag
	f.requireSuccess(f.writer.CopyObject(f.ctx, input))
}

func TestUploadPartCopyAssemblesRanges(t *testing.T) {
	f := newFixture(t, unversionedBucket)
	data := generateBytes(1, 10_000)
	f.putObject("source", string(data))
	upload := f.uploadParts(&s3.CreateMultipartUploadInput{Key: new("key"), ChecksumAlgorithm: types.ChecksumAlgorithmCrc64nvme})
	copyPart := func(number int32, byteRange *string) (*s3.UploadPartCopyOutput, error) {
		return f.writer.UploadPartCopy(f.ctx, &s3.UploadPartCopyInput{
			Bucket: f.bucket, Key: upload.Key, UploadId: upload.UploadId, PartNumber: &number, CopySource: new(*f.bucket + "/source"), CopySourceRange: byteRange,
		})
	}
	f.expectError(416, "InvalidRange")(copyPart(1, new(fmt.Sprintf("bytes=0-%d", len(data)))))
	for index, byteRange := range []*string{new("bytes=5000-9999"), nil, new("bytes=0-0")} {
		number := int32(index + 1)
		part, err := copyPart(number, byteRange)
		require.NoError(t, err)
		upload.MultipartUpload.Parts = append(upload.MultipartUpload.Parts, types.CompletedPart{PartNumber: &number, ETag: part.CopyPartResult.ETag})
	}
	expected := slices.Concat(data[5000:], data, data[:1])
	require.Equal(t, computeChecksum(types.ChecksumAlgorithmCrc64nvme, expected), *f.completeUpload(upload).ChecksumCRC64NVME)
	f.requireBytes(f.makeGet("key", nil), expected)
}

func TestCopyRefusesAttributesThatItWouldNotStore(t *testing.T) {
	f := newFixture(t, versionedBucket)
	source := f.makePut("source", "content")
	source.Metadata, source.Tagging = map[string]string{"night": "6"}, new("expire=yes")
	f.requireSuccess(f.writer.PutObject(f.ctx, source))
	copyObject := func(input s3.CopyObjectInput) (*s3.CopyObjectOutput, error) {
		input.Bucket, input.Key, input.CopySource = f.bucket, new("copy"), new(*f.bucket+"/source")
		return f.writer.CopyObject(f.ctx, &input)
	}
	for _, input := range []s3.CopyObjectInput{
		{Metadata: map[string]string{"night": "7"}}, {Metadata: map[string]string{"host": "a"}, TaggingDirective: "COPY"},
		{ContentDisposition: new("inline")}, {Tagging: new("expire=no"), MetadataDirective: "REPLACE"},
		{Tagging: new("expire=no"), MetadataDirective: "COPY"},
	} {
		f.expectError(501, "NotImplemented")(copyObject(input))
	}
	f.requireEntryCounts(1, 0)
	f.requireSuccess(copyObject(s3.CopyObjectInput{Metadata: source.Metadata, Tagging: source.Tagging, ContentType: new("application/xml")}))
}

// rclone sends the directive COPY together with a modification time, also for a source that has none.
func TestCopyDirectiveOverridesTheAttributesOfTheRequest(t *testing.T) {
	f := newFixture(t, versionedBucket)
	source := f.makePut("source", "content")
	source.Metadata = map[string]string{"night": "6"}
	f.requireSuccess(f.writer.PutObject(f.ctx, source))
	f.requireSuccess(f.writer.CopyObject(f.ctx, &s3.CopyObjectInput{
		Bucket: f.bucket, Key: new("copy"), CopySource: new(*f.bucket + "/source"),
		MetadataDirective: "COPY", Metadata: map[string]string{"mtime": "1799596104"}, TaggingDirective: "COPY", Tagging: new("expire=no"),
	}))
	head, err := f.writer.HeadObject(f.ctx, &s3.HeadObjectInput{Bucket: f.bucket, Key: new("copy")})
	require.NoError(t, err)
	require.Equal(t, source.Metadata, head.Metadata)
	require.Nil(t, head.TagCount)
}
