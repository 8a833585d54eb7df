package clients_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
)

const (
	compliance = types.ObjectLockModeCompliance
	governance = types.ObjectLockModeGovernance
)

// retentionFixture is a bucket with a COMPLIANCE default of 7 years, and an agent that may do all but configure it.
type retentionFixture struct {
	*testing.T
	root, agent *s3.Client
	bucket, key *string
	// start precedes the creation of every version.
	start time.Time
}

func newRetentionFixture(t *testing.T) *retentionFixture {
	t.Parallel()
	f := &retentionFixture{T: t, root: cluster.NewS3Client(1), key: new("image")}
	f.start = time.Now().UTC().Truncate(time.Second).Add(-time.Minute)
	f.bucket = createLockedBucket(t, f.root)
	f.agent = connectWithGrant(t, *f.bucket, "", "read-write", "bypass-governance")
	putText(t, f.root, f.bucket, "source", "content")
	f.setDefault(compliance, 7)
	return f
}

func (f *retentionFixture) setDefault(mode types.ObjectLockMode, yearCount int32) {
	require.Equal(f, "OK", getErrorCode(f.root.PutObjectLockConfiguration(f.Context(), &s3.PutObjectLockConfigurationInput{
		Bucket: f.bucket, ObjectLockConfiguration: &types.ObjectLockConfiguration{ObjectLockEnabled: "Enabled", Rule: &types.ObjectLockRule{
			DefaultRetention: &types.DefaultRetention{Mode: types.ObjectLockRetentionMode(mode), Years: &yearCount},
		}},
	})))
}

func (f *retentionFixture) getDate(yearCount int) *time.Time {
	return new(f.start.AddDate(yearCount, 0, 0))
}

// requireLock checks the mode of the current version, and the number of whole years for which it is locked.
func (f *retentionFixture) requireLock(mode types.ObjectLockMode, yearCount int) {
	f.Helper()
	head, err := f.root.HeadObject(f.Context(), &s3.HeadObjectInput{Bucket: f.bucket, Key: f.key})
	require.NoError(f, err)
	require.Equal(f, mode, head.ObjectLockMode)
	require.WithinRange(f, *head.ObjectLockRetainUntilDate, *f.getDate(yearCount), f.getDate(yearCount).AddDate(0, 0, 2))
}

func (f *retentionFixture) makePut(mode types.ObjectLockMode, yearCount int) *s3.PutObjectInput {
	return &s3.PutObjectInput{Bucket: f.bucket, Key: f.key, ObjectLockMode: mode, ObjectLockRetainUntilDate: f.getDate(yearCount)}
}

func (f *retentionFixture) putObject(client *s3.Client, mode types.ObjectLockMode, yearCount int) string {
	return getErrorCode(client.PutObject(f.Context(), f.makePut(mode, yearCount)))
}

func (f *retentionFixture) putPresigned(client *s3.Client, mode types.ObjectLockMode, yearCount int) string {
	presigned, err := s3.NewPresignClient(client).PresignPutObject(f.Context(), f.makePut(mode, yearCount))
	require.NoError(f, err)
	_, response, isError := strings.Cut(sendPresigned(f.T, presigned, "content"), "<Code>")
	if code, _, _ := strings.Cut(response, "<"); isError {
		return code
	}
	return "OK"
}

func (f *retentionFixture) copyObject(client *s3.Client, mode types.ObjectLockMode, yearCount int) string {
	return getErrorCode(client.CopyObject(f.Context(), &s3.CopyObjectInput{
		Bucket: f.bucket, Key: f.key, CopySource: new(*f.bucket + "/source"),
		ObjectLockMode: mode, ObjectLockRetainUntilDate: f.getDate(yearCount),
	}))
}

// openUpload returns a function that completes the upload, or the error of its creation.
func (f *retentionFixture) openUpload(client *s3.Client, mode types.ObjectLockMode, yearCount int) func(*s3.Client) string {
	upload, err := client.CreateMultipartUpload(f.Context(), &s3.CreateMultipartUploadInput{
		Bucket: f.bucket, Key: f.key, ObjectLockMode: mode, ObjectLockRetainUntilDate: f.getDate(yearCount),
	})
	return func(client *s3.Client) string {
		if err != nil {
			return getErrorCode(nil, err)
		}
		part, err := client.UploadPart(f.Context(), &s3.UploadPartInput{
			Bucket: f.bucket, Key: f.key, UploadId: upload.UploadId, PartNumber: new(int32(1)),
		})
		require.NoError(f, err)
		return getErrorCode(client.CompleteMultipartUpload(f.Context(), &s3.CompleteMultipartUploadInput{
			Bucket: f.bucket, Key: f.key, UploadId: upload.UploadId,
			MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: new(int32(1)), ETag: part.ETag}}},
		}))
	}
}

