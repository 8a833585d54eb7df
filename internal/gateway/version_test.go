package gateway

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/object"
)

// deleteItems returns the version ID of each item's outcome.
func deleteItems(t *testing.T, g *Gateway, items []DeleteItem) (versionIDs []string) {
	results, err := g.DeleteObjects(t.Context(), testCaller, testBucket, items)
	require.NoError(t, err)
	for _, result := range results {
		require.NoError(t, result.Err)
		versionIDs = append(versionIDs, result.VersionID)
	}
	return versionIDs
}

func TestRetriedBatchDeletionDoesNotDependOnItemOrder(t *testing.T) {
	_, g := newFakeCluster(t)
	items := []DeleteItem{{Key: "a"}, {Key: "b", VersionID: putBytes(t, g, "b", nil).VersionID}, {Key: "b"}, {Key: "c"}}
	expected := deleteItems(t, g, items)
	require.Equal(t, expected[3:], deleteItems(t, g, items[3:]))
	slices.Reverse(items)
	slices.Reverse(expected)
	require.Equal(t, expected, deleteItems(t, g, items))
	require.Equal(t, 3, countVersions(t, g))
}

func TestBatchDeletionAppliesOnceAcrossTheUpgradeToVersion4(t *testing.T) {
	cluster, g := newFakeCluster(t)
	earlier, later := []DeleteItem{{Key: "a"}, {Key: "b"}}, []DeleteItem{{Key: "c"}, {Key: "d"}}
	cluster.clusterVersion = clusterversion.Third
	expected := deleteItems(t, g, earlier)
	cluster.clusterVersion = clusterversion.Fourth
	require.Equal(t, expected, deleteItems(t, g, earlier))
	deleteItems(t, g, later)

	cluster.clusterVersion = clusterversion.Third // This gateway has not seen the upgrade yet.
	require.Equal(t, expected, deleteItems(t, g, earlier))
	_, err := g.DeleteObjects(t.Context(), testCaller, testBucket, later)
	require.ErrorIs(t, err, object.SlowDown)
	require.Equal(t, 4, countVersions(t, g))
}
