package s3_test

import (
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
)

const (
	compliance = types.ObjectLockRetentionModeCompliance
	governance = types.ObjectLockRetentionModeGovernance
)

func getFutureTime(offset time.Duration) time.Time {
	return time.Now().Add(offset).Truncate(time.Second).UTC()
}

func (f *fixture) putLockedVersion(mode types.ObjectLockRetentionMode, retainUntil time.Time) (versionID *string) {
	f.Helper()
	put := f.makePut("key", "locked")
	put.ObjectLockMode, put.ObjectLockRetainUntilDate = types.ObjectLockMode(mode), &retainUntil
	output, err := f.writer.PutObject(f.ctx, put)
	require.NoError(f, err)
	return output.VersionId
}

func (f *fixture) tryRetention(versionID *string, mode types.ObjectLockRetentionMode, retainUntil time.Time, bypass bool) (any, error) {
	return f.writer.PutObjectRetention(f.ctx, &s3.PutObjectRetentionInput{
		Bucket: f.bucket, Key: new("key"), VersionId: versionID, BypassGovernanceRetention: &bypass,
		Retention: &types.ObjectLockRetention{Mode: mode, RetainUntilDate: &retainUntil},
	})
}

func (f *fixture) tryDelete(versionID *string, bypass bool) (any, error) {
	return f.writer.DeleteObject(f.ctx, &s3.DeleteObjectInput{Bucket: f.bucket, Key: new("key"), VersionId: versionID, BypassGovernanceRetention: &bypass})
}

func (f *fixture) tryLockConfiguration(rule *types.ObjectLockRule) (any, error) {
	return f.reader.PutObjectLockConfiguration(f.ctx, &s3.PutObjectLockConfigurationInput{
		Bucket: f.bucket, ObjectLockConfiguration: &types.ObjectLockConfiguration{ObjectLockEnabled: types.ObjectLockEnabledEnabled, Rule: rule},
	})
}

func TestComplianceRetentionOnlyGrows(t *testing.T) {
	f := newFixture(t, lockedBucket)
	retainUntil := getFutureTime(time.Hour)
	versionID := f.putLockedVersion(compliance, retainUntil)
	extended := retainUntil.AddDate(7, 0, 0)
	f.requireSuccess(f.tryRetention(versionID, compliance, extended, false))
	f.requireSuccess(f.tryRetention(versionID, compliance, extended, false))

	requireDenied := f.expectError(403, "AccessDenied")
	requireDenied(f.tryDelete(versionID, true))
	requireDenied(f.tryRetention(versionID, compliance, retainUntil, true))
	requireDenied(f.tryRetention(versionID, governance, extended.Add(time.Hour), true))
	requireDenied(f.writer.PutObjectRetention(f.ctx, &s3.PutObjectRetentionInput{
		Bucket: f.bucket, Key: new("key"), Retention: &types.ObjectLockRetention{}, BypassGovernanceRetention: new(true),
	}))
	f.expectError(409, "InvalidBucketState")(f.writer.PutBucketVersioning(f.ctx, &s3.PutBucketVersioningInput{
		Bucket: f.bucket, VersioningConfiguration: &types.VersioningConfiguration{Status: types.BucketVersioningStatusSuspended},
	}))

	batch, err := f.writer.DeleteObjects(f.ctx, &s3.DeleteObjectsInput{Bucket: f.bucket, BypassGovernanceRetention: new(true), Delete: &types.Delete{
		Objects: []types.ObjectIdentifier{{Key: new("key"), VersionId: versionID}, {Key: new("key")}},
	}})
	require.NoError(t, err)
	require.Len(t, batch.Errors, 1)
	require.Equal(t, []string{"AccessDenied", *versionID}, []string{*batch.Errors[0].Code, *batch.Errors[0].VersionId})
	require.True(t, *batch.Deleted[0].DeleteMarker)

	retention, err := f.reader.GetObjectRetention(f.ctx, &s3.GetObjectRetentionInput{Bucket: f.bucket, Key: new("key"), VersionId: versionID})
	require.NoError(t, err)
	require.Equal(t, &types.ObjectLockRetention{Mode: compliance, RetainUntilDate: &extended}, retention.Retention)
	f.requireContent("key", versionID, "locked")
}

func TestGovernanceRetentionYieldsOnlyToBypass(t *testing.T) {
	f := newFixture(t, lockedBucket)
	versionID := f.putLockedVersion(governance, getFutureTime(2*time.Hour))
	requireDenied := f.expectError(403, "AccessDenied")
	requireDenied(f.tryRetention(versionID, governance, getFutureTime(time.Hour), false))
	f.requireSuccess(f.tryRetention(versionID, governance, getFutureTime(time.Hour), true))
	requireDenied(f.tryDelete(versionID, false))
	f.requireSuccess(f.tryDelete(versionID, true))
	f.requireEntryCounts(0, 0)
}

