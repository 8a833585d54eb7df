package metadata

import (
	"sync"
	"time"

	"github.com/rangestore/rangestore/internal/keys"
)

const (
	// keyLockTimeout is how long one conditional writer can block the other writers of its key.
	keyLockTimeout = 100 * time.Millisecond
	// A loser is answered after backoffPerContender for each other contender, up to keyLockTimeout.
	// Losers retry at once, and their retries would otherwise slow the winners down.
	backoffPerContender = 400 * time.Microsecond
)

// contentionTable lets one conditional writer per key store its bytes at a time. It affects only
// cost: apply evaluates every precondition again.
type contentionTable struct {
	mutex   sync.Mutex
	entries map[string]*contendedKey
}

// contendedKey exists while a key has contenders or a lock.
type contendedKey struct {
	contenderCount int
	lock           *keyLock
}

// keyLock lasts until the next command for its key has been applied, or keyLockTimeout.
type keyLock struct {
	ended chan struct{}
	timer *time.Timer
}

// updateKey calls change under the table's mutex.
func (t *contentionTable) updateKey(key keys.RangeKey, change func(*contendedKey)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	current := t.entries[string(key)]
	if current == nil {
		if t.entries == nil {
			t.entries = map[string]*contendedKey{}
		}
		current = new(contendedKey)
		t.entries[string(key)] = current
	}
	if change(current); current.contenderCount == 0 && current.lock == nil {
		delete(t.entries, string(key))
	}
}

// addContender returns the contender's backoff in case it loses. removeContender must follow.
func (t *contentionTable) addContender(key keys.RangeKey) (backoff time.Duration) {
	t.updateKey(key, func(c *contendedKey) {
		backoff = min(keyLockTimeout, time.Duration(c.contenderCount)*backoffPerContender)
		c.contenderCount++
	})
	return backoff
}

func (t *contentionTable) removeContender(key keys.RangeKey) {
	t.updateKey(key, func(c *contendedKey) { c.contenderCount-- })
}

// tryLockKey returns nil if the caller now has the lock, or else the channel that closes when the
// current lock is released.
func (t *contentionTable) tryLockKey(key keys.RangeKey) (ended <-chan struct{}) {
	t.updateKey(key, func(c *contendedKey) {
		if c.lock != nil {
			ended = c.lock.ended
		} else {
			c.lock = &keyLock{ended: make(chan struct{}), timer: time.AfterFunc(keyLockTimeout, func() { t.unlockKey(key) })}
		}
	})
	return ended
}

// findContendedLock returns the channel that closes when the lock of key is released, or nil unless other writers wait for that.
func (t *contentionTable) findContendedLock(key keys.RangeKey) <-chan struct{} {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if c := t.entries[string(key)]; c != nil && c.lock != nil && c.contenderCount > 0 {
		return c.lock.ended
	}
	return nil
}

// unlockKey runs for every command, and allocates nothing.
func (t *contentionTable) unlockKey(key keys.RangeKey) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if c := t.entries[string(key)]; c != nil && c.lock != nil {
		c.lock.timer.Stop()
		close(c.lock.ended)
		if c.lock = nil; c.contenderCount == 0 {
			delete(t.entries, string(key))
		}
	}
}
