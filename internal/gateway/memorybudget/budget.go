// Package memorybudget bounds the memory of a gateway's transfers, and shares it between tenants and their buckets.
//
// Pools are waited for in the order writes, then reads or encrypted chunks, and never by a goroutine that holds memory
// of the same pool, so waits cannot form a cycle.
package memorybudget

import (
	"time"

	"github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/object"
)

// DefaultSize is the memory of the pools of writes and reads, unless another size is given.
const DefaultSize = 256 << 20

const (
	// PaceInterval is how long a slow client keeps memory that other requests need.
	PaceInterval = 50 * time.Millisecond
	// encryptedPoolSize bounds the large chunks that are being stored. More would only lengthen the disks' queues.
	encryptedPoolSize = 112 << 20
)

// Budget divides the buffer memory into pools, so that a backlog of one kind of request, typically large uploads,
// delays no other kind.
type Budget struct {
	Writes, Reads        PoolPair
	Encrypted, Deletions *Pool
}

// PoolPair keeps large chunks from delaying small ones.
type PoolPair struct{ Small, Large *Pool }

// New divides size, or DefaultSize for 0, between writes and reads. limiter and metrics may be nil.
func New(size, deletionPoolSize int64, limiter *admission.Limiter, metrics *admission.Metrics) *Budget {
	if size <= 0 {
		size = DefaultSize
	}
	share := size / 16
	b := &Budget{
		Writes:    PoolPair{Small: newPool("small_writes", share), Large: newPool("large_writes", 9*share)},
		Reads:     PoolPair{Small: newPool("small_reads", share), Large: newPool("large_reads", 5*share)},
		Encrypted: newPool("encrypted_chunks", encryptedPoolSize),
		Deletions: newPool("deletions", deletionPoolSize),
	}
	// An upload that fails has wasted its chunks. Downloads take turns, because one may last for hours.
	b.Writes.Large.prefersContinuations = true
	b.Writes.Small.limiter, b.Writes.Large.limiter = limiter, limiter
	for _, pool := range b.ListPools() {
		pool.metrics = metrics
	}
	return b
}

// ListPools returns every pool.
func (b *Budget) ListPools() []*Pool {
	return []*Pool{b.Writes.Small, b.Writes.Large, b.Reads.Small, b.Reads.Large, b.Encrypted, b.Deletions}
}

// SelectPool returns the pool for a chunk of size bytes.
func (p PoolPair) SelectPool(size int) *Pool {
	if object.IsSmallChunk(size) {
		return p.Small
	}
	return p.Large
}

// Reservation is memory that a transfer holds. The zero value holds none. It is not safe for concurrent use.
type Reservation struct {
	pool  *Pool
	share *memoryShare
	size  int64
	// longWait, unless it is nil, preceded the reservation.
	longWait *memoryWaiter
}

// GetSize returns the reserved bytes.
func (r *Reservation) GetSize() int64 { return r.size }

// GetPool returns nil for the zero value.
func (r *Reservation) GetPool() *Pool { return r.pool }

// ShrinkReservation lowers the reservation to at most size.
func (r *Reservation) ShrinkReservation(size int64) {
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

// IsScarce extends that of the pool to a reservation so large that a second one of its tenant would have to wait.
func (r *Reservation) IsScarce() bool {
	r.pool.mutex.Lock()
	blocksTenant := !r.pool.canGrant(r.share, r.size)
	r.pool.mutex.Unlock()
	return blocksTenant || r.pool.IsScarce()
}

// ReleaseMemory may be called again, and on the zero value.
func (r *Reservation) ReleaseMemory() { r.ShrinkReservation(0) }

// Buffer is a buffer with its reservation. The zero value has neither.
type Buffer struct {
	*buffer.Buffer
	Memory Reservation
}

// NewBuffer returns a buffer of size bytes, which takes over memory.
func NewBuffer(size int, memory Reservation) Buffer { return Buffer{buffer.GetBuffer(size), memory} }

// ReleaseBuffer also releases the reservation.
func (b *Buffer) ReleaseBuffer() {
	b.Release()
	b.Memory.ReleaseMemory()
	b.Buffer = nil
}
