package clients_test

import (
	"encoding/json"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/authorization"
)

// propagationLimit is the documented time after which a change of a key is in force on every gateway.
const propagationLimit = 5 * time.Second

type accessKey struct {
	ID     string `json:"access_key"`
	Secret string `json:"secret_key"`
}

// createKey creates a key with one grant.
func createKey(t *testing.T, bucket, prefix string, actions ...string) accessKey {
	var key accessKey
	require.NoError(t, json.Unmarshal(cluster.RunCommand(t, "key", "create", "key-for-"+newBucketName(), "--json"), &key))
	arguments := []string{"key", "grant", key.ID, "--bucket", bucket, "--actions", strings.Join(actions, ",")}
	if prefix != "" {
		arguments = append(arguments, "--prefix", prefix)
	}
	cluster.RunCommand(t, arguments...)
	return key
}

func (k accessKey) newClient(endpointIndex int) *s3.Client {
	return cluster.NewS3Client(endpointIndex, func(options *s3.Options) {
		options.Credentials = credentials.NewStaticCredentialsProvider(k.ID, k.Secret, "")
	})
}

// connectWithGrant returns a client for a new key, once its gateway knows the grant.
func connectWithGrant(t *testing.T, bucket, prefix string, actions ...string) *s3.Client {
	client := createKey(t, bucket, prefix, actions...).newClient(0)
	waitUntilGranted(t, client, bucket)
	return client
}

func waitUntilGranted(t *testing.T, client *s3.Client, bucket string) {
	require.Eventually(t, func() bool {
		code := getErrorCode(client.GetBucketLocation(t.Context(), &s3.GetBucketLocationInput{Bucket: &bucket}))
		return code == "OK" || code == "NoSuchBucket"
	}, time.Minute, 20*time.Millisecond)
}

func withHeader(name, value string) func(*s3.Options) {
	return s3.WithAPIOptions(smithyhttp.SetHeaderValue(name, value))
}

// grantFixture is a bucket with an unlocked version and one under GOVERNANCE retention.
type grantFixture struct {
	bucket, key, versionID, lockedVersionID *string
}

func newGrantFixture(t *testing.T, root *s3.Client) grantFixture {
	f := grantFixture{bucket: createLockedBucket(t, root), key: new("host/image")}
	locked, err := root.PutObject(t.Context(), &s3.PutObjectInput{
		Bucket: f.bucket, Key: f.key, ObjectLockMode: types.ObjectLockModeGovernance, ObjectLockRetainUntilDate: new(time.Now().Add(time.Hour)),
	})
	require.NoError(t, err)
	f.lockedVersionID, f.versionID = locked.VersionId, putText(t, root, f.bucket, *f.key, "content").VersionId
	return f
}

// grantCall is a request that needs one action, apart from the additional one that it names.
type grantCall struct {
	additionalAction authorization.Action
	send             func(*s3.Client) (any, error)
}

