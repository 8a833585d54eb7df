package upload

import (
	"crypto/md5"
	"hash"
	"slices"
	"sync"

	"github.com/rangestore/rangestore/internal/md5lanes"
)

const (
	// A chunk is ready with minPassSize unhashed bytes. One with maxUnhashedSize starts a pass that has idle lanes.
	minPassSize     = 256 << 10
	maxUnhashedSize = 2 << 20
	// minPassLaneCount is where a pass is cheaper than hashing each chunk by itself.
	minPassLaneCount = 2
)

// arrivalHasher computes the MD5 of slow bodies while they arrive. Their chunks end too far apart to share a pass of multi-lane
// MD5, but many are in progress at any time. No body waits for others: the receiver that completes a pass runs it for all, and
// chunkHasher hashes whatever remains. The zero value is ready.
type arrivalHasher struct {
	mutex sync.Mutex
	ready []*arrivingChunk
}

// arrivingChunk is the hashed prefix of one chunk. The hasher's mutex guards its fields.
type arrivingChunk struct {
	hasher *arrivalHasher
	md5    hash.Hash
	// previous, unless it is nil, is closed once md5 has the earlier chunks.
	previous   <-chan struct{}
	received   []byte
	hashedSize int
	isReady    bool
	// pass, unless it is nil, reads received and writes md5 until it is closed.
	pass chan struct{}
}

// recordArrival follows each append to content, whose bytes must stay valid until stopHashing. It does nothing on nil.
func (c *arrivingChunk) recordArrival(content []byte) {
	if c == nil {
		return
	}
	if c.previous != nil {
		select {
		case <-c.previous:
		default:
			return
		}
	}
	h := c.hasher
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if c.received = content; c.pass != nil || c.getUnhashedSize() < minPassSize {
		return
	}
	if !c.isReady {
		c.isReady, h.ready = true, append(h.ready, c)
	}
	if len(h.ready) == md5lanes.LaneCount || len(h.ready) >= minPassLaneCount && c.getUnhashedSize() >= maxUnhashedSize {
		h.runPass()
	}
}

func (c *arrivingChunk) getUnhashedSize() int { return len(c.received) - c.hashedSize }

// runPass requires the mutex, and releases it while it hashes the same amount of each ready chunk.
func (h *arrivalHasher) runPass() {
	chunks, size, pass := h.ready, maxUnhashedSize, make(chan struct{})
	for _, c := range chunks {
		size = min(size, c.getUnhashedSize()&^(md5.BlockSize-1))
	}
	streams, contents := make([]hash.Hash, len(chunks)), make([][]byte, len(chunks))
	for index, c := range chunks {
		streams[index], contents[index] = c.md5, c.received[c.hashedSize:][:size]
		c.isReady, c.pass, c.hashedSize = false, pass, c.hashedSize+size
	}
	h.ready = nil
	h.mutex.Unlock()
	md5lanes.WriteStreams(streams, contents)
	h.mutex.Lock()
	for _, c := range chunks {
		c.pass = nil
	}
	close(pass)
}

// stopHashing returns the size of the prefix that md5 has. It may be called again, and on nil.
func (c *arrivingChunk) stopHashing() (hashedSize int) {
	if c == nil {
		return 0
	}
	h := c.hasher
	h.mutex.Lock()
	h.ready = slices.DeleteFunc(h.ready, func(ready *arrivingChunk) bool { return ready == c })
	pass, hashedSize := c.pass, c.hashedSize
	c.isReady, c.received = false, nil
	h.mutex.Unlock()
	if pass != nil {
		<-pass
	}
	return hashedSize
}
