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
	// A tenant that holds more than 1/largeShareDivisor of a cache loses its entries before the others.
	largeShareDivisor = 16
)

// Entry is the result of one load.
type Entry[Value any] struct {
	Value Value
	// Stamp is from before the load, and Subjects name the records that it has read.
	Stamp    Stamp
	Subjects []Subject
	// Size is the memory that Value holds beyond a few hundred bytes and Shared.
	Size int
	// Shared has the parts of Value that other entries may hold too. Each counts once for a tenant.
	Shared []SharedValue
	// AccountID names the tenant. The entries without one form one tenant.
	AccountID string
}

// SharedValue is comparable.
type SharedValue interface{ GetSize() int }

// tenantShare is the part of a cache that one tenant holds.
type tenantShare[Key comparable] struct {
	keys            map[Key]struct{}
	referenceCounts map[SharedValue]int
	size            int
}

// Cache is a map of bounded size whose entries a Tracker evicts. It is safe for concurrent use.
type Cache[Key comparable, Value any] struct {
	tracker *Tracker
	maxSize int

	mutex   sync.RWMutex
	entries map[Key]*Entry[Value]
	size    int
	// largeShares is a subset of shares.
	shares, largeShares map[string]*tenantShare[Key]
	// loads maps each loadKey in progress to a channel that closes at its end.
	loads sync.Map
}

type loadKey[Key comparable] struct {
	key   Key
	group any
}

// NewCache returns a cache that holds about maxSize bytes.
func NewCache[Key comparable, Value any](tracker *Tracker, maxSize int) *Cache[Key, Value] {
	return &Cache[Key, Value]{tracker: tracker, maxSize: maxSize, entries: map[Key]*Entry[Value]{},
		shares: map[string]*tenantShare[Key]{}, largeShares: map[string]*tenantShare[Key]{}}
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

// PutEntry drops random entries to make room, first those of the tenant that holds the most. key must not alias a large buffer.
func (c *Cache[Key, Value]) PutEntry(key Key, entry Entry[Value]) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.removeLocked(key)
	share := c.changeShare(&entry, 1)
	for c.size > c.maxSize && len(c.entries) > 0 {
		c.removeLocked(c.chooseVictim())
	}
	c.entries[key], share.keys[key] = &entry, struct{}{}
}

// chooseVictim requires an entry.
func (c *Cache[Key, Value]) chooseVictim() (victim Key) {
	var largest *tenantShare[Key]
	for _, share := range c.largeShares {
		if len(share.keys) > 0 && (largest == nil || share.size > largest.size) {
			largest = share
		}
	}
	if largest != nil {
		for victim = range largest.keys {
			return victim
		}
	}
	for victim = range c.entries {
		break
	}
	return victim
}

// changeShare counts entry for a sign of 1, and ends that for -1.
func (c *Cache[Key, Value]) changeShare(entry *Entry[Value], sign int) *tenantShare[Key] {
	share, size := c.shares[entry.AccountID], entry.Size+entryOverhead
	if share == nil {
		share = &tenantShare[Key]{keys: map[Key]struct{}{}, referenceCounts: map[SharedValue]int{}}
		c.shares[entry.AccountID] = share
	}
	for _, value := range entry.Shared {
		previousCount := share.referenceCounts[value]
		if previousCount == 0 || previousCount+sign == 0 {
			size += value.GetSize()
		}
		if share.referenceCounts[value] += sign; previousCount+sign == 0 {
			delete(share.referenceCounts, value)
		}
	}
	c.size, share.size = c.size+sign*size, share.size+sign*size
	if delete(c.largeShares, entry.AccountID); share.size > c.maxSize/largeShareDivisor {
		c.largeShares[entry.AccountID] = share
	} else if share.size == 0 {
		delete(c.shares, entry.AccountID)
	}
	return share
}

// RemoveEntry does nothing for an absent key.
func (c *Cache[Key, Value]) RemoveEntry(key Key) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.removeLocked(key)
}

func (c *Cache[Key, Value]) removeLocked(key Key) {
	if entry := c.entries[key]; entry != nil {
		delete(c.changeShare(entry, -1).keys, key)
		delete(c.entries, key)
	}
}
