package archivestore

import (
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

func makeRandomRun(t testing.TB, volumeID uint64, blobCount int, spillDirectory string) (*sortedRun, []ListedBlob) {
	random := rand.New(rand.NewPCG(volumeID, 0))
	blobs := make([]ListedBlob, blobCount)
	for index := range blobs {
		writeID := object.NewWriteID(int64(index))
		name := fmt.Sprintf("log1-%x-0-5f3a9c2e7b1d4086-5f3a9c2e7b1d4086-%x-%x-0-%x-%x", random.Uint64N(10_000)*0x9e3779b97f4a7c15,
			random.Uint32N(1<<20), random.Uint32N(1<<20), random.Uint64N(1<<50), random.Uint64N(1<<40))
		blobs[index] = ListedBlob{Blob{name, random.IntN(MaxBlobSize), &pb.BlobAddress{VolumeId: volumeID, WriteId: writeID[:]}},
			State(random.IntN(4)), random.IntN(2) == 0}
	}
	run, err := newSortedRun(volumeID, blobs, spillDirectory)
	require.NoError(t, err)
	return run, blobs
}

func TestResidentAndSpilledRunsMergeInOrder(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	var runs []*sortedRun
	var expected []ListedBlob
	for volumeID, blobCount := range []int{0, 1, 100, 3000} {
		run, blobs := makeRandomRun(t, uint64(volumeID), blobCount, directory)
		runs, expected = append(runs, run), append(expected, blobs...)
	}
	require.IsType(t, &os.File{}, runs[3].content)
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, entries)
	slices.SortFunc(expected, compareBlobs)
	for range 2 {
		var actual []ListedBlob
		for blob, err := range mergeRuns(runs) {
			require.NoError(t, err)
			actual = append(actual, blob)
		}
		require.Equal(t, expected, actual)
	}
}

func TestDamagedRunEndsTheScanWithAnError(t *testing.T) {
	t.Parallel()
	for name, damageFile := range map[string]func(*os.File, int64) error{
		"overwritten": func(file *os.File, size int64) error { _, err := file.WriteAt(make([]byte, 8), size/2); return err },
		"closed":      func(file *os.File, _ int64) error { return file.Close() },
	} {
		run, blobs := makeRandomRun(t, 1, 3000, t.TempDir())
		require.NoError(t, damageFile(run.content.(*os.File), run.size))
		var lastErr error
		for blob, err := range mergeRuns([]*sortedRun{run}) {
			if lastErr = err; err == nil {
				require.Equal(t, blobs[0], blob)
				blobs = blobs[1:]
			}
		}
		require.Error(t, lastErr, name)
	}
}

// BenchmarkAgedScan times one iteration over 1.6 million blobs in 100 unchanged volumes. live-MiB is the heap at its end.
func BenchmarkAgedScan(b *testing.B) {
	const volumeCount, blobsPerVolume = 100, 16_000
	var runs []*sortedRun
	var storedSize int64
	for volumeID := range uint64(volumeCount) {
		run, _ := makeRandomRun(b, volumeID, blobsPerVolume, b.TempDir())
		runs, storedSize = append(runs, run), storedSize+run.size
	}
	var statistics runtime.MemStats
	for b.Loop() {
		blobCount := 0
		for _, err := range mergeRuns(runs) {
			if err != nil {
				b.Fatal(err)
			}
			if blobCount++; blobCount == volumeCount*(blobsPerVolume-100) {
				runtime.GC()
				runtime.ReadMemStats(&statistics)
			}
		}
		require.Equal(b, volumeCount*blobsPerVolume, blobCount)
	}
	b.ReportMetric(float64(statistics.HeapAlloc)/(1<<20), "live-MiB")
	b.ReportMetric(float64(storedSize)/(1<<20), "file-MiB")
}

func TestRunStaysInMemoryIfItsSpillFails(t *testing.T) {
	t.Parallel()
	run, expected := makeRandomRun(t, 1, 3000, t.TempDir()+"/absent")
	require.Greater(t, run.size, int64(maxResidentRunSize))
	var listed []ListedBlob
	for blob, err := range mergeRuns([]*sortedRun{run}) {
		require.NoError(t, err)
		listed = append(listed, blob)
	}
	require.Equal(t, expected, listed)
}