func (f *retentionFixture) uploadInParts(client *s3.Client, mode types.ObjectLockMode, yearCount int) string {
	return f.openUpload(client, mode, yearCount)(client)
}

// putRetention removes the retention for an empty mode.
func (f *retentionFixture) putRetention(client *s3.Client, mode types.ObjectLockMode, yearCount int, bypass bool) string {
	retention := &types.ObjectLockRetention{}
	if mode != "" {
		retention = &types.ObjectLockRetention{Mode: types.ObjectLockRetentionMode(mode), RetainUntilDate: f.getDate(yearCount)}
	}
	return getErrorCode(client.PutObjectRetention(f.Context(),
		&s3.PutObjectRetentionInput{Bucket: f.bucket, Key: f.key, Retention: retention, BypassGovernanceRetention: &bypass}))
}

func TestEveryWriteIsBoundByDefaultAndMaximumRetention(t *testing.T) {
	t.Parallel()
	for name, write := range map[string]func(*retentionFixture, *s3.Client, types.ObjectLockMode, int) string{
		"put": (*retentionFixture).putObject, "presigned": (*retentionFixture).putPresigned,
		"copy": (*retentionFixture).copyObject, "multipart": (*retentionFixture).uploadInParts,
	} {
		t.Run(name, func(t *testing.T) {
			f := newRetentionFixture(t)
			for _, mode := range []types.ObjectLockMode{governance, compliance} {
				for requested, expected := range map[int]int{1: 7, 9: 9, 10: 10} {
					require.Equal(t, "OK", write(f, f.agent, mode, requested))
					f.requireLock(compliance, expected)
				}
				require.Equal(t, "AccessDenied", write(f, f.agent, mode, 11))
				for _, yearCount := range []int{1, 7000} {
					require.Equal(t, "OK", write(f, f.root, mode, yearCount))
					f.requireLock(mode, yearCount)
				}
			}
			f.setDefault(governance, 20)
			require.Equal(t, "AccessDenied", write(f, f.agent, compliance, 22))
			for _, yearCount := range []int{1, 21} {
				require.Equal(t, "OK", write(f, f.agent, governance, yearCount))
				f.requireLock(governance, yearCount)
			}
		})
	}
}

func TestUploadIsBoundAtItsCompletion(t *testing.T) {
	f := newRetentionFixture(t)
	complete := f.openUpload(f.agent, compliance, 7)
	f.setDefault(compliance, 8)
	require.Equal(t, "OK", complete(f.agent))
	f.requireLock(compliance, 8)
	for _, clients := range [][2]*s3.Client{{f.agent, f.root}, {f.root, f.agent}} {
		require.Equal(t, "OK", f.openUpload(clients[0], governance, 1)(clients[1]))
		f.requireLock(compliance, 8)
	}

	f.setDefault(compliance, 20)
	complete = f.openUpload(f.agent, compliance, 21)
	f.setDefault(compliance, 7)
	require.Equal(t, "AccessDenied", complete(f.agent))
}

func TestPutObjectRetentionIsBound(t *testing.T) {
	f := newRetentionFixture(t)
	require.Equal(t, "OK", f.putObject(f.agent, compliance, 7))
	require.Equal(t, "AccessDenied", f.putRetention(f.agent, compliance, 1, true), "a shortening is refused, not raised")
	require.Equal(t, "AccessDenied", f.putRetention(f.agent, compliance, 7000, false))
	require.Equal(t, "OK", f.putRetention(f.agent, compliance, 9, false))
	require.Equal(t, "OK", f.putRetention(f.root, compliance, 50, false))
	require.Equal(t, "OK", f.putRetention(f.agent, compliance, 50, false), "the stored retention adds nothing")

	for _, bypass := range []bool{false, true} {
		require.Equal(t, "OK", f.putObject(f.root, governance, 2))
		require.Equal(t, "AccessDenied", f.putRetention(f.agent, "", 0, bypass))
		require.Equal(t, "AccessDenied", f.putRetention(f.agent, governance, 11, bypass))
		require.Equal(t, "AccessDenied", f.putRetention(f.agent, governance, 1, bypass))
		require.Equal(t, "OK", f.putRetention(f.agent, governance, 3, bypass))
		f.requireLock(governance, 3)
	}
	require.Equal(t, "OK", f.putRetention(f.agent, governance, 9, false))
	require.Equal(t, "AccessDenied", f.putRetention(f.agent, governance, 6, true))
	require.Equal(t, "OK", f.putRetention(f.agent, governance, 8, true))
	f.requireLock(governance, 8)
	require.Equal(t, "OK", f.putObject(f.root, governance, 50))
	f.setDefault(governance, 7)
	require.Equal(t, "AccessDenied", f.putRetention(f.agent, compliance, 50, true))
	require.Equal(t, "OK", f.putRetention(f.agent, governance, 40, true))
	require.Equal(t, "OK", f.putRetention(f.agent, "", 0, true))
}

