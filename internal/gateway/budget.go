package gateway

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/object"
)

// DefaultBufferSize is the default of Options.BufferSize.
const DefaultBufferSize = 256 << 20

const (
	// maxSmallSize is the largest transfer that uses a small pool and is hashed inline.
	maxSmallSize = 128 << 10
	// reservationTimeout lets a client with a 30-second timeout see SlowDown, or store its part.
	reservationTimeout = 24 * time.Second
	maxWaiterCount     = 16384
)

// budget divides the buffer memory into four pools, so that a backlog of one kind of request,
// typically large uploads, delays no other kind.
type budget struct{ writes, reads poolPair }

type poolPair struct{ small, large *memoryPool }

func newBudget(size int64) budget {
	if size <= 0 {
		size = DefaultBufferSize
	}
	share := size / 16
	return budget{
		writes: poolPair{small: newMemoryPool(share, maxSmallSize), large: newMemoryPool(9*share, object.ChunkSize)},
		reads:  poolPair{small: newMemoryPool(share, maxSmallSize), large: newMemoryPool(5*share, maxFetchSize)},
	}
}

// reserveMemory waits for the memory of one buffer of size bytes, at most object.ChunkSize.
func (p poolPair) reserveMemory(ctx context.Context, size int64) (reservation, error) {
	pool := p.large
	if size <= maxSmallSize {
		pool = p.small
	}
	capacity := int64(buffer.GetCapacity(int(size)))
	if err := pool.acquireBytes(ctx, capacity); err != nil {
		return reservation{}, err
	}
	return reservation{pool: pool, size: capacity}, nil
}

// memoryPool grants bytes in order of arrival.
type memoryPool struct {
	bytes       *semaphore.Weighted
	size        int64
	waiterCount atomic.Int32
	timeout     time.Duration
}

func newMemoryPool(size, largestReservation int64) *memoryPool {
	size = max(size, largestReservation)
	return &memoryPool{bytes: semaphore.NewWeighted(size), size: size, timeout: reservationTimeout}
}

func (p *memoryPool) acquireBytes(ctx context.Context, size int64) error {
	if p.bytes.TryAcquire(size) {
		return nil
	}
	defer p.waiterCount.Add(-1)
	if p.waiterCount.Add(1) > maxWaiterCount {
		return object.NewError(object.SlowDown, "%d requests are already waiting for buffer memory", maxWaiterCount)
	}
	ctx, cancel := context.WithTimeout(ctx, p.timeout)
	defer cancel()
	if p.bytes.Acquire(ctx, size) != nil {
		return object.NewError(object.SlowDown, "no buffer of %d bytes became free within %v", size, p.timeout)
	}
	return nil
}

// reservation is the memory that one request holds. It is not safe for concurrent use.
type reservation struct {
	pool *memoryPool
	size int64
}

// tryGrowReservation raises the reservation to at least size if half of the pool then remains free. A request
// whose client stalls keeps what it has, so pipelining must leave room for other requests to start.
func (r *reservation) tryGrowReservation(size int64) bool {
	if size > r.size {
		headroom := r.pool.size / 2
		if !r.pool.bytes.TryAcquire(size - r.size + headroom) {
			return false
		}
		r.pool.bytes.Release(headroom)
		r.size = size
	}
	return true
}

// shrinkReservation lowers the reservation to at most size.
func (r *reservation) shrinkReservation(size int64) {
	if size < r.size {
		r.pool.bytes.Release(r.size - size)
		r.size = size
	}
}

func (r *reservation) releaseMemory() { r.shrinkReservation(0) }
