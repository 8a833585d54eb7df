package objectstate

import (
	"sync/atomic"
	"time"

	"github.com/rangestore/rangestore/internal/pb"
)

const (
	maxCachedBuckets = 1024
	maxCachedUploads = 16384
	// cacheIdlePeriod is how long a cache must be unused, at least, before it is dropped.
	cacheIdlePeriod = 30 * time.Second
)

// cache holds copies of records and the buffers of an active Machine. Every entry equals what the
// records say, so dropping any of it changes only the cost of a command.
type cache struct {
	buckets     map[uint64]*pb.BucketConfig
	uploads     map[identifier]*openUpload
	transaction transaction
	isUsed      atomic.Bool
}

// idleCache drops its cache when the range goes idle, because a store has thousands of idle ranges
// and never calls their Machines.
type idleCache struct{ current atomic.Pointer[cache] }

func (i *idleCache) getCache() *cache {
	c := i.current.Load()
	if c == nil {
		c = &cache{buckets: map[uint64]*pb.BucketConfig{}, uploads: map[identifier]*openUpload{}}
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

func (c *cache) decodeCommand(encoded []byte) (*pb.Command, error) {
	command := &pb.Command{}
	return command, command.UnmarshalVT(encoded)
}
