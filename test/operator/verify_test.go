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
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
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

func TestVerifySelectsByCommitTimeAndAuditsLocks(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{MetadataNodeCount: 1, StorageNodeCount: 3})
	client, ctx, report := cluster.NewS3Client(0), t.Context(), filepath.Join(t.TempDir(), "report")
	_, err := client.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: new(bucket), ObjectLockEnabledForBucket: new(true)})
	require.NoError(t, err)
	retainUntil := time.Now().UTC().Add(time.Hour).Truncate(time.Second)
	upload, err := client.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: new(bucket), Key: new("image"),
		ObjectLockMode: "COMPLIANCE", ObjectLockRetainUntilDate: &retainUntil})
	require.NoError(t, err)
	// The parts have gaps in their numbers, and make two sections.
	const partSize, partCount = 5 << 20, 7
	completed := &types.CompletedMultipartUpload{}
	for index := range int32(partCount) {
		part, err := client.UploadPart(ctx, &s3.UploadPartInput{Bucket: new(bucket), Key: new("image"), UploadId: upload.UploadId,
			PartNumber: new(1 + 2*index), Body: bytes.NewReader(bytes.Repeat([]byte{byte(index)}, partSize))})
		require.NoError(t, err)
		completed.Parts = append(completed.Parts, types.CompletedPart{PartNumber: new(1 + 2*index), ETag: part.ETag})
	}
	for _, input := range []*s3.PutObjectInput{
		{Key: new("governed"), ObjectLockMode: "GOVERNANCE", ObjectLockRetainUntilDate: &retainUntil},
		{Key: new("held"), ObjectLockLegalHoldStatus: "ON"}, {Key: new("unlocked")},
	} {
		input.Bucket, input.Body = new(bucket), strings.NewReader("content")
		_, err = client.PutObject(ctx, input)
		require.NoError(t, err)
	}
	marker, err := client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: new(bucket), Key: new("held")})
	require.NoError(t, err)
	time.Sleep(time.Second) // Commit times are upper bounds, which must differ.
	_, err = client.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{Bucket: new(bucket), Key: new("image"),
		UploadId: upload.UploadId, MultipartUpload: completed})
	require.NoError(t, err)

	result := runJSON[verify.Result](t, cluster, "verify", bucket, "--metadata-only", "--report", report+".json")
	require.Equal(t, verify.Audit{Time: result.Audit.Time, ComplianceCount: 1, GovernanceCount: 1, LegalHoldCount: 1, UnlockedCount: 1,
		DeleteMarkerCount: 1}, result.Audit)
	require.Zero(t, result.CheckedBytes)
	entries := decodeJSON[[]verify.ReportEntry](t, readFile(t, report+".json"))
	var rows []string
	for _, entry := range entries {
		rows = append(rows, fmt.Sprintf("%s %s %s %t %t", entry.Key, entry.Result, entry.RetentionMode, entry.HasLegalHold, *entry.IsLatest))
	}
	require.Equal(t, []string{"governed unread GOVERNANCE false true", "held delete_marker  false true", "held unread  true false",
		"image unread COMPLIANCE false true", "unlocked unread  false true"}, rows)
	require.Equal(t, *marker.VersionId, entries[1].VersionID)
	require.Equal(t, retainUntil.Format(time.RFC3339), entries[3].RetainUntil)

	completedAt := entries[3].CommittedAt
	later := runJSON[verify.Result](t, cluster, "verify", bucket, "--since", completedAt)
	require.Equal(t, verify.Result{TotalBytes: partCount * partSize, TotalCount: 1, IsTotalKnown: true, CheckedBytes: partCount * partSize,
		VersionCount: 1, Failures: []verify.Failure{}}, later)
	require.EqualValues(t, 3, runJSON[verify.Result](t, cluster, "verify", bucket, "--until", completedAt).VersionCount)
	requireFailure(t, "expected a time after --since", "verify", bucket, "--since", completedAt, "--until", completedAt, "--dir", cluster.Directory)

	killNodes(cluster, "storage-1")
	require.Contains(t, string(cluster.RunCommand(t, "verify", bucket)), "4 of 4 versions are intact")
	require.Contains(t, string(cluster.RunCommand(t, "verify", bucket, "--metadata-only", "--report", report+".csv")), "1 had COMPLIANCE retention")
	table, err := csv.NewReader(bytes.NewReader(readFile(t, report+".csv"))).ReadAll()
	require.NoError(t, err)
	require.Equal(t, []string{"true", completedAt}, table[4][len(table[4])-2:])
}
