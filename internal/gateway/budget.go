package gateway

import (
	"container/heap"
	"container/list"
	"context"
	"sync"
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
)

// budget divides the buffer memory into pools, so that a backlog of one kind of request, typically large uploads,
// delays no other kind.
type budget struct {
	writes, reads poolPair
	encrypted     *memoryPool
}

type poolPair struct{ small, large *memoryPool }

func newBudget(size int64, metrics *admission.Metrics) budget {
	if size <= 0 {
		size = DefaultBufferSize
	}
	share := size / 16
	b := budget{
		writes:    poolPair{small: newMemoryPool("small_writes", share), large: newMemoryPool("large_writes", 9*share)},
		reads:     poolPair{small: newMemoryPool("small_reads", share), large: newMemoryPool("large_reads", 5*share)},
		encrypted: newMemoryPool("encrypted_chunks", encryptedPoolSize),
	}
	// An upload that fails has wasted its chunks. Downloads take turns, because one may last for hours.
	b.writes.large.prefersContinuations = true
	for _, pool := range b.listPools() {
		pool.metrics = metrics
	}
	return b
}

func (b *budget) listPools() []*memoryPool {
	return []*memoryPool{b.writes.small, b.writes.large, b.reads.small, b.reads.large, b.encrypted}
}

func (p poolPair) selectPool(size int) *memoryPool {
	if object.IsSmallChunk(size) {
		return p.small
	}
	return p.large
}

// memoryPool shares memory between buckets. The waiting bucket that holds the least is served first, and its requests in
// order of arrival. The last eighth of the pool is for buckets that hold less than that, so they rarely wait at all.
type memoryPool struct {
	name                 string
	size                 int64
	prefersContinuations bool
	metrics              *admission.Metrics

	mutex    sync.Mutex
	usedSize int64
	// shares has the buckets that hold memory or wait for it, and waiting those that wait.
	shares      map[string]*bucketShare
	waiting     shareHeap
	waiterCount int
	turnCount   uint64
}

// bucketShare is the state of one bucket in one pool.
type bucketShare struct {
	bucket   string
	usedSize int64
	// Both lists hold *memoryWaiter.
	preferredWaiters, waiters list.List
	// turn orders the shares of equal usedSize.
	turn uint64
	// heapIndex is -1 without waiters.
	heapIndex int
}

type memoryWaiter struct {
	size    int64
	granted chan struct{}
}

// memoryRequest asks for bufferCount buffers of size bytes.
type memoryRequest struct {
	bucket            string
	size, bufferCount int
	// isContinuation is set once the transfer has begun.
	isContinuation bool
}

func (r memoryRequest) getSize() int64 {
	return int64(buffer.GetCapacity(r.size) * max(r.bufferCount, 1))
}

func newMemoryPool(name string, size int64) *memoryPool {
	return &memoryPool{name: name, size: size, shares: map[string]*bucketShare{}}
}

// reserveMemory waits for memory, and fails with SlowDown.
func (p *memoryPool) reserveMemory(ctx context.Context, request memoryRequest) (reservation, error) {
	size := request.getSize()
	p.mutex.Lock()
	share := p.getShare(request.bucket)
	if len(p.waiting) == 0 && p.canGrant(share, size) {
		p.changeUsage(share, size)
		p.mutex.Unlock()
		return reservation{pool: p, share: share, size: size}, nil
	}
	waiter, queue, timeout := &memoryWaiter{size: size, granted: make(chan struct{})}, &share.waiters, admission.QueueTimeout
	if request.isContinuation {
		if timeout = admission.SlowChunkWriteTimeout; p.prefersContinuations {
			queue = &share.preferredWaiters
		}
	}
	element := queue.PushBack(waiter)
	p.waiterCount++
	p.updateShare(share)
	p.grantMemory()
	p.mutex.Unlock()

	select {
	case <-waiter.granted:
	case <-ctx.Done():
		if p.withdrawWaiter(share, queue, element) {
			return reservation{}, object.NewError(object.ServiceUnavailable, "wait for a buffer: %v", context.Cause(ctx))
		}
	case <-time.After(timeout):
		if p.withdrawWaiter(share, queue, element) {
			p.metrics.RecordRefusal(admission.CauseBufferMemory)
			return reservation{}, object.NewError(object.SlowDown, "no buffer of %d bytes became free within %v", size, timeout)
		}
	}
	return reservation{pool: p, share: share, size: size}, nil
}

// withdrawWaiter returns false if the memory has been granted meanwhile.
func (p *memoryPool) withdrawWaiter(share *bucketShare, queue *list.List, element *list.Element) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	select {
	case <-element.Value.(*memoryWaiter).granted:
		return false
	default:
	}
	queue.Remove(element)
	p.waiterCount--
	p.updateShare(share)
	p.grantMemory()
	return true
}

