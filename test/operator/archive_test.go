package operator

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/devcluster/devtest"
	"github.com/rangestore/rangestore/internal/pb"
)

func TestErasedArchiveIsWrittenAgain(t *testing.T) {
	o := startFailureFixture(t)
	o.waitUntilArchived()
	rangeCount := len(runJSON[[]admin.Range](t, o.cluster, "range", "list"))
	killNodes(o.cluster, storageNames...)
	for _, name := range storageNames {
		paths, err := filepath.Glob(filepath.Join(o.cluster.GetNode(name).DataDirectory, "*", "*.archive"))
		require.NoError(t, err)
		for _, path := range paths {
			require.NoError(t, os.Remove(path))
		}
	}
	startNodes(t, o.cluster, storageNames...)
	waitUntil(t, "every range has noticed the loss", func() bool {
		return strings.Count(readLogs(t, o.cluster.Nodes), "has lost a blob") >= rangeCount
	})
	o.waitUntilArchived()
	o.cluster.WaitUntilHealthy(t)
	eraseNodes(t, o.cluster, metadataNames...)
	o.runRecover()
	requireObject(t, o.client, "old", "old")
}

func TestNullVersionThatWasLockedJustBeforeADisasterIsKept(t *testing.T) {
	o, name, key, nullID := startFailureFixture(t), new("unversioned"), new("key"), new("null")
	putContent := func(content string) *string {
		output, err := o.client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: name, Key: key, Body: strings.NewReader(content)})
		require.NoError(t, err)
		return output.ETag
	}
	_, err := o.client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: name})
	require.NoError(t, err)
	lockedETag := putContent("locked")
	o.waitUntilArchived()
	_, err = o.client.PutBucketVersioning(t.Context(), &s3.PutBucketVersioningInput{Bucket: name,
		VersioningConfiguration: &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled}})
	require.NoError(t, err)
	_, err = o.client.PutObjectLockConfiguration(t.Context(), &s3.PutObjectLockConfigurationInput{Bucket: name,
		ObjectLockConfiguration: &types.ObjectLockConfiguration{ObjectLockEnabled: types.ObjectLockEnabledEnabled}})
	require.NoError(t, err)
	_, err = o.client.PutObjectLegalHold(t.Context(), &s3.PutObjectLegalHoldInput{Bucket: name, Key: key, VersionId: nullID,
		LegalHold: &types.ObjectLockLegalHold{Status: types.ObjectLockLegalHoldStatusOn}})
	require.NoError(t, err)
	eraseNodes(t, o.cluster, metadataNames...)

	o.runRecover()
	putContent("replacement")
	_, err = o.client.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: name, Key: key, VersionId: nullID})
	require.ErrorContains(t, err, "AccessDenied")
	head, err := o.client.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: name, Key: key, VersionId: nullID})
	require.NoError(t, err)
	require.Equal(t, lockedETag, head.ETag)
}

func TestBytesThatARollbackSharesSurviveARecovery(t *testing.T) {
	const size = 1 << 20
	o := startFailureFixtureWithOptions(t,
		devtest.Options{ChangeSettings: func(settings *pb.Settings) { settings.ReclaimDelayUs = time.Second.Microseconds() }})
	putVersion := func(content string) *string {
		output, err := o.client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: new(bucket), Key: new("key"), Body: strings.NewReader(content)})
		require.NoError(t, err)
		return output.VersionId
	}
	getStoredBytes := func() int64 { return runJSON[admin.Status](t, o.cluster, "status").Capacity.UsedBytes }
	sharedID := putVersion("shared")
	time.Sleep(time.Second) // The cluster time may differ slightly from the local clock.
	rollbackTime := time.Now()
	time.Sleep(time.Second)
	largeID := putVersion(strings.Repeat("x", size))
	o.cluster.RunCommand(t, "bucket", "rollback", bucket, "--yes", "--to", rollbackTime.Format(time.RFC3339Nano))
	o.waitUntilArchived()
	eraseNodes(t, o.cluster, metadataNames...)

	o.runRecover()
	o.cluster.RunCommand(t, "range", "resume-deletions")
	waitUntil(t, "status counts the large version", func() bool { return getStoredBytes() > size })
	for _, versionID := range []*string{sharedID, largeID} {
		_, err := o.client.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: new(bucket), Key: new("key"), VersionId: versionID})
		require.NoError(t, err)
	}
	waitUntil(t, "the large version is reclaimed", func() bool { return getStoredBytes() < size })
	for index := range storageNames {
		requireObject(t, o.cluster.NewS3Client(index), "key", "shared")
	}
}
