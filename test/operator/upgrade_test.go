package operator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/devcluster/devtest"
	"github.com/rangestore/rangestore/test/seededbug"
)

// buildNextRelease returns an executable that supports one more cluster version.
func buildNextRelease(t *testing.T) string {
	return seededbug.BuildExecutable(t, "../../internal/clusterversion/version.go", "Latest Version = ", "Latest Version = 1 + ")
}

func TestRollingUpgradeFailsNoRequest(t *testing.T) {
	t.Parallel()
	nextRelease := buildNextRelease(t)
	cluster := devtest.Start(t, devtest.Options{Environment: []string{stopDelayAssignment}})
	createBucket(t, cluster.NewS3Client(0))
	_, stopLoad := startLoad(t, cluster)
	for _, node := range cluster.Nodes {
		require.Equal(t, clusterversion.Latest, runJSON[admin.Status](t, cluster, "status").ClusterVersion)
		if node != cluster.Nodes[0] {
			requireFailure(t, node.Name, "upgrade", "finalize", "--dir", cluster.Directory)
		}
		node.Arguments[0] = nextRelease
		restartGracefully(t, node)
	}
	require.Equal(t, map[string]uint32{"cluster_version": clusterversion.Latest + 1}, runJSON[map[string]uint32](t, cluster, "upgrade", "finalize"))
	require.NoError(t, stopLoad())
	cluster.WaitUntilHealthy(t)

	for _, name := range []string{"storage-0", "metadata-0"} {
		node := cluster.GetNode(name)
		node.Kill()
		requireFailure(t, clusterversion.ErrUnsupported.Error(), node.Arguments[1:]...)
		require.NoError(t, node.Start())
		cluster.WaitUntilHealthy(t)
	}
	require.NotContains(t, readLogs(t, cluster.Nodes), "corrupt")
	cluster.RunCommand(t, "verify", bucket)
}
