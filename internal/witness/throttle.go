package witness

import (
	"context"
	"time"

	"github.com/rangestore/rangestore/internal/clock"
)

// burstCount is how many steps after a pause run without a delay.
const burstCount = 8

// Throttle is a token bucket. It keeps the lag minimal in a quiet cluster, and the cost bounded in a busy one.
type Throttle struct {
	// Interval is the average time between two steps under load.
	Interval time.Duration
	nextStep time.Time
}

// WaitForRateLimit returns when the next step may run, or with the error of ctx.
func (t *Throttle) WaitForRateLimit(ctx context.Context) error {
	if earliest := time.Now().Add(-burstCount * t.Interval); t.nextStep.Before(earliest) {
		t.nextStep = earliest
	}
	if t.nextStep = t.nextStep.Add(t.Interval); time.Until(t.nextStep) <= 0 {
		return ctx.Err()
	}
	return clock.WaitForDuration(ctx, time.Until(t.nextStep))
}
