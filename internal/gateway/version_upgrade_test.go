package gateway

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/pb"
)

// upgradingCluster raises its version at the lookup of a bucket.
type upgradingCluster struct{ *fakeCluster }

func (c upgradingCluster) QuerySystem(ctx context.Context, key keys.RangeKey, query *pb.SystemQuery) (*pb.SystemResult, error) {
	c.clusterVersion = clusterversion.Version4
	return c.fakeCluster.QuerySystem(ctx, key, query)
}

// The first attempt has gone through a gateway that knew the upgrade. The other one learns it during the retry.
func TestDeletionKeepsItsOutcomeWhileItsGatewayLearnsVersion4(t *testing.T) {
	for _, moment := range []string{"bucket lookup", "refusal"} {
		t.Run(moment, func(t *testing.T) {
			cluster, g := newFakeCluster(t)
			items := []DeleteItem{{Key: "a"}}
			expected := deleteItems(t, g, items)

			cluster.clusterVersion = clusterversion.Version3
			lagging := cluster.newGateway(0)
			if moment == "refusal" {
				cluster.beforePropose = func(keys.RangeKey) { cluster.clusterVersion = clusterversion.Version4 }
			} else {
				lagging.metadata = upgradingCluster{cluster}
			}
			result, err := lagging.deleteItem(t.Context(), &testCaller, testBucket, listDeleteScopes(items)[0], &items[0])
			require.NoError(t, err)
			require.Equal(t, expected[0], result.VersionID)
			require.Equal(t, 1, countVersions(t, g))
		})
	}
}
