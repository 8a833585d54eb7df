package operator

import (
	"bytes"
	"crypto/md5"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/admin/verify"
	"github.com/rangestore/rangestore/internal/devcluster"
	"github.com/rangestore/rangestore/internal/devcluster/devtest"
	"github.com/rangestore/rangestore/internal/object"
)

// writeOnEveryPath stores content by PutObject, CopyObject, UploadPart and UploadPartCopy, under keys that begin with key.
func writeOnEveryPath(t *testing.T, client *s3.Client, key string, content []byte, copyOptions ...func(*s3.Options)) {
	ctx, source := t.Context(), new(bucket+"/"+key)
	_, err := client.PutObject(ctx, &s3.PutObjectInput{Bucket: new(bucket), Key: &key, Body: bytes.NewReader(content),
		ChecksumAlgorithm: "SHA256"})
	require.NoError(t, err)
	_, err = client.CopyObject(ctx, &s3.CopyObjectInput{Bucket: new(bucket), Key: new(key + "-copy"), CopySource: source}, copyOptions...)
	require.NoError(t, err)
	upload, err := client.CreateMultipartUpload(ctx,
		&s3.CreateMultipartUploadInput{Bucket: new(bucket), Key: new(key + "-parts"), ChecksumAlgorithm: "SHA256"})
	require.NoError(t, err)
	first, err := client.UploadPart(ctx, &s3.UploadPartInput{Bucket: new(bucket), Key: upload.Key, UploadId: upload.UploadId,
		PartNumber: new(int32(1)), Body: bytes.NewReader(content), ChecksumAlgorithm: "SHA256"})
	require.NoError(t, err)
	second, err := client.UploadPartCopy(ctx, &s3.UploadPartCopyInput{Bucket: new(bucket), Key: upload.Key, UploadId: upload.UploadId,
		PartNumber: new(int32(2)), CopySource: source}, copyOptions...)
	require.NoError(t, err)
	parts := []types.CompletedPart{{PartNumber: new(int32(1)), ETag: first.ETag},
		{PartNumber: new(int32(2)), ETag: second.CopyPartResult.ETag}}
	_, err = client.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{Bucket: new(bucket), Key: upload.Key,
		UploadId:        upload.UploadId,
		MultipartUpload: &types.CompletedMultipartUpload{Parts: parts}})
	require.NoError(t, err)
}

func TestDisksHoldNoContentNameOrSecret(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{})
	customerKey, name, pattern := []byte((rand.Text() + rand.Text())[:32]), rand.Text(), rand.Text()
	client, keyedClient := cluster.NewS3Client(0), cluster.NewS3Client(1, devtest.WithCustomerKey(customerKey))
	createBucket(t, client)
	arguments, keyMD5 := cluster.GetNode("storage-0").Arguments[1:], md5.Sum(customerKey)
	secrets := []string{
		pattern, cluster.SecretKey, runJSON[map[string]string](t, cluster, "key", "create", "agent")["secret_key"],
		strings.TrimSpace(string(readFile(t, arguments[slices.Index(arguments, "--secret-file")+1]))),
	}
	addSecrets := func(values ...[]byte) {
		for _, value := range values {
			secrets = append(secrets, string(value), base64.StdEncoding.EncodeToString(value), fmt.Sprintf("%x", value))
		}
	}
	addSecrets(customerKey, keyMD5[:])
	// The witnesses store the boundaries of ranges.
	cluster.RunCommand(t, "range", "split", "--bucket", bucket, "--key", name+"/m")
	for _, size := range []int{2000, 2 * object.SmallChunkLimit, object.ChunkSize + 2000} {
		content := bytes.Repeat([]byte(pattern), size/len(pattern))
		writeOnEveryPath(t, client, fmt.Sprint(name, "/plain-", size), content[1:])
		writeOnEveryPath(t, keyedClient, fmt.Sprint(name, "/keyed-", size), content, devtest.WithSourceKey(customerKey))
		contentMD5, contentSHA256 := md5.Sum(content), sha256.Sum256(content)
		addSecrets(contentMD5[:], contentSHA256[:])
	}
	var batchedWrites errgroup.Group
	for index := range 200 {
		batchedWrites.Go(func() error {
			return putObject(t.Context(), []*s3.Client{client, keyedClient}[index%2], fmt.Sprint(name, "/", index), pattern)
		})
	}
	require.NoError(t, batchedWrites.Wait())
	verification := runJSON[verify.Result](t, cluster, "verify", bucket)
	require.Equal(t, [3]uint64{218, 109, 0}, [3]uint64{verification.VersionCount, verification.CustomerKeyCount,
		verification.UnencryptedCount})

	// A graceful stop writes the footers and the marks.
	cluster.Stop()
	storageNodes := slices.DeleteFunc(slices.Clone(cluster.Nodes),
		func(node *devcluster.Node) bool { return !strings.HasPrefix(node.Name, "storage") })
	require.NotEmpty(t, findFilesWithText(t, storageNodes, "RSMEMBER"))
	require.NotEmpty(t, findFilesWithText(t, cluster.Nodes, name))
	require.Empty(t, findFilesWithText(t, storageNodes, name, bucket))
	require.Empty(t, findFilesWithText(t, cluster.Nodes, secrets...))
	logs := readLogs(t, cluster.Nodes)
	require.False(t, slices.ContainsFunc(secrets, func(secret string) bool { return strings.Contains(logs, secret) }))
	accessLog := filepath.Join(storageNodes[0].DataDirectory, "access.log")
	requireFailure(t, "must be outside the data directory", append(slices.Clone(arguments), "--access-log", accessLog)...)
	require.NoFileExists(t, accessLog)
}

func TestRollbackKeepsTheCustomerKey(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{MetadataNodeCount: 1, StorageNodeCount: 3})
	client, keyedClient := cluster.NewS3Client(0), cluster.NewS3Client(0, devtest.WithCustomerKey(make([]byte, 32)))
	createBucket(t, client)
	require.NoError(t, putObject(t.Context(), keyedClient, "key", "original"))
	original, err := keyedClient.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: new(bucket), Key: new("key")})
	require.NoError(t, err)
	rollbackTime := chooseRollbackTime(t, cluster, *original.LastModified)
	waitUntil(t, "the cluster time passes the rollback time", func() bool {
		return runJSON[admin.Status](t, cluster, "status").ClusterTime.After(rollbackTime)
	})
	require.NoError(t, putObject(t.Context(), client, "key", "overwritten"))
	cluster.RunCommand(t, "bucket", "rollback", bucket, "--to", rollbackTime.Format(time.RFC3339), "--yes")
	_, err = client.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: new(bucket), Key: new("key"), VersionId: original.VersionId})
	require.NoError(t, err)
	requireObject(t, keyedClient, "key", "original")
	_, err = getObject(t.Context(), client, "key")
	require.ErrorContains(t, err, "which the request must supply")
}

// requireFixtureEncryption checks what is reported of an earlier release's versions, and of its upload that this one has completed.
func requireFixtureEncryption(t *testing.T, cluster *devtest.Cluster, expected types.ServerSideEncryption) {
	for _, key := range []string{"compliance", openUploadKey} {
		head, err := cluster.NewS3Client(2).HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: new(bucket), Key: &key})
		require.NoError(t, err)
		require.Equal(t, expected, head.ServerSideEncryption, key)
	}
	require.Equal(t, expected == "", runJSON[verify.Result](t, cluster, "verify", bucket).UnencryptedCount > 0)
}
