package operator

import (
	"fmt"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/devcluster"
	"github.com/rangestore/rangestore/internal/devcluster/devtest"
	"github.com/rangestore/rangestore/test/release"
	"github.com/rangestore/rangestore/test/seededbug"
)

func finalizeUpgrade(t *testing.T, cluster *devtest.Cluster, flags ...string) clusterversion.Version {
	t.Helper()
	return runJSON[map[string]uint32](t, cluster, append([]string{"upgrade", "finalize"}, flags...)...)["cluster_version"]
}

// requireUnservedData requires that every gateway answers 503 and names the upgrade step.
func requireUnservedData(t *testing.T, cluster *devtest.Cluster, endpoints ...string) {
	t.Helper()
	status := runJSON[admin.Status](t, cluster, "status")
	require.NotNil(t, findCheck(status, "migration_required"))
	require.NotEmpty(t, status.ReadFailures)
	for _, endpoint := range endpoints {
		statusCode, body := getPage(endpoint + "/" + bucket)
		require.Equal(t, http.StatusServiceUnavailable, statusCode)
		require.Contains(t, body, "rangestore upgrade finalize")
	}
}

// migrateFixture finalizes a cluster that has opened data from before clusterversion.MinServing.
func migrateFixture(t *testing.T, cluster *devtest.Cluster) {
	t.Helper()
	requireUnservedData(t, cluster, cluster.Endpoints...)
	require.Equal(t, clusterversion.Latest, finalizeUpgrade(t, cluster))
}

// requireRefusalOfRelease requires that a node of each tier exits when it starts with the executable at path, and that
// the cluster is healthy again once it has its former executable.
func requireRefusalOfRelease(t *testing.T, cluster *devtest.Cluster, path, expectedPattern string) {
	for _, name := range []string{"storage-0", "metadata-0"} {
		node := cluster.GetNode(name)
		node.Kill()
		formerPath, logSize := node.Arguments[0], len(readFile(t, node.LogFile))
		node.Arguments[0] = path
		require.NoError(t, node.Start())
		waitUntil(t, name+" exits", func() bool { return strings.Contains(node.DescribeProcess(), "exit status 1") })
		require.Regexp(t, expectedPattern, string(readFile(t, node.LogFile)[logSize:]))
		node.Arguments[0] = formerPath
		require.NoError(t, node.Start())
		waitUntil(t, name+" is ready", func() bool { return passesProbe(node, "ready") })
		cluster.WaitUntilHealthy(t)
	}
}

// No request is retried. The fault suite rolls under more kinds of load, and in other orders.
func TestRollingUpgradeFailsNoRequest(t *testing.T) {
	t.Parallel()
	release.RunForEachPredecessor(t, testRollingUpgrade)
}

func testRollingUpgrade(t *testing.T, predecessorPath string, predecessorVersion int) {
	cluster := devtest.Start(t, devtest.Options{NodeExecutable: predecessorPath, Environment: []string{stopDelayAssignment}})
	createBucket(t, cluster.NewS3Client(0))
	imageCount, stopLoad := startLoad(t, cluster)
	for _, node := range cluster.Nodes {
		require.EqualValues(t, predecessorVersion, runJSON[admin.Status](t, cluster, "status").ClusterVersion)
		if node != cluster.Nodes[0] {
			requireFailure(t, node.Name, "upgrade", "finalize", "--dir", cluster.Directory)
		} else {
			requireFailure(t, "its nodes run an earlier release", "upgrade", "finalize", "--dir", cluster.Directory)
		}
		requireFailure(t, "cannot apply this change", "key", "create", "root", "--root", "--dir", cluster.Directory)
		node.Arguments[0] = cluster.Executable
		restartGracefully(t, node)
	}
	require.NotNil(t, findCheck(runJSON[admin.Status](t, cluster, "status"), "upgrade_unfinalized"))
	require.Equal(t, clusterversion.Latest, finalizeUpgrade(t, cluster))
	finalizedCount := imageCount.Load()
	waitUntil(t, "images follow the finalization", func() bool { return imageCount.Load() > finalizedCount+8 })
	require.NoError(t, stopLoad())
	cluster.WaitUntilHealthy(t)

	requireRefusalOfRelease(t, cluster, predecessorPath, fmt.Sprintf(`version %d\b.* up to (version )?%d\b`, clusterversion.Latest, predecessorVersion))
	require.NotContains(t, readLogs(t, cluster.Nodes), "corrupt")
	expected := fmt.Sprintf("%[1]d of %[1]d versions are intact.\n", 3*imageCount.Load())
	require.Equal(t, expected, string(cluster.RunCommand(t, "verify", bucket)))

	// The command of version 4 knows no version tags, so it must not pass the versions that it cannot read.
	output, err := exec.CommandContext(t.Context(), predecessorPath, "verify", bucket, "--dir", cluster.Directory).CombinedOutput()
	if predecessorVersion == 4 {
		require.Error(t, err, "%s", output)
		require.Contains(t, string(output), "use a newer release")
	} else {
		require.NoError(t, err, "%s", output)
		require.Contains(t, string(output), expected)
	}
}

