package gateway

import (
	"hash/maphash"
	"sync/atomic"
)

// recentETags remembers the ETags that this gateway's conditional writes produced. The first write
// that names one in If-Match will probably win. It is a hint: entries are hashes, and replace each other.
type recentETags struct {
	seed   maphash.Seed
	hashes [4096]atomic.Uint64
}

func (r *recentETags) findSlot(name ObjectName, etag string) (slot *atomic.Uint64, hash uint64) {
	hash = maphash.Comparable(r.seed, [...]string{name.Bucket, name.Key, etag})
	return &r.hashes[hash%uint64(len(r.hashes))], hash
}

func (r *recentETags) addETag(name ObjectName, etag string) {
	slot, hash := r.findSlot(name, etag)
	slot.Store(hash)
}

// claimETag returns true at most once for each addETag.
func (r *recentETags) claimETag(name ObjectName, etag string) bool {
	slot, hash := r.findSlot(name, etag)
	return slot.CompareAndSwap(hash, 0)
}
