package operator

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/admin"
	"github.com/rangestore/rangestore/internal/devcluster/devtest"
	"github.com/rangestore/rangestore/internal/pb"
)

func killNodes(cluster *devtest.Cluster, names ...string) {
	for _, name := range names {
		cluster.GetNode(name).Kill()
	}
}

func startNodes(t *testing.T, cluster *devtest.Cluster, names ...string) {
	for _, name := range names {
		require.NoError(t, cluster.GetNode(name).Start())
		waitUntil(t, name+" is live", func() bool { return passesProbe(cluster.GetNode(name), "live") })
	}
}

// eraseNodes restarts the nodes with empty data directories.
func eraseNodes(t *testing.T, cluster *devtest.Cluster, names ...string) {
	killNodes(cluster, names...)
	for _, name := range names {
		for _, directory := range listDirectories(cluster, name) {
			require.NoError(t, os.RemoveAll(directory))
		}
	}
	startNodes(t, cluster, names...)
}

// listDirectories returns the data directories of the nodes, and the state directories of the storage nodes among them.
func listDirectories(cluster *devtest.Cluster, names ...string) (directories []string) {
	for _, name := range names {
		node := cluster.GetNode(name)
		if directories = append(directories, node.DataDirectory); node.StateDirectory != "" {
			directories = append(directories, node.StateDirectory)
		}
	}
	return directories
}

// getPartialStatus expects `status` to fail with expectedMessage, and returns its checks and all of its text.
func getPartialStatus(t *testing.T, cluster *devtest.Cluster, expectedMessage string) (admin.Status, string) {
	p := startProcess(t, "status", "--json", "--dir", cluster.Directory)
	require.Equal(t, 1, p.waitForExitCode())
	require.Contains(t, p.diagnostics.String(), expectedMessage)
	return decodeJSON[admin.Status](t, p.output.Bytes()), p.output.String() + p.diagnostics.String()
}

// The four nodes that return could be two old images and two replicas that lag.
// One of 3 witnesses stays away too, so the other two cannot show that the absent metadata node is not needed.
func TestMajorityWaitsAfterPowerLossUntilAllDisksAreConfirmed(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{MetadataNodeCount: 5, StorageNodeCount: 3,
		ChangeSettings: func(settings *pb.Settings) { settings.ReplicaCount = 5 }})
	cluster.WaitUntilHealthy(t)
	client := cluster.NewS3Client(0)
	createBucket(t, client)
	require.NoError(t, putObject(t.Context(), client, "key", "content"))
	nodes := runJSON[[]admin.NodeStatus](t, cluster, "node", "list")
	killNodes(cluster, "metadata-0", "metadata-1", "metadata-2", "metadata-3", "metadata-4", "storage-2")
	eraseHostMemory(cluster, "metadata-0", "metadata-1", "metadata-2", "metadata-3")
	startNodes(t, cluster, "metadata-0", "metadata-1", "metadata-2", "metadata-3")

	status, _ := getPartialStatus(t, cluster, "no quorum")
	require.Nil(t, findCheck(status, "ranges_unavailable"))
	recovering := findCheck(status, "replicas_recovering")
	require.Contains(t, recovering.Details, "they wait because "+nodes[4].Address+" does not answer")
	require.Contains(t, recovering.Remedy, "confirm-disk --all")

	killNodes(cluster, "metadata-3")
	confirmation := runJSON[admin.Confirmation](t, cluster, "node", "confirm-disk", "--all")
	require.ElementsMatch(t, []string{"metadata-0", "metadata-1", "metadata-2"}, confirmation.Nodes)
	require.Positive(t, confirmation.RecoveringCount)
	waitUntil(t, "the gateway is ready", func() bool { return passesProbe(cluster.GetNode("storage-0"), "ready") })
	requireObject(t, client, "key", "content")
	require.Equal(t, 3, strings.Count(readLogs(t, cluster.Nodes), `"msg":"disk confirmed"`))
}

