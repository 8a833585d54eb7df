package repair

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
)

const (
	// maxNodeBufferSize covers 100 ms of a link of 25 Gbit/s. maxDiskBufferSize keeps one slow disk from taking all of that.
	maxNodeBufferSize = 320 << 20
	maxDiskBufferSize = 48 << 20
	// lowestUrgency is the spare count of work that restores no redundancy.
	lowestUrgency = math.MaxUint32
)

// bufferOwner is a task that writes to one disk.
type bufferOwner struct {
	diskID     uint64
	spareCount uint32
	// taskSequence puts the older task first, so that a disk writes one member at a time.
	taskSequence uint64
}

func compareBufferOwners(left, right bufferOwner) int {
	return cmp.Or(cmp.Compare(left.spareCount, right.spareCount), cmp.Compare(left.taskSequence, right.taskSequence))
}

// bufferPool bounds the shard bytes that the tasks of a node hold. A volume with fewer spare members gets each buffer first, so
// it preempts the other tasks of its disk within a few chunks. Among equally urgent disks, the one that holds least comes first.
type bufferPool struct {
	mutex    sync.Mutex
	heldSize int64
	// disks has an entry for each disk that holds or awaits a buffer.
	disks []*diskBuffers
}

type diskBuffers struct {
	diskID   uint64
	heldSize int64
	// waiters are sorted by owner, and then by arrival.
	waiters []*reservation
}

// reservation is the permission to hold size bytes.
type reservation struct {
	pool    *bufferPool
	disk    *diskBuffers
	owner   bufferOwner
	size    int64
	granted chan struct{}
}

// reserveBytes waits until owner may hold size bytes. The caller releases the result.
func (p *bufferPool) reserveBytes(ctx context.Context, owner bufferOwner, size int64) (*reservation, error) {
	r := &reservation{pool: p, owner: owner, size: min(size, maxDiskBufferSize), granted: make(chan struct{})}
	p.mutex.Lock()
	r.disk = p.getOrAddDisk(owner.diskID)
	index, _ := slices.BinarySearchFunc(r.disk.waiters, owner, func(waiter *reservation, owner bufferOwner) int {
		return cmp.Or(compareBufferOwners(waiter.owner, owner), -1)
	})
	r.disk.waiters = slices.Insert(r.disk.waiters, index, r)
	p.grantReservations()
	p.mutex.Unlock()
	select {
	case <-r.granted:
		return r, nil
	case <-ctx.Done():
	}
	p.mutex.Lock()
	if index := slices.Index(r.disk.waiters, r); index >= 0 {
		r.disk.waiters, r.size = slices.Delete(r.disk.waiters, index, index+1), 0
	}
	p.mutex.Unlock()
	r.releaseBytes()
	return nil, ctx.Err()
}

func (p *bufferPool) getOrAddDisk(diskID uint64) *diskBuffers {
	index := slices.IndexFunc(p.disks, func(disk *diskBuffers) bool { return disk.diskID == diskID })
	if index < 0 {
		index, p.disks = len(p.disks), append(p.disks, &diskBuffers{diskID: diskID})
	}
	return p.disks[index]
}

// grantReservations needs mutex. No smaller reservation overtakes the one whose turn it is.
func (p *bufferPool) grantReservations() {
	for {
		var next *reservation
		for _, disk := range p.disks {
			if len(disk.waiters) == 0 || disk.heldSize+disk.waiters[0].size > maxDiskBufferSize {
				continue
			}
			first := disk.waiters[0]
			if next == nil || cmp.Or(cmp.Compare(first.owner.spareCount, next.owner.spareCount), cmp.Compare(disk.heldSize, next.disk.heldSize),
				cmp.Compare(first.owner.taskSequence, next.owner.taskSequence)) < 0 {
				next = first
			}
		}
		if next == nil || p.heldSize+next.size > maxNodeBufferSize {
			return
		}
		p.heldSize, next.disk.heldSize = p.heldSize+next.size, next.disk.heldSize+next.size
		next.disk.waiters = slices.Delete(next.disk.waiters, 0, 1)
		close(next.granted)
	}
}

// shrinkTo returns the bytes beyond size to the pool.
func (r *reservation) shrinkTo(size int64) {
	p := r.pool
	p.mutex.Lock()
	defer p.mutex.Unlock()
	surplus := max(0, r.size-size)
	r.size, r.disk.heldSize, p.heldSize = r.size-surplus, r.disk.heldSize-surplus, p.heldSize-surplus
	p.grantReservations()
	p.disks = slices.DeleteFunc(p.disks, func(disk *diskBuffers) bool { return disk.heldSize == 0 && len(disk.waiters) == 0 })
}

func (r *reservation) releaseBytes() { r.shrinkTo(0) }
