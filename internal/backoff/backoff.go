// Package backoff computes delays that double with each failure. Its callers are planners and state machines that store
// a count or a delay for each of many items, and never sleep, so it has no state, clock or retry loop.
package backoff

// Policy doubles a delay from Min up to Max. Both are positive durations or tick counts.
type Policy[Delay ~int | ~int64 | ~uint64] struct{ Min, Max Delay }

// GetDelay returns Min, doubled doublingCount times, and at most Max. A negative doublingCount counts as 0.
func (p Policy[Delay]) GetDelay(doublingCount int) Delay {
	doublingCount = max(0, doublingCount)
	if p.Min > p.Max>>doublingCount {
		return p.Max
	}
	return p.Min << doublingCount
}

// GetNextDelay returns the delay that follows previous, which is 0 before the first failure.
func (p Policy[Delay]) GetNextDelay(previous Delay) Delay {
	if previous > p.Max/2 {
		return p.Max
	}
	return max(2*previous, p.Min)
}
