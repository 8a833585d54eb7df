package accesscache

import (
	"context"
	"sync"
	"time"
)

const (
	// entryOverhead is added to the size of each entry.
	entryOverhead = 512
	// maxLoadWait bounds the time that a failing load adds to the callers that wait for it.
	maxLoadWait = 500 * time.Millisecond
)

// Entry is the result of one load.
type Entry[Value any] struct {
	Value Value
	// Stamp is from before the load, and Subjects name the records that it has read.
	Stamp    Stamp
	Subjects []Subject
	// Size is the memory that Value holds beyond a few hundred bytes.
	Size int
}

// Cache is a map of bounded size whose entries a Tracker evicts. It is safe for concurrent use.
type Cache[Key comparable, Value any] struct {
	tracker *Tracker
	maxSize int

	mutex   sync.RWMutex
	entries map[Key]*Entry[Value]
	size    int
	// loads maps each loadKey in progress to a channel that closes at its end.
	loads sync.Map
}

type loadKey[Key comparable] struct {
	key   Key
	group any
}

// NewCache returns a cache that holds about maxSize bytes.
func NewCache[Key comparable, Value any](tracker *Tracker, maxSize int) *Cache[Key, Value] {
	return &Cache[Key, Value]{tracker: tracker, maxSize: maxSize, entries: map[Key]*Entry[Value]{}}
}

// GetValue finds no outdated entry.
func (c *Cache[Key, Value]) GetValue(key Key) (value Value, found bool) {
	c.mutex.RLock()
	entry := c.entries[key]
	c.mutex.RUnlock()
	if entry == nil || !c.tracker.isCurrent(entry.Stamp, entry.Subjects) {
		return value, false
	}
	return entry.Value, true
}

// GetOrLoadValue follows a miss of GetValue. load may put the entry. A caller first waits for a running load of key
// in the same group, which is comparable. It uses no result of that load but a current entry.
func (c *Cache[Key, Value]) GetOrLoadValue(ctx context.Context, key Key, group any, load func() (Value, error)) (Value, error) {
	ended, id := make(chan struct{}), loadKey[Key]{key, group}
	if running, isRunning := c.loads.LoadOrStore(id, ended); isRunning {
		select {
		case <-running.(chan struct{}):
		case <-time.After(maxLoadWait):
		case <-ctx.Done():
		}
	} else {
		defer close(ended)
		defer c.loads.Delete(id)
	}
	if value, found := c.GetValue(key); found {
		return value, nil
	}
	return load()
}

// PutEntry drops random entries to make room. key must not alias a large buffer.
func (c *Cache[Key, Value]) PutEntry(key Key, entry Entry[Value]) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.removeLocked(key)
	c.size += entry.Size + entryOverhead
	for victim := range c.entries {
		if c.size <= c.maxSize {
			break
		}
		c.removeLocked(victim)
	}
	c.entries[key] = &entry
}

// RemoveEntry does nothing for an absent key.
func (c *Cache[Key, Value]) RemoveEntry(key Key) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.removeLocked(key)
}

func (c *Cache[Key, Value]) removeLocked(key Key) {
	if entry := c.entries[key]; entry != nil {
		c.size -= entry.Size + entryOverhead
		delete(c.entries, key)
	}
}
