// Package syncmeter totals the durations of a disk's synced writes for package slownode.
package syncmeter

import (
	"sync"
	"time"

	"github.com/rangestore/rangestore/internal/pb"
)

// sizeUnit is the size that doubles the expected duration of a write, so that large batches do not
// make a busy disk look slow.
const sizeUnit = 1 << 20

// Meter is safe for concurrent use. Its zero value is ready.
type Meter struct {
	mutex    sync.Mutex
	count    int64
	duration time.Duration
}

// RecordSync adds a write of size bytes that began at startedAt and has just been synced.
func (m *Meter) RecordSync(startedAt time.Time, size int64) {
	duration := time.Duration(float64(time.Since(startedAt)) / (1 + float64(size)/sizeUnit))
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.count++
	m.duration += duration
}

// GetTotals returns the totals, with runningAge as the age of the oldest unfinished write.
func (m *Meter) GetTotals(runningAge time.Duration) *pb.SyncTotals {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return &pb.SyncTotals{Count: m.count, DurationUs: m.duration.Microseconds(), RunningUs: runningAge.Microseconds()}
}
