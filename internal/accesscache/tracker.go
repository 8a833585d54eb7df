// Package accesscache caches the records that authorize requests, and evicts them when the controller reports a change.
//
// Invariant: an entry is returned only if its load began after the last reported change of each of its subjects.
package accesscache

import (
	"hash/crc32"
	"sync"
	"sync/atomic"
)

// Subject is the hash of the name of a record. It is stored and sent, so its computation must never change.
// A collision only costs a load.
type Subject = uint32

func hashName(kind, name string) Subject { return crc32.ChecksumIEEE([]byte(kind + name)) }

// GetKeySubject returns the subject of an access key.
func GetKeySubject(keyID string) Subject { return hashName("key ", keyID) }

// GetUserSubject returns the subject of a user and its inline policies.
func GetUserSubject(userID string) Subject { return hashName("user ", userID) }

// GetAccountSubject returns the subject of an account's settings and managed policies.
func GetAccountSubject(accountID string) Subject { return hashName("account ", accountID) }

// GetBucketSubject returns the subject of a bucket name.
func GetBucketSubject(name string) Subject { return hashName("bucket ", name) }

const stripeCount = 1 << 14

// Stamp orders the start of a load with the reported changes.
type Stamp uint64

// Tracker records when each subject was last reported as changed. The zero value is ready, and safe for concurrent use.
type Tracker struct {
	// mutex orders the writers, so that no stamp decreases.
	mutex sync.Mutex
	// latest is the stamp of the last report, and cleared that of the last one without subjects.
	latest, cleared atomic.Uint64
	stripes         [stripeCount]atomic.Uint64
}

// TakeStamp precedes a linearizable load.
func (t *Tracker) TakeStamp() Stamp { return Stamp(t.latest.Load()) }

// EvictSubjects outdates the entries of these subjects, and their loads in progress.
func (t *Tracker) EvictSubjects(subjects ...Subject) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	stamp := t.latest.Add(1)
	for _, subject := range subjects {
		t.stripes[subject%stripeCount].Store(stamp)
	}
}

// EvictAll outdates every entry and every load in progress.
func (t *Tracker) EvictAll() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.cleared.Store(t.latest.Add(1))
}

func (t *Tracker) isCurrent(stamp Stamp, subjects []Subject) bool {
	for _, subject := range subjects {
		if t.stripes[subject%stripeCount].Load() > uint64(stamp) {
			return false
		}
	}
	return t.cleared.Load() <= uint64(stamp)
}
