package operator

import (
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/devcluster/devtest"
)

// requireListedUsage waits until usage is complete, and compares that of every bucket with listings of one page.
func requireListedUsage(t *testing.T, cluster *devtest.Cluster) {
	t.Helper()
	client := cluster.NewS3Client(0)
	usages := runJSON[[]admin.BucketUsage](t, cluster, "bucket", "list")
	require.NotEmpty(t, usages)
	for _, actual := range usages {
		waitUntil(t, "usage is complete", func() bool {
			actual = runJSON[admin.BucketUsage](t, cluster, "bucket", "usage", actual.Name)
			return actual.IsComplete
		})
		expected := actual
		versions, err := client.ListObjectVersions(t.Context(), &s3.ListObjectVersionsInput{Bucket: &actual.Name})
		require.NoError(t, err)
		uploads, err := client.ListMultipartUploads(t.Context(), &s3.ListMultipartUploadsInput{Bucket: &actual.Name})
		require.NoError(t, err)
		expected.VersionCount, expected.DeleteMarkerCount = int64(len(versions.Versions)), int64(len(versions.DeleteMarkers))
		expected.ObjectCount, expected.VersionBytes, expected.UploadCount, expected.UploadBytes = 0, 0, int64(len(uploads.Uploads)), 0
		for _, version := range versions.Versions {
			if expected.VersionBytes += *version.Size; *version.IsLatest {
				expected.ObjectCount++
			}
			require.False(t, version.LastModified.After(actual.LastWrite))
		}
		for _, upload := range uploads.Uploads {
			parts, err := client.ListParts(t.Context(), &s3.ListPartsInput{Bucket: &actual.Name, Key: upload.Key, UploadId: upload.UploadId})
			require.NoError(t, err)
			for _, part := range parts.Parts {
				expected.UploadBytes += *part.Size
			}
		}
		require.Equal(t, expected, actual)
	}
}

func TestUsage(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{})
	client := cluster.NewS3Client(0)
	require.Empty(t, runJSON[[]admin.BucketUsage](t, cluster, "bucket", "list"))
	createBucket(t, client)
	require.NoError(t, createNamedBucket(t, client, "empty"))
	for _, key := range []string{"a", "a", "x", "z"} {
		require.NoError(t, putObject(t.Context(), client, key, "12345"))
	}
	uploadParts(t, client, "open", 7, 9)
	cluster.RunCommand(t, "range", "split", "--bucket", bucket, "--key", "m")
	_, err := client.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: new(bucket), Key: new("z")})
	require.NoError(t, err)
	require.True(t, runJSON[admin.BucketUsage](t, cluster, "bucket", "usage", bucket).IsComplete, "a new cluster needs no backfill")
	requireListedUsage(t, cluster)
	require.Regexp(t, `backups +2 +4 +20 B +1 +1 +16 B +20`, string(cluster.RunCommand(t, "bucket", "list")))

	status := runJSON[admin.Status](t, cluster, "status")
	require.Positive(t, status.Capacity.FreeBytes)
	waitUntil(t, "the controller exports the usage", func() bool {
		_, metrics := getPage(cluster.GetNode(runJSON[admin.Status](t, cluster, "status").Controller).AdminURL + "/metrics")
		return strings.Contains(metrics, `rangestore_bucket_version_bytes{bucket="backups"} 20`)
	})

	cluster.GetNode(status.Controller).Kill()
	require.NoError(t, putObject(t.Context(), client, "x", "123"))
	requireListedUsage(t, cluster)
}
