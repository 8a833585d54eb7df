package admission

import "time"

const (
	// A bound aims at the wait that was too long, divided by targetWaitDivisor.
	targetWaitDivisor = 4
	// boundLifetime lets a flow whose clients have changed find its longest acceptable wait again.
	boundLifetime = 30 * time.Second
	// A bound ends early after minFastIntervalCount consecutive intervals of at least rateInterval in which its flow was served
	// minRateFactor times as fast as during the slowest wait that set or renewed the bound.
	rateInterval         = OverloadQueueTimeout
	minFastIntervalCount = 2
	minRateFactor        = 1.5
	// maxRefusalCredit is the largest burst of immediate refusals.
	maxRefusalCredit = 1024
	// A flow's clients time out if, of its waits over LongWait, minAbandonedCount more are abandoned than not.
	minAbandonedCount = 8
)

// BacklogBound limits the new requests of one flow in a queue to those that it can serve in time. The flow is unbounded
// until a request has waited too long. The zero value is an empty flow. It is not safe for concurrent use.
type BacklogBound struct {
	queuedCost, grantedCost int64
	// workCost also counts the grants to started requests. New ones are granted in bursts, so grantedCost is no measure of capacity.
	workCost int64
	// maxCost applies until expiresAt, and moves to where half of the waits exceed targetWait.
	maxCost      int64
	targetWait   time.Duration
	expiresAt    time.Time
	abandonments abandonmentCounter
	rate         rateMonitor
}

// rateMonitor detects that the capacity of a flow has grown, as it does when a stall ends. The flow's bound would otherwise
// keep refusing a load whose waits are acceptable, but exceed targetWait.
type rateMonitor struct {
	// An interval is fast if its cost per second exceeds threshold.
	threshold         float64
	intervalStart     time.Time
	intervalCost      int64
	fastIntervalCount int
}

// recordCost reports whether the capacity has grown.
func (m *rateMonitor) recordCost(cost int64, now time.Time) bool {
	m.intervalCost += cost
	if elapsed := now.Sub(m.intervalStart); elapsed >= rateInterval {
		if m.fastIntervalCount++; float64(m.intervalCost) <= m.threshold*elapsed.Seconds() {
			m.fastIntervalCount = 0
		}
		m.intervalStart, m.intervalCost = now, 0
	}
	return m.fastIntervalCount >= minFastIntervalCount
}

// abandonmentCounter counts how many more waits over LongWait were abandoned than not.
type abandonmentCounter int

// recordOutcome reports whether clients time out, and then resets the counter.
func (c *abandonmentCounter) recordOutcome(isAbandoned bool) bool {
	if !isAbandoned {
		*c = max(*c-1, 0)
		return false
	}
	*c = (*c + 1) % minAbandonedCount
	return *c == 0
}

// BacklogEntry is a request in a BacklogBound.
type BacklogEntry struct{ cost, earlierGrantedCost, earlierWorkCost int64 }

// IsExceeded reports whether additionalCost would wait too long. An empty flow accepts any cost.
func (b *BacklogBound) IsExceeded(additionalCost int64, now time.Time) bool {
	return b.queuedCost > 0 && b.queuedCost+additionalCost > b.maxCost && now.Before(b.expiresAt)
}

// AddEntry counts a request until RemoveEntry.
func (b *BacklogBound) AddEntry(cost int64) BacklogEntry {
	b.queuedCost += cost
	return BacklogEntry{cost: cost, earlierGrantedCost: b.grantedCost, earlierWorkCost: b.workCost}
}

// RemoveEntry ends the wait of a request, whatever its result.
func (b *BacklogBound) RemoveEntry(entry BacklogEntry) { b.queuedCost -= entry.cost }

// RecordWork follows each grant to a waiter of the flow, new or started.
func (b *BacklogBound) RecordWork(cost int64, now time.Time) {
	if b.workCost += cost; now.Before(b.expiresAt) && b.rate.recordCost(cost, now) {
		b.expiresAt = now
	}
}

// RecordGrant records that entry was served after wait.
func (b *BacklogBound) RecordGrant(entry BacklogEntry, wait time.Duration) {
	b.grantedCost += entry.cost
	if b.targetWait == 0 {
		return
	}
	if step := (entry.cost + 1) / 2; wait > b.targetWait {
		b.maxCost = max(b.maxCost-step, 0)
	} else if 2*b.queuedCost >= b.maxCost {
		// A bound that is not approached must not grow.
		b.maxCost += step
	}
}

// WaitSample is the cost that a flow was granted during the wait of one request.
type WaitSample struct {
	Duration    time.Duration
	grantedCost int64
	// workRate is the growth of workCost per second.
	workRate float64
}

// TakeSample describes the wait of entry, which ends now.
func (b *BacklogBound) TakeSample(entry BacklogEntry, wait time.Duration) WaitSample {
	workRate := float64(b.workCost-entry.earlierWorkCost) / max(wait, 1).Seconds()
	return WaitSample{Duration: wait, grantedCost: b.grantedCost - entry.earlierGrantedCost, workRate: workRate}
}

// RecordTimeout bounds the flow by the rate of a wait that was too long.
func (b *BacklogBound) RecordTimeout(sample WaitSample, now time.Time) {
	threshold := minRateFactor * sample.workRate
	if now.Before(b.expiresAt) {
		// The backlog of a stall still causes timeouts while it drains at the full rate.
		threshold = min(threshold, b.rate.threshold)
	}
	b.rate = rateMonitor{threshold: threshold, intervalStart: now}
	b.maxCost, b.targetWait = sample.grantedCost/targetWaitDivisor, sample.Duration/targetWaitDivisor
	b.expiresAt, b.abandonments = now.Add(boundLifetime), 0
}

// RecordOutcome follows a request that waited over LongWait, and reports whether it has bounded the flow. The outcome may
// be known only after the wait, because a client's FIN arrives behind its body.
func (b *BacklogBound) RecordOutcome(sample WaitSample, isAbandoned bool, now time.Time) bool {
	if !b.abandonments.recordOutcome(isAbandoned) {
		return false
	}
	b.RecordTimeout(sample, now)
	return true
}

// RefusalBudget allows one immediate refusal for each unit of served cost. The others are delayed by RefusalDelay, so
// that clients which retry without a pause cannot take the CPU time of the work. It is not safe for concurrent use.
type RefusalBudget struct{ credit int64 }

// AddWork records served cost.
func (b *RefusalBudget) AddWork(cost int64) { b.credit = min(b.credit+cost, maxRefusalCredit) }

// TakeToken reports whether a refusal may be immediate.
func (b *RefusalBudget) TakeToken() bool {
	if b.credit == 0 {
		return false
	}
	b.credit--
	return true
}
