package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
)

func TestLargeWriteHoldsNoMemoryWhileItWaitsForItsRange(t *testing.T) {
	for _, size := range []int{maxGroupedChunkSize + 1, object.ChunkSize, object.ChunkSize + 1} {
		cluster, g := newFakeCluster(t)
		callCount := 0
		requireNoMemory := func(keys.RangeKey) {
			callCount++
			for _, pool := range g.budget.listPools() {
				require.Zero(t, pool.root.usedSize, "pool %s in call %d of a write of %d bytes", pool.name, callCount, size)
			}
		}
		cluster.beforeQuery, cluster.beforePropose = requireNoMemory, requireNoMemory
		putBytes(t, g, testName.Key, generateBytes(size))
		require.Equal(t, 2, callCount, "the range must answer before the body is read")
	}
}
