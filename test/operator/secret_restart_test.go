package operator

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/devcluster/devtest"
)

func TestNodeThatReplacesItsStoreKeepsTheRotatedSecret(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{MetadataNodeCount: 3, StorageNodeCount: 3})
	cluster.WaitUntilHealthy(t)
	rotation, node := newSecretRotation(t, cluster), cluster.GetNode("metadata-0")
	rotation.writeNewFile(rand.Text() + rand.Text())
	cluster.RunCommand(t, "secret", "rotate")
	rotation.renameNewFile()
	rotation.requireCompletion()

	paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "pebble/MANIFEST-*"))
	require.NoError(t, err)
	for _, path := range paths {
		require.NoError(t, os.Remove(path))
	}
	var laterLog string
	waitUntil(t, "the node has restarted", func() bool {
		_, laterLog, _ = strings.Cut(string(readFile(t, node.LogFile)), "node restarts after a failure of its store")
		return strings.Contains(laterLog, "node started")
	})
	require.NotContains(t, laterLog, "the accepted cluster secrets changed")
	require.NotContains(t, laterLog, "no file holds the cluster secret")
	waitUntil(t, "the node is ready", func() bool { return passesProbe(node, "ready") })
}
