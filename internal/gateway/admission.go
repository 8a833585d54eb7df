package gateway

import (
	"sync"
	"time"
)

const (
	// admittedPartsPerCore is enough for large batches at every hop.
	admittedPartsPerCore = 44
	// maxAdmissionWait keeps parts that wait for one unavailable range from blocking all others.
	maxAdmissionWait = 250 * time.Millisecond
)

// admission limits the small parts that are being stored and committed. Thousands of clients can
// saturate the CPU; the excess then waits here, and not in the run queues and send queues that
// listings, restores and manifest updates pass through several times.
type admission struct {
	slots  chan struct{}
	timers sync.Pool
}

// acquireSlot waits for a slot, and returns false if the caller has to proceed without one.
func (a *admission) acquireSlot() bool {
	select {
	case a.slots <- struct{}{}:
		return true
	default:
	}
	timer, ok := a.timers.Get().(*time.Timer)
	if ok {
		timer.Reset(maxAdmissionWait)
	} else {
		timer = time.NewTimer(maxAdmissionWait)
	}
	defer a.timers.Put(timer)
	select {
	case a.slots <- struct{}{}:
		timer.Stop()
		return true
	case <-timer.C:
		return false
	}
}

func (a *admission) releaseSlot() { <-a.slots }
