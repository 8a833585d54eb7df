package volumeplanner

import (
	"time"

	"github.com/rangestore/rangestore/internal/object"
)

const (
	// growthSettleTime is how long a growing cluster must have had the nodes and the space for the erasure code before it uses it.
	growthSettleTime     = 30 * time.Second
	maxReencodingPercent = object.ReencodingDiskPercent
)

// growth delays the change from copies to the erasure code in a cluster that stores object bytes and has no coded volume. The
// change takes space before it frees any, and afterward the cluster needs as many nodes as the code has shards.
type growth struct {
	// codeDelayedUntil follows a lack of nodes, and copiesDelayedUntil a lack of space.
	codeDelayedUntil, copiesDelayedUntil time.Duration
	// keepsBaseCopies means that the cluster counts as smaller than minCodedNodeCount.
	keepsBaseCopies bool
}

// observeGrowth counts only live nodes, so that the successor of a dead node is no growth.
func (s *state) observeGrowth() {
	if !s.isLoaded || s.codedCount > 0 || s.space.objectBytes == 0 {
		s.growth = growth{}
		return
	}
	liveCount, reencodingCount := 0, 0
	for _, n := range s.nodeList {
		if n.isInService() && n.condition == conditionOnline {
			liveCount, reencodingCount = liveCount+1, reencodingCount+convertBool(n.space.takesReencodings)
		}
	}
	if liveCount < minCodedNodeCount {
		s.codeDelayedUntil = s.now + growthSettleTime
	} else if reencodingCount < minCodedNodeCount {
		s.copiesDelayedUntil = s.now + growthSettleTime
	}
	s.keepsBaseCopies = liveCount < minCodedNodeCount || s.now < s.copiesDelayedUntil
}
