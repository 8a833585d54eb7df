package operator

import (
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/devcluster/devtest"
)

const mockSecretKey = "secret-of-the-mock-source"

// mockImport is a cluster and a mockSource.
type mockImport struct {
	*importTarget
	source   *mockSource
	endpoint string
}

func newMockImport(t *testing.T, source *mockSource) *mockImport {
	t.Parallel()
	return &mockImport{startImportTarget(t, devtest.Options{MetadataNodeCount: 1, StorageNodeCount: 3}), source, serveReadOnly(t, source)}
}

func (m *mockImport) writeCredentials(sessionToken string) string {
	return writeCredentials(m.T, map[string]string{"access_key": "mock", "secret_key": mockSecretKey, "session_token": sessionToken})
}

func (m *mockImport) startImport() {
	m.runImport("start", makeStartFlags(m.endpoint, m.writeCredentials(m.source.sessionToken))...)
}

func (m *mockImport) findCheck(code string) *admin.Check {
	return findCheck(runJSON[admin.Status](m.T, m.cluster, "status"), code)
}

// requireReport compares the report with a part of each reason, by key and version ID.
func requireReport(t *testing.T, path string, expected map[string]string) {
	t.Helper()
	report := decodeJSON[admin.ImportReport](t, readFile(t, path))
	require.Len(t, report.Skipped, len(expected), "%+v", report)
	for _, skipped := range report.Skipped {
		name := skipped.Key + " " + skipped.VersionID
		require.Contains(t, expected, name)
		require.Contains(t, skipped.Reason, expected[name], name)
	}
}

func TestImportReportsWhatItCannotCopy(t *testing.T) {
	m := newMockImport(t, &mockSource{versioning: "Enabled", hasObjectLock: true})
	const otherDigest = "00112233445566778899aabbccddeeff"
	encrypted, damaged, opaque := newMockVersion("kms", "v1", "encrypted"), newMockVersion("damaged", "v1", "rotten"), newMockVersion("opaque", "v1", "x")
	encrypted.ETag, encrypted.header = otherDigest, map[string]string{"x-amz-server-side-encryption": "aws:kms"}
	damaged.ETag, opaque.ETag = otherDigest, "0x8D4BCC2E4835CD0"
	archived, hidden, locked := newMockVersion("archived", "v1", "cold"), newMockVersion("d/x", "v1", "hidden"), newMockVersion("locked", "v1", "kept")
	archived.errorCode, locked.retainUntil = "InvalidObjectState", time.Now().Add(time.Hour)
	m.source.addVersions(encrypted, damaged, opaque, archived, hidden, newMockMarker("d/x", "v2"), locked, newMockVersion("removed", "v1", "expired"))
	// Only the listing orders these, because their dates are equal and their IDs unordered.
	for _, id := range []string{"m", "null", "z", "a", "q", "b", "y"} {
		if id == "z" || id == "b" {
			m.source.addVersions(newMockMarker("manifest", id))
		} else {
			m.source.addVersions(newMockVersion("manifest", id, "content "+id))
		}
	}
	m.startImport()
	m.source.changeState(func() { m.source.throttledCount = 3 })
	require.EqualValues(t, 3, m.waitForPass().SkippedCount)
	require.Equal(t, m.source.listHistory("archived", "damaged", "opaque"), listHistory(t, m.client, bucket))
	require.NotNil(t, m.findCheck("import_skipped"))

	m.source.addVersions(newMockVersion("manifest", "null", "CONTENT null"))
	m.source.removeVersion("manifest", "q")
	m.source.removeVersion("removed", "v1")
	expectedHistory := m.source.listHistory("archived", "damaged", "opaque")
	m.source.removeVersion("locked", "v1")
	m.source.changeState(func() {
		for _, version := range m.source.versions {
			version.isUnlisted = version.Key == "d/x"
		}
	})
	reportPath := filepath.Join(t.TempDir(), "report.json")
	expectedReport := map[string]string{
		"archived v1": "archived", "damaged v1": "do not match", "opaque v1": "0x8D4BCC2E4835CD0", "locked v1": "locked here",
		"d/x v1": "omits it from its listing", "d/x v2": "omits it from its listing",
	}
	m.requireRefusal("has skipped 6 versions", "finish", "--report", reportPath)
	requireReport(t, reportPath, expectedReport)
	require.Equal(t, "secondary", m.runImport("status").Role)

	// The passes go on, so a restored version arrives.
	m.source.changeState(func() { archived.errorCode = "" })
	delete(expectedReport, "archived v1")
	require.EqualValues(t, 5, m.waitForPass().SkippedCount)
	require.Equal(t, "primary", m.runImport("finish", "--accept-skipped", "--skip-reread", "--report", reportPath).Role)
	requireReport(t, reportPath, expectedReport)
	require.Equal(t, append(m.source.listHistory()[:1], expectedHistory...), listHistory(t, m.client, bucket))
	requireObject(t, m.client, "manifest", "CONTENT null")
	requireObject(t, m.client, "kms", "encrypted")
	require.Nil(t, m.findCheck("import_skipped"))
	m.requireRefusal("5 versions are skipped", "finish", "--report", reportPath)
	requireReport(t, reportPath, expectedReport)
	require.Equal(t, "finished", m.runImport("finish", "--accept-skipped").State)
}

