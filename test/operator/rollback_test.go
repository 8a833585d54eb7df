package operator

import (
	"fmt"
	"regexp"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/devcluster/devtest"
)

func TestBucketRollback(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{})
	client, ctx := cluster.NewS3Client(0), t.Context()
	createBucket(t, client)
	headObject := func(key string, versionID *string) *s3.HeadObjectOutput {
		head, err := client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: new(bucket), Key: &key, VersionId: versionID})
		require.NoError(t, err)
		return head
	}
	deleteObject := func(key string, versionID *string) {
		_, err := client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: new(bucket), Key: &key, VersionId: versionID})
		require.NoError(t, err)
	}
	originals := map[string]*s3.HeadObjectOutput{}
	require.NoError(t, putObject(ctx, client, "in/lost", "older"))
	var lastModified time.Time
	for _, key := range []string{"in/deleted", "in/encrypted", "in/intact", "in/lost", "out/encrypted"} {
		require.NoError(t, putObject(ctx, client, key, "good "+key))
		originals[key] = headObject(key, nil)
		lastModified = *originals[key].LastModified
	}
	rollbackTime := chooseRollbackTime(t, cluster, lastModified)
	waitUntil(t, "the cluster time passes the rollback time", func() bool {
		return runJSON[admin.Status](t, cluster, "status").ClusterTime.After(rollbackTime)
	})
	for _, key := range []string{"in/encrypted", "in/lost", "in/ransom-note", "out/encrypted"} {
		require.NoError(t, putObject(ctx, client, key, "bad"))
	}
	deleteObject("in/deleted", nil)
	deleteObject("in/lost", originals["in/lost"].VersionId)
	cluster.RunCommand(t, "range", "split", "--bucket", bucket, "--key", "in/i")
	_, err := client.PutObjectLockConfiguration(ctx, &s3.PutObjectLockConfigurationInput{Bucket: new(bucket),
		ObjectLockConfiguration: &types.ObjectLockConfiguration{ObjectLockEnabled: types.ObjectLockEnabledEnabled,
			Rule: &types.ObjectLockRule{DefaultRetention: &types.DefaultRetention{
				Mode: types.ObjectLockRetentionModeCompliance, Days: new(int32(1))}}}})
	require.NoError(t, err)

	command := []string{"bucket", "rollback", bucket, "--dir", cluster.Directory, "--json", "--prefix", "in/", "--to"}
	timeText := rollbackTime.Format(time.RFC3339)
	requireFailure(t, "expected a time with its zone", append(command, "2030-01-01 12:00", "--yes")...)
	requireFailure(t, "after the cluster time", append(command, "2999-01-01T00:00:00Z", "--yes")...)
	requireFailure(t, "before the creation of the bucket", append(command, "1999-01-01T00:00:00Z", "--yes")...)
	requireFailure(t, "pass --dry-run or --yes", append(command, timeText)...)
	runRollback := func(flag string) admin.Rollback {
		return decodeJSON[admin.Rollback](t, requireFailure(t, `lost: "in/lost"`, append(command, timeText, flag)...))
	}
	expected := admin.Rollback{ScannedKeyCount: 5, RestoredCount: 2, DeletedCount: 1, LostCount: 1, LostKeys: []string{"in/lost"},
		UncertainKeys: []string{}}
	require.Equal(t, expected, runRollback("--dry-run"))
	requireObject(t, client, "in/encrypted", "bad")
	require.Equal(t, expected, runRollback("--yes"))
	expected.RestoredCount, expected.DeletedCount = 0, 0
	require.Equal(t, expected, runRollback("--yes"))

	waitForAuditRecord := func(pattern string) {
		record := regexp.MustCompile(`"msg":"Rollback".*"log":"audit","bucket":"` + bucket + `".*` + pattern)
		waitUntil(t, "the audit log has "+pattern, func() bool { return record.MatchString(readLogs(t, cluster.Nodes)) })
	}
	for _, key := range []string{"in/deleted", "in/encrypted"} {
		restored := headObject(key, nil)
		require.Equal(t, originals[key].ETag, restored.ETag)
		require.Equal(t, types.ObjectLockModeCompliance, restored.ObjectLockMode)
		require.WithinDuration(t, restored.LastModified.Add(24*time.Hour), *restored.ObjectLockRetainUntilDate, 2*time.Second)
		require.Empty(t, headObject(key, originals[key].VersionId).ObjectLockMode)
		require.Len(t, *restored.VersionId, 32, "the ID has a tag")
		requireObject(t, client, key, "good "+key)
		waitForAuditRecord(fmt.Sprintf(`"key":%q,"version_id":%q,"stored_mode":"COMPLIANCE","stored_retain_until":"%s[^"]*","effect":"version_restored"`,
			key, *restored.VersionId, restored.ObjectLockRetainUntilDate.Format("2006-01-02T15:04:05")))
	}
	waitForAuditRecord(`"key":"in/ransom-note","version_id":"[^"]+","effect":"marker_added"`)
	require.Equal(t, originals["in/intact"].VersionId, headObject("in/intact", nil).VersionId)
	requireObject(t, client, "in/lost", "bad")
	requireObject(t, client, "out/encrypted", "bad")
	_, err = getObject(ctx, client, "in/ransom-note")
	require.ErrorContains(t, err, "NoSuchKey")
	requireListedUsage(t, cluster)
	require.Contains(t, readLogs(t, cluster.Nodes), "rollback requested")
}

// chooseRollbackTime returns a whole second after the commit of the last write, whose lastModified is its start if it was slow.
func chooseRollbackTime(t *testing.T, cluster *devtest.Cluster, lastModified time.Time) time.Time {
	status, err := admin.GetStatus(t.Context(), cluster.Admin.Metadata)
	require.NoError(t, err)
	// ClusterTime is that of the last committed sample, which is old while the disks stall.
	now := status.ClusterTime.Add(time.Duration(status.Cluster.SampleAgeUs) * time.Microsecond)
	return time.Unix(max(lastModified.Unix(), now.Unix())+2, 0).UTC()
}
