package clients_test

import (
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
)

func deleteBucket(t *testing.T, client *s3.Client, bucket *string, options ...func(*s3.Options)) {
	require.Equal(t, "OK", getErrorCode(client.DeleteBucket(t.Context(), &s3.DeleteBucketInput{Bucket: bucket}, options...)))
}

func createBucket(t *testing.T, client *s3.Client, bucket *string) {
	require.Equal(t, "OK", getErrorCode(client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: bucket})))
}

// The requests follow the recreation at once, so most gateways still have the key's old grants and the bucket's old ID.
func TestGrantEndsWithItsBucket(t *testing.T) {
	t.Parallel()
	t.Run("without create-bucket", func(t *testing.T) { checkGrantEndsWithItsBucket(t, false) })
	t.Run("with create-bucket", func(t *testing.T) { checkGrantEndsWithItsBucket(t, true) })
}

func checkGrantEndsWithItsBucket(t *testing.T, mayCreate bool) {
	t.Parallel()
	ctx, root, bucket := t.Context(), cluster.NewS3Client(0), new(newBucketName())
	ownBucket := createLockedBucket(t, root)
	customer := createKey(t, *ownBucket, "", "write")
	if mayCreate {
		cluster.RunCommand(t, "key", "grant", customer.ID, "--bucket", *bucket, "--actions", "create-bucket")
		waitUntilGranted(t, customer.newClient(0), *bucket)
		createBucket(t, customer.newClient(0), bucket)
	} else {
		createBucket(t, root, bucket)
	}
	cluster.RunCommand(t, "key", "grant", customer.ID, "--bucket", *bucket, "--actions", "read-write,write-bucket-config,delete-bucket")
	auditor := createKey(t, "*", "", "read")
	get := &s3.GetObjectInput{Bucket: bucket, Key: new("secret")}
	for index := range cluster.Endpoints {
		for _, key := range []accessKey{customer, auditor} {
			waitUntilGranted(t, key.newClient(index), *bucket)
			require.Equal(t, "NoSuchKey", getErrorCode(key.newClient(index).GetObject(ctx, get)))
		}
	}

	deleteBucket(t, root, bucket)
	createBucket(t, root, bucket)
	putText(t, root, bucket, "secret", "secret")
	for index := range cluster.Endpoints {
		client := customer.newClient(index)
		for callIndex, code := range []string{
			getErrorCode(client.GetObject(ctx, get)),
			getErrorCode(client.PutObject(ctx, &s3.PutObjectInput{Bucket: bucket, Key: get.Key})),
			getErrorCode(client.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: bucket})),
			getErrorCode(client.CopyObject(ctx, &s3.CopyObjectInput{Bucket: ownBucket, Key: get.Key, CopySource: new(*bucket + "/secret")})),
			getErrorCode(client.GetBucketLocation(ctx, &s3.GetBucketLocationInput{Bucket: bucket})),
			getErrorCode(client.DeleteBucketLifecycle(ctx, &s3.DeleteBucketLifecycleInput{Bucket: bucket})),
			getErrorCode(client.DeleteBucket(ctx, &s3.DeleteBucketInput{Bucket: bucket})),
		} {
			require.Equal(t, "AccessDenied", code, "gateway %d, call %d", index, callIndex)
		}
		listing, err := client.ListBuckets(ctx, nil)
		require.NoError(t, err)
		require.Len(t, listing.Buckets, 1)
		text, _ := readText(t, auditor.newClient(index), get)
		require.Equal(t, "secret", text)
	}
	if keyList := string(cluster.RunCommand(t, "key", "list")); mayCreate {
		require.Regexp(t, customer.ID+".* "+*bucket+" .*inactive", keyList)
	} else {
		require.NotRegexp(t, customer.ID+".* "+*bucket+" ", keyList)
	}

	cluster.RunCommand(t, "key", "grant", customer.ID, "--bucket", *bucket, "--actions", "read")
	waitUntilGranted(t, customer.newClient(0), *bucket)
	readText(t, customer.newClient(0), get)
	require.Equal(t, "AccessDenied", getErrorCode(customer.newClient(0).PutObject(ctx, &s3.PutObjectInput{Bucket: bucket, Key: get.Key})))
}

func TestGrantPassesOnlyToABucketThatItsKeyCreates(t *testing.T) {
	t.Parallel()
	ctx, root, bucket := t.Context(), cluster.NewS3Client(0), new(newBucketName())
	former, next := createKey(t, *bucket, "", "all"), createKey(t, *bucket, "", "all")
	for index := range cluster.Endpoints {
		waitUntilGranted(t, former.newClient(index), *bucket)
		waitUntilGranted(t, next.newClient(index), *bucket)
	}
	create, token := &s3.CreateBucketInput{Bucket: bucket}, withHeader("x-amz-client-token", "creation")
	requireAccess := func(allowed, denied accessKey) {
		for index := range cluster.Endpoints {
			list := &s3.ListObjectsV2Input{Bucket: bucket}
			require.Equal(t, "AccessDenied", getErrorCode(denied.newClient(index).ListObjectsV2(ctx, list)), "gateway %d", index)
			require.Equal(t, "OK", getErrorCode(allowed.newClient(index).ListObjectsV2(ctx, list)), "gateway %d", index)
		}
	}
	require.Equal(t, "OK", getErrorCode(former.newClient(0).CreateBucket(ctx, create, token)))
	requireAccess(former, next)
	createBucket(t, former.newClient(0), bucket)
	require.Equal(t, "BucketAlreadyExists", getErrorCode(next.newClient(0).CreateBucket(ctx, create)))
	require.Equal(t, "BucketAlreadyOwnedByYou", getErrorCode(root.CreateBucket(ctx, create)))
	requireAccess(former, next)

	deleteBucket(t, root, bucket)
	createBucket(t, next.newClient(0), bucket)
	require.Equal(t, "OK", getErrorCode(former.newClient(0).CreateBucket(ctx, create, token)), "the recorded outcome")
	requireAccess(next, former)

	deleteBucket(t, root, bucket)
	createBucket(t, former.newClient(0), bucket)
	requireAccess(former, next)
}

