package gateway

import (
	"testing"
	"testing/synctest"
	"time"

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

func TestSmallWriteReleasesItsMemoryWhileItsRangeDoesNotAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, g := newFakeCluster(t)
		cluster.beforePropose = func(keys.RangeKey) {
			time.Sleep(2 * chunkRetentionTimeout)
			synctest.Wait()
			for _, pool := range g.budget.listPools() {
				require.Zero(t, pool.root.usedSize, pool.name)
			}
		}
		for _, size := range []int{maxUnreservedSize + 1, maxGroupedChunkSize} {
			putBytes(t, g, testName.Key, generateBytes(size))
			requireContent(t, g, nil, generateBytes(size))
		}
	})
}

func TestReleasedBodyIsNotStoredForARecreatedBucket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, g := newFakeCluster(t)
		require.Zero(t, countVersions(t, g))
		cluster.replaceBucket()
		cluster.beforePropose = func(keys.RangeKey) { time.Sleep(2 * chunkRetentionTimeout) }
		_, err := g.PutObject(t.Context(), &PutObjectRequest{ObjectName: testName, Body: makeBody(generateBytes(maxGroupedChunkSize))})
		require.ErrorIs(t, err, object.ServiceUnavailable)
		require.Zero(t, countVersions(t, g))
	})
}

func TestSlowPutIsDatedAtItsStart(t *testing.T) {
	for _, size := range []int{1000, 2 * maxGroupedChunkSize} {
		synctest.Test(t, func(t *testing.T) {
			cluster, g := newFakeCluster(t)
			body := Body{Reader: &slowReader{generateBytes(size), 0, size / 8}, Size: int64(size)}
			result, err := g.PutObject(t.Context(), &PutObjectRequest{ObjectName: testName, Body: body})
			require.NoError(t, err)
			require.InDelta(t, cluster.GetTime().WallUs-(8*time.Second).Microseconds(), result.Version.LastModifiedUs, float64(time.Second.Microseconds()))
		})
	}
}
