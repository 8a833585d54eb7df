package operator

import (
	"bytes"
	"context"
	"encoding/csv"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/admin/verify"
	"github.com/rangestore/rangestore/internal/devcluster"
	"github.com/rangestore/rangestore/internal/devcluster/devtest"
)

func TestVerifyResumesAndReportsEachVersionOnce(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{MetadataNodeCount: 1, StorageNodeCount: 3})
	client, directory := cluster.NewS3Client(0), t.TempDir()
	_, err := client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: new(bucket), ObjectLockEnabledForBucket: new(true)})
	require.NoError(t, err)
	const versionCount = 40
	retainUntil := time.Now().UTC().Add(time.Hour).Truncate(time.Second)
	var last *s3.PutObjectOutput
	for index := range versionCount {
		last, err = client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: new(bucket), Key: new(fmt.Sprintf("=1+%d,\"é\"\n", 9-index/4)),
			Body: strings.NewReader("content"), ChecksumAlgorithm: "CRC32", ObjectLockMode: "COMPLIANCE", ObjectLockRetainUntilDate: &retainUntil})
		require.NoError(t, err)
	}
	require.NoError(t, putObject(t.Context(), client, "other", "content"))
	adminClient, err := devcluster.ConnectAdmin(cluster.Directory)
	require.NoError(t, err)
	defer adminClient.Close()

	reports := map[string][]byte{}
	for _, name := range []string{"report.csv", "report.json"} {
		report, checkpoint := filepath.Join(directory, name), filepath.Join(directory, "checkpoint")
		arguments := []string{"verify", bucket, "--prefix", "=", "--report", report, "--checkpoint", checkpoint}
		expected := runJSON[verify.Result](t, cluster, arguments...)
		require.EqualValues(t, versionCount, expected.VersionCount)
		reports[name], err = os.ReadFile(report)
		require.NoError(t, err)

		// Each run is interrupted after 7 more versions, which is also between the versions of one key.
		for stopCount := uint64(7); stopCount < versionCount; stopCount += 7 {
			ctx, cancel := context.WithCancel(t.Context())
			result, err := verify.CheckBucket(ctx, adminClient, verify.Options{Bucket: bucket, Prefix: "=", ReportFile: report, CheckpointFile: checkpoint,
				OnProgress: func(progress verify.Result) {
					require.GreaterOrEqual(t, progress.VersionCount, stopCount-7)
					if progress.VersionCount == stopCount {
						cancel()
					}
				}})
			cancel()
			require.ErrorIs(t, err, context.Canceled)
			require.Equal(t, stopCount, result.VersionCount)
		}
		partial, err := os.ReadFile(report)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(report, append(partial, "an entry after the checkpoint"...), 0o600))
		requireFailure(t, "another bucket, prefix or report", "verify", bucket, "--checkpoint", checkpoint, "--dir", cluster.Directory)
		require.Equal(t, expected, runJSON[verify.Result](t, cluster, arguments...))
		require.NoFileExists(t, checkpoint)
		resumed, err := os.ReadFile(report)
		require.NoError(t, err)
		require.Equal(t, string(reports[name]), string(resumed))
	}

	entries := decodeJSON[[]verify.ReportEntry](t, reports["report.json"])
	require.Len(t, entries, versionCount)
	first := verify.ReportEntry{Key: "=1+0,\"é\"\n", VersionID: *last.VersionId, Result: "intact", Size: 7, LastModified: entries[0].LastModified,
		ETag: strings.Trim(*last.ETag, `"`), ChecksumAlgorithm: "CRC32", Checksum: *last.ChecksumCRC32, RetentionMode: "COMPLIANCE",
		RetainUntil: retainUntil.Format(time.RFC3339), Encryption: "SSE-S3"}
	require.Equal(t, first, entries[0])
	rows, err := csv.NewReader(bytes.NewReader(reports["report.csv"])).ReadAll()
	require.NoError(t, err)
	require.Len(t, rows, 1+versionCount)
	require.Equal(t, []string{"'" + first.Key, "'" + first.VersionID, "intact", "7", first.LastModified, "'" + first.ETag, "CRC32",
		"'" + first.Checksum, "COMPLIANCE", first.RetainUntil, "false", "SSE-S3", ""}, rows[1])
}