func TestImportResumesAfterExpiredCredentialsAndAnOutage(t *testing.T) {
	m := newMockImport(t, &mockSource{sessionToken: "first-session-token"})
	m.requireRefusal("ExpiredToken", "start", makeStartFlags(m.endpoint, m.writeCredentials("expired"))...)
	m.requireRefusal("NoSuchBucket", "status")
	for index := range 20 {
		m.source.addVersions(newMockVersion(fmt.Sprint("key ", index), "null", "first"))
	}
	m.startImport()
	m.waitForPass()

	m.source.changeState(func() { m.source.sessionToken = "second-session-token" })
	require.Contains(t, m.waitForState("blocked", "ExpiredToken").Reason, "rangestore import set --credentials-file")
	require.NotNil(t, m.findCheck("import_blocked"))
	m.requireRefusal("ExpiredToken", "set", "--credentials-file", m.writeCredentials("expired"))
	m.runImport("set", "--credentials-file", m.writeCredentials("second-session-token"))
	m.waitForPass()
	require.Nil(t, m.findCheck("import_blocked"))

	m.source.changeState(func() { m.source.isDisconnected = true })
	m.waitForState("unreachable", "")
	m.source.addVersions(newMockVersion("key 3", "null", "other"))
	m.source.removeVersion("key 4", "null")
	m.source.changeState(func() { m.source.isDisconnected = false })
	m.runImport("finish")
	require.EqualValues(t, 19, m.waitForState("finished", "").VersionCount)
	require.Equal(t, m.source.listHistory(), listHistory(t, m.client, bucket))
	requireObject(t, m.client, "key 3", "other")

	versioning, err := m.client.GetBucketVersioning(t.Context(), &s3.GetBucketVersioningInput{Bucket: new(bucket)})
	require.NoError(t, err)
	require.Empty(t, versioning.Status)
	require.NoError(t, putObject(t.Context(), m.client, "key 3", "written here"))
	require.Len(t, listHistory(t, m.client, bucket), 19)
	logs := readLogs(t, m.cluster.Nodes)
	for _, message := range []string{"import started", "import changed", "import finish requested", "import promoted", "import finished"} {
		require.Contains(t, logs, message)
	}
	require.NotContains(t, logs, mockSecretKey)
	require.NotContains(t, logs, "-session-token")
}

