package gateway

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/gateway/upload"
	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

func TestLargeWriteHoldsNoMemoryWhileItWaitsForItsRange(t *testing.T) {
	for _, size := range []int{upload.MaxGroupedChunkSize + 1, object.ChunkSize, object.ChunkSize + 1} {
		cluster, g := newFakeCluster(t)
		callCount := 0
		requireNoMemory := func(keys.RangeKey) {
			callCount++
			for _, pool := range g.budget.ListPools() {
				require.True(t, pool.IsIdle(), "pool %s in call %d of a write of %d bytes", pool.GetName(), callCount, size)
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
			time.Sleep(2 * upload.ChunkRetentionTimeout)
			synctest.Wait()
			for _, pool := range g.budget.ListPools() {
				require.True(t, pool.IsIdle(), pool.GetName())
			}
		}
		for _, size := range []int{upload.MaxUnreservedSize + 1, upload.MaxGroupedChunkSize} {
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
		cluster.beforePropose = func(keys.RangeKey) { time.Sleep(2 * upload.ChunkRetentionTimeout) }
		_, err := g.PutObject(t.Context(), &PutObjectRequest{ObjectName: testName, Body: makeBody(generateBytes(upload.MaxGroupedChunkSize))})
		require.ErrorIs(t, err, object.ServiceUnavailable)
		require.Zero(t, countVersions(t, g))
	})
}

func TestSlowPutIsDatedAtItsStart(t *testing.T) {
	const transferDuration, commitDelay = 8 * time.Second, 2 * time.Second
	for name, test := range map[string]struct {
		size            int
		recreatesBucket bool
		expectedOffset  time.Duration
	}{
		"small":            {size: 1000},
		"large":            {size: 2 * upload.MaxGroupedChunkSize},
		"recreated bucket": {size: 1000, recreatesBucket: true, expectedOffset: transferDuration + commitDelay},
	} {
		synctest.Test(t, func(t *testing.T) {
			cluster, g := newFakeCluster(t)
			cluster.beforePropose = func(keys.RangeKey) { cluster.uptime.Add(commitDelay.Microseconds()) }
			startWall, body := cluster.GetTime().WallUs, makeBody(generateBytes(test.size))
			body.Reader = &hookReader{Reader: body.Reader, hook: sync.OnceFunc(func() {
				time.Sleep(transferDuration)
				if cluster.uptime.Add(transferDuration.Microseconds()); test.recreatesBucket {
					cluster.replaceBucket()
				}
			})}
			result, err := g.PutObject(t.Context(), &PutObjectRequest{ObjectName: testName, Body: body})
			require.NoError(t, err, name)
			require.InDelta(t, test.expectedOffset.Microseconds(), result.Version.LastModifiedUs-startWall, float64(time.Millisecond.Microseconds()), name)
		})
	}
}

func TestShortTransferIsDatedAtItsStartIfItsCommitIsDelayed(t *testing.T) {
	for commitDelay, expectedOffset := range map[time.Duration]time.Duration{time.Second / 2: time.Second / 2, 3 * time.Second: 0} {
		synctest.Test(t, func(t *testing.T) {
			cluster, g := newFakeCluster(t)
			startWall, body := cluster.GetTime().WallUs, makeBody(generateBytes(1000))
			// Only the cluster time advances, so the transfer stays short.
			body.Reader = &hookReader{Reader: body.Reader, hook: sync.OnceFunc(func() { cluster.uptime.Add(commitDelay.Microseconds()) })}
			result, err := g.PutObject(t.Context(), &PutObjectRequest{ObjectName: testName, Body: body})
			require.NoError(t, err)
			require.InDelta(t, expectedOffset.Microseconds(), result.Version.LastModifiedUs-startWall, float64(time.Millisecond.Microseconds()))
		})
	}
}

func TestDeletionListsItsDate(t *testing.T) {
	_, g := newFakeCluster(t)
	deletion := &pb.DeleteObject{}
	command := &pb.Command{Operation: &pb.Command_DeleteObject{DeleteObject: deletion}}
	require.NoError(t, g.stampCommand(0, command, nil))
	require.True(t, deletion.ListsDeletedDate)
}

func TestPutThatArrivedEarlyIsDatedAfterTheSecondOfItsBucketsCreation(t *testing.T) {
	// The bucket is created 2.2 s after a whole second.
	for _, arrivalOffset := range []time.Duration{0, 2500 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			cluster, g := newFakeCluster(t)
			now := time.UnixMicro(cluster.GetTime().WallUs)
			origin := now.Truncate(time.Second).Add(-10 * time.Second)
			cluster.buckets[testBucket].CreatedAtUs = origin.Add(2200 * time.Millisecond).UnixMicro()
			result, err := g.PutObject(t.Context(), &PutObjectRequest{
				Caller: Caller{ArrivedAt: time.Now().Add(origin.Sub(now) + arrivalOffset)}, ObjectName: testName, Body: makeBody(generateBytes(1000)),
			})
			require.NoError(t, err)
			require.Equal(t, origin.Add(3*time.Second).UnixMicro(), result.Version.LastModifiedUs)
		})
	}
}

func TestPutThatWaitsForItsRangeIsDatedAtItsArrival(t *testing.T) {
	const rangeDelay = 3 * time.Second
	synctest.Test(t, func(t *testing.T) {
		cluster, g := newFakeCluster(t)
		require.Zero(t, countVersions(t, g))
		cluster.beforeQuery = func(keys.RangeKey) {
			time.Sleep(rangeDelay)
			cluster.uptime.Add(rangeDelay.Microseconds())
		}
		arrivalWall := cluster.GetTime().WallUs
		result, err := g.PutObject(t.Context(), &PutObjectRequest{
			Caller: Caller{ArrivedAt: time.Now()}, ObjectName: testName, Body: makeBody(generateBytes(2 * upload.MaxGroupedChunkSize)),
		})
		require.NoError(t, err)
		require.InDelta(t, arrivalWall, result.Version.LastModifiedUs, float64(time.Millisecond.Microseconds()))
	})
}