// tryReserveSpareMemory succeeds if half of the pool then remains free. It serves pipelining, which must leave room for
// other requests to start.
func (p *memoryPool) tryReserveSpareMemory(request memoryRequest) (reservation, bool) {
	size := request.getSize()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.waiting) > 0 || p.usedSize+size > p.size/2 {
		return reservation{}, false
	}
	share := p.getShare(request.bucket)
	p.changeUsage(share, size)
	return reservation{pool: p, share: share, size: size}, true
}

// isScarce reports whether the transfers of slow clients have to give up their memory.
func (p *memoryPool) isScarce() bool {
	usedSize, waiterCount := p.getUsage()
	return waiterCount > 0 || usedSize > p.size/2
}

func (p *memoryPool) getUsage() (usedSize int64, waiterCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.usedSize, p.waiterCount
}

func (p *memoryPool) getShare(bucket string) *bucketShare {
	share := p.shares[bucket]
	if share == nil {
		share = &bucketShare{bucket: bucket, heapIndex: -1}
		p.shares[bucket] = share
	}
	return share
}

// canGrant lets an idle pool grant any size.
func (p *memoryPool) canGrant(share *bucketShare, size int64) bool {
	limit := p.size
	if headroom := p.size / 8; share.usedSize >= headroom {
		limit -= headroom
	}
	return p.usedSize+size <= limit || p.usedSize == 0
}

func (p *memoryPool) grantMemory() {
	for len(p.waiting) > 0 {
		share := p.waiting[0]
		queue := &share.preferredWaiters
		if queue.Len() == 0 {
			queue = &share.waiters
		}
		waiter := queue.Front().Value.(*memoryWaiter)
		if !p.canGrant(share, waiter.size) {
			return
		}
		queue.Remove(queue.Front())
		p.waiterCount--
		p.turnCount++
		share.turn = p.turnCount
		p.changeUsage(share, waiter.size)
		close(waiter.granted)
	}
}

func (p *memoryPool) changeUsage(share *bucketShare, difference int64) {
	p.usedSize += difference
	share.usedSize += difference
	p.updateShare(share)
}

// updateShare restores the invariants of shares and waiting after share has changed.
func (p *memoryPool) updateShare(share *bucketShare) {
	switch isWaiting := share.waiters.Len()+share.preferredWaiters.Len() > 0; {
	case isWaiting && share.heapIndex < 0:
		p.turnCount++
		share.turn = p.turnCount
		heap.Push(&p.waiting, share)
	case isWaiting:
		heap.Fix(&p.waiting, share.heapIndex)
	case share.heapIndex >= 0:
		heap.Remove(&p.waiting, share.heapIndex)
	}
	if share.heapIndex < 0 && share.usedSize == 0 {
		delete(p.shares, share.bucket)
	}
}

// shareHeap implements heap.Interface.
type shareHeap []*bucketShare

func (h shareHeap) Len() int { return len(h) }

func (h shareHeap) Less(left, right int) bool {
	if h[left].usedSize != h[right].usedSize {
		return h[left].usedSize < h[right].usedSize
	}
	return h[left].turn < h[right].turn
}

func (h shareHeap) Swap(left, right int) {
	h[left], h[right] = h[right], h[left]
	h[left].heapIndex, h[right].heapIndex = left, right
}

func (h *shareHeap) Push(value any) {
	share := value.(*bucketShare)
	share.heapIndex, *h = len(*h), append(*h, share)
}

func (h *shareHeap) Pop() any {
	lastIndex := len(*h) - 1
	share := (*h)[lastIndex]
	share.heapIndex, (*h)[lastIndex], *h = -1, nil, (*h)[:lastIndex]
	return share
}

// reservation is memory that a transfer holds. The zero value holds none. It is not safe for concurrent use.
type reservation struct {
	pool  *memoryPool
	share *bucketShare
	size  int64
}

// shrinkReservation lowers the reservation to at most size.
func (r *reservation) shrinkReservation(size int64) {
	if size >= r.size {
		return
	}
	r.pool.mutex.Lock()
	defer r.pool.mutex.Unlock()
	r.pool.changeUsage(r.share, size-r.size)
	r.pool.grantMemory()
	r.size = size
}

// isScarce extends that of the pool to a reservation so large that a second one of its bucket would have to wait.
func (r *reservation) isScarce() bool {
	r.pool.mutex.Lock()
	blocksBucket := !r.pool.canGrant(r.share, r.size)
	r.pool.mutex.Unlock()
	return blocksBucket || r.pool.isScarce()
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