func TestAgentExtendsARaisedRetention(t *testing.T) {
	f := newRetentionFixture(t)
	for _, write := range []func(*s3.Client, types.ObjectLockMode, int) string{f.putObject, f.uploadInParts} {
		require.Equal(t, "OK", write(f.agent, governance, 2))
		require.Equal(t, "AccessDenied", f.putRetention(f.agent, governance, 1, true))
		require.Equal(t, "OK", f.putRetention(f.agent, governance, 3, false))
		require.Equal(t, "AccessDenied", f.putRetention(f.agent, governance, 2, true), "the extension has replaced the request")
		f.requireLock(compliance, 7)
		require.Equal(t, "OK", f.putRetention(f.agent, governance, 8, false))
		require.Equal(t, "AccessDenied", f.putRetention(f.agent, governance, 11, false))
		require.Equal(t, "OK", f.putRetention(f.agent, compliance, 8, false))
		require.Equal(t, "AccessDenied", f.putRetention(f.agent, governance, 9, true))
		f.requireLock(compliance, 8)
	}
}

func TestMaximumRetentionIsABucketSetting(t *testing.T) {
	f := newRetentionFixture(t)
	getMaximum := func(arguments ...string) string {
		var output map[string]any
		arguments = append(append([]string{"bucket"}, arguments...), *f.bucket, "--json")
		require.NoError(t, json.Unmarshal(cluster.RunCommand(t, arguments...), &output))
		return fmt.Sprint(output["max_retention"])
	}
	require.Equal(t, "10y", getMaximum("show"))
	require.Equal(t, "30y", getMaximum("set", "--max-retention", "30 Years"))
	f.setDefault(compliance, 8)
	require.Equal(t, "OK", f.putObject(f.agent, compliance, 30))
	require.Equal(t, "AccessDenied", f.putObject(f.agent, compliance, 31))

	f.setDefault(compliance, 40)
	require.Equal(t, "40y", getMaximum("show"), "the maximum is never below the default")
	require.Equal(t, "41y", getMaximum("set", "--max-retention", "default"))
}

// The grants of a key are not parameters of its request.
func TestRetryKeepsItsOutcomeWhenItsKeyGainsAnExemption(t *testing.T) {
	f := newRetentionFixture(t)
	key, token := createKey(t, *f.bucket, "", "upload-only"), withHeader("x-amz-client-token", "night-1")
	client := key.newClient(0)
	waitUntilGranted(t, client, *f.bucket)
	create := &s3.CreateMultipartUploadInput{Bucket: f.bucket, Key: f.key}
	first, err := client.CreateMultipartUpload(t.Context(), create, token)
	require.NoError(t, err)
	require.Equal(t, "OK", getErrorCode(client.PutObject(t.Context(), f.makePut(governance, 1), token)))

	cluster.RunCommand(t, "key", "grant", key.ID, "--bucket", *f.bucket, "--actions", "write-bucket-config")
	require.Eventually(t, func() bool {
		return getErrorCode(client.DeleteBucketTagging(t.Context(), &s3.DeleteBucketTaggingInput{Bucket: f.bucket})) == "OK"
	}, time.Minute, 20*time.Millisecond)
	retried, err := client.CreateMultipartUpload(t.Context(), create, token)
	require.NoError(t, err)
	require.Equal(t, first.UploadId, retried.UploadId)
	require.Equal(t, "OK", getErrorCode(client.PutObject(t.Context(), f.makePut(governance, 1), token)))
	f.requireLock(compliance, 7)
}

func TestDefaultRetentionGivesAtLeastALaterMinimum(t *testing.T) {
	f := newRetentionFixture(t)
	f.setDefault(governance, 1)
	cluster.RunCommand(t, "bucket", "set", *f.bucket, "--min-retention", "2y")
	putText(t, f.agent, f.bucket, *f.key, "content")
	f.requireLock(compliance, 2)
	putText(t, f.root, f.bucket, *f.key, "content")
	f.requireLock(governance, 1)
}
