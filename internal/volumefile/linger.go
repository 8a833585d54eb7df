package volumefile

import "time"

// A sync costs as much CPU as staging and indexing 300 small shards. While the process waits for CPUs, fewer syncs
// therefore raise the rate, and a member spaces its batches by that wait; see journal/shard-batches.md.
const (
	// idleSchedulingDelay covers the timer resolution, which an idle process measures as its delay.
	idleSchedulingDelay = 2 * time.Millisecond
	maxBatchInterval    = 16 * time.Millisecond
	// A group of fewer shards shows that few clients are waiting, and that their latency limits the rate.
	minLingerShardCount = 16
	maxLingerSize       = 2 << 20
)

// canLinger reports whether the only queued group has many small shards, none of them urgent. It needs mutex.
func (m *Member) canLinger() bool {
	group := m.queue[0]
	return len(m.queue) == 1 && !m.hasUrgentWrite.Load() && group.hasClientWrites &&
		len(group.shards.records) >= minLingerShardCount && group.queuedSize < maxLingerSize
}

// lingerIfDue lets the next group grow. Only the goroutine that drains the queue calls it.
func (m *Member) lingerIfDue() {
	interval := min(2*(m.store.options.Meter.GetDelay()-idleSchedulingDelay), maxBatchInterval)
	if remaining := interval - time.Since(m.batchStartedAt); remaining > 0 {
		m.mutex.Lock()
		var ended chan struct{}
		if m.canLinger() {
			ended = make(chan struct{})
		}
		m.lingerEnded = ended
		m.mutex.Unlock()
		if ended != nil {
			select {
			case <-ended:
			case <-time.After(remaining):
			}
		}
	}
	m.batchStartedAt = time.Now()
}

// endLingerIfDue follows each change of the queue, and needs mutex.
func (m *Member) endLingerIfDue() {
	if m.lingerEnded != nil && !m.canLinger() {
		close(m.lingerEnded)
		m.lingerEnded = nil
	}
}
