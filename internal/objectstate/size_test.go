package objectstate_test

import (
	"context"
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/objectstate"
	"github.com/rangestore/rangestore/internal/objectstate/objectstatetest"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
)

func measureCompactedSize(t testing.TB, store *objectstatetest.Store) float64 {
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
			complete := uploadParts(t, store, makeImageKey(index), 1, makeTime(int64(index)*37_000))
			applySuccessfully(t, store, makeImageKey(index), addVersionTag(complete))
		}
		size := measureCompactedSize(t, store) / versionCount
		t.Logf("%.1f bytes per version", size)
		require.LessOrEqual(t, size, 200.0)
	})
	for name, chunkCount := range map[string]int{"further part": 1, "further part in 4 chunks": 4} {
		t.Run(name, func(t *testing.T) {
			store := newLockedBucket(t, objectstatetest.NewDiskStore(t))
			for index := range imageCount {
				complete := uploadParts(t, store, makeImageKey(index), partCount, makeTime(0),
					func(part *pb.Part) { splitPart(part, chunkCount) })
				applySuccessfully(t, store, makeImageKey(index), complete)
			}
			size := measureCompactedSize(t, store) / (imageCount * partCount)
			t.Logf("%.1f bytes per part", size)
			require.LessOrEqual(t, size, 64.0)
		})
	}
}

// splitPart makes a part of one chunk encrypted, and divides it into chunks of random sizes on one gateway's open volumes.
func splitPart(part *pb.Part, chunkCount int) {
	const openVolumeCount = 8
	part.Encryption = pb.PartEncryption_PART_ENCRYPTION_CLUSTER_KEY
	remainingSize := uint32(part.Size)
	for range chunkCount - 1 {
		size := (1 + rand.Uint32N(uint32(part.Size)/object.CipherBlockSize/uint32(chunkCount))) * object.CipherBlockSize
		part.ChunkSizes, remainingSize = append(part.ChunkSizes, size), remainingSize-size
		part.VolumeIds = append(part.VolumeIds, part.VolumeIds[0]+rand.Uint64N(openVolumeCount))
	}
	if chunkCount > 1 {
		part.ChunkSizes = append(part.ChunkSizes, remainingSize)
	}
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

func TestPartRecordKeepsValidChunkSizesAndRefusesOthers(t *testing.T) {
	const block = object.CipherBlockSize
	store := newLockedBucket(t, objectstatetest.NewStore(t))
	for _, testCase := range []struct {
		sizes   []uint32
		isValid bool
	}{
		{[]uint32{object.ChunkSize, block, 1}, true},
		{[]uint32{block, block, object.ChunkSize - block + 1}, true},
		{[]uint32{object.ChunkSize, 1, block}, false},
		{[]uint32{object.ChunkSize, block, 2}, false},
		{[]uint32{object.ChunkSize, 0, block + 1}, false},
		{[]uint32{object.ChunkSize, block + 1}, false},
		{[]uint32{object.ChunkSize + block, 1, 0}, false},
		{nil, false},
	} {
		part := objectstatetest.NewPart(1, object.ChunkSize+block+1, startUptime, 0)
		part.VolumeIds, part.ChunkSizes, part.Encryption = []uint64{5, 6, 7}, testCase.sizes, pb.PartEncryption_PART_ENCRYPTION_CLUSTER_KEY
		outcome := store.ApplyCommand(makeKey("key"), objectstatetest.NewPut(makeTime(0), part, nil))
		if require.Equal(t, testCase.isValid, outcome.Error == nil, "%v: %v", testCase.sizes, outcome.Error); testCase.isValid {
			stored := store.RunQuery(makeKey("key"), makeGetQuery(&pb.GetObject{MaxParts: 1})).Parts[0]
			require.True(t, part.EqualVT(stored), "expected %v, stored %v", part, stored)
		}
	}
}
