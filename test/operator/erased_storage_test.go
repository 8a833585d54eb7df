package operator

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/devcluster/devtest"
)

// The erased nodes look like empty hosts at the addresses of nodes that a recovery has fenced behind a partition.
func TestErasedStorageMajorityJoinsOnceNamedAsDestroyed(t *testing.T) {
	o := startFailureFixture(t)
	eraseNodes(t, o.cluster, storageNames[:3]...)
	require.Contains(t, o.waitForRemedy("storage_quorum_lost"), "--destroyed-storage-nodes")
	var addresses []string
	for _, name := range storageNames[:3] {
		addresses = append(addresses, o.getAddress(name))
	}
	o.cluster.RunCommand(t, "node", "confirm-disk", "--all", "--destroyed-storage-nodes", strings.Join(addresses, ","))
	for _, name := range storageNames {
		waitUntil(t, name+" is ready", func() bool { return passesProbe(o.cluster.GetNode(name), "ready") })
	}
	waitUntil(t, "a write succeeds", func() bool { return putObject(t.Context(), o.client, "new", "new") == nil })
	requireObject(t, o.client, "new", "new")
}

func TestRecoverPassesDestroyedStorageNodesToTheRebuiltTier(t *testing.T) {
	o := startFailureFixtureWithOptions(t, devtest.Options{StorageNodeCount: 3})
	o.waitUntilArchived()
	addresses := o.getAddress("storage-1") + "," + o.getAddress("storage-2")
	eraseNodes(t, o.cluster, append([]string{"storage-1", "storage-2"}, metadataNames...)...)
	o.runRecover("--accept-loss", "--destroyed-storage-nodes", addresses)
	require.NoError(t, putObject(t.Context(), o.client, "new", "new"))
	requireObject(t, o.client, "old", "old")
}
