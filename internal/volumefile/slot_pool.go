package volumefile

import (
	"slices"
	"sync"
	"sync/atomic"
)

// slotPool hands out a disk's commit slots. Every second one may go to an urgent waiter out of order,
// so that urgent writes starve no others.
type slotPool struct {
	mutex        sync.Mutex
	freeSlots    []int
	waiters      []slotWaiter
	wasOvertaken bool
}

type slotWaiter struct {
	// isUrgent may be set during the wait, and is nil if it never is.
	isUrgent *atomic.Bool
	granted  chan int
}

func (p *slotPool) acquireSlot(isUrgent *atomic.Bool) (slot int) {
	p.mutex.Lock()
	if last := len(p.freeSlots) - 1; last >= 0 {
		defer p.mutex.Unlock()
		slot, p.freeSlots = p.freeSlots[last], p.freeSlots[:last]
		return slot
	}
	granted := make(chan int, 1)
	p.waiters = append(p.waiters, slotWaiter{isUrgent, granted})
	p.mutex.Unlock()
	return <-granted
}

func (p *slotPool) releaseSlot(slot int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.waiters) == 0 {
		p.freeSlots = append(p.freeSlots, slot)
		return
	}
	index := 0
	if !p.wasOvertaken {
		index = max(0, slices.IndexFunc(p.waiters, func(waiter slotWaiter) bool { return waiter.isUrgent != nil && waiter.isUrgent.Load() }))
	}
	p.waiters[index].granted <- slot
	p.waiters, p.wasOvertaken = slices.Delete(p.waiters, index, index+1), index > 0
}