func TestLegalHoldBlocksDeletionUntilItIsLifted(t *testing.T) {
	f := newFixture(t, lockedBucket)
	versionID := f.putObject("key", "a").VersionId
	setLegalHold := func(status types.ObjectLockLegalHoldStatus) {
		f.requireSuccess(f.writer.PutObjectLegalHold(f.ctx,
			&s3.PutObjectLegalHoldInput{Bucket: f.bucket, Key: new("key"), LegalHold: &types.ObjectLockLegalHold{Status: status}}))
		output, err := f.reader.GetObjectLegalHold(f.ctx, &s3.GetObjectLegalHoldInput{Bucket: f.bucket, Key: new("key")})
		require.NoError(t, err)
		require.Equal(t, status, output.LegalHold.Status)
	}
	setLegalHold(types.ObjectLockLegalHoldStatusOn)
	f.expectError(403, "AccessDenied")(f.tryDelete(versionID, true))
	setLegalHold(types.ObjectLockLegalHoldStatusOff)
	f.requireSuccess(f.tryDelete(versionID, false))
}

func TestShortLockExpiresButNotEarly(t *testing.T) {
	f := newFixture(t, lockedBucket)
	retainUntil := getFutureTime(6 * time.Second)
	versionID := f.putLockedVersion(compliance, retainUntil)
	require.Eventually(t, func() bool {
		_, err := f.tryDelete(versionID, false)
		return err == nil
	}, 2*time.Minute, 50*time.Millisecond)
	require.False(t, time.Now().Before(retainUntil))
}

func TestDefaultRetentionIsStoredOnEveryKindOfWrite(t *testing.T) {
	f := newFixture(t, versionedBucket)
	f.splitRange("m")
	rule := &types.ObjectLockRule{DefaultRetention: &types.DefaultRetention{Mode: compliance, Days: new(int32(2))}}
	f.requireSuccess(f.tryLockConfiguration(rule))
	stored, err := f.writer.GetObjectLockConfiguration(f.ctx, &s3.GetObjectLockConfigurationInput{Bucket: f.bucket})
	require.NoError(t, err)
	require.Equal(t, rule, stored.ObjectLockConfiguration.Rule)

	f.putObject("put", "a")
	f.completeUpload(f.openUpload("multipart", []byte("a")))
	f.requireSuccess(f.writer.CopyObject(f.ctx, f.makeCopy("copy", "put")))
	explicit := getFutureTime(time.Hour)
	f.putLockedVersion(governance, explicit)
	f.requireSuccess(f.tryLockConfiguration(nil))

	for _, key := range []string{"put", "multipart", "copy"} {
		head := f.headObject(key)
		require.Equal(t, types.ObjectLockModeCompliance, head.ObjectLockMode, key)
		require.WithinDuration(t, getFutureTime(48*time.Hour), *head.ObjectLockRetainUntilDate, 10*time.Minute, key)
	}
	require.Equal(t, explicit, *f.headObject("key").ObjectLockRetainUntilDate)
	f.requireSuccess(f.writer.CopyObject(f.ctx, f.makeCopy("unlocked", "put")))
	require.Empty(t, f.headObject("unlocked").ObjectLockMode)
}

func TestLockRequestsAreRefusedWithoutObjectLock(t *testing.T) {
	f := newFixture(t, unversionedBucket)
	f.putObject("key", "a")
	put := f.makePut("key", "b")
	put.ObjectLockMode, put.ObjectLockRetainUntilDate = types.ObjectLockModeCompliance, new(getFutureTime(time.Hour))
	requireInvalid := f.expectError(400, "InvalidRequest")
	requireInvalid(f.writer.PutObject(f.ctx, put))
	requireInvalid(f.writer.CreateMultipartUpload(f.ctx,
		&s3.CreateMultipartUploadInput{Bucket: f.bucket, Key: put.Key, ObjectLockLegalHoldStatus: types.ObjectLockLegalHoldStatusOn}))
	requireInvalid(f.tryRetention(nil, compliance, getFutureTime(time.Hour), false))
	requireInvalid(f.reader.GetObjectRetention(f.ctx, &s3.GetObjectRetentionInput{Bucket: f.bucket, Key: put.Key}))
	f.expectError(409, "InvalidBucketState")(f.tryLockConfiguration(nil))
	f.requireContent("key", nil, "a")
}
