package objectstate

import (
	"encoding/binary"
	"sync/atomic"
	"time"

	"github.com/rangestore/rangestore/internal/object"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	maxCachedBuckets = 1024
	maxCachedUploads = 16384
	// A generation of recentWrites ends at this count or span of start uptimes.
	maxGenerationCount = 32768
	maxGenerationSpan  = int64(time.Second / time.Microsecond)
	// cacheIdlePeriod is how long a cache must be unused, at least, before it is dropped.
	cacheIdlePeriod = 30 * time.Second
)

// cache holds copies of records and the buffers of an active Machine. Every entry equals what the
// records say, so dropping any of it changes only the cost of a command.
type cache struct {
	buckets map[uint64]*pb.BucketConfig
	uploads map[identifier]*openUpload
	// tokenSummaries is indexed by range key.
	tokenSummaries map[string]*tokenSummary
	// delegations has all those of the range, by range key. It is nil until getDelegation.
	delegations  map[string]*pb.Delegation
	filters      recordFilters
	recentWrites recentWrites
	transaction  transaction
	isUsed       atomic.Bool
}

// idleCache drops its cache when the range goes idle, because a store has thousands of idle ranges
// and never calls their Machines.
type idleCache struct{ current atomic.Pointer[cache] }

func (i *idleCache) getCache() *cache {
	c := i.current.Load()
	if c == nil {
		c = &cache{
			buckets: map[uint64]*pb.BucketConfig{}, uploads: map[identifier]*openUpload{},
			tokenSummaries: map[string]*tokenSummary{},
		}
		i.current.Store(c)
		i.scheduleIdleCheck(c)
	}
	if !c.isUsed.Load() {
		c.isUsed.Store(true)
	}
	return c
}

func (i *idleCache) scheduleIdleCheck(c *cache) {
	time.AfterFunc(cacheIdlePeriod, func() {
		if c.isUsed.Swap(false) {
			i.scheduleIdleCheck(c)
		} else {
			i.current.CompareAndSwap(c, nil)
		}
	})
}

// insertBounded evicts an arbitrary entry if entries is full.
func insertBounded[Key comparable, Value any](entries map[Key]Value, maxCount int, key Key, value Value) {
	if len(entries) >= maxCount {
		for evicted := range entries {
			delete(entries, evicted)
			break
		}
	}
	entries[key] = value
}

// recentWrites proves without a read that a write ID has never been applied. Every applied ID that
// began after forgottenUptime is in one of its two generations.
type recentWrites struct {
	current, previous map[uint64]struct{}
	forgottenUptime   int64
	// No ID in previous began after previousUptime.
	previousUptime int64
}

// registerWrite returns true only if id, of a PutObject or a generated token, has never been applied.
func (t *transaction) registerWrite(id object.WriteID) (isNew bool) {
	isNew = t.cache.recentWrites.addWrite(id, t.state.LatestPutUptimeUs)
	t.state.LatestPutUptimeUs = max(t.state.LatestPutUptimeUs, id.GetStartUptime())
	return isNew
}

// addWrite returns true only if writeID is new. No ID before it began after latestUptime.
func (w *recentWrites) addWrite(writeID object.WriteID, latestUptime int64) (isNew bool) {
	if w.current == nil {
		w.previousUptime = latestUptime
	}
	if w.current == nil || len(w.current) >= maxGenerationCount || latestUptime-w.previousUptime > maxGenerationSpan {
		w.forgottenUptime, w.previousUptime = w.previousUptime, latestUptime
		w.previous, w.current = w.current, make(map[uint64]struct{}, len(w.current))
	}
	randomBits := binary.BigEndian.Uint64(writeID[8:])
	_, isInCurrent := w.current[randomBits]
	_, isInPrevious := w.previous[randomBits]
	w.current[randomBits] = struct{}{}
	return !isInCurrent && !isInPrevious && writeID.GetStartUptime() > w.forgottenUptime
}
