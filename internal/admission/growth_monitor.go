package admission

import "time"

const (
	growthInterval = 250 * time.Millisecond
	// The arrivals of a burst end within fewer intervals.
	minGrowingIntervalCount = 3
	// An interval is growing if the cost of its new requests is minGrowthFactor times that of its answered calls.
	minGrowthFactor = 1.5
)

// growthMonitor recognizes an overload before any client has timed out. Clients that time out close their connections,
// and the cost of replacing those can keep a gateway saturated. A burst or a fixed number of clients does not keep
// arriving faster than it is served, and a stalled cluster answers no calls.
type growthMonitor struct {
	intervalStart time.Time
	// arrivedCost counts the new requests of this interval that had to wait.
	arrivedCost, answeredCost int64
	// minAnsweredCost is the limit. A cluster that answers less in an interval may be stalled.
	minAnsweredCost int64
	// excessCost is the growth of the backlog in growingCount consecutive intervals.
	growingCount int
	excessCost   int64
}

// checkGrowth reports whether the backlog has grown steadily, by more than can be served within OverloadQueueTimeout.
func (m *growthMonitor) checkGrowth(now time.Time) bool {
	elapsed := now.Sub(m.intervalStart)
	if elapsed < growthInterval {
		return false
	}
	next := growthMonitor{intervalStart: now}
	if elapsed < 2*growthInterval && m.answeredCost > m.minAnsweredCost && float64(m.arrivedCost) >= minGrowthFactor*float64(m.answeredCost) {
		next.growingCount, next.excessCost = m.growingCount+1, m.excessCost+m.arrivedCost-m.answeredCost
	}
	capacity := float64(m.answeredCost) * OverloadQueueTimeout.Seconds() / elapsed.Seconds()
	*m = next
	return m.growingCount >= minGrowingIntervalCount && float64(m.excessCost) > capacity
}

// boundGrowingFlows bounds the flows whose oldest new request has waited for LongWait, as if that had timed out at the same rate.
func (q *waitQueue) boundGrowingFlows(now time.Time) {
	samples := map[*flowBacklog]WaitSample{}
	for w := q.all.fresh.first; w != nil && now.Sub(w.enqueuedAt) > LongWait; w = w.links[queueList].next {
		if backlog := &w.flow.backlog; backlog.fresh.first == w {
			sample := backlog.bound.TakeSample(w.entry, now.Sub(w.enqueuedAt))
			sample.grantedCost = int64(float64(sample.grantedCost) * OverloadQueueTimeout.Seconds() / sample.Duration.Seconds())
			sample.Duration = OverloadQueueTimeout
			samples[backlog] = sample
		}
	}
	for backlog, sample := range samples {
		q.startOverload(now)
		backlog.bound.RecordTimeout(sample, now)
		q.refuseExcess(backlog, now)
	}
}
