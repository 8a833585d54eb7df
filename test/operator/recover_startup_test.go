package operator

import (
	"net"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/devcluster/devtest"
)

func TestRecoverWaitsForNodesThatOpenTheirDisksSlowly(t *testing.T) {
	// startupDelay exceeds the timeouts for nodes that do not answer.
	const startupDelay = 8 * time.Second
	d := startRecoveryFixture(t, devtest.Options{})
	killNodes(d.cluster, metadataNames...)
	var pipePaths []string
	for _, name := range metadataNames {
		// The node blocks in opening this named pipe until that has a writer.
		node := d.cluster.GetNode(name)
		path := filepath.Join(node.DataDirectory, "cluster-key")
		require.NoError(t, os.RemoveAll(node.DataDirectory))
		require.NoError(t, os.Mkdir(node.DataDirectory, 0o700))
		require.NoError(t, syscall.Mkfifo(path, 0o600))
		require.NoError(t, node.Start())
		waitUntil(t, name+" listens", func() bool {
			connection, err := net.Dial("tcp", d.getAddress(name))
			return err == nil && connection.Close() == nil
		})
		pipePaths = append(pipePaths, path)
	}

	recovery := startProcess(t, "recover", "--dir", d.cluster.Directory)
	for _, paths := range [][]string{pipePaths[:1], pipePaths[1:]} {
		time.Sleep(startupDelay)
		for _, path := range paths {
			require.NoError(t, os.WriteFile(path, nil, 0o600))
			require.NoError(t, os.Remove(path))
		}
	}
	recovery.requireSuccess(t)
	d.requireRecovered()
}
