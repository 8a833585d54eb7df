package volume

import (
	"hash/maphash"
	"sync"
)

const cacheShardCount = 16

// cache approximates LRU with two generations per shard: when the current one reaches half of the
// capacity, it replaces the previous one. A hit moves an entry to the current generation.
type cache[Key comparable, Value any] struct {
	seed               maphash.Seed
	generationCapacity int64
	getCost            func(Value) int64
	shards             [cacheShardCount]cacheShard[Key, Value]
}

type cacheShard[Key comparable, Value any] struct {
	mutex             sync.Mutex
	current, previous map[Key]Value
	currentCost       int64
}

func newCache[Key comparable, Value any](capacity int64, getCost func(Value) int64) *cache[Key, Value] {
	return &cache[Key, Value]{seed: maphash.MakeSeed(), generationCapacity: capacity / cacheShardCount / 2, getCost: getCost}
}

func (c *cache[Key, Value]) lockShard(key Key) *cacheShard[Key, Value] {
	shard := &c.shards[maphash.Comparable(c.seed, key)%cacheShardCount]
	shard.mutex.Lock()
	return shard
}

func (c *cache[Key, Value]) getValue(key Key) (Value, bool) {
	shard := c.lockShard(key)
	defer shard.mutex.Unlock()
	value, ok := shard.current[key]
	if !ok {
		if value, ok = shard.previous[key]; ok {
			c.insertValue(shard, key, value)
		}
	}
	return value, ok
}

func (c *cache[Key, Value]) putValue(key Key, value Value) {
	shard := c.lockShard(key)
	defer shard.mutex.Unlock()
	c.insertValue(shard, key, value)
}

func (c *cache[Key, Value]) insertValue(shard *cacheShard[Key, Value], key Key, value Value) {
	cost := c.getCost(value)
	if cost > c.generationCapacity {
		return
	}
	if replaced, ok := shard.current[key]; ok {
		shard.currentCost -= c.getCost(replaced)
	}
	if shard.current == nil || shard.currentCost+cost > c.generationCapacity {
		shard.previous, shard.current, shard.currentCost = shard.current, map[Key]Value{}, 0
	}
	shard.current[key] = value
	shard.currentCost += cost
}
