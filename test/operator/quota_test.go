package operator

import (
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/devcluster/devtest"
)

func TestQuota(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{})
	client, ctx := cluster.NewS3Client(0), t.Context()
	createBucket(t, client)
	cluster.RunCommand(t, "range", "split", "--bucket", bucket, "--key", "m")
	waitForQuotaState := func(isExceeded bool) {
		waitUntil(t, "the quota state changes", func() bool {
			return runJSON[admin.BucketUsage](t, cluster, "bucket", "usage", bucket).IsQuotaExceeded == isExceeded
		})
	}
	requireFailure(t, `--quota is "many"`, "bucket", "set", bucket, "--quota", "many", "--dir", cluster.Directory)
	cluster.RunCommand(t, "bucket", "set", bucket, "--quota", "1 KiB")
	require.EqualValues(t, 1024, runJSON[admin.BucketUsage](t, cluster, "bucket", "usage", bucket).QuotaBytes)

	// Neither range reaches the quota alone, and another controller has to find that both do.
	cluster.GetNode(runJSON[admin.Status](t, cluster, "status").Controller).Kill()
	content := makeContent("a", 600)
	require.NoError(t, putObject(ctx, client, "a", content))
	uploadParts(t, client, "open", 600)
	waitForQuotaState(true)
	for _, key := range []string{"b", "z"} {
		err := putObject(ctx, client, key, "1")
		require.ErrorContains(t, err, "StatusCode: 403")
		require.ErrorContains(t, err, "QuotaExceeded: the bucket has reached its quota of 1024 bytes")
	}
	uploads, err := client.ListMultipartUploads(ctx, &s3.ListMultipartUploadsInput{Bucket: new(bucket)})
	require.NoError(t, err)
	uploadID := uploads.Uploads[0].UploadId
	_, err = client.UploadPart(ctx, &s3.UploadPartInput{
		Bucket: new(bucket), Key: new("open"), UploadId: uploadID, PartNumber: new(int32(2)), Body: strings.NewReader("1"),
	})
	require.ErrorContains(t, err, "QuotaExceeded")

	manifest, err := client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: new(bucket), Key: new("a")})
	require.NoError(t, err)
	_, err = client.PutObject(ctx, &s3.PutObjectInput{Bucket: new(bucket), Key: new("a"), IfMatch: manifest.ETag, Body: strings.NewReader(content)})
	require.NoError(t, err, "a small write with If-Match passes")

	requireObject(t, client, "a", content)
	_, err = client.PutObjectRetention(ctx, &s3.PutObjectRetentionInput{Bucket: new(bucket), Key: new("a"),
		Retention: &types.ObjectLockRetention{Mode: types.ObjectLockRetentionModeCompliance, RetainUntilDate: new(time.Now().Add(time.Hour))}})
	require.NoError(t, err)
	_, err = client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: new(bucket), Key: new("a")})
	require.NoError(t, err)
	_, err = client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: new(bucket), Key: new("a"), VersionId: manifest.VersionId})
	require.NoError(t, err)
	_, err = client.AbortMultipartUpload(ctx, &s3.AbortMultipartUploadInput{Bucket: new(bucket), Key: new("open"), UploadId: uploadID})
	require.NoError(t, err)
	waitForQuotaState(false)
	require.NoError(t, putObject(ctx, client, "z", content))

	waitForQuotaState(true)
	cluster.RunCommand(t, "bucket", "set", bucket, "--quota", "none")
	require.NoError(t, putObject(ctx, client, "z", content))
}
