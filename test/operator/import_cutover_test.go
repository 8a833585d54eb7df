package operator

import (
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
)

func (i *importTarget) requireSkips(expected map[string]string) {
	i.Helper()
	path := filepath.Join(i.TempDir(), "report.json")
	i.runImport("status", "--report", path)
	requireReport(i.T, path, expected)
}

func (i *importTarget) deleteVersion(key, id string) error {
	_, err := i.client.DeleteObject(i.Context(), &s3.DeleteObjectInput{Bucket: new(bucket), Key: &key, VersionId: &id})
	return err
}

func (m *mockImport) setInterceptor(intercept func(http.ResponseWriter, *http.Request) bool) {
	m.source.changeState(func() { m.source.intercept = intercept })
}

// finishAndDelayReread calls change after the cutover. The reread then lists the source again, and ends.
func (m *mockImport) finishAndDelayReread(change func()) {
	m.startImport()
	m.waitForPass()
	m.source.changeState(func() { m.source.refusesTags = true })
	require.Equal(m, "rereading", m.runImport("finish").State)
	change()
	m.runImport("set", "--bandwidth", "1GiB")
	m.source.changeState(func() { m.source.refusesTags = false })
	m.waitForState("finished", "")
}

func TestImportKeepsTheConfigurationThatAClientHasSet(t *testing.T) {
	m := newMockImport(t, &mockSource{versioning: "Suspended"})
	requireVersioning := func(expected types.BucketVersioningStatus) {
		m.waitForPass()
		output, err := m.client.GetBucketVersioning(t.Context(), &s3.GetBucketVersioningInput{Bucket: new(bucket)})
		require.NoError(t, err)
		require.Equal(t, expected, output.Status)
	}
	m.startImport()
	for _, status := range []types.BucketVersioningStatus{types.BucketVersioningStatusEnabled, types.BucketVersioningStatusSuspended} {
		m.source.changeState(func() { m.source.versioning = string(status) })
		requireVersioning(status)
	}
	_, err := m.client.PutBucketVersioning(t.Context(), &s3.PutBucketVersioningInput{
		Bucket: new(bucket), VersioningConfiguration: &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled},
	})
	require.NoError(t, err)
	requireVersioning(types.BucketVersioningStatusEnabled)

	rule := &types.ObjectLockRule{DefaultRetention: &types.DefaultRetention{Mode: types.ObjectLockRetentionModeCompliance, Days: new(int32(7))}}
	_, err = m.client.PutObjectLockConfiguration(t.Context(), &s3.PutObjectLockConfigurationInput{
		Bucket: new(bucket), ObjectLockConfiguration: &types.ObjectLockConfiguration{ObjectLockEnabled: types.ObjectLockEnabledEnabled, Rule: rule},
	})
	require.NoError(t, err)
	m.source.changeState(func() { m.source.versioning, m.source.hasObjectLock = "Enabled", true })
	m.runImport("finish")
	output, err := m.client.GetObjectLockConfiguration(t.Context(), &s3.GetObjectLockConfigurationInput{Bucket: new(bucket)})
	require.NoError(t, err)
	require.Equal(t, rule, output.ObjectLockConfiguration.Rule)
}

func TestRereadWaitsForEachLockUntilItIsGivenUp(t *testing.T) {
	m := newMockImport(t, &mockSource{versioning: "Enabled", hasObjectLock: true})
	image, distant := newMockVersion("image", "v1", "a"), newMockVersion("distant", "v1", "b")
	m.source.addVersions(image, distant)
	m.startImport()
	m.waitForPass()
	refuseImage := func(statusCode int) {
		m.setInterceptor(func(writer http.ResponseWriter, request *http.Request) bool {
			isRefused := strings.HasSuffix(request.URL.Path, "/image")
			if isRefused {
				writer.WriteHeader(statusCode)
			}
			return isRefused
		})
	}
	refuseImage(http.StatusForbidden)
	m.source.changeState(func() { image.retainUntil = time.Now().Add(time.Hour) })
	m.runImport("finish")
	require.Contains(t, m.waitForState("blocked", `version v1 of key "image"`).Reason, "import skip")
	refuseImage(http.StatusNotFound)
	m.waitForState("blocked", "no longer has")

	m.source.changeState(func() { distant.retainUntil, m.source.intercept = time.Now().AddDate(500, 0, 0), nil })
	require.Contains(t, m.waitForState("blocked", `version v1 of key "distant"`).Reason, "import skip")
	m.runImport("skip", "--key", "distant", "--version-id", "v1")
	m.waitForState("finished", "")
	m.requireSkips(map[string]string{"distant v1": "given up the reread"})
	requireErrorCode(t, "AccessDenied", m.deleteVersion("image", "v1"))
}

