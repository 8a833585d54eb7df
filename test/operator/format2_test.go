package operator

import (
	"slices"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/devcluster/devtest"
)

// The release of format 2 wrote this fixture. Its nodes ended by SIGKILL, while metadata-2 was paused. That node has yet to apply
// the keys, the grants, the uploads, the requests with tokens, and an extension of the lock of "compliance" that the default raised.
const (
	format2FixturePath       = "testdata/format-2-killed.zip"
	format2FixtureRecordPath = "testdata/format-2-killed.json"
	// The agent has a grant on this name, which no bucket has.
	unusedBucketName = "later"
)

func TestUpgradeFromFormat2(t *testing.T) {
	t.Parallel()
	expected := decodeJSON[killedFixtureRecord](t, readFile(t, format2FixtureRecordPath))
	cluster := devtest.Start(t, devtest.Options{Directory: extractFixture(t, format2FixturePath)})
	migrateFixture(t, cluster)
	client := cluster.NewS3Client(0)
	cluster.WaitUntilHealthy(t)
	require.Equal(t, expected.Versions, describeVersions(t, client))
	requireListedUsage(t, cluster)
	require.Nil(t, findCheck(runJSON[admin.Status](t, cluster, "status"), "upgrade_unfinalized"))

	// The replicas that applied the commands under this release answer from here on.
	cluster.RunCommand(t, "node", "drain", "metadata-0")
	cluster.RunCommand(t, "node", "drain", "metadata-1")
	waitUntil(t, "metadata-2 leads every range", func() bool {
		return !slices.ContainsFunc(runJSON[[]struct{ Leader string }](t, cluster, "range", "list"),
			func(listed struct{ Leader string }) bool { return listed.Leader != "metadata-2" })
	})
	checkKilledFixture(t, cluster, expected)
	requireFixtureEncryption(t, cluster, "AES256")

	require.NoError(t, createNamedBucket(t, client, unusedBucketName))
	agent := newClientWithKey(cluster, expected.AgentKey, expected.AgentSecret)
	_, err := agent.ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{Bucket: new(unusedBucketName)})
	require.ErrorContains(t, err, "AccessDenied")
}
