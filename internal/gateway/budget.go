package gateway

import (
	"time"

	"github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/object"
)

// DefaultBufferSize is the default of Options.BufferSize.
const DefaultBufferSize = 256 << 20

const (
	// paceInterval is how long a slow client keeps memory that other requests need.
	paceInterval = 50 * time.Millisecond
	// encryptedPoolSize bounds the large chunks that are being stored. More would only lengthen the disks' queues.
	encryptedPoolSize = 112 << 20
	// deletionPoolSize lets 16 large DeleteObjects calls run. More would all finish later, and then time out together.
	deletionPoolSize = 16 * maxDeleteConcurrency * deletionWorkerSize
)

// budget divides the buffer memory into pools, so that a backlog of one kind of request, typically large uploads,
// delays no other kind.
type budget struct {
	writes, reads        poolPair
	encrypted, deletions *memoryPool
}

type poolPair struct{ small, large *memoryPool }

func newBudget(size int64, limiter *admission.Limiter, metrics *admission.Metrics) budget {
	if size <= 0 {
		size = DefaultBufferSize
	}
	share := size / 16
	b := budget{
		writes:    poolPair{small: newMemoryPool("small_writes", share), large: newMemoryPool("large_writes", 9*share)},
		reads:     poolPair{small: newMemoryPool("small_reads", share), large: newMemoryPool("large_reads", 5*share)},
		encrypted: newMemoryPool("encrypted_chunks", encryptedPoolSize),
		deletions: newMemoryPool("deletions", deletionPoolSize),
	}
	// An upload that fails has wasted its chunks. Downloads take turns, because one may last for hours.
	b.writes.large.prefersContinuations = true
	b.writes.small.limiter, b.writes.large.limiter = limiter, limiter
	for _, pool := range b.listPools() {
		pool.metrics = metrics
	}
	return b
}

func (b *budget) listPools() []*memoryPool {
	return []*memoryPool{b.writes.small, b.writes.large, b.reads.small, b.reads.large, b.encrypted, b.deletions}
}

func (p poolPair) selectPool(size int) *memoryPool {
	if object.IsSmallChunk(size) {
		return p.small
	}
	return p.large
}

// reservation is memory that a transfer holds. The zero value holds none. It is not safe for concurrent use.
type reservation struct {
	pool  *memoryPool
	share *memoryShare
	size  int64
	// longWait, unless it is nil, preceded the reservation.
	longWait *memoryWaiter
}

// shrinkReservation lowers the reservation to at most size.
func (r *reservation) shrinkReservation(size int64) {
	if size >= r.size {
		return
	}
	r.pool.mutex.Lock()
	defer r.pool.mutex.Unlock()
	if size == 0 && r.longWait != nil {
		r.pool.recordLongWait(r.share, r.longWait)
	}
	r.pool.changeUsage(r.share, size-r.size)
	r.pool.grantMemory()
	r.size = size
}

// isScarce extends that of the pool to a reservation so large that a second one of its tenant would have to wait.
func (r *reservation) isScarce() bool {
	r.pool.mutex.Lock()
	blocksTenant := !r.pool.canGrant(r.share, r.size)
	r.pool.mutex.Unlock()
	return blocksTenant || r.pool.isScarce()
}

func (r *reservation) releaseMemory() { r.shrinkReservation(0) }

// reservedBuffer is a buffer with its reservation. The zero value has neither.
type reservedBuffer struct {
	*buffer.Buffer
	memory reservation
}

func (b *reservedBuffer) releaseBuffer() {
	b.Release()
	b.memory.releaseMemory()
	b.Buffer = nil
}