func (f grantFixture) listCalls(t *testing.T) map[authorization.Action][]grantCall {
	ctx, retainUntil := t.Context(), new(time.Now().Add(time.Hour))
	return map[authorization.Action][]grantCall{
		authorization.Read: {
			{"", func(c *s3.Client) (any, error) {
				return c.GetObject(ctx, &s3.GetObjectInput{Bucket: f.bucket, Key: f.key})
			}},
			{authorization.Write, func(c *s3.Client) (any, error) {
				return c.CopyObject(ctx, &s3.CopyObjectInput{Bucket: f.bucket, Key: new("copy"), CopySource: new(*f.bucket + "/" + *f.key)})
			}},
		},
		authorization.List: {
			{"", func(c *s3.Client) (any, error) { return c.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: f.bucket}) }},
			{"", func(c *s3.Client) (any, error) {
				return c.ListObjectVersions(ctx, &s3.ListObjectVersionsInput{Bucket: f.bucket})
			}},
			{"", func(c *s3.Client) (any, error) {
				return c.ListMultipartUploads(ctx, &s3.ListMultipartUploadsInput{Bucket: f.bucket})
			}},
		},
		authorization.Write: {
			{"", func(c *s3.Client) (any, error) {
				return c.PutObject(ctx, &s3.PutObjectInput{Bucket: f.bucket, Key: f.key})
			}},
			{"", func(c *s3.Client) (any, error) {
				return c.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: f.bucket, Key: f.key})
			}},
		},
		authorization.Tag: {
			{"", func(c *s3.Client) (any, error) {
				return c.DeleteObjectTagging(ctx, &s3.DeleteObjectTaggingInput{Bucket: f.bucket, Key: f.key})
			}},
			{authorization.Write, func(c *s3.Client) (any, error) {
				return c.PutObject(ctx, &s3.PutObjectInput{Bucket: f.bucket, Key: f.key, Tagging: new("a=b")})
			}},
		},
		authorization.Delete: {{"", func(c *s3.Client) (any, error) {
			return c.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: f.bucket, Key: f.key})
		}}},
		authorization.DeleteVersion: {{"", func(c *s3.Client) (any, error) {
			return c.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: f.bucket, Key: f.key, VersionId: f.versionID})
		}}},
		authorization.SetRetention: {
			{"", func(c *s3.Client) (any, error) {
				return c.PutObjectRetention(ctx, &s3.PutObjectRetentionInput{Bucket: f.bucket, Key: f.key,
					Retention: &types.ObjectLockRetention{Mode: types.ObjectLockRetentionModeCompliance, RetainUntilDate: retainUntil}})
			}},
			{authorization.Write, func(c *s3.Client) (any, error) {
				return c.PutObject(ctx, &s3.PutObjectInput{Bucket: f.bucket, Key: f.key, ObjectLockMode: types.ObjectLockModeCompliance,
					ObjectLockRetainUntilDate: retainUntil})
			}},
		},
		authorization.SetLegalHold: {
			{"", func(c *s3.Client) (any, error) {
				return c.PutObjectLegalHold(ctx, &s3.PutObjectLegalHoldInput{Bucket: f.bucket, Key: f.key,
					LegalHold: &types.ObjectLockLegalHold{Status: types.ObjectLockLegalHoldStatusOff}})
			}},
			{authorization.Write, func(c *s3.Client) (any, error) {
				return c.PutObject(ctx, &s3.PutObjectInput{Bucket: f.bucket, Key: f.key, ObjectLockLegalHoldStatus: types.ObjectLockLegalHoldStatusOn})
			}},
		},
		authorization.BypassGovernance: {
			{authorization.SetRetention, func(c *s3.Client) (any, error) {
				return c.PutObjectRetention(ctx, &s3.PutObjectRetentionInput{Bucket: f.bucket, Key: f.key, VersionId: f.lockedVersionID,
					BypassGovernanceRetention: new(true),
					Retention:                 &types.ObjectLockRetention{Mode: types.ObjectLockRetentionModeGovernance, RetainUntilDate: new(retainUntil.Add(-time.Minute))}})
			}},
			{authorization.DeleteVersion, func(c *s3.Client) (any, error) {
				return c.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: f.bucket, Key: f.key, VersionId: f.lockedVersionID, BypassGovernanceRetention: new(true)})
			}},
		},
		authorization.ReadBucketConfig: {{"", func(c *s3.Client) (any, error) {
			return c.GetObjectLockConfiguration(ctx, &s3.GetObjectLockConfigurationInput{Bucket: f.bucket})
		}}},
		authorization.WriteBucketConfig: {{"", func(c *s3.Client) (any, error) {
			return c.DeleteBucketLifecycle(ctx, &s3.DeleteBucketLifecycleInput{Bucket: f.bucket})
		}}},
		authorization.CreateBucket: {{"", func(c *s3.Client) (any, error) { return c.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: f.bucket}) }}},
		authorization.DeleteBucket: {{"", func(c *s3.Client) (any, error) { return c.DeleteBucket(ctx, &s3.DeleteBucketInput{Bucket: f.bucket}) }}},
	}
}

// Each call is denied to a key with all other actions, and allowed to a key with only those that it needs.
func TestEachActionAllowsAndDenies(t *testing.T) {
	t.Parallel()
	root := cluster.NewS3Client(0)
	for _, entry := range authorization.ListActions() {
		t.Run(string(entry.Action), func(t *testing.T) {
			t.Parallel()
			var f grantFixture
			switch entry.Action {
			case authorization.CreateBucket:
				f.bucket = new(newBucketName())
			case authorization.DeleteBucket:
				f.bucket = createLockedBucket(t, root)
			default:
				f = newGrantFixture(t, root)
			}
			var otherActions []string
			for _, other := range authorization.ListActions() {
				if other != entry {
					otherActions = append(otherActions, string(other.Action))
				}
			}
			deniedScope := *f.bucket
			if entry.Action == authorization.CreateBucket {
				// A grant on an unused name needs create-bucket.
				deniedScope = authorization.Wildcard
			}
			deniedClient, calls := createKey(t, deniedScope, "", otherActions...).newClient(0), f.listCalls(t)[entry.Action]
			waitUntilGranted(t, deniedClient, *f.bucket)
			require.NotEmpty(t, calls)
			for index, call := range calls {
				require.Equal(t, "AccessDenied", getErrorCode(call.send(deniedClient)), "call %d", index)
				actions := slices.DeleteFunc([]string{string(entry.Action), string(call.additionalAction)}, func(name string) bool { return name == "" })
				require.Equal(t, "OK", getErrorCode(call.send(connectWithGrant(t, *f.bucket, "", actions...))), "call %d", index)
			}
		})
	}
}

