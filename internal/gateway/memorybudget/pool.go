package memorybudget

import (
	"container/heap"
	"container/list"
	"context"
	"maps"
	"sync"
	"time"

	"github.com/rangestore/rangestore/internal/admission"
	"github.com/rangestore/rangestore/internal/buffer"
	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/object"
)

const (
	// minSweptShareCount keeps the shares of a usual number of buckets allocated.
	minSweptShareCount = 1024
	// Tenants that hold very little may together exceed a pool by 1/bypassDivisor, however many others wait.
	bypassDivisor = 32
	// workUnitSize is the granted memory that counts as one unit of work in a RefusalBudget.
	workUnitSize = 32 << 10
	// congestionCheckInterval applies to a new request that has waited for OverloadQueueTimeout.
	congestionCheckInterval = 500 * time.Millisecond
)

// Pool shares memory between tenants, and then between their buckets: at each level the one that holds the least is
// served first. The last eighth of the pool is for tenants that hold less than that, so they rarely wait at all.
type Pool struct {
	name                 string
	size                 int64
	prefersContinuations bool
	metrics              *admission.Metrics
	// limiter is set for the pools of uploads. While it is congested, a new request waits only for OverloadQueueTimeout.
	limiter *admission.Limiter

	mutex         sync.Mutex
	root          memoryShare
	shares        map[admission.Owner]*memoryShare
	tenantShares  map[admission.Tenant]*memoryShare
	sweepCount    int
	waiterCount   int
	turnCount     uint64
	refusalBudget admission.RefusalBudget
	// bypassedSize has been granted ahead of the waiters since one of them was served.
	bypassedSize int64
}

// memoryShare is a node of a tree: the pool, a tenant, or one of its buckets.
type memoryShare struct {
	parent   *memoryShare
	usedSize int64
	// waiting holds the children that have waiters. heapIndex is -1 unless the share is in that of its parent.
	waiting   shareHeap
	heapIndex int
	// turn orders the shares of equal usedSize.
	turn uint64

	// Only a bucket has the remaining fields. Both lists hold *memoryWaiter.
	preferredWaiters, waiters list.List
	bound                     admission.BacklogBound
	// grantedAt is the time of the last grant to a waiter.
	grantedAt time.Time
}

type memoryWaiter struct {
	ctx        context.Context
	request    Request
	enqueuedAt time.Time
	// Unless the request is a continuation, entry is set on arrival and sample with the result.
	sample  admission.WaitSample
	entry   admission.BacklogEntry
	queue   *list.List
	element *list.Element
	// result receives one value, under the pool's mutex.
	result chan error
}

func (w *memoryWaiter) isLong() bool { return w.sample.Duration > admission.LongWait }

// Request asks for BufferCount buffers of Size bytes.
type Request struct {
	Size, BufferCount int
	// IsContinuation is set once the transfer has begun.
	IsContinuation bool
}

// GetReservedSize returns the capacity of the buffers.
func (r Request) GetReservedSize() int64 {
	return int64(buffer.GetCapacity(r.Size) * max(r.BufferCount, 1))
}

func newPool(name string, size int64) *Pool {
	return &Pool{name: name, size: size, sweepCount: minSweptShareCount,
		shares: map[admission.Owner]*memoryShare{}, tenantShares: map[admission.Tenant]*memoryShare{}}
}

// ReserveMemory waits for memory in the share of the request of ctx, and fails with SlowDown.
func (p *Pool) ReserveMemory(ctx context.Context, request Request) (Reservation, error) {
	size, owner := request.GetReservedSize(), admission.GetOwner(ctx)
	p.mutex.Lock()
	share := p.getShare(owner)
	memory := Reservation{pool: p, share: share, size: size}
	if p.waiterCount == 0 && p.canGrant(share, size) || p.tryBypassQueue(share, size) {
		p.changeUsage(share, size)
		p.mutex.Unlock()
		return memory, nil
	}
	w := &memoryWaiter{ctx: ctx, request: request, enqueuedAt: time.Now(), queue: &share.waiters, result: make(chan error, 1)}
	if err := p.waitForMemory(share, w); err != nil {
		return Reservation{}, err
	}
	if w.isLong() {
		memory.longWait = w
	}
	return memory, nil
}

