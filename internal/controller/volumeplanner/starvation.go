package volumeplanner

import (
	"time"

	"github.com/rangestore/rangestore/internal/starvation"
)

const (
	// A gateway waits for a full volume for starvationGrace per unit of slowdown, up to maxStarvationGrace.
	starvationGrace    = 2 * time.Second
	maxStarvationGrace = 10 * time.Second
)

func (n *node) getSchedulingDelay() time.Duration {
	return time.Duration(n.report.GetSchedulingDelayUs()) * time.Microsecond
}

func (n *node) isStarved() bool { return starvation.GetSlowdown(n.getSchedulingDelay()) > 1 }

// shouldAwaitStarvedNodes reports whether a gateway that has no full volume must wait for the nodes that
// it avoids. A node that is starved of CPU soon answers again, and a reduced volume would then need a rebuild.
func (a *allocator) shouldAwaitStarvedNodes(gatewayName string, avoided map[*node]bool) bool {
	if _, isKnown := a.lacksVolumeSince[gatewayName]; !isKnown {
		a.lacksVolumeSince[gatewayName] = a.now
	}
	var delay time.Duration
	for n := range avoided {
		delay = max(delay, n.getSchedulingDelay())
	}
	return a.now-a.lacksVolumeSince[gatewayName] < min(starvation.ExtendTimeout(starvationGrace, delay)-starvationGrace, maxStarvationGrace)
}