func TestImportRereadsLocksAfterThePromotion(t *testing.T) {
	m := newMockImport(t, &mockSource{versioning: "Enabled", hasObjectLock: true})
	extended, retagged, distant := newMockVersion("extended", "v1", "a"), newMockVersion("retagged", "v1", "b"), newMockVersion("distant", "v1", "c")
	distant.retainUntil = time.Now().AddDate(500, 0, 0)
	m.source.addVersions(extended, retagged, distant)
	m.startImport()
	require.Contains(t, m.waitForState("blocked", `version v1 of key "distant"`).Reason, "--max-retention")
	m.runImport("skip", "--key", "distant", "--version-id", "v1")
	require.EqualValues(t, 2, m.waitForPass().VersionCount)

	retainUntil := time.Now().Add(time.Hour).Truncate(time.Second)
	m.source.changeState(func() { extended.retainUntil, retagged.tag, m.source.refusesTags = retainUntil, "verified", true })
	require.Equal(t, "rereading", m.runImport("finish", "--accept-skipped").State)
	require.NoError(t, putObject(t.Context(), m.client, "extended", "written here"))
	deleteVersion := func(key string) error {
		_, err := m.client.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: new(bucket), Key: &key, VersionId: new("v1")})
		return err
	}
	requireErrorCode(t, "AccessDenied", deleteVersion("extended"))
	m.requireRefusal("--skip-reread", "cancel")
	m.requireRefusal("have ended", "finish", "--abort")

	// A writer of the source has not been stopped. The new settings make the reread list the source again.
	m.source.addVersions(newMockVersion("late", "v1", "d"))
	m.runImport("set", "--bandwidth", "1GiB")
	m.source.changeState(func() { m.source.refusesTags = false })
	require.EqualValues(t, 2, m.waitForState("finished", "").RereadCount)
	retention, err := m.client.GetObjectRetention(t.Context(), &s3.GetObjectRetentionInput{Bucket: new(bucket), Key: new("extended"), VersionId: new("v1")})
	require.NoError(t, err)
	require.True(t, retainUntil.Equal(*retention.Retention.RetainUntilDate))
	tags, err := m.client.GetObjectTagging(t.Context(), &s3.GetObjectTaggingInput{Bucket: new(bucket), Key: new("retagged")})
	require.NoError(t, err)
	require.Equal(t, []types.Tag{{Key: new("state"), Value: new("verified")}}, tags.TagSet)
	requireErrorCode(t, "AccessDenied", deleteVersion("extended"))
	require.NoError(t, deleteVersion("retagged"))

	reportPath := filepath.Join(t.TempDir(), "report.json")
	m.runImport("status", "--report", reportPath)
	requireReport(t, reportPath, map[string]string{"distant v1": "given it up", "late v1": "accepted writes since"})
	require.NotNil(t, m.findCheck("import_skipped"))
	m.runImport("finish", "--accept-skipped")
	require.Nil(t, m.findCheck("import_skipped"))
}

func TestImportCommandsRefuseMistakesAndCancel(t *testing.T) {
	m := newMockImport(t, &mockSource{versioning: "Suspended"})
	credentialsPath := m.writeCredentials("")
	m.requireRefusal("is not a URL", "start", makeStartFlags(strings.TrimPrefix(m.endpoint, "http://"), credentialsPath)...)
	m.requireRefusal("connection refused", "start", makeStartFlags(fmt.Sprint("http://127.0.0.1:", reservePorts(t)), credentialsPath)...)
	m.requireRefusal("NoSuchBucket", "start", "--endpoint", m.endpoint, "--source-bucket", "misspelled", "--credentials-file", credentialsPath)
	m.requireRefusal("access_key and secret_key", "start", makeStartFlags(m.endpoint, writeCredentials(t, nil))...)
	createBucket(t, m.client)
	m.requireRefusal("needs a new bucket", "start", makeStartFlags(m.endpoint, credentialsPath)...)
	m.requireRefusal("has no import", "finish")
	deleteBucket := func() error {
		_, err := m.client.DeleteBucket(t.Context(), &s3.DeleteBucketInput{Bucket: new(bucket)})
		return err
	}
	require.NoError(t, deleteBucket())

	m.source.addVersions(newMockVersion("first", "v1", "a"), newMockVersion("first", "null", "b"))
	m.startImport()
	m.startImport()
	m.waitForPass()
	requireErrorCode(t, "InvalidBucketState", deleteBucket())
	requireFailure(t, "once its import has ended", "site", "promote", bucket, "--force", "--accept-incomplete", "--dir", m.cluster.Directory)
	require.Contains(t, string(m.cluster.RunCommand(t, "status")), "Import of bucket "+bucket)
	waitUntil(t, "the metrics have the import", func() bool {
		statusCode, page := getPage(m.cluster.Nodes[0].AdminURL + "/metrics")
		return statusCode == http.StatusOK && strings.Contains(page, `rangestore_import_versions{bucket="backups"} 2`)
	})

	// At this rate the version takes a quarter of an hour.
	m.runImport("set", "--bandwidth", "1KiB")
	m.source.addVersions(newMockVersion("large", "v1", strings.Repeat("x", 1<<20)))
	m.waitForImport("the large version is pending", func(output admin.ImportOutput) bool { return output.PendingBytes == 1<<20 })
	finish := startProcess(t, m.makeArguments("finish")...)
	m.waitForImport("the finish waits for it", func(output admin.ImportOutput) bool { return output.IsFinishing })
	require.False(t, m.runImport("finish", "--abort").IsFinishing)
	require.Equal(t, 1, finish.waitForExitCode())
	require.Contains(t, finish.diagnostics.String(), "has been aborted")
	canceled := m.runImport("cancel")
	require.Equal(t, []any{"canceled", "primary", false, int64(2)}, []any{canceled.State, canceled.Role, canceled.IsComplete, canceled.VersionCount})
	require.Equal(t, canceled, m.runImport("cancel"))
	m.requireRefusal("has been canceled", "finish")
	require.Equal(t, m.source.listHistory("large"), listHistory(t, m.client, bucket))

	require.NoError(t, putObject(t.Context(), m.client, "first", "written here"))
	history := listHistory(t, m.client, bucket)
	require.Len(t, history, 2)
	for _, version := range history {
		_, err := m.client.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: new(bucket), Key: &version.Key, VersionId: &version.ID})
		require.NoError(t, err)
	}
	require.NoError(t, deleteBucket())
	require.Empty(t, runJSON[struct{ Buckets []admin.ImportOutput }](t, m.cluster, "import", "status").Buckets)
	m.startImport()
	require.EqualValues(t, 3, m.waitForPass().VersionCount)
}