// waitForMemory is called with the mutex, and releases it.
func (p *Pool) waitForMemory(share *memoryShare, w *memoryWaiter) error {
	ctx, request := w.ctx, w.request
	if !request.IsContinuation && (share.bound.IsExceeded(request.GetReservedSize(), w.enqueuedAt) || share.hasOverdueContinuation()) {
		isImmediate := p.refusalBudget.TakeToken()
		p.mutex.Unlock()
		if !isImmediate {
			_ = clock.WaitForDuration(ctx, admission.RefusalDelay) // The result is the same if ctx ends.
		}
		return p.refuseRequest()
	}
	if !request.IsContinuation {
		w.entry = share.bound.AddEntry(request.GetReservedSize())
	} else if p.prefersContinuations {
		w.queue = &share.preferredWaiters
	}
	w.element = w.queue.PushBack(w)
	p.waiterCount++
	p.changeUsage(share, 0)
	p.grantMemory()
	p.mutex.Unlock()

	for delay := admission.OverloadQueueTimeout; ; {
		select {
		case err := <-w.result:
			return err
		case <-ctx.Done():
		case <-time.After(delay):
			if delay = p.getNextDelay(share, w); delay > 0 {
				continue
			}
		}
		p.withdrawWaiter(share, w)
		return <-w.result
	}
}

// getNextDelay returns the time until the next check of w, which is not positive if w has timed out. A continuation waits while
// its queue advances: its body may have been received already, and a retry would only add that work again.
func (p *Pool) getNextDelay(share *memoryShare, w *memoryWaiter) time.Duration {
	if w.request.IsContinuation {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		return admission.SlowChunkWriteTimeout - min(time.Since(w.enqueuedAt), time.Since(share.grantedAt))
	}
	if p.limiter.IsCongested() {
		return 0
	}
	return min(admission.QueueTimeout-time.Since(w.enqueuedAt), congestionCheckInterval)
}

// hasOverdueContinuation reports whether the transfers that precede any new one already wait longer than a new one may.
func (s *memoryShare) hasOverdueContinuation() bool {
	oldest := s.preferredWaiters.Front()
	return oldest != nil && time.Since(oldest.Value.(*memoryWaiter).enqueuedAt) > admission.QueueTimeout
}

func (p *Pool) refuseRequest() error {
	p.metrics.RecordRefusal(admission.CauseBufferMemory)
	return object.NewError(object.SlowDown, "no memory of the pool %q becomes free in time", p.name)
}

// withdrawWaiter fails w after its timeout or the end of its context, unless it has its result already.
func (p *Pool) withdrawWaiter(share *memoryShare, w *memoryWaiter) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case len(w.result) > 0:
	case w.ctx.Err() == nil:
		if p.finishWaiter(share, w, p.refuseRequest()); w.isLong() {
			share.bound.RecordTimeout(w.sample, time.Now())
			p.refuseExcess(share)
		}
	default:
		p.finishWaiter(share, w, object.NewError(object.ServiceUnavailable, "wait for a buffer: %v", context.Cause(w.ctx)))
		if w.isLong() {
			p.recordLongWait(share, w)
		}
	}
	p.grantMemory()
}

// recordLongWait runs when w is withdrawn or its memory is released.
func (p *Pool) recordLongWait(share *memoryShare, w *memoryWaiter) {
	if share.bound.RecordOutcome(w.sample, admission.IsAbandoned(w.ctx), time.Now()) {
		p.refuseExcess(share)
	}
}

// refuseExcess refuses the oldest new requests of share as far as they exceed its bound, but never the newest.
func (p *Pool) refuseExcess(share *memoryShare) {
	now := time.Now()
	for next := share.waiters.Front(); next != share.waiters.Back() && share.bound.IsExceeded(0, now); {
		w := next.Value.(*memoryWaiter)
		if next = next.Next(); !w.request.IsContinuation {
			p.finishWaiter(share, w, p.refuseRequest())
		}
	}
}

// finishWaiter grants the memory if err is nil.
func (p *Pool) finishWaiter(share *memoryShare, w *memoryWaiter, err error) {
	w.queue.Remove(w.element)
	if !w.request.IsContinuation {
		w.sample = share.bound.TakeSample(w.entry, time.Since(w.enqueuedAt))
		share.bound.RemoveEntry(w.entry)
	}
	if p.waiterCount--; err == nil {
		p.changeUsage(share, w.request.GetReservedSize())
	} else {
		p.changeUsage(share, 0)
	}
	w.result <- err
}

// TryReserveSpareMemory succeeds if half of the pool then remains free. It serves pipelining, which must leave room for
// other requests to start.
func (p *Pool) TryReserveSpareMemory(ctx context.Context, request Request) (Reservation, bool) {
	size, owner := request.GetReservedSize(), admission.GetOwner(ctx)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.waiterCount > 0 || p.root.usedSize+size > p.size/2 {
		return Reservation{}, false
	}
	share := p.getShare(owner)
	p.changeUsage(share, size)
	return Reservation{pool: p, share: share, size: size}, true
}

