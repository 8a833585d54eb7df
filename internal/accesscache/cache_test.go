package accesscache

import (
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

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

func TestCallerSharesOnlyTheCurrentEntryOfALoadInItsGroup(t *testing.T) {
	const duration = maxLoadWait / 5
	for name, test := range map[string]struct {
		firstDuration       time.Duration
		isEvicted, isAbsent bool
		secondGroup         string
		expectedValue       int
		expectedWait        time.Duration
	}{
		"same group":             {firstDuration: duration, expectedValue: 1, expectedWait: duration},
		"other group":            {firstDuration: duration, secondGroup: "other", expectedValue: 2},
		"change during the load": {firstDuration: duration, isEvicted: true, expectedValue: 2, expectedWait: duration},
		"absent record":          {firstDuration: duration, isAbsent: true, expectedValue: 2, expectedWait: duration},
		"slow load":              {firstDuration: time.Minute, expectedValue: 2, expectedWait: maxLoadWait},
	} {
		synctest.Test(t, func(t *testing.T) {
			tracker, start := &Tracker{}, time.Now()
			cache := NewCache[string, int](tracker, 1<<20)
			var first sync.WaitGroup
			first.Go(func() {
				_, _ = cache.GetOrLoadValue(t.Context(), "key", "", func() (int, error) {
					stamp := tracker.TakeStamp()
					if time.Sleep(test.firstDuration); !test.isAbsent {
						cache.PutEntry("key", Entry[int]{Value: 1, Stamp: stamp})
					}
					return 1, nil
				})
			})
			if synctest.Wait(); test.isEvicted {
				tracker.EvictAll()
			}
			value, err := cache.GetOrLoadValue(t.Context(), "key", test.secondGroup, func() (int, error) { return 2, nil })
			require.NoError(t, err, name)
			require.Equal(t, test.expectedValue, value, name)
			require.Equal(t, test.expectedWait, time.Since(start), name)
			first.Wait()
			for id := range cache.loads.Range {
				t.Errorf("%s: load %v remains", name, id)
			}
		})
	}
}

type sharedSize int

func (s *sharedSize) GetSize() int { return int(*s) }

func TestLargestTenantLosesItsEntriesFirst(t *testing.T) {
	const entryCount = 100
	cache, shared := NewCache[int, int](&Tracker{}, 10*entryCount*entryOverhead), sharedSize(entryCount*entryOverhead)
	for key := range 10 * entryCount {
		cache.PutEntry(-1-key, Entry[int]{AccountID: "large", Size: 10 * entryOverhead})
		cache.PutEntry(key/10, Entry[int]{AccountID: "small", Shared: []SharedValue{&shared}})
	}
	for key := range entryCount {
		_, found := cache.GetValue(key)
		require.True(t, found, key)
	}
	require.LessOrEqual(t, cache.size, cache.maxSize)
	for key := range cache.entries {
		cache.RemoveEntry(key)
	}
	require.Zero(t, cache.size)
	require.Empty(t, cache.shares)
}