// All versions of the source have the same date, long before the cutover.
func TestRereadReportsLateWritesWhateverTheirDate(t *testing.T) {
	m := newMockImport(t, &mockSource{})
	for _, key := range []string{"kept", "deleted here", "replaced here", "replaced at both", "relabeled"} {
		m.source.addVersions(newMockVersion(key, "null", "imported"))
	}
	m.finishAndDelayReread(func() {
		require.NoError(t, m.deleteVersion("deleted here", "null"))
		require.NoError(t, putObject(t.Context(), m.client, "replaced here", "written here"))
		require.NoError(t, putObject(t.Context(), m.client, "replaced at both", "written here"))
		relabeled := newMockVersion("relabeled", "null", "imported")
		relabeled.header = map[string]string{"x-amz-meta-state": "verified"}
		m.source.addVersions(newMockVersion("late", "null", "late"), newMockVersion("replaced at both", "null", "late"), relabeled)
	})
	m.requireSkips(map[string]string{"late null": "accepted writes since", "replaced at both null": "accepted writes since", "relabeled null": "other headers"})
}

func TestRereadReportsOnlyTheChangesOfTheSource(t *testing.T) {
	m := newMockImport(t, &mockSource{versioning: "Enabled"})
	manifest := newMockVersion("manifest", "v1", "a")
	m.source.addVersions(manifest, newMockVersion("erased", "null", "b"), newMockMarker("restored here", "v1"), newMockMarker("restored there", "v1"))
	m.finishAndDelayReread(func() {
		require.NoError(t, m.deleteVersion("erased", "null"))
		require.NoError(t, m.deleteVersion("restored here", "v1"))
		newer, err := m.client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: new(bucket), Key: &manifest.Key, IfMatch: &manifest.ETag})
		require.NoError(t, err)
		require.NoError(t, m.deleteVersion(manifest.Key, *newer.VersionId))
		m.source.removeVersion("restored there", "v1")
	})
	m.requireSkips(map[string]string{"restored there v1": "no longer lists it"})
	_, err := m.client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: new(bucket), Key: &manifest.Key, IfMatch: &manifest.ETag})
	requireErrorCode(t, "PreconditionFailed", err)
}

func TestImportKeepsAVersionUntilItsReplacementHasArrived(t *testing.T) {
	m := newMockImport(t, &mockSource{})
	objectKeys := []string{"gone", "archived", "opaque", "abandoned"}
	for _, key := range objectKeys {
		m.source.addVersions(newMockVersion(key, "null", "imported"))
	}
	m.startImport()
	m.waitForPass()
	m.runImport("skip", "--key", "abandoned", "--version-id", "null")
	gone, archived, opaque := newMockVersion("gone", "null", "newer"), newMockVersion("archived", "null", "newer"), newMockVersion("opaque", "null", "newer")
	gone.errorCode, archived.errorCode, opaque.ETag = "NoSuchVersion", "InvalidObjectState", "0x8D4BCC2E4835CD0"
	m.source.changeState(func() {
		m.source.versions = []*mockVersion{newMockVersion("abandoned", "null", "newer"), archived, gone, opaque}
	})
	m.waitForPass()
	for _, key := range objectKeys {
		requireObject(t, m.client, key, "imported")
	}
	m.source.changeState(func() { gone.errorCode = "" })
	m.waitForPass()
	requireObject(t, m.client, "gone", "newer")
}

func TestImportKeepsARemovedVersionUntilItsSuccessorHasArrived(t *testing.T) {
	m := newMockImport(t, &mockSource{versioning: "Enabled"})
	m.source.addVersions(newMockVersion("manifest", "v1", "imported"))
	m.startImport()
	m.waitForPass()
	successor := newMockVersion("manifest", "v2", "newer")
	successor.errorCode = "NoSuchVersion"
	m.source.changeState(func() { m.source.versions = []*mockVersion{successor} })
	m.waitForPass()
	requireObject(t, m.client, "manifest", "imported")

	m.runImport("set", "--interval", "1h")
	m.source.changeState(func() { m.source.versions = []*mockVersion{newMockVersion("manifest", "v3", "newest")} })
	m.runImport("finish")
	require.Equal(t, m.source.listHistory(), listHistory(t, m.client, bucket))
}

