package clients_test

import (
	"encoding/json"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/devcluster/devtest"
	"github.com/rangestore/rangestore/internal/pb"
)

type auditRecord struct {
	Msg, Key, Result, Effect, Mode string
	VersionID                      string `json:"version_id"`
	StoredMode                     string `json:"stored_mode"`
	ReplacedVersionID              string `json:"replaced_version_id"`
	RuleID                         string `json:"rule_id"`
}

// requireObjectRecords compares the audit records that name an object and contain each of fields.
func requireObjectRecords(t *testing.T, logFile string, expected []auditRecord, fields ...string) {
	t.Helper()
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		log, err := os.ReadFile(logFile)
		require.NoError(t, err)
		var records []auditRecord
		for line := range strings.Lines(string(log)) {
			isSelected := strings.Contains(line, `"log":"audit"`)
			for _, field := range fields {
				isSelected = isSelected && strings.Contains(line, field)
			}
			if record := (auditRecord{}); isSelected && json.Unmarshal([]byte(line), &record) == nil && record.Key != "" {
				records = append(records, record)
			}
		}
		require.ElementsMatch(t, expected, records)
	}, time.Minute, 50*time.Millisecond)
}

func TestLocksAndDeletionsAreAudited(t *testing.T) {
	t.Parallel()
	ctx, client := t.Context(), cluster.NewS3Client(0)
	bucket, key, retainUntil := createLockedBucket(t, client), new("image"), new(time.Now().Add(time.Hour))
	versionID, unlockedID := putText(t, client, bucket, *key, "content").VersionId, putText(t, client, bucket, "unlocked", "content").VersionId
	_, err := client.PutObjectRetention(ctx, &s3.PutObjectRetentionInput{Bucket: bucket, Key: key, VersionId: versionID,
		Retention: &types.ObjectLockRetention{Mode: "COMPLIANCE", RetainUntilDate: retainUntil}})
	require.NoError(t, err)
	_, err = client.DeleteObjects(ctx, &s3.DeleteObjectsInput{Bucket: bucket, Delete: &types.Delete{
		Objects: []types.ObjectIdentifier{{Key: new("unlocked"), VersionId: unlockedID}, {Key: key, VersionId: versionID}},
	}})
	require.NoError(t, err)
	marker, err := client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: bucket, Key: key})
	require.NoError(t, err)

	upload, err := client.CreateMultipartUpload(ctx,
		&s3.CreateMultipartUploadInput{Bucket: bucket, Key: key, ObjectLockMode: "GOVERNANCE", ObjectLockRetainUntilDate: retainUntil})
	require.NoError(t, err)
	part, err := client.UploadPart(ctx,
		&s3.UploadPartInput{Bucket: bucket, Key: key, UploadId: upload.UploadId, PartNumber: new(int32(1)), Body: strings.NewReader("part")})
	require.NoError(t, err)
	completed, err := client.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{Bucket: bucket, Key: key, UploadId: upload.UploadId,
		MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: new(int32(1)), ETag: part.ETag}}}})
	require.NoError(t, err)
	_, err = client.PutObjectLockConfiguration(ctx, &s3.PutObjectLockConfigurationInput{Bucket: bucket,
		ObjectLockConfiguration: &types.ObjectLockConfiguration{ObjectLockEnabled: "Enabled",
			Rule: &types.ObjectLockRule{DefaultRetention: &types.DefaultRetention{Mode: "COMPLIANCE", Days: new(int32(1))}}}})
	require.NoError(t, err)
	defaultID := putText(t, client, bucket, "default", "content").VersionId

	requireObjectRecords(t, cluster.GetNode("storage-0").LogFile, []auditRecord{
		{Msg: "PutObjectRetention", Key: *key, Result: "OK", Mode: "COMPLIANCE", StoredMode: "COMPLIANCE", VersionID: *versionID},
		{Msg: "DeleteObjects", Key: *key, Result: "AccessDenied", VersionID: *versionID},
		{Msg: "DeleteObjects", Key: "unlocked", Result: "OK", Effect: "version_removed", VersionID: *unlockedID},
		{Msg: "DeleteObject", Key: *key, Result: "OK", Effect: "marker_added", VersionID: *marker.VersionId},
		{Msg: "CreateMultipartUpload", Key: *key, Result: "OK", Mode: "GOVERNANCE"},
		{Msg: "CompleteMultipartUpload", Key: *key, Result: "OK", StoredMode: "GOVERNANCE", VersionID: *completed.VersionId},
		{Msg: "PutObject", Key: "default", Result: "OK", StoredMode: "COMPLIANCE", VersionID: *defaultID},
	}, `"bucket":"`+*bucket+`"`, `"access_key":"`+cluster.AccessKey+`"`)
}

func TestOverwritesAndLifecycleDeletionsAreAudited(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{MetadataNodeCount: 1, StorageNodeCount: 3,
		ChangeSettings: func(settings *pb.Settings) { settings.LifecycleDayUs = time.Second.Microseconds() }})
	ctx, client, bucket := t.Context(), cluster.NewS3Client(0), new(newBucketName())
	require.Equal(t, "OK", getErrorCode(client.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: bucket})))
	putText(t, client, bucket, "log", "first")
	putText(t, client, bucket, "log", "second")
	requireObjectRecords(t, cluster.GetNode("storage-0").LogFile, []auditRecord{{Msg: "PutObject", Key: "log", Result: "OK", ReplacedVersionID: "null"}})

	require.Equal(t, "OK", getErrorCode(client.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: bucket, Key: new("open")})))
	require.Equal(t, "OK", getErrorCode(client.PutBucketLifecycleConfiguration(ctx, &s3.PutBucketLifecycleConfigurationInput{Bucket: bucket,
		LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: []types.LifecycleRule{
			{ID: new("uploads"), Status: "Enabled", AbortIncompleteMultipartUpload: &types.AbortIncompleteMultipartUpload{DaysAfterInitiation: new(int32(1))}},
			{ID: new("logs"), Status: "Enabled", Expiration: &types.LifecycleExpiration{Days: new(int32(1))}},
		}}})))
	var description struct{ ID string }
	require.NoError(t, json.Unmarshal(cluster.RunCommand(t, "bucket", "show", *bucket, "--json"), &description))
	requireObjectRecords(t, cluster.GetNode("metadata-0").LogFile, []auditRecord{
		{Msg: "Lifecycle", Key: "log", RuleID: "logs", Effect: "version_removed", VersionID: "null"},
		{Msg: "Lifecycle", Key: "open", RuleID: "uploads", Effect: "upload_aborted"},
	}, `"bucket_id":"`+description.ID+`"`)
}