// IsScarce reports whether the transfers of slow clients have to give up their memory.
func (p *Pool) IsScarce() bool {
	usedSize, waiterCount := p.GetUsage()
	return waiterCount > 0 || usedSize > p.size/2
}

// GetName returns the name of the pool in metrics and errors.
func (p *Pool) GetName() string { return p.name }

// IsIdle reports whether no share holds memory or waits for it.
func (p *Pool) IsIdle() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.root.usedSize == 0 && p.waiterCount == 0 && len(p.root.waiting) == 0
}

// GetUsage returns the reserved bytes and the number of waiting requests.
func (p *Pool) GetUsage() (usedSize int64, waiterCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.root.usedSize, p.waiterCount
}

// getShare returns a share that is valid until the next call, unless it holds memory or has a waiter.
func (p *Pool) getShare(owner admission.Owner) *memoryShare {
	if share := p.shares[owner]; share != nil {
		return share
	}
	if len(p.shares) >= p.sweepCount {
		maps.DeleteFunc(p.shares, func(_ admission.Owner, share *memoryShare) bool { return share.isIdle() })
		maps.DeleteFunc(p.tenantShares, func(_ admission.Tenant, share *memoryShare) bool { return share.isIdle() })
		p.sweepCount = minSweptShareCount + 2*len(p.shares)
	}
	if p.tenantShares[owner.Tenant] == nil {
		p.tenantShares[owner.Tenant] = &memoryShare{parent: &p.root, heapIndex: -1}
	}
	p.shares[owner] = &memoryShare{parent: p.tenantShares[owner.Tenant], heapIndex: -1}
	return p.shares[owner]
}

func (s *memoryShare) isIdle() bool { return s.usedSize == 0 && s.heapIndex < 0 }

// canGrant lets an idle pool grant any size to the bucket of share.
func (p *Pool) canGrant(share *memoryShare, size int64) bool {
	limit := p.size
	if headroom := p.size / 8; share.parent.usedSize >= headroom {
		limit -= headroom
	}
	return p.root.usedSize+size <= limit || p.root.usedSize == 0
}

// tryBypassQueue spares a small request the wait for the end of a large one. Waiters cannot starve, because only their grants renew it.
func (p *Pool) tryBypassQueue(share *memoryShare, size int64) bool {
	tenant, maxSize := share.parent, p.size/bypassDivisor
	if tenant.heapIndex >= 0 || tenant.usedSize+size > maxSize/4 || max(p.bypassedSize, p.root.usedSize-p.size)+size > maxSize {
		return false
	}
	p.bypassedSize += size
	return true
}

func (p *Pool) grantMemory() {
	for p.waiterCount > 0 {
		share := p.root.waiting[0].waiting[0]
		queue := &share.preferredWaiters
		if queue.Len() == 0 {
			queue = &share.waiters
		}
		w := queue.Front().Value.(*memoryWaiter)
		if !p.canGrant(share, w.request.GetReservedSize()) {
			return
		}
		now := time.Now()
		share.bound.RecordWork(w.request.GetReservedSize(), now)
		if !w.request.IsContinuation {
			share.bound.RecordGrant(w.entry, now.Sub(w.enqueuedAt))
		}
		p.bypassedSize, share.grantedAt = 0, now
		p.refusalBudget.AddWork(1 + w.request.GetReservedSize()/workUnitSize)
		p.turnCount++
		share.turn, share.parent.turn = p.turnCount, p.turnCount
		p.finishWaiter(share, w, nil)
	}
}

// changeUsage adds difference to the share of a bucket and its ancestors, and restores the invariants of their heaps.
func (p *Pool) changeUsage(share *memoryShare, difference int64) {
	p.root.usedSize += difference
	for ; share.parent != nil; share = share.parent {
		share.usedSize += difference
		switch isWaiting := len(share.waiting)+share.waiters.Len()+share.preferredWaiters.Len() > 0; {
		case isWaiting && share.heapIndex < 0:
			p.turnCount++
			share.turn = p.turnCount
			heap.Push(&share.parent.waiting, share)
		case isWaiting:
			heap.Fix(&share.parent.waiting, share.heapIndex)
		case share.heapIndex >= 0:
			heap.Remove(&share.parent.waiting, share.heapIndex)
		}
	}
}

// shareHeap implements heap.Interface.
type shareHeap []*memoryShare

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
	share := value.(*memoryShare)
	share.heapIndex, *h = len(*h), append(*h, share)
}

func (h *shareHeap) Pop() any {
	lastIndex := len(*h) - 1
	share := (*h)[lastIndex]
	share.heapIndex, (*h)[lastIndex], *h = -1, nil, (*h)[:lastIndex]
	return share
}
