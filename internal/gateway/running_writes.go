package gateway

import (
	"sync"

	"github.com/rangestore/rangestore/internal/object"
)

// runningWrites counts the writes in progress by a lower bound of their write IDs.
type runningWrites struct {
	mutex         sync.Mutex
	countByUptime map[int64]int
}

func (r *runningWrites) addWrites(uptime int64, count int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.countByUptime[uptime] += count; r.countByUptime[uptime] == 0 {
		delete(r.countByUptime, uptime)
	}
}

// GetOldestWriteUptime returns an uptime before which no write began that the gateway may still commit.
func (g *Gateway) GetOldestWriteUptime() int64 {
	// A write that is counted after this reading also takes its ID after it.
	oldest := g.cluster.GetTimeSample().GetUptimeUs()
	g.writes.mutex.Lock()
	defer g.writes.mutex.Unlock()
	for uptime := range g.writes.countByUptime {
		oldest = min(oldest, uptime)
	}
	return object.NewWriteID(oldest).GetStartUptime() // A write ID rounds its uptime down.
}
