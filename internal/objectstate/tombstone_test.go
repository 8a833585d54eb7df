package objectstate_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rangestore/rangestore/internal/objectstate"
	"github.com/rangestore/rangestore/internal/objectstate/objectstatetest"
	"github.com/rangestore/rangestore/internal/pb"
	"github.com/rangestore/rangestore/internal/statemachine"
)

var benchmarkKeyCount = flag.Int("tombstone-keys", 1_000_000, "key count of BenchmarkListDuringDeletes")

var deleteOrders = []string{"sequential", "random", "interleaved"}

func makeNumberedKey(index int) string { return fmt.Sprintf("sets/%06d/block-%09d", index/1000, index) }

// orderDeletes returns every key index except each liveInterval-th.
func orderDeletes(order string, keyCount, liveInterval int) []int {
	const streamCount = 32
	indexes := rand.New(rand.NewPCG(1, 0)).Perm(keyCount)
	if order != "random" {
		slices.Sort(indexes)
	}
	if streamSize := keyCount / streamCount; order == "interleaved" {
		slices.SortStableFunc(indexes, func(left, right int) int { return left%streamSize - right%streamSize })
	}
	return slices.DeleteFunc(indexes, func(index int) bool { return index%liveInterval == 0 })
}

func deleteObjects(t testing.TB, store *objectstatetest.Store, indexes []int) {
	applyInBatches(t, store, len(indexes), func(index int) (string, *pb.Command) {
		return makeNumberedKey(indexes[index]), objectstatetest.NewDelete(makeTime(0), nil)
	})
}

// countVisitedEntries returns the LSM entries that one query steps over.
func countVisitedEntries(t *testing.T, store *objectstatetest.Store, objectKey string, query *pb.Query) (entryCount int) {
	encoded, err := query.MarshalVT()
	require.NoError(t, err)
	store.ReadRange(makeKey(objectKey), func(view statemachine.View) error {
		_, err := objectstate.RunQuery(view, makeKey(objectKey), encoded)
		entryCount = int(view.Iterator.Stats().InternalStats.PointCount)
		return err
	})
	return entryCount
}

// The records fit in the memtable of a disk store, so no compaction drops tombstones, and only the
// rewrite can. It must keep every live record, although the Machine forgets its counters half way.
func TestRewriteRemovesTombstones(t *testing.T) {
	const keyCount, liveInterval = 12_800, 200
	for _, order := range deleteOrders {
		t.Run(order, func(t *testing.T) {
			t.Parallel()
			store := configureBucket(t, objectstatetest.NewDiskStore(t), &pb.BucketConfig{Generation: 1})
			putObjects(t, store, keyCount, makeNumberedKey)
			indexes := orderDeletes(order, keyCount, liveInterval)
			deleteObjects(t, store, indexes[:len(indexes)/2])
			store.RecreateMachines()
			deleteObjects(t, store, indexes[len(indexes)/2:])

			for _, kind := range []pb.ListKind{pb.ListKind_LIST_KIND_OBJECTS, pb.ListKind_LIST_KIND_VERSIONS} {
				request := &pb.List{Kind: kind, Limit: 1000}
				entries, failure := store.ListPage(makeKey(""), request)
				require.Nil(t, failure)
				require.Len(t, entries, keyCount/liveInterval)
				for index, entry := range entries {
					require.Equal(t, makeNumberedKey(index*liveInterval), string(entry.Key))
				}
				query, err := (&pb.Query{Operation: &pb.Query_List{List: request}}).MarshalVT()
				require.NoError(t, err)
				store.ReadRange(makeKey(""), func(view statemachine.View) error {
					_, err := objectstate.RunQuery(view, makeKey(""), query)
					stats := view.Iterator.Stats().InternalStats
					// Without the rewrite, every deleted key costs a tombstone and a value.
					require.Less(t, int(stats.PointCount-stats.PointsCoveredByRangeTombstones), keyCount)
					return err
				})
			}
		})
	}
}

// BenchmarkListDuringDeletes deletes all but 1 key in 10,000 of a versioned bucket, in ranges of 2
// million keys, while it lists the first page. Run it with -benchtime 1x.
func BenchmarkListDuringDeletes(b *testing.B) {
	const liveInterval, keysPerRange = 10_000, 2_000_000
	for _, order := range deleteOrders {
		b.Run(order, func(b *testing.B) {
			store := configureBucket(b, objectstatetest.NewDiskStore(b), &pb.BucketConfig{Generation: 1, Versioning: pb.Versioning_VERSIONING_ENABLED})
			for index := keysPerRange; index < *benchmarkKeyCount; index += keysPerRange {
				store.SplitRange(makeKey(makeNumberedKey(index)))
			}
			putObjects(b, store, *benchmarkKeyCount, makeNumberedKey)
			indexes := orderDeletes(order, *benchmarkKeyCount, liveInterval)
			timePage := func() float64 {
				start := time.Now()
				entries, _ := store.ListPage(makeKey(""), &pb.List{Limit: 1000})
				if len(entries) < min(1000, *benchmarkKeyCount/liveInterval) {
					b.Errorf("page has only %d entries", len(entries))
				}
				return time.Since(start).Seconds() * 1000
			}

			var latencies []float64
			var lister sync.WaitGroup
			stop := make(chan struct{})
			lister.Go(func() {
				for {
					select {
					case <-stop:
						return
					case <-time.After(20 * time.Millisecond):
						latencies = append(latencies, timePage())
					}
				}
			})
			start := time.Now()
			deleteObjects(b, store, indexes)
			b.ReportMetric(float64(time.Since(start).Microseconds())/float64(len(indexes)), "µs/delete")
			close(stop)
			lister.Wait()
			slices.Sort(latencies)
			b.ReportMetric(latencies[len(latencies)*99/100], "p99-ms")
			b.ReportMetric(latencies[len(latencies)-1], "max-ms")
			b.ReportMetric(timePage(), "after-ms")
			store.RestartStore()
			b.ReportMetric(timePage(), "restarted-ms")
		})
	}
}
