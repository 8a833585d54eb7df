package upload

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

// GetOldestWriteUptime returns an uptime before which no write began that the writer may still commit.
func (writer *Writer) GetOldestWriteUptime() int64 {
	// A write that is counted after this reading also takes its ID after it.
	oldest := writer.holder.pruneUploads(writer.Cluster.GetTimeSample().GetUptimeUs())
	writer.writes.mutex.Lock()
	defer writer.writes.mutex.Unlock()
	for uptime := range writer.writes.countByUptime {
		oldest = min(oldest, uptime)
	}
	return object.NewWriteID(oldest).GetStartUptime() // A write ID rounds its uptime down.
}
