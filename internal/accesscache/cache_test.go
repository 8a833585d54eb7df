package accesscache

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// The steps of loads, changes and their delayed reports interleave at random.
func TestEntryIsNeverOlderThanAReportedChange(t *testing.T) {
	type load struct {
		subject Subject
		entry   Entry[int]
		hasRead bool
	}
	random, tracker := rand.New(rand.NewPCG(1, 2)), &Tracker{}
	cache := NewCache[Subject, int](tracker, 1<<20)
	var stored, reported [3]int
	var loads []*load
	hitCount := 0
	for range 50_000 {
		subject := Subject(random.IntN(len(stored)))
		switch step := random.IntN(20); {
		case step == 0:
			stored[subject]++
		case step == 1:
			tracker.EvictSubjects(subject)
			reported[subject] = stored[subject]
		case step == 2 && subject == 0:
			tracker.EvictAll()
			reported = stored
		case step < 8 && len(loads) < 4:
			loads = append(loads, &load{subject: subject, entry: Entry[int]{Stamp: tracker.TakeStamp(), Subjects: []Subject{subject}}})
		case len(loads) > 0:
			index := random.IntN(len(loads))
			if current := loads[index]; current.hasRead {
				cache.PutEntry(current.subject, current.entry)
				loads = append(loads[:index], loads[index+1:]...)
			} else {
				current.entry.Value, current.hasRead = stored[current.subject], true
			}
		}
		if value, found := cache.GetValue(subject); found {
			require.GreaterOrEqual(t, value, reported[subject])
			hitCount++
		}
	}
	require.Greater(t, hitCount, 10_000)
}

func TestCacheStaysWithinItsSize(t *testing.T) {
	cache := NewCache[int, int](&Tracker{}, 10*2*entryOverhead)
	for key := range 1000 {
		cache.PutEntry(key/2, Entry[int]{Value: key, Size: entryOverhead})
		value, _ := cache.GetValue(key / 2)
		require.Equal(t, key, value)
	}
	require.Len(t, cache.entries, 10)
}
