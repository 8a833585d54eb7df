package operator

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterkey"
	"github.com/rangestore/rangestore/internal/devcluster/devtest"
)

func TestSecretsNeedTheClusterSecret(t *testing.T) {
	cluster := devtest.Start(t, devtest.Options{MetadataNodeCount: 1, StorageNodeCount: 3})
	created := runJSON[map[string]string](t, cluster, "key", "create", "agent")
	_, err := newClientWithKey(cluster, created["access_key"], created["secret_key"]).ListBuckets(t.Context(), nil)
	require.NoError(t, err)
	waitUntil(t, "a storage disk has the cluster key", func() bool {
		_, err := os.Stat(filepath.Join(cluster.GetNode("storage-0").DataDirectory, "cluster-key"))
		return err == nil
	})
	for _, node := range cluster.Nodes {
		node.Kill()
	}
	require.NotEmpty(t, findFilesWithText(t, cluster.Nodes, created["access_key"]))
	require.Empty(t, findFilesWithText(t, cluster.Nodes, cluster.SecretKey, created["secret_key"]))

	wrongSecret := filepath.Join(t.TempDir(), "secret")
	require.NoError(t, os.WriteFile(wrongSecret, []byte("the secret of another cluster"), 0o600))
	for _, name := range []string{"metadata-0", "storage-0"} {
		arguments := slices.Clone(cluster.GetNode(name).Arguments[1:])
		arguments[slices.Index(arguments, "--secret-file")+1] = wrongSecret
		requireFailure(t, clusterkey.ErrWrongSecret.Error(), arguments...)
	}
	for _, node := range cluster.Nodes {
		require.NoError(t, node.Start())
	}
	cluster.WaitUntilHealthy(t)
	_, err = newClientWithKey(cluster, created["access_key"], created["secret_key"]).ListBuckets(t.Context(), nil)
	require.NoError(t, err)
}
