package objectstate_test

import (
	"context"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/objectstate"
	"github.com/rangestore/rangestore/internal/objectstate/objectstatetest"
	"github.com/rangestore/rangestore/internal/statemachine"
)

func measureCompactedSize(t *testing.T, store *objectstatetest.Store) float64 {
	lower, upper := []byte{byte(keys.FirstColumn)}, []byte{byte(keys.LastColumn) + 1}
	// The second compaction rewrites the tables that the first only moved to the lowest level.
	for range 2 {
		require.NoError(t, store.DB.Delete(lower, nil))
		require.NoError(t, store.DB.Delete(upper, nil))
		require.NoError(t, store.DB.Compact(context.Background(), lower, upper, false))
	}
	size, err := store.DB.EstimateDiskUsage(lower, upper)
	require.NoError(t, err)
	return float64(size)
}

// Every version has its own 43-byte key, a content type, a CRC64NVME checksum and a retention.
func TestRecordsFitSizeBudget(t *testing.T) {
	const versionCount, imageCount, partCount = 6000, 20, 1000
	t.Run("PutObject", func(t *testing.T) {
		store := newLockedBucket(t, objectstatetest.NewDiskStore(t))
		putObjects(t, store, versionCount, makeImageKey)
		size := measureCompactedSize(t, store) / versionCount
		t.Logf("%.1f bytes per version", size)
		require.LessOrEqual(t, size, 200.0)
	})
	t.Run("one-part upload", func(t *testing.T) {
		store := newLockedBucket(t, objectstatetest.NewDiskStore(t))
		for index := range versionCount {
			applySuccessfully(t, store, makeImageKey(index), uploadParts(t, store, makeImageKey(index), 1, makeTime(int64(index)*37_000)))
		}
		size := measureCompactedSize(t, store) / versionCount
		t.Logf("%.1f bytes per version", size)
		require.LessOrEqual(t, size, 200.0)
	})
	t.Run("further part", func(t *testing.T) {
		store := newLockedBucket(t, objectstatetest.NewDiskStore(t))
		for index := range imageCount {
			applySuccessfully(t, store, makeImageKey(index), uploadParts(t, store, makeImageKey(index), partCount, makeTime(0)))
		}
		size := measureCompactedSize(t, store) / (imageCount * partCount)
		t.Logf("%.1f bytes per part", size)
		require.LessOrEqual(t, size, 64.0)
	})
}

func TestIdleMachineIsSmall(t *testing.T) {
	machines := make([]statemachine.Machine, 3000)
	span := keys.SpaceObject.GetSpan()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for index := range machines {
		machines[index], _ = objectstate.NewMachine(span, nil)
	}
	runtime.ReadMemStats(&after)
	require.NotContains(t, machines, nil)
	size := (after.TotalAlloc - before.TotalAlloc) / uint64(len(machines))
	t.Logf("%d bytes per Machine", size)
	require.Less(t, size, uint64(1024))
}
