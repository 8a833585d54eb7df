package clients_test

import (
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
)

func TestLifecycleConfigurationRoundTrip(t *testing.T) {
	t.Parallel()
	ctx, client := t.Context(), cluster.NewS3Client(0)
	bucket := createLockedBucket(t, client)
	rules := []types.LifecycleRule{{
		ID: new("uploads"), Status: "Enabled", Filter: &types.LifecycleRuleFilter{},
		AbortIncompleteMultipartUpload: &types.AbortIncompleteMultipartUpload{DaysAfterInitiation: new(int32(2))},
	}, {
		ID: new("logs"), Status: "Disabled", Expiration: &types.LifecycleExpiration{Date: new(time.Date(2099, 1, 1, 0, 0, 0, 0, time.UTC))},
		NoncurrentVersionExpiration: &types.NoncurrentVersionExpiration{NoncurrentDays: new(int32(7)), NewerNoncurrentVersions: new(int32(3))},
		Filter: &types.LifecycleRuleFilter{And: &types.LifecycleRuleAndOperator{
			Prefix: new("logs/"), Tags: []types.Tag{{Key: new("a"), Value: new("<b>")}}, ObjectSizeLessThan: new(int64(100)),
		}},
	}}
	_, err := client.PutBucketLifecycleConfiguration(ctx, &s3.PutBucketLifecycleConfigurationInput{
		Bucket: bucket, LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: rules},
	})
	require.NoError(t, err)
	query := &s3.GetBucketLifecycleConfigurationInput{Bucket: bucket}
	stored, err := cluster.NewS3Client(1).GetBucketLifecycleConfiguration(ctx, query)
	require.NoError(t, err)
	require.Equal(t, rules, stored.Rules)
	require.Equal(t, "OK", getErrorCode(client.DeleteBucketLifecycle(ctx, &s3.DeleteBucketLifecycleInput{Bucket: bucket})))
	require.Equal(t, "NoSuchLifecycleConfiguration", getErrorCode(client.GetBucketLifecycleConfiguration(ctx, query)))
}

func TestTagsAndACLLeaveTheObjectUnchanged(t *testing.T) {
	t.Parallel()
	ctx, client := t.Context(), cluster.NewS3Client(0)
	bucket, key := createLockedBucket(t, client), new("key")
	version := putText(t, client, bucket, *key, "content")
	tagging := &types.Tagging{TagSet: []types.Tag{{Key: new("a"), Value: new("")}, {Key: new("ü"), Value: new("x & y")}}}
	require.Equal(t, "OK", getErrorCode(client.PutObjectTagging(ctx, &s3.PutObjectTaggingInput{Bucket: bucket, Key: key, Tagging: tagging})))
	require.Equal(t, "OK", getErrorCode(client.PutBucketTagging(ctx, &s3.PutBucketTaggingInput{Bucket: bucket, Tagging: tagging})))
	objectTags, err := client.GetObjectTagging(ctx, &s3.GetObjectTaggingInput{Bucket: bucket, Key: key})
	require.NoError(t, err)
	require.Equal(t, tagging.TagSet, objectTags.TagSet)
	bucketTags, err := client.GetBucketTagging(ctx, &s3.GetBucketTaggingInput{Bucket: bucket})
	require.NoError(t, err)
	require.Equal(t, tagging.TagSet, bucketTags.TagSet)

	// s3cmd copies an ACL by sending back what it has read.
	acl, err := client.GetObjectAcl(ctx, &s3.GetObjectAclInput{Bucket: bucket, Key: key})
	require.NoError(t, err)
	require.Equal(t, "OK", getErrorCode(client.PutObjectAcl(ctx, &s3.PutObjectAclInput{
		Bucket: bucket, Key: key, AccessControlPolicy: &types.AccessControlPolicy{Owner: acl.Owner, Grants: acl.Grants},
	})))
	require.Equal(t, "OK", getErrorCode(client.PutObjectAcl(ctx, &s3.PutObjectAclInput{Bucket: bucket, Key: key, ACL: "private"})))
	require.Equal(t, "NotImplemented", getErrorCode(client.PutObjectAcl(ctx, &s3.PutObjectAclInput{Bucket: bucket, Key: key, ACL: "public-read"})))

	attributes, err := client.GetObjectAttributes(ctx,
		&s3.GetObjectAttributesInput{Bucket: bucket, Key: key, ObjectAttributes: types.ObjectAttributes("").Values()})
	require.NoError(t, err)
	require.Equal(t, []any{*version.VersionId, strings.Trim(*version.ETag, `"`), int64(7), *version.ChecksumCRC32},
		[]any{*attributes.VersionId, *attributes.ETag, *attributes.ObjectSize, *attributes.Checksum.ChecksumCRC32})
}

func TestListBucketsPages(t *testing.T) {
	t.Parallel()
	client, prefix := cluster.NewS3Client(0), newBucketName()+"-"
	expected := []string{prefix + "a", prefix + "b", prefix + "c"}
	for _, name := range expected {
		require.Equal(t, "OK", getErrorCode(client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: &name})))
	}
	var pages [][]string
	for paginator := s3.NewListBucketsPaginator(client, &s3.ListBucketsInput{Prefix: &prefix, MaxBuckets: new(int32(2))}); paginator.HasMorePages(); {
		page, err := paginator.NextPage(t.Context())
		require.NoError(t, err)
		var names []string
		for _, bucket := range page.Buckets {
			names = append(names, *bucket.Name)
		}
		pages = append(pages, names)
	}
	require.Equal(t, [][]string{expected[:2], expected[2:]}, pages)
}
