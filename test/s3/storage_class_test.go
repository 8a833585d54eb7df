package s3_test

import (
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
)

// requireStorageClass checks every operation that reports the class of "key", the only key of the bucket.
func (f *fixture) requireStorageClass(expected string) {
	f.Helper()
	objects, err := f.reader.ListObjectsV2(f.ctx, &s3.ListObjectsV2Input{Bucket: f.bucket})
	require.NoError(f, err)
	require.EqualValues(f, expected, objects.Contents[0].StorageClass)
	versions, err := f.reader.ListObjectVersions(f.ctx, &s3.ListObjectVersionsInput{Bucket: f.bucket})
	require.NoError(f, err)
	require.EqualValues(f, expected, versions.Versions[0].StorageClass)
	attributes, err := f.reader.GetObjectAttributes(f.ctx, &s3.GetObjectAttributesInput{Bucket: f.bucket, Key: new("key"),
		ObjectAttributes: []types.ObjectAttributes{types.ObjectAttributesStorageClass}})
	require.NoError(f, err)
	require.EqualValues(f, expected, attributes.StorageClass)
	if expected == "STANDARD" {
		expected = "" // S3 omits the header.
	}
	require.EqualValues(f, expected, f.headObject("key").StorageClass)
}

func TestStorageClassIsStoredAndReported(t *testing.T) {
	f := newFixture(t, versionedBucket)
	for _, class := range []string{"STANDARD", "REDUCED_REDUNDANCY", "ONEZONE_IA", "INTELLIGENT_TIERING", "GLACIER_IR"} {
		put := f.makePut("key", "content")
		put.StorageClass, put.ChecksumAlgorithm = types.StorageClass(class), types.ChecksumAlgorithmSha256
		f.requireSuccess(f.writer.PutObject(f.ctx, put))
		f.requireStorageClass(class)
	}

	copied, err := f.writer.CopyObject(f.ctx, &s3.CopyObjectInput{Bucket: f.bucket, Key: new("key"), CopySource: new(*f.bucket + "/key"),
		StorageClass: "standard_ia"})
	require.NoError(t, err)
	f.requireStorageClass("STANDARD_IA")
	f.deleteObject("key", copied.VersionId)
	f.requireStorageClass("GLACIER_IR")

	upload := f.uploadParts(&s3.CreateMultipartUploadInput{Key: new("key"), StorageClass: types.StorageClassOnezoneIa}, []byte("part"))
	uploads, err := f.reader.ListMultipartUploads(f.ctx, &s3.ListMultipartUploadsInput{Bucket: f.bucket})
	require.NoError(t, err)
	require.Equal(t, types.StorageClassOnezoneIa, uploads.Uploads[0].StorageClass)
	parts, err := f.reader.ListParts(f.ctx, &s3.ListPartsInput{Bucket: f.bucket, Key: upload.Key, UploadId: upload.UploadId})
	require.NoError(t, err)
	require.Equal(t, types.StorageClassOnezoneIa, parts.StorageClass)
	f.completeUpload(upload)
	f.requireStorageClass("ONEZONE_IA")
}
