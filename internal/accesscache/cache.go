package accesscache

import "sync"

// entryOverhead is added to the size of each entry.
const entryOverhead = 512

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
