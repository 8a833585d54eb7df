package admission

import "time"

const (
	commitInterval = time.Second
	// A failover ends its slow commits in one burst, which spans at most two intervals.
	minCongestedIntervalCount = int(overloadInterval / commitInterval)
)

// commitMonitor detects a backlog of OperationChunkCommit inside the cluster. The limit does not prevent one if fast calls end
// each round of the delayController before a commit returns, because the permits of the commits expire.
type commitMonitor struct {
	intervalStart time.Time
	// The commits that ended in this interval: all, and those that exceeded OverloadQueueTimeout.
	totalCount, slowCount int
	// congestedCount is the number of consecutive intervals in which most commits were slow.
	congestedCount int
}

func (m *commitMonitor) recordCommit(duration time.Duration, now time.Time) {
	if elapsed := now.Sub(m.intervalStart); elapsed >= commitInterval {
		next := commitMonitor{intervalStart: now}
		// No commit ends during a stall, so the time for which this one was in progress is congested, and only the rest is idle.
		if busyDuration := min(duration, elapsed); 2*m.slowCount > m.totalCount && elapsed-busyDuration < overloadInterval {
			next.congestedCount = m.congestedCount + max(int(busyDuration/commitInterval), 1)
		}
		*m = next
	}
	if m.totalCount++; duration > OverloadQueueTimeout {
		m.slowCount++
	}
}

// IsCongested reports whether most commits of small bodies have exceeded OverloadQueueTimeout for overloadInterval. A wait for
// the memory of uploads is then a wait for the cluster, and not for slow clients.
func (l *Limiter) IsCongested() bool {
	if l == nil {
		return false
	}
	l.queue.mutex.Lock()
	defer l.queue.mutex.Unlock()
	return l.commits.congestedCount >= minCongestedIntervalCount && time.Since(l.commits.intervalStart) < overloadInterval
}
