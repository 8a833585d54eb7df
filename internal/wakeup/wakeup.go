// Package wakeup wakes a goroutine that waits on a channel of capacity 1, or starts one. Requests coalesce.
package wakeup

// NotifyWaiter never blocks. Notifications that the waiter has not consumed coalesce.
func NotifyWaiter(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

// Signal is a channel of capacity 1 on which one goroutine waits.
type Signal chan struct{}

// NewSignal returns a Signal without a pending notification.
func NewSignal() Signal { return make(Signal, 1) }

// NotifyWaiter calls the function NotifyWaiter with s.
func (s Signal) NotifyWaiter() { NotifyWaiter(s) }