func TestThisReleaseRefusesTheNextClusterVersion(t *testing.T) {
	t.Parallel()
	nextPath := seededbug.BuildExecutable(t, "../../internal/clusterversion/version.go", "Latest Version = ", "Latest Version = 1 + ")
	cluster := devtest.Start(t, devtest.Options{NodeExecutable: nextPath})
	createBucket(t, cluster.NewS3Client(0))
	require.NoError(t, backUpImage(t.Context(), cluster.NewS3Client(0), "first/"))
	requireRefusalOfRelease(t, cluster, cluster.Executable, clusterversion.ErrUnsupported.Error())
	require.NotContains(t, readLogs(t, cluster.Nodes), "corrupt")
	cluster.RunCommand(t, "verify", bucket)
}

func TestOlderReleaseIsUpgradedOnlyThroughAFullStop(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{NodeExecutable: release.BuildExecutable(t, release.Version3)})
	client := cluster.NewS3Client(1)
	createBucket(t, client)
	require.NoError(t, backUpImage(t.Context(), client, "first/"))
	requireRefusalOfRelease(t, cluster, cluster.Executable, clusterversion.ErrFullStopRequired.Error())
	requireFailure(t, clusterversion.ErrFullStopRequired.Error(), "upgrade", "finalize", "--dir", cluster.Directory)
	require.NoError(t, backUpImage(t.Context(), client, "second/"))
	expected := describeVersions(t, client)

	// The operator overlooks one node, which keeps running.
	overlooked := cluster.GetNode("storage-3")
	upgraded := slices.DeleteFunc(slices.Clone(cluster.Nodes), func(node *devcluster.Node) bool { return node == overlooked })
	for _, node := range upgraded {
		node.Kill()
	}
	for _, node := range upgraded {
		node.Arguments[0] = cluster.Executable
		require.NoError(t, node.Start())
	}
	// The command follows the start at once.
	requireFailure(t, "not supported by "+overlooked.Name, "upgrade", "finalize", "--skip-absent-nodes", "--dir", cluster.Directory)
	requireUnservedData(t, cluster, cluster.Endpoints[:3]...)
	waitUntil(t, "the older gateway stops serving", func() bool { return !passesProbe(overlooked, "ready") })

	overlooked.Kill()
	waitUntil(t, "the stopped node is not live", func() bool {
		status, err := admin.GetStatus(t.Context(), cluster.Admin.Metadata)
		return err == nil && slices.ContainsFunc(status.Nodes, func(node admin.NodeStatus) bool { return !node.Live })
	})
	requireFailure(t, "--skip-absent-nodes", "upgrade", "finalize", "--dir", cluster.Directory)
	require.Equal(t, clusterversion.Latest, finalizeUpgrade(t, cluster, "--skip-absent-nodes"))
	require.Equal(t, expected, describeVersions(t, client))

	overlooked.Arguments[0] = cluster.Executable
	require.NoError(t, overlooked.Start())
	cluster.WaitUntilHealthy(t)
	require.NoError(t, backUpImage(t.Context(), cluster.NewS3Client(3), "third/"))
	cluster.RunCommand(t, "verify", bucket)
}
