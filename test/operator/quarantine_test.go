package operator

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/devcluster/devtest"
)

// Nothing restarts the node's process.
func TestNodeReplacesItsDamagedStoreAndKeepsEveryQuarantine(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{MetadataNodeCount: 3, StorageNodeCount: 3})
	cluster.WaitUntilHealthy(t)
	client := cluster.NewS3Client(0)
	createBucket(t, client)
	require.NoError(t, putObject(t.Context(), client, "key", "content"))
	listPaths := func(pattern string) []string {
		paths, err := filepath.Glob(filepath.Join(cluster.GetNode("metadata-0").DataDirectory, pattern))
		require.NoError(t, err)
		return paths
	}
	for count := 1; count <= 2; count++ {
		for _, path := range listPaths("pebble/MANIFEST-*") {
			require.NoError(t, os.Remove(path))
		}
		waitUntil(t, "the store is quarantined", func() bool { return len(listPaths("corrupt-*")) == count })
		if count == 1 {
			waitUntil(t, "the node is ready", func() bool { return passesProbe(cluster.GetNode("metadata-0"), "ready") })
			cluster.WaitUntilHealthy(t)
		}
	}
	waitUntil(t, "the node is ready", func() bool { return passesProbe(cluster.GetNode("metadata-0"), "ready") })
	cluster.WaitUntilHealthy(t)
	waitUntil(t, "status lists both stores", func() bool {
		check := findCheck(runJSON[admin.Status](t, cluster, "status"), "stores_quarantined")
		return check != nil && check.Count == 2
	})
	requireObject(t, client, "key", "content")
}
