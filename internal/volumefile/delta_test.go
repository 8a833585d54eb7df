package volumefile

import (
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func compareEntries(left, right entry) int { return compareIDs(left.id, right.id) }

func TestDeltaEqualsAMap(t *testing.T) {
	const idCount = 3000
	random, actual, expected := rand.New(rand.NewPCG(1, 2)), newDelta(), map[ChunkID]entry{}
	chooseID := func() ChunkID {
		id := testShard{number: random.IntN(idCount / 3)}.getID()
		id[len(id)-1] = byte(random.IntN(3)) // The chunks of one write differ only in their last bytes.
		return id
	}
	for step := range 2 * idCount {
		next := entry{layout{offset: int64(step)}, chooseID()}
		previous, exists := actual.putEntry(next)
		require.Equal(t, expected[next.id], previous)
		require.Equal(t, previous != entry{}, exists)
		expected[next.id] = next
		var records []stagedRecord
		for range random.IntN(4) {
			records = append(records, stagedRecord{entry: entry{layout{offset: 1}, chooseID()}})
		}
		isDurable := actual.stageEntries(records, 0, &totals{}) && random.IntN(4) == 0
		for _, record := range records {
			found, _ := actual.findEntry(record.id)
			require.Equal(t, expected[record.id], found)
			if isDurable {
				require.Zero(t, expected[record.id])
				expected[record.id] = record.entry
			}
		}
		actual.finishStaging(isDurable)
		id := chooseID()
		found, exists := actual.findEntry(id)
		require.Equal(t, expected[id], found)
		require.Equal(t, found != entry{}, exists)
		if random.IntN(100) > 0 {
			continue
		}
		end, limit := cursor{chooseID(), random.IntN(2) == 0}, 1+random.IntN(idCount)
		sorted := slices.DeleteFunc(slices.SortedFunc(maps.Values(expected), compareEntries), func(e entry) bool {
			return compareIDs(e.id, id) < 0 || !end.isDone && compareIDs(e.id, end.next) >= 0
		})
		require.Equal(t, sorted[:min(limit, len(sorted))], actual.listEntries(id, end, limit))
	}
}

func TestDeltaReadersSeeEveryEarlierInsertion(t *testing.T) {
	shards, shared := makeShards(0, 2000, 0), newDelta()
	var readers sync.WaitGroup
	for index, shard := range shards {
		shared.putEntry(entry{id: shard.getID()})
		shared.putEntry(entry{layout{offset: int64(index)}, shards[index/2].getID()})
		if index%50 == 0 {
			readers.Go(func() {
				_, exists := shared.findEntry(shard.getID())
				assert.True(t, exists)
				entries := shared.listEntries(ChunkID{}, cursor{isDone: true}, len(shards))
				assert.Greater(t, len(entries), index)
				assert.True(t, slices.IsSortedFunc(entries, compareEntries))
			})
		}
	}
	readers.Wait()
}

// BenchmarkDelta indexes a full member of small shards whose IDs are nearly in order, and sorts it as for its footer.
func BenchmarkDelta(b *testing.B) {
	records := make([]stagedRecord, maxShardCount)
	for index := range records {
		binary.BigEndian.PutUint64(records[index].id[:], uint64(index/16+rand.IntN(10))<<16|rand.Uint64N(1<<16))
		binary.BigEndian.PutUint64(records[index].id[8:], rand.Uint64())
	}
	var full *delta
	b.Run("insert", func(b *testing.B) {
		for b.Loop() {
			full = newDelta()
			for group := range slices.Chunk(records, 64) {
				full.finishStaging(full.stageEntries(group, 0, &totals{}))
			}
		}
		b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(records)), "ns/shard")
	})
	b.Run("sort", func(b *testing.B) {
		for b.Loop() {
			full.pages.extendOrder(nil, full.entryCount)
		}
		b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(records)), "ns/shard")
	})
}
