package operator

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/devcluster/devtest"
)

func TestRenamedStorageNodeKeepsItsStateAndMustAnswerCalls(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{})
	createBucket(t, cluster.NewS3Client(0))
	require.NoError(t, putObject(t.Context(), cluster.NewS3Client(0), "key", "content"))
	getStatus := func() *admin.Status { return new(runJSON[admin.Status](t, cluster, "status")) }
	cluster.RunCommand(t, "node", "drain", "storage-3")
	original, err := getStatus().GetNode("storage-3")
	require.NoError(t, err)
	require.NotEmpty(t, original.ID)

	node := cluster.GetNode("storage-3")
	restartNode := func(listenAddress string) {
		node.Kill()
		node.Arguments[slices.Index(node.Arguments, "--listen")+1] = listenAddress
		require.NoError(t, node.Start())
	}
	node.Arguments[slices.Index(node.Arguments, "--name")+1] = "renamed"
	node.Arguments = append(node.Arguments, "--advertise", original.Address)
	restartNode(original.Address)
	var renamed admin.NodeStatus
	waitUntil(t, "the renamed node is listed", func() bool {
		renamed, err = getStatus().GetNode("renamed")
		return err == nil
	})
	require.Equal(t, original.ID, renamed.ID)
	require.Equal(t, "draining", renamed.State)
	cluster.WaitUntilHealthy(t)

	// The node still sends heartbeats, but nothing listens at its advertised address.
	restartNode(fmt.Sprint("127.0.0.1:", reservePorts(t)))
	waitUntil(t, "the node is reported as unreachable", func() bool { return findCheck(*getStatus(), "nodes_unreachable") != nil })
	require.False(t, getStatus().Healthy)
	require.False(t, passesProbe(cluster.GetNode("storage-0"), "safe-to-stop"))
	require.False(t, passesProbe(cluster.GetNode("storage-0"), "domain-safe-to-stop"))

	restartNode(original.Address)
	cluster.WaitUntilHealthy(t)
	waitUntil(t, "storage-0 is safe to stop", func() bool { return passesProbe(cluster.GetNode("storage-0"), "safe-to-stop") })
	require.True(t, passesProbe(cluster.GetNode("storage-0"), "domain-safe-to-stop"), "a node without a failure domain is its own")
}