func TestPrefixConfinesAKey(t *testing.T) {
	t.Parallel()
	ctx, root := t.Context(), cluster.NewS3Client(0)
	bucket := createLockedBucket(t, root)
	putText(t, root, bucket, "theirs/secret", "secret")
	client := connectWithGrant(t, *bucket, "mine/", "all")
	putText(t, client, bucket, "mine/file", "content")
	require.Equal(t, "OK", getErrorCode(client.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: bucket, Prefix: new("mine/")})))
	require.Equal(t, "AccessDenied", getErrorCode(client.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: bucket, Prefix: new("mine")})))
	require.Equal(t, "AccessDenied", getErrorCode(client.GetObject(ctx, &s3.GetObjectInput{Bucket: bucket, Key: new("theirs/secret")})))
	require.Equal(t, "NoSuchKey", getErrorCode(client.GetObject(ctx, &s3.GetObjectInput{Bucket: bucket, Key: new("mine/../theirs/secret")})))
	require.Equal(t, "AccessDenied", getErrorCode(client.DeleteBucketLifecycle(ctx, &s3.DeleteBucketLifecycleInput{Bucket: bucket})))

	// Neither a marker nor an upload ID leads out of the prefix.
	listing, err := client.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: bucket, Prefix: new("mine/"), StartAfter: new("theirs/")})
	require.NoError(t, err)
	require.Empty(t, listing.Contents)
	upload, err := root.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: bucket, Key: new("theirs/upload")})
	require.NoError(t, err)
	require.Equal(t, "NoSuchUpload", getErrorCode(client.AbortMultipartUpload(ctx,
		&s3.AbortMultipartUploadInput{Bucket: bucket, Key: new("mine/file"), UploadId: upload.UploadId})))

	deletion, err := client.DeleteObjects(ctx, &s3.DeleteObjectsInput{Bucket: bucket, Delete: &types.Delete{
		Objects: []types.ObjectIdentifier{{Key: new("theirs/secret")}, {Key: new("mine/file")}},
	}})
	require.NoError(t, err)
	require.Len(t, deletion.Errors, 1)
	require.Len(t, deletion.Deleted, 1)
	require.Equal(t, []string{"theirs/secret", "AccessDenied", "mine/file"}, []string{*deletion.Errors[0].Key, *deletion.Errors[0].Code, *deletion.Deleted[0].Key})
	text, _ := readText(t, root, &s3.GetObjectInput{Bucket: bucket, Key: new("theirs/secret")})
	require.Equal(t, "secret", text)
}

func TestCustomerSeesNothingOfAnotherBucket(t *testing.T) {
	t.Parallel()
	ctx, root := t.Context(), cluster.NewS3Client(0)
	bucket, otherBucket := createLockedBucket(t, root), createLockedBucket(t, root)
	putText(t, root, otherBucket, "image", "secret")
	client := connectWithGrant(t, *bucket, "", "all")
	buckets, err := client.ListBuckets(ctx, nil)
	require.NoError(t, err)
	require.Len(t, buckets.Buckets, 1)
	require.Equal(t, bucket, buckets.Buckets[0].Name)
	upload, err := client.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: bucket, Key: new("copy")})
	require.NoError(t, err)
	// An existing and a missing bucket give the same answers.
	for _, name := range []string{*otherBucket, "missing-bucket"} {
		source := new(name + "/image")
		require.Equal(t, "Forbidden", getErrorCode(client.HeadBucket(ctx, &s3.HeadBucketInput{Bucket: &name})))
		require.Equal(t, "AccessDenied", getErrorCode(client.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: &name})))
		require.Equal(t, "AccessDenied", getErrorCode(client.CopyObject(ctx, &s3.CopyObjectInput{Bucket: bucket, Key: new("copy"), CopySource: source})))
		require.Equal(t, "AccessDenied", getErrorCode(client.UploadPartCopy(ctx, &s3.UploadPartCopyInput{
			Bucket: bucket, Key: new("copy"), UploadId: upload.UploadId, PartNumber: new(int32(1)), CopySource: source,
		})))
	}
}