func TestInactiveGrantNeitherLimitsNorExtendsAGrantOnEveryBucket(t *testing.T) {
	t.Parallel()
	ctx, root, bucket := t.Context(), cluster.NewS3Client(0), new(newBucketName())
	key := createKey(t, *bucket, "", "all")
	cluster.RunCommand(t, "key", "grant", key.ID, "--bucket", "*", "--actions", "write,delete")
	createBucket(t, root, bucket)
	client := key.newClient(0)
	waitUntilGranted(t, client, *bucket)
	putText(t, client, bucket, "image", "content")
	require.Equal(t, "AccessDenied", getErrorCode(client.GetObject(ctx, &s3.GetObjectInput{Bucket: bucket, Key: new("image")})))
	require.Equal(t, "AccessDenied", getErrorCode(client.DeleteBucket(ctx, &s3.DeleteBucketInput{Bucket: bucket})))
	require.Equal(t, "OK", getErrorCode(client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: bucket, Key: new("image")})))
}

func TestRetryKeepsItsOutcomeAfterItsGrantHasEnded(t *testing.T) {
	t.Parallel()
	ctx, root, source := t.Context(), cluster.NewS3Client(0), new(newBucketName())
	createBucket(t, root, source)
	putText(t, root, source, "image", "content")
	target, token := createLockedBucket(t, root), withHeader("x-amz-client-token", "move")
	key := createKey(t, *target, "", "write")
	cluster.RunCommand(t, "key", "grant", key.ID, "--bucket", *source, "--actions", "read,delete,delete-bucket")
	client := key.newClient(0)
	waitUntilGranted(t, client, *source)
	input := &s3.CopyObjectInput{Bucket: target, Key: new("image"), CopySource: new(*source + "/image")}
	first, err := client.CopyObject(ctx, input, token)
	require.NoError(t, err)
	require.Equal(t, "OK", getErrorCode(client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: source, Key: input.Key})))
	deleteBucket(t, client, source, token)
	require.Eventually(t, func() bool {
		return getErrorCode(client.GetBucketLocation(ctx, &s3.GetBucketLocationInput{Bucket: source})) == "AccessDenied"
	}, 4*propagationLimit, 20*time.Millisecond)

	deleteBucket(t, client, source, token)
	retried, err := client.CopyObject(ctx, input, token)
	require.NoError(t, err)
	require.Equal(t, first.VersionId, retried.VersionId)
	require.Equal(t, "AccessDenied", getErrorCode(client.DeleteBucket(ctx, &s3.DeleteBucketInput{Bucket: source})))
	require.Equal(t, "AccessDenied", getErrorCode(client.CopyObject(ctx, input)))
}

func TestDeleteKeepsTheNullVersionWithoutDeleteVersion(t *testing.T) {
	t.Parallel()
	ctx, root, bucket := t.Context(), cluster.NewS3Client(0), new(newBucketName())
	setVersioning := func(status types.BucketVersioningStatus) {
		require.Equal(t, "OK", getErrorCode(root.PutBucketVersioning(ctx, &s3.PutBucketVersioningInput{
			Bucket: bucket, VersioningConfiguration: &types.VersioningConfiguration{Status: status},
		})))
	}
	createBucket(t, root, bucket)
	client := connectWithGrant(t, *bucket, "", "delete")
	deleteKey := func(client *s3.Client, key string) string {
		return getErrorCode(client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: bucket, Key: &key}))
	}
	for _, key := range []string{"current", "noncurrent", "unversioned"} {
		putText(t, root, bucket, key, "null version")
	}
	require.Equal(t, "OK", deleteKey(client, "unversioned"))
	setVersioning(types.BucketVersioningStatusEnabled)
	putText(t, root, bucket, "versioned", "content")
	require.Equal(t, "OK", deleteKey(client, "noncurrent"))
	setVersioning(types.BucketVersioningStatusSuspended)

	for _, key := range []string{"current", "noncurrent"} {
		require.Equal(t, "AccessDenied", deleteKey(client, key))
		batch, err := client.DeleteObjects(ctx, &s3.DeleteObjectsInput{Bucket: bucket, Delete: &types.Delete{
			Objects: []types.ObjectIdentifier{{Key: &key}, {Key: new("versioned")}},
		}})
		require.NoError(t, err)
		require.Len(t, batch.Errors, 1)
		require.Equal(t, key+" AccessDenied", *batch.Errors[0].Key+" "+*batch.Errors[0].Code)
	}
	require.Equal(t, 3, countVersions(t, root, bucket, ""))
	require.Equal(t, "OK", deleteKey(connectWithGrant(t, *bucket, "", "delete", "delete-version"), "current"))
	require.Equal(t, 2, countVersions(t, root, bucket, ""))
}
