package admission

import (
	"time"

	"github.com/rangestore/rangestore/internal/starvation"
)

const (
	// During a backlog, a gateway accepts one connection for each costPerConnection that it admits, and
	// minConnectionRatePerCore more per second.
	costPerConnection        = 6
	minConnectionRatePerCore = 100
	maxConnectionBurst       = 64
	intakeRetryDelay         = 10 * time.Millisecond
	// maxSpareDelay is the median scheduling delay below which a gateway has CPU time for refusals.
	maxSpareDelay = 10 * time.Millisecond
)

// intakeBudget is a token bucket for new connections. Accepting and refusing one costs a third as
// much as a small request, so clients that reconnect after each timeout could take all CPU time.
type intakeBudget struct {
	// tokenCost is the time in which one token accrues without any work.
	tokenCost time.Duration
	// balance counts costPerConnection for each token.
	balance    int64
	refilledAt time.Time
}

func newIntakeBudget(coreCount int) intakeBudget {
	return intakeBudget{tokenCost: time.Second / time.Duration(coreCount*minConnectionRatePerCore)}
}

func (b *intakeBudget) addWork(cost int64) {
	b.balance = min(b.balance+cost, maxConnectionBurst*costPerConnection)
}

func (b *intakeBudget) takeToken(now time.Time) bool {
	if tokenCount := int64(now.Sub(b.refilledAt) / b.tokenCost); tokenCount > 0 {
		b.addWork(min(tokenCount, maxConnectionBurst) * costPerConnection)
		b.refilledAt = now
	}
	if b.balance < costPerConnection {
		return false
	}
	b.balance -= costPerConnection
	return true
}

// SetMeter exempts new connections from pacing while meter shows spare CPU time, so that they get their refusals at once.
// It must precede the Limiter's use.
func (l *Limiter) SetMeter(meter *starvation.Meter) { l.meter = meter }

func (l *Limiter) hasSpareCPU() bool {
	return l.meter != nil && l.meter.GetMedianDelay() < maxSpareDelay
}

// HasBacklog reports whether new requests wait so long that new connections must call WaitForIntake.
func (l *Limiter) HasBacklog() bool {
	if l == nil || l.hasSpareCPU() {
		return false
	}
	l.queue.mutex.Lock()
	defer l.queue.mutex.Unlock()
	oldest := l.queue.all.fresh.first
	return l.queue.isOverloaded || oldest != nil && time.Since(oldest.enqueuedAt) > overdueDelay
}

// WaitForIntake delays a new connection as far as the work that already waits requires.
func (l *Limiter) WaitForIntake() {
	for l != nil && !l.hasSpareCPU() && !l.tryIntake() {
		time.Sleep(intakeRetryDelay)
	}
}

func (l *Limiter) tryIntake() bool {
	l.queue.mutex.Lock()
	defer l.queue.mutex.Unlock()
	return l.queue.isEmpty() || l.intake.takeToken(time.Now())
}
