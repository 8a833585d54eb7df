package operator

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/devcluster/devtest"
	"github.com/rangestore/rangestore/internal/knownissue"
)

// A unique ETag is no digest, and no response says so. Without a checksum, the import cannot tell it from damage.
func TestKnownIssueImportSkipsAUniqueETagWithoutAChecksum(t *testing.T) {
	t.Parallel()
	options := devtest.Options{MetadataNodeCount: 1, StorageNodeCount: 3}
	sourceCluster, target := devtest.Start(t, options), startImportTarget(t, options)
	source := sourceCluster.NewS3Client(0, func(options *s3.Options) {
		options.RequestChecksumCalculation = aws.RequestChecksumCalculationWhenRequired
	})
	_, err := source.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: new(sourceBucket)})
	require.NoError(t, err)
	for key, algorithm := range map[string]types.ChecksumAlgorithm{"with-checksum": types.ChecksumAlgorithmCrc32, "without-checksum": ""} {
		var etag *string
		for range 2 {
			output, err := source.PutObject(t.Context(), &s3.PutObjectInput{
				Bucket: new(sourceBucket), Key: &key, Body: strings.NewReader("content"), IfMatch: etag, ChecksumAlgorithm: algorithm,
			})
			require.NoError(t, err)
			etag = output.ETag
		}
		require.Regexp(t, `-1"$`, *etag)
	}

	credentialsPath := writeCredentials(t, map[string]string{"access_key": sourceCluster.AccessKey, "secret_key": sourceCluster.SecretKey})
	target.runImport("start", makeStartFlags(sourceCluster.Endpoints[0], credentialsPath)...)
	knownissue.RequireSymptom(t, target.waitForPass().SkippedCount > 0, "an import skips an intact version")
	reportPath := filepath.Join(t.TempDir(), "report.json")
	target.requireRefusal("has skipped 1 version", "finish", "--report", reportPath)
	requireReport(t, reportPath, map[string]string{"without-checksum null": "do not match its ETag"})
	requireObject(t, target.client, "with-checksum", "content")
}
