package operator

import (
	"net/http"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/devcluster/devtest"
)

func TestResponsesCloseTheirConnectionsDuringTheStopDelay(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{MetadataNodeCount: 1, StorageNodeCount: 3})
	node := cluster.GetNode("storage-0")
	killNodes(cluster, "storage-0")
	node.Arguments = append(node.Arguments, "--stop-delay", "1h")
	startNodes(t, cluster, "storage-0")
	defer killNodes(cluster, "storage-0")
	waitUntil(t, "the node is ready", func() bool { return passesProbe(node, "ready") })
	closesConnection := func() bool {
		response, err := http.Get(cluster.Endpoints[0])
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		return response.Close
	}
	require.False(t, closesConnection())
	node.SendSignal(syscall.SIGTERM)
	waitUntil(t, "the node is stopping", func() bool { return !passesProbe(node, "ready") })
	require.True(t, closesConnection())
}
