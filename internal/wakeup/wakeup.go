// Package wakeup wakes a goroutine that waits on a channel of capacity 1.
package wakeup

// NotifyWaiter never blocks. Notifications that the waiter has not consumed coalesce.
func NotifyWaiter(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
