package s3_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
)

func (f *fixture) isBucketListed() bool {
	output, err := f.reader.ListBuckets(f.ctx, &s3.ListBucketsInput{})
	require.NoError(f, err)
	return slices.ContainsFunc(output.Buckets, func(bucket types.Bucket) bool { return *bucket.Name == *f.bucket })
}

func TestBucketIsVisibleFromCreationUntilDeletion(t *testing.T) {
	f := newFixture(t, unversionedBucket)
	require.True(t, f.isBucketListed())
	f.requireSuccess(f.reader.HeadBucket(f.ctx, &s3.HeadBucketInput{Bucket: f.bucket}))
	location, err := f.reader.GetBucketLocation(f.ctx, &s3.GetBucketLocationInput{Bucket: f.bucket})
	require.NoError(t, err)
	require.Empty(t, location.LocationConstraint)

	f.requireSuccess(f.writer.DeleteBucket(f.ctx, &s3.DeleteBucketInput{Bucket: f.bucket}))
	require.False(t, f.isBucketListed())
	requireNoSuchBucket := f.expectError(404, "NoSuchBucket")
	requireNoSuchBucket(f.reader.PutObject(f.ctx, f.makePut("key", "a")))
	requireNoSuchBucket(f.reader.GetObject(f.ctx, f.makeGet("key", nil)))
	requireNoSuchBucket(f.reader.ListObjectsV2(f.ctx, &s3.ListObjectsV2Input{Bucket: f.bucket, MaxKeys: new(int32(0))}))
	requireNoSuchBucket(f.reader.DeleteBucket(f.ctx, &s3.DeleteBucketInput{Bucket: f.bucket}))
	f.expectError(404, "NotFound")(f.reader.HeadBucket(f.ctx, &s3.HeadBucketInput{Bucket: f.bucket}))
}

func TestDeleteBucketSeesHiddenVersionsInEveryRangeAndAbortsUploads(t *testing.T) {
	f := newFixture(t, versionedBucket)
	f.splitRange("m")
	upload := f.openUpload("b", []byte("a"))
	requireNotEmpty := func() {
		f.expectError(409, "BucketNotEmpty")(f.reader.DeleteBucket(f.ctx, &s3.DeleteBucketInput{Bucket: f.bucket}))
		// The range that was frozen for the attempt accepts writes again.
		f.deleteObject("a", f.putObject("a", "a").VersionId)
		f.requireSuccess(f.tryPart(upload, 1, []byte("a")))
	}
	version, marker := f.putObject("z", "a"), f.deleteObject("z", nil)
	requireNotEmpty()
	f.deleteObject("z", version.VersionId)
	requireNotEmpty()
	f.deleteObject("z", marker.VersionId)
	f.openUpload("z", []byte("a"))
	f.requireSuccess(f.reader.DeleteBucket(f.ctx, &s3.DeleteBucketInput{Bucket: f.bucket}))
	f.expectError(404, "NoSuchBucket")(f.writer.CompleteMultipartUpload(f.ctx, upload))
}

// A third gateway deletes and recreates the bucket while the writer and the reader have its old ID.
// The write must land in the new bucket, and the listing must not be that of the old, empty one.
func TestRecreatedBucketIsFoundByGatewaysWithItsOldID(t *testing.T) {
	f := newFixture(t, unversionedBucket)
	var administrator *s3.Client
	for index, endpoint := range f.cluster.Endpoints {
		if endpoint != *f.writer.Options().BaseEndpoint && endpoint != *f.reader.Options().BaseEndpoint {
			administrator = f.cluster.NewS3Client(index, disableRetries)
		}
	}
	for _, size := range []int{10, 1 << 20, 9 << 20} {
		f.deleteObject("key", nil)
		f.requireEntryCounts(0, 0)
		f.requireSuccess(administrator.DeleteBucket(f.ctx, &s3.DeleteBucketInput{Bucket: f.bucket}))
		f.requireSuccess(administrator.CreateBucket(f.ctx, &s3.CreateBucketInput{Bucket: f.bucket}))

		data := generateBytes(size, size)
		f.requireSuccess(f.writer.PutObject(f.ctx, &s3.PutObjectInput{Bucket: f.bucket, Key: new("key"), Body: bytes.NewReader(data)}))
		f.requireEntryCounts(1, 0)
		f.requireBytes(f.makeGet("key", nil), data)
	}
}

func TestBucketTagsRoundTrip(t *testing.T) {
	f := newFixture(t, unversionedBucket)
	tags := []types.Tag{{Key: new("customer"), Value: new("zircon")}, {Key: new("tier"), Value: new("")}}
	f.requireSuccess(f.writer.PutBucketTagging(f.ctx, &s3.PutBucketTaggingInput{Bucket: f.bucket, Tagging: &types.Tagging{TagSet: tags}}))
	output, err := f.reader.GetBucketTagging(f.ctx, &s3.GetBucketTaggingInput{Bucket: f.bucket})
	require.NoError(t, err)
	require.Equal(t, tags, output.TagSet)
	f.requireSuccess(f.writer.DeleteBucketTagging(f.ctx, &s3.DeleteBucketTaggingInput{Bucket: f.bucket}))
	f.expectError(404, "NoSuchTagSet")(f.reader.GetBucketTagging(f.ctx, &s3.GetBucketTaggingInput{Bucket: f.bucket}))
}

func TestLifecycleRulesRoundTrip(t *testing.T) {
	f := newFixture(t, versionedBucket)
	rules := []types.LifecycleRule{{
		ID: new("images"), Status: types.ExpirationStatusEnabled, Filter: &types.LifecycleRuleFilter{Prefix: new("images/")},
		Expiration:                     &types.LifecycleExpiration{Days: new(int32(30))},
		NoncurrentVersionExpiration:    &types.NoncurrentVersionExpiration{NoncurrentDays: new(int32(7)), NewerNoncurrentVersions: new(int32(2))},
		AbortIncompleteMultipartUpload: &types.AbortIncompleteMultipartUpload{DaysAfterInitiation: new(int32(1))},
	}}
	f.requireSuccess(f.writer.PutBucketLifecycleConfiguration(f.ctx, &s3.PutBucketLifecycleConfigurationInput{
		Bucket: f.bucket, LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: rules},
	}))
	get := &s3.GetBucketLifecycleConfigurationInput{Bucket: f.bucket}
	output, err := f.reader.GetBucketLifecycleConfiguration(f.ctx, get)
	require.NoError(t, err)
	require.Equal(t, rules, output.Rules)
	f.requireSuccess(f.writer.DeleteBucketLifecycle(f.ctx, &s3.DeleteBucketLifecycleInput{Bucket: f.bucket}))
	f.expectError(404, "NoSuchLifecycleConfiguration")(f.reader.GetBucketLifecycleConfiguration(f.ctx, get))
}
