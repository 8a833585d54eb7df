package operator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/devcluster/devtest"
)

// A scan cannot tell a deletion from a lost write, so the operator must decide before a promotion spreads the version.
func TestSwitchoverUndoesNoDeletionOfAGap(t *testing.T) {
	a, b := startSites(t, devtest.Options{})
	createBucket(t, a.client)
	deleted, current := a.putVersion("key", 10), a.putVersion("key", 11)
	a.runSite("replicate", bucket, "--to", "b")
	a.runSite("wait", bucket)

	// An unlinked period is a gap, like a power loss of the primary.
	a.runSite("unlink", bucket)
	b.waitForBlock("is not linked here")
	a.deleteVersion("key", deleted)
	a.runSite("replicate", bucket, "--to", "b")
	a.runSite("wait", bucket)
	require.Equal(t, map[string]string{*deleted: "absent"}, b.listDiverged())

	a.runSite("demote", bucket)
	b.requireRefusal("site prune", "promote", bucket)
	b.runSite("prune", bucket)
	require.Zero(t, b.promoteBucket().DivergedCount)
	b.requireEqualSecondary(a)
	require.False(t, b.hasVersion("key", deleted))
	require.True(t, b.hasVersion("key", current))
}
