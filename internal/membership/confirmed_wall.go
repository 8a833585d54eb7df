package membership

import (
	"time"

	"github.com/rangestore/rangestore/internal/clock"
)

// alignedHeartbeatSpacing is the mean time between the aligned heartbeats of two nodes, so that a large cluster sends no burst.
const alignedHeartbeatSpacing = 200 * time.Microsecond

// GetConfirmedWall returns the controller's wall time at the last heartbeat, or 0. GetWall can be ahead of the controller's,
// and of the next commit time, because the clock of a frozen machine misses the pause.
func (m *Member) GetConfirmedWall() int64 { return m.latest.Load().confirmedWall }

// getAlignedDelay returns the time until the node's position after the next multiple of HeartbeatInterval. It is negative if that has passed.
func (m *Member) getAlignedDelay() time.Duration {
	latest := m.latest.Load()
	wall, isKnown := m.GetWall()
	if !isKnown {
		return HeartbeatInterval
	}
	spread := min(HeartbeatInterval/2, alignedHeartbeatSpacing*time.Duration(len(latest.contacts.GetStorageNodes())))
	intervalUs := HeartbeatInterval.Microseconds()
	return clock.ConvertMicroseconds((latest.confirmedWall/intervalUs+1)*intervalUs-wall) + time.Duration(m.alignmentFraction*float64(spread))
}