func TestImportSurvivesRecoveriesAndGetsASecondSite(t *testing.T) {
	a, b := startSites(t, devtest.Options{})
	source := &mockSource{versioning: "Enabled", hasObjectLock: true}
	m := &mockImport{&importTarget{t, a.cluster, a.cluster.NewS3Client(0)}, source, serveReadOnly(t, source)}
	recoverCluster := func() {
		o := &failureFixture{T: t, cluster: m.cluster}
		o.waitUntilArchived()
		eraseNodes(t, m.cluster, "metadata-0")
		o.runRecover()
		m.cluster.WaitUntilHealthy(t)
	}
	extended := newMockVersion("image", "v1", "first")
	source.addVersions(extended, newMockVersion("image", "v2", "second"), newMockVersion("removed", "v1", "third"))
	m.startImport()
	m.waitForPass()
	recoverCluster()

	// The recovery holds deletions, so the final pass cannot follow the source, and must say so.
	source.removeVersion("removed", "v1")
	source.addVersions(newMockMarker("image", "v3"))
	m.requireRefusal("has skipped 1 versions", "finish")
	m.cluster.RunCommand(t, "range", "resume-deletions")
	require.Zero(t, m.waitForPass().SkippedCount)
	source.changeState(func() { extended.retainUntil, source.refusesTags = time.Now().Add(time.Hour), true })
	require.Equal(t, "rereading", m.runImport("finish").State)
	require.NoError(t, putObject(t.Context(), m.client, "written here", "fourth"))
	recoverCluster()
	m.cluster.RunCommand(t, "range", "resume-deletions")
	source.changeState(func() { source.refusesTags = false })
	require.EqualValues(t, 3, m.waitForState("finished", "").RereadCount)
	require.Equal(t, source.listHistory(), listHistory(t, m.client, bucket)[:3])
	requireObject(t, m.client, "written here", "fourth")
	require.Contains(t, a.describeVersion("image", new("v1")), "COMPLIANCE")

	a.runSite("replicate", bucket, "--to", "b")
	a.requireEqualSecondary(b)
	a.runSite("demote", bucket)
	b.promoteBucket()
	require.Equal(t, "secondary", m.runImport("finish").Role)
	require.Contains(t, string(m.cluster.RunCommand(t, "import", "finish", bucket)), "refuses writes")
	b.deleteVersion("image", new("v3"))
	b.requireEqualSecondary(a)
	requireObject(t, m.client, "image", "second")
}