func TestConfirmDiskFailsWithoutAMajorityOfDisks(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{StorageNodeCount: 3})
	killNodes(cluster, "metadata-0", "metadata-1", "metadata-2")
	eraseNodes(t, cluster, "metadata-1")
	startNodes(t, cluster, "metadata-0")

	status, text := getPartialStatus(t, cluster, "no quorum")
	require.Contains(t, findCheck(status, "ranges_unavailable").Details, "metadata-1 has lost its store")
	require.NotContains(t, text, "confirm-disk")
	require.NotContains(t, text, "rangestore init")
	for _, target := range []string{"metadata-0", "metadata-1", "--all"} {
		require.Empty(t, requireFailure(t, "lack a majority of their replicas", "node", "confirm-disk", target, "--dir", cluster.Directory))
	}
	require.NotContains(t, readLogs(t, cluster.Nodes), "disk confirmed")
	require.Equal(t, 80, startProcess(t, "node", "confirm-disk", "--dir", cluster.Directory).waitForExitCode())
}

// Only the storage nodes remain of the cluster.
func TestInitIsRefusedAndNotAdvisedOnErasedNodes(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{StorageNodeCount: 3})
	eraseNodes(t, cluster, "metadata-1", "metadata-2")
	requireFailure(t, "a cluster exists", "init", "--dir", cluster.Directory)
	eraseNodes(t, cluster, "metadata-0", "metadata-1", "metadata-2")
	requireFailure(t, "a cluster exists", "init", "--dir", cluster.Directory)

	killNodes(cluster, "storage-0", "storage-1", "storage-2")
	requireFailure(t, "a cluster exists", "init", "--dir", cluster.Directory)
	_, text := getPartialStatus(t, cluster, "others may hold a cluster")
	require.Contains(t, text, "has heard from cluster")
	require.NotContains(t, text, "rangestore init")

	// After a restart the nodes have heard of no cluster, so they form one, which has to report the first.
	eraseNodes(t, cluster, "metadata-0", "metadata-1", "metadata-2")
	cluster.RunCommand(t, "init")
	startNodes(t, cluster, "storage-0")
	waitUntil(t, "status names the other cluster", func() bool {
		status := runJSON[admin.Status](t, cluster, "status")
		return !status.Healthy && findCheck(status, "foreign_cluster") != nil
	})
}

// No node of the cluster runs, but the data directories still have their contacts files.
func TestInitIsRefusedOnNodesThatLostOnlyTheirStores(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{MetadataNodeCount: 1, StorageNodeCount: 3})
	directory := cluster.GetNode("metadata-0").DataDirectory
	waitUntil(t, "the contacts are stored", func() bool {
		_, err := os.Stat(filepath.Join(directory, "contacts"))
		return err == nil
	})
	killNodes(cluster, "storage-0", "storage-1", "storage-2", "metadata-0")
	require.NoError(t, os.RemoveAll(filepath.Join(directory, "pebble")))
	startNodes(t, cluster, "metadata-0")
	requireFailure(t, "a cluster exists", "init", "--dir", cluster.Directory)
}

// The returning node is drained, so no new replica displaces a stale one there.
func TestNodeThatOutlivedItsPeersDropsItsReplicas(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{MetadataNodeCount: 4, StorageNodeCount: 3,
		ChangeSettings: func(settings *pb.Settings) { settings.RepairDelayUs = time.Second.Microseconds() }})
	getNode := func(name string) admin.NodeStatus {
		nodes := runJSON[[]admin.NodeStatus](t, cluster, "node", "list")
		return nodes[slices.IndexFunc(nodes, func(node admin.NodeStatus) bool { return node.Name == name })]
	}
	waitUntilRepaired := func() {
		waitUntil(t, "the cluster is healthy", func() bool { return runJSON[admin.Status](t, cluster, "status").Healthy })
	}
	cluster.RunCommand(t, "node", "drain", "metadata-3")
	require.Positive(t, getNode("metadata-3").ReplicaCount)
	killNodes(cluster, "metadata-3")
	waitUntil(t, "metadata-3 is dead", func() bool { return !getNode("metadata-3").Live })
	waitUntilRepaired()
	for _, name := range []string{"metadata-0", "metadata-1", "metadata-2"} {
		eraseNodes(t, cluster, name)
		waitUntil(t, name+" has joined", func() bool { return passesProbe(cluster.GetNode(name), "ready") })
		waitUntilRepaired()
	}

	startNodes(t, cluster, "metadata-3")
	waitUntil(t, "metadata-3 has no replica", func() bool {
		node := getNode("metadata-3")
		return node.Live && node.ReplicaCount == 0
	})
	waitUntil(t, "metadata-0 is safe to stop", func() bool { return passesProbe(cluster.GetNode("metadata-0"), "safe-to-stop") })
}
