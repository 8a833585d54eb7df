package operator

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/devcluster/devtest"
)

// clusterImport has another Rangestore as its source, with object lock.
type clusterImport struct {
	*importTarget
	source *s3.Client
}

func startClusterImport(t *testing.T) *clusterImport {
	t.Parallel()
	options := devtest.Options{MetadataNodeCount: 1, StorageNodeCount: 3}
	sourceCluster, target := devtest.Start(t, options), startImportTarget(t, options)
	source := sourceCluster.NewS3Client(0, func(options *s3.Options) {
		options.RequestChecksumCalculation = aws.RequestChecksumCalculationWhenRequired
	})
	_, err := source.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: new(sourceBucket), ObjectLockEnabledForBucket: new(true)})
	require.NoError(t, err)
	credentialsPath := writeCredentials(t, map[string]string{"access_key": sourceCluster.AccessKey, "secret_key": sourceCluster.SecretKey})
	target.runImport("start", makeStartFlags(sourceCluster.Endpoints[0], credentialsPath)...)
	return &clusterImport{target, source}
}

// consumeETag makes the version with etag current again at the source, and returns its unique ETag.
func (c *clusterImport) consumeETag(key string, etag *string) *string {
	marker, err := c.source.DeleteObject(c.Context(), &s3.DeleteObjectInput{Bucket: new(sourceBucket), Key: &key, IfMatch: etag})
	require.NoError(c, err)
	_, err = c.source.DeleteObject(c.Context(), &s3.DeleteObjectInput{Bucket: new(sourceBucket), Key: &key, VersionId: marker.VersionId})
	require.NoError(c, err)
	current, err := c.source.HeadObject(c.Context(), &s3.HeadObjectInput{Bucket: new(sourceBucket), Key: &key})
	require.NoError(c, err)
	require.NotEqual(c, etag, current.ETag)
	return current.ETag
}

// putSourceVersion sends a PutObject for partCount 0, and returns the ETag.
func (c *clusterImport) putSourceVersion(key string, partCount int32, algorithm types.ChecksumAlgorithm) *string {
	if partCount == 0 {
		output, err := c.source.PutObject(c.Context(), &s3.PutObjectInput{
			Bucket: new(sourceBucket), Key: &key, Body: strings.NewReader("content"), ChecksumAlgorithm: algorithm,
		})
		require.NoError(c, err)
		return output.ETag
	}
	upload, err := c.source.CreateMultipartUpload(c.Context(), &s3.CreateMultipartUploadInput{Bucket: new(sourceBucket), Key: &key, ChecksumAlgorithm: algorithm})
	require.NoError(c, err)
	completed := &types.CompletedMultipartUpload{}
	for number := int32(1); number <= partCount; number++ {
		part, err := c.source.UploadPart(c.Context(), &s3.UploadPartInput{
			Bucket: new(sourceBucket), Key: &key, UploadId: upload.UploadId, PartNumber: &number, ChecksumAlgorithm: algorithm,
			Body: strings.NewReader(strings.Repeat("x", 2000+int(number))),
		})
		require.NoError(c, err)
		completed.Parts = append(completed.Parts, types.CompletedPart{
			PartNumber: new(number), ETag: part.ETag, ChecksumCRC32: part.ChecksumCRC32, ChecksumSHA256: part.ChecksumSHA256,
		})
	}
	output, err := c.source.CompleteMultipartUpload(c.Context(), &s3.CompleteMultipartUploadInput{
		Bucket: new(sourceBucket), Key: &key, UploadId: upload.UploadId, MultipartUpload: completed,
	})
	require.NoError(c, err)
	return output.ETag
}

func TestImportKeepsThePartsAndTheChecksumOfAUniqueETag(t *testing.T) {
	c := startClusterImport(t)
	var objectKeys []string
	for _, algorithm := range []types.ChecksumAlgorithm{"", types.ChecksumAlgorithmCrc32, types.ChecksumAlgorithmSha256} {
		for _, partCount := range []int32{0, 1, 3} {
			key := fmt.Sprint(algorithm, " with ", partCount, " parts")
			c.consumeETag(key, c.putSourceVersion(key, partCount, algorithm))
			objectKeys = append(objectKeys, key)
		}
	}
	c.runImport("finish")
	require.Zero(t, c.waitForState("finished", "").SkippedCount)
	require.Equal(t, describeHistory(t, c.source, sourceBucket), describeHistory(t, c.client, bucket))
	describeAttributes := func(client *s3.Client, bucketName, key string) []any {
		output, err := client.GetObjectAttributes(t.Context(), &s3.GetObjectAttributesInput{
			Bucket: &bucketName, Key: &key, ObjectAttributes: []types.ObjectAttributes{types.ObjectAttributesChecksum, types.ObjectAttributesObjectParts},
		})
		require.NoError(t, err)
		return []any{output.Checksum, output.ObjectParts}
	}
	for _, key := range objectKeys {
		require.Equal(t, describeAttributes(c.source, sourceBucket, key), describeAttributes(c.client, bucket, key), key)
	}
}

func TestImportKeepsTheUniqueETagOfALockedVersion(t *testing.T) {
	c := startClusterImport(t)
	putLockedVersion := func(key string) *string {
		output, err := c.source.PutObject(t.Context(), &s3.PutObjectInput{
			Bucket: new(sourceBucket), Key: &key, Body: strings.NewReader("content"), ChecksumAlgorithm: types.ChecksumAlgorithmCrc32,
			ObjectLockMode: types.ObjectLockModeCompliance, ObjectLockRetainUntilDate: new(time.Now().Add(time.Hour)),
		})
		require.NoError(t, err)
		return output.ETag
	}
	original := putLockedVersion("after+copy")
	currentETags := map[string]*string{"before copy": c.consumeETag("before copy", putLockedVersion("before copy"))}
	c.waitForPass()
	currentETags["after+copy"] = c.consumeETag("after+copy", original)
	c.runImport("finish")
	require.Zero(t, c.waitForState("finished", "").SkippedCount)
	require.Equal(t, listHistory(t, c.source, sourceBucket), listHistory(t, c.client, bucket))
	for key, current := range currentETags {
		_, err := c.client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: new(bucket), Key: &key, IfMatch: original})
		requireErrorCode(t, "PreconditionFailed", err)
		rewritten, err := c.client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: new(bucket), Key: &key, IfMatch: current, Body: strings.NewReader("content")})
		require.NoError(t, err)
		require.NotEqual(t, original, rewritten.ETag, "the original ETag stays consumed")
	}
}
