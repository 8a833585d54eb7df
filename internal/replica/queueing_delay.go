package replica

import (
	"slices"
	"time"
)

const (
	// The average spans about averagedSampleCount heartbeats. One sample counts for at most maxQueueingSample.
	averagedSampleCount = 8
	maxQueueingSample   = 4 * maxRoundDuration
	// The minimum rises by 1/minimumGrowthDivisor with each heartbeat, about 1% per second, so that it follows a longer route.
	minimumGrowthDivisor = 1000
)

// queueingMeter averages the excess of a peer's heartbeat round trips over their minimum. That is the time for which messages wait
// for the processors of both nodes, and in the network between them. It does not depend on the distance.
type queueingMeter struct {
	minimum, average time.Duration
}

func (m *queueingMeter) recordRoundTrip(roundTrip time.Duration) {
	if m.minimum += m.minimum / minimumGrowthDivisor; m.minimum == 0 || roundTrip < m.minimum {
		m.minimum = roundTrip
	}
	m.average += (min(roundTrip-m.minimum, maxQueueingSample) - m.average) / averagedSampleCount
}

// getQueueingDelay returns the lower median of the live peers, so that a slow minority of them does not raise it. It is 0 without peers.
func (t *transport) getQueueingDelay() time.Duration {
	var delays []time.Duration
	for _, p := range t.listPeers() {
		if p.isMonitored() && !p.isUnresponsive() {
			p.mutex.Lock()
			delays = append(delays, p.queueing.average)
			p.mutex.Unlock()
		}
	}
	if len(delays) == 0 {
		return 0
	}
	slices.Sort(delays)
	return delays[(len(delays)-1)/2]
}