func TestUploadOnlyAgent(t *testing.T) {
	t.Parallel()
	ctx, root := t.Context(), cluster.NewS3Client(0)
	bucket, key := createLockedBucket(t, root), new("image")
	agent := connectWithGrant(t, *bucket, "", "upload-only")
	require.Equal(t, "BucketAlreadyOwnedByYou", getErrorCode(agent.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: bucket})))
	upload, err := agent.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{
		Bucket: bucket, Key: key, ObjectLockMode: types.ObjectLockModeCompliance, ObjectLockRetainUntilDate: new(time.Now().AddDate(7, 0, 0)),
	})
	require.NoError(t, err)
	part, err := agent.UploadPart(ctx, &s3.UploadPartInput{Bucket: bucket, Key: key, UploadId: upload.UploadId,
		PartNumber: new(int32(1)), Body: strings.NewReader("disk")})
	require.NoError(t, err)
	require.Equal(t, "OK", getErrorCode(agent.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{Bucket: bucket, Key: key, UploadId: upload.UploadId,
		MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: new(int32(1)), ETag: part.ETag}}}})))
	require.Equal(t, "AccessDenied", getErrorCode(agent.GetObject(ctx, &s3.GetObjectInput{Bucket: bucket, Key: key})))
	require.Equal(t, "AccessDenied", getErrorCode(agent.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: bucket})))
	require.Equal(t, "AccessDenied", getErrorCode(agent.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: bucket, Key: key})))
	text, _ := readText(t, root, &s3.GetObjectInput{Bucket: bucket, Key: key})
	require.Equal(t, "disk", text)
}

func TestRequestTokenIsPrivateToItsAccessKey(t *testing.T) {
	t.Parallel()
	root := cluster.NewS3Client(0)
	bucket := createLockedBucket(t, root)
	putWithToken := func(client *s3.Client) (*s3.PutObjectOutput, error) {
		return client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: bucket, Key: new("manifest"), Body: strings.NewReader("1"), IfNoneMatch: new("*")},
			withHeader("x-amz-client-token", "shared-token"))
	}
	original, err := putWithToken(root)
	require.NoError(t, err)
	require.Equal(t, "PreconditionFailed", getErrorCode(putWithToken(connectWithGrant(t, *bucket, "", "write"))))
	require.Equal(t, "AccessDenied", getErrorCode(putWithToken(connectWithGrant(t, *bucket, "", "read"))))
	retried, err := putWithToken(root)
	require.NoError(t, err)
	require.Equal(t, original.VersionId, retried.VersionId)
}

func TestRevocationReachesEveryGatewayInTime(t *testing.T) {
	t.Parallel()
	bucket := createLockedBucket(t, cluster.NewS3Client(0))
	revokedKey, deletedKey := createKey(t, *bucket, "", "write"), createKey(t, *bucket, "", "write")
	for index := range cluster.Endpoints {
		for _, key := range []accessKey{revokedKey, deletedKey} {
			waitUntilGranted(t, key.newClient(index), *bucket)
			putText(t, key.newClient(index), bucket, "image", "before")
		}
	}
	input := &s3.PutObjectInput{Bucket: bucket, Key: new("image")}
	presigned, err := s3.NewPresignClient(deletedKey.newClient(0)).PresignPutObject(t.Context(), input)
	require.NoError(t, err)
	cluster.RunCommand(t, "key", "revoke", revokedKey.ID, "--bucket", *bucket)
	cluster.RunCommand(t, "key", "delete", deletedKey.ID)
	time.Sleep(propagationLimit)
	for index := range cluster.Endpoints {
		require.Equal(t, "AccessDenied", getErrorCode(revokedKey.newClient(index).PutObject(t.Context(), input)))
		require.Equal(t, "InvalidAccessKeyId", getErrorCode(deletedKey.newClient(index).PutObject(t.Context(), input)))
	}
	require.Contains(t, sendPresigned(t, presigned, ""), "InvalidAccessKeyId")
	for _, node := range cluster.Nodes {
		log, err := os.ReadFile(node.LogFile)
		require.NoError(t, err)
		for _, secret := range []string{cluster.SecretKey, revokedKey.Secret, deletedKey.Secret} {
			require.False(t, strings.Contains(string(log), secret), "the log of %s contains a secret key", node.Name)
		}
	}
}

func TestCopyInheritsTagsOnlyWithTheTagAction(t *testing.T) {
	t.Parallel()
	root := cluster.NewS3Client(0)
	bucket := createLockedBucket(t, root)
	_, err := root.PutObject(t.Context(), &s3.PutObjectInput{Bucket: bucket, Key: new("source"), Tagging: new("a=b")})
	require.NoError(t, err)
	input := &s3.CopyObjectInput{Bucket: bucket, Key: new("copy"), CopySource: new(*bucket + "/source")}
	require.Equal(t, "OK", getErrorCode(connectWithGrant(t, *bucket, "", "read", "write", "tag").CopyObject(t.Context(), input)))
	client := connectWithGrant(t, *bucket, "", "read", "write")
	require.Equal(t, "AccessDenied", getErrorCode(client.CopyObject(t.Context(), input)))
	input.TaggingDirective = types.TaggingDirectiveReplace
	require.Equal(t, "OK", getErrorCode(client.CopyObject(t.Context(), input)))
}