func TestImportKeepsASettingThatEqualsThatOfTheSource(t *testing.T) {
	m := newMockImport(t, &mockSource{versioning: "Enabled"})
	m.startImport()
	_, err := m.client.PutBucketVersioning(t.Context(), &s3.PutBucketVersioningInput{
		Bucket: new(bucket), VersioningConfiguration: &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled},
	})
	require.NoError(t, err)
	m.source.changeState(func() { m.source.versioning = "Suspended" })
	m.waitForPass()
	versioning, err := m.client.GetBucketVersioning(t.Context(), &s3.GetBucketVersioningInput{Bucket: new(bucket)})
	require.NoError(t, err)
	require.Equal(t, types.BucketVersioningStatusEnabled, versioning.Status)

	rule := &types.ObjectLockRule{DefaultRetention: &types.DefaultRetention{Mode: types.ObjectLockRetentionModeCompliance, Days: new(int32(7))}}
	_, err = m.client.PutObjectLockConfiguration(t.Context(), &s3.PutObjectLockConfigurationInput{
		Bucket: new(bucket), ObjectLockConfiguration: &types.ObjectLockConfiguration{ObjectLockEnabled: types.ObjectLockEnabledEnabled, Rule: rule},
	})
	require.NoError(t, err)
	m.setInterceptor(func(writer http.ResponseWriter, request *http.Request) bool {
		isAnswered := request.URL.Query().Has("object-lock")
		if isAnswered {
			_, _ = io.WriteString(writer, "<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled>"+
				"<Rule><DefaultRetention><Mode>COMPLIANCE</Mode><Days>7</Days></DefaultRetention></Rule></ObjectLockConfiguration>")
		}
		return isAnswered
	})
	m.waitForPass()
	m.source.changeState(func() { m.source.hasObjectLock, m.source.intercept = true, nil })
	m.runImport("finish")
	lock, err := m.client.GetObjectLockConfiguration(t.Context(), &s3.GetObjectLockConfigurationInput{Bucket: new(bucket)})
	require.NoError(t, err)
	require.Equal(t, rule, lock.ObjectLockConfiguration.Rule)
}

func TestImportSkipsNoVersionWhosePartsItCannotCount(t *testing.T) {
	m := newMockImport(t, &mockSource{versioning: "Enabled"})
	// With refusesBucket, the requests for the bucket fail too, from the first refused HeadObject on.
	refusePartCounts := func(statusCode int, refusesBucket bool) {
		isOutage := false
		m.setInterceptor(func(writer http.ResponseWriter, request *http.Request) bool {
			writer.Header().Set("X-Amz-Request-Id", "0123456789abcdef")
			isCount := request.URL.Query().Has("partNumber")
			isRefused := statusCode != http.StatusOK && (isCount || isOutage)
			if isOutage = isOutage || isCount && refusesBucket; isRefused {
				writer.WriteHeader(statusCode)
			}
			return isRefused
		})
	}
	refusePartCounts(http.StatusForbidden, false)
	manifest := newMockVersion("manifest", "v1", "content")
	manifest.ETag += "-1"
	m.source.addVersions(manifest)
	m.startImport()
	require.Contains(t, m.waitForState("blocked", `version v1 of key "manifest"`).Reason, "import skip")
	refusePartCounts(http.StatusBadRequest, true)
	require.Zero(t, m.waitForState("blocked", "StatusCode: 400").SkippedCount)
	refusePartCounts(http.StatusOK, false)
	m.waitForPass()
	requireObject(t, m.client, "manifest", "content")

	refusePartCounts(http.StatusForbidden, false)
	abandoned := newMockVersion("abandoned", "v1", "content")
	abandoned.ETag += "-1"
	m.source.addVersions(abandoned)
	m.runImport("skip", "--key", "abandoned", "--version-id", "v1")
	m.runImport("finish", "--accept-skipped", "--skip-reread")
	m.requireSkips(map[string]string{"abandoned v1": "given it up"})
}

func TestImportRepeatsAFinalPassAfterALossOfChanges(t *testing.T) {
	m := newMockImport(t, &mockSource{})
	m.source.addVersions(newMockVersion("image", "null", "imported"))
	m.startImport()
	m.waitForPass()
	m.runImport("set", "--interval", "1h")
	var isFetching atomic.Bool
	m.setInterceptor(func(writer http.ResponseWriter, request *http.Request) bool {
		if !strings.HasSuffix(request.URL.Path, "/manifest") {
			return false
		}
		isFetching.Store(true)
		writeS3Error(writer, http.StatusServiceUnavailable, "SlowDown")
		return true
	})
	m.source.addVersions(newMockVersion("manifest", "null", "imported"))
	finish := startProcess(t, m.makeArguments("finish", "--skip-reread")...)
	waitUntil(t, "the pass has compared both keys", isFetching.Load)
	applyUnreleasedRemoval(t, m.cluster, "image")
	m.setInterceptor(nil)
	finish.requireSuccess(t)
	require.Equal(t, m.source.listHistory(), listHistory(t, m.client, bucket))
}
