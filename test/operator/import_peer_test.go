package operator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/devcluster/devtest"
	"github.com/rangestore/rangestore/test/release"
)

func TestSecondaryOfClusterVersion5GetsAnImportedBucketAfterItsUpgrade(t *testing.T) {
	t.Parallel()
	a := startSite(t, "a", devtest.Options{})
	b := startSite(t, "b", devtest.Options{NodeExecutable: release.BuildExecutable(t, release.Version5)})
	a.inviteSite(b)
	b.inviteSite(a)
	source := &mockSource{versioning: "Enabled"}
	source.addVersions(newMockVersion("image", "v1", "first"), newMockMarker("image", "v2"))
	m := &mockImport{&importTarget{t, a.cluster, a.client}, source, serveReadOnly(t, source)}
	m.startImport()
	m.runImport("finish", "--skip-reread")
	a.runSite("replicate", bucket, "--to", "b")
	b.waitForBlock("upgrade this site")

	for _, node := range b.cluster.Nodes {
		node.Kill()
		node.Arguments[0] = b.cluster.Executable
		require.NoError(t, node.Start())
	}
	b.cluster.WaitUntilHealthy(t)
	b.waitForBlock("run `rangestore upgrade finalize` at the secondary")
	finalizeUpgrade(t, b.cluster)
	a.requireEqualSecondary(b)
	require.Equal(t, source.listHistory(), listHistory(t, b.client, bucket))
}
