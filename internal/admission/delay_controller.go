package admission

import "time"

// journal/decisions/admission.md has the measurements behind these values.
const (
	// The lowest limit keeps batches large when the delay has another cause than the gateway's own calls.
	minLimitPerCore = 32
	maxMinLimit     = 320
	maxLimit        = 1 << 16
	// A call is late if it exceeds twice its operation's baseline by targetDelay, plus delayPerCost for its size.
	targetDelay = 25 * time.Millisecond
	// Reads wait for no sync and gain little from large batches, so their target is lower.
	readTargetDelay = 15 * time.Millisecond
	// A chunk and its command each wait for a batch at two hops, and the batches shrink with the calls in flight.
	commitTargetDelay = 75 * time.Millisecond
	delayPerCost      = 200 * time.Microsecond
	// Every request waits in the run queue 5 to 20 times, so the calls that fill it have a target for one such wait.
	targetSchedulingDelay = 2 * time.Millisecond
	// A round lasts at least minRoundDuration, and until calls of the limit's cost have both begun and ended in it.
	minRoundDuration = 50 * time.Millisecond
	// The baseline is the shortest call of each baselineInterval, up to maxBaseline.
	baselineInterval = 5 * time.Second
	maxBaseline      = 250 * time.Millisecond
)

// delayController moves the limit to where half of the calls, by cost, are late. The median ignores
// a slow minority of ranges or disks, for which a lower limit would do nothing.
type delayController struct {
	limit, minLimit int64
	// wasLimiting means that a call met the limit in this round. A limit that is not reached must not grow.
	wasLimiting bool
	roundStart  time.Time
	// The costs of the calls that began and ended in this round: all, the late ones, and those under half of their target.
	totalCost, lateCost, earlyCost int64
	baselines                      [operationCount]baseline
}

// baseline is the duration of an operation without queuing: round trips, seeks and syncs.
type baseline struct {
	duration      time.Duration
	intervalStart time.Time
	shortest      time.Duration
}

func newDelayController(coreCount int) delayController {
	minLimit := min(int64(coreCount+1)*minLimitPerCore, maxMinLimit)
	return delayController{limit: minLimit, minLimit: minLimit}
}

// recordDuration lets the baseline rise only through an unloaded call, so that a standing queue never becomes part of it.
func (b *baseline) recordDuration(duration time.Duration, isUnloaded bool, now time.Time) {
	if b.intervalStart.IsZero() {
		b.intervalStart, b.shortest = now, maxBaseline
	}
	b.duration, b.shortest = min(b.duration, duration), min(b.shortest, duration)
	if isUnloaded && now.Sub(b.intervalStart) >= baselineInterval {
		*b = baseline{duration: b.shortest}
	}
}

func (o Operation) getTargetDelay() time.Duration {
	switch o {
	case OperationQuery, OperationChunkRead:
		return readTargetDelay
	case OperationChunkCommit:
		return commitTargetDelay
	default:
		return targetDelay
	}
}

// recordCall reports whether it ended a round.
func (c *delayController) recordCall(p Permit, now time.Time) bool {
	duration, sizeDelay := now.Sub(p.grantedAt), time.Duration(p.cost-1)*delayPerCost
	b := &c.baselines[p.operation]
	b.recordDuration(max(duration-sizeDelay, 0), p.isUnloaded, now)
	if p.grantedAt.Before(c.roundStart) {
		return false
	}
	c.totalCost += p.cost
	target := 2*b.duration + p.operation.getTargetDelay() + sizeDelay
	if duration > target || p.schedulingDelay > targetSchedulingDelay {
		c.lateCost += p.cost
	} else if duration < target/2 && p.schedulingDelay < targetSchedulingDelay/2 {
		c.earlyCost += p.cost
	}
	if c.totalCost < c.limit || now.Sub(c.roundStart) < minRoundDuration {
		return false
	}
	c.limit = min(max(c.computeLimit(), c.minLimit), maxLimit)
	c.roundStart, c.wasLimiting, c.totalCost, c.lateCost, c.earlyCost = now, false, 0, 0, 0
	return true
}

func (c *delayController) computeLimit() int64 {
	switch {
	case 2*c.lateCost > c.totalCost:
		// By up to a quarter, if every call is late.
		return c.limit - c.limit*(2*c.lateCost-c.totalCost)/c.totalCost/4
	case !c.wasLimiting:
		return c.limit
	case 4*c.earlyCost > 3*c.totalCost:
		return c.limit + c.limit/4
	default:
		// The constant step makes the limits of gateways converge.
		return c.limit + (c.minLimit/8+c.limit/16)*(c.totalCost-2*c.lateCost)/c.totalCost
	}
}
