package objectstate_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/keys"
	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/objectstate/objectstatetest"
	"github.com/rangestore/rangestore/internal/pb"
)

// countReferencedChunks reads all pages of digests with the scanner's page size.
func countReferencedChunks(t testing.TB, store *objectstatetest.Store) (chunkCount uint64) {
	for start, end := keys.SpaceObject.GetSpan().GetBounds(keys.ColumnPart); bytes.Compare(start, end) < 0; {
		key, _, err := keys.ParseRecordKey(nil, start)
		require.NoError(t, err)
		request := &pb.ScanReferences{Start: start, End: end, MaxChunkCount: 1 << 15}
		page := store.RunQuery(key, &pb.Query{Operation: &pb.Query_ScanReferences{ScanReferences: request}}).ReferencePage
		for _, digest := range page.Digests {
			chunkCount += digest.ReferencedCount
		}
		start = page.End
	}
	return chunkCount
}

// BenchmarkScanReferences reads compacted part records through an empty block cache. An image of 1 part is a PutObject.
func BenchmarkScanReferences(b *testing.B) {
	const totalPartCount = 1_000_000
	for _, partCount := range []int{1, 33, 1000} {
		b.Run(fmt.Sprint("parts_per_image=", partCount), func(b *testing.B) {
			store, imageCount := newLockedBucket(b, objectstatetest.NewDiskStore(b)), totalPartCount/partCount
			for index := range imageCount {
				command := objectstatetest.NewPut(makeTime(0), newCRCPart(1, 1000, startUptime), nil)
				if partCount > 1 {
					command = uploadParts(b, store, makeImageKey(index), partCount, makeTime(0))
				}
				applySuccessfully(b, store, makeImageKey(index), command)
			}
			measureCompactedSize(b, store)
			for b.Loop() {
				b.StopTimer()
				store.RestartStore()
				b.StartTimer()
				require.EqualValues(b, imageCount*partCount, countReferencedChunks(b, store))
			}
			b.ReportMetric(float64(b.N*imageCount*partCount)/b.Elapsed().Seconds(), "parts/s")
		})
	}
}

func TestPageOfReclaimedWritesIsBounded(t *testing.T) {
	store := objectstatetest.NewStore(t)
	prefix := keys.AppendRecordKey(nil, keys.ColumnPart, makeKey("a"))
	for range 10 {
		writeID := object.NewWriteID(startUptime)
		require.NoError(t, store.DB.Set(slices.Concat(prefix, writeID[:], []byte{0, 0}), nil, nil))
	}
	start, end := keys.SpaceObject.GetSpan().GetBounds(keys.ColumnPart)
	pageCount := 0
	for ; bytes.Compare(start, end) < 0; pageCount++ {
		request := &pb.ScanReferences{Start: start, End: end, MaxChunkCount: 3}
		page := store.RunQuery(makeKey("a"), &pb.Query{Operation: &pb.Query_ScanReferences{ScanReferences: request}}).ReferencePage
		require.Empty(t, page.Digests)
		start = page.End
	}
	require.Equal(t, 4, pageCount)
}
