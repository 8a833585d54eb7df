package volume

import (
	"slices"
	"sync/atomic"
	"time"
)

// journal/decisions/scale.md and main-job-of-version-6.md have the measurements behind these values.
const (
	// A disk's average weighs a new sample by 1/diskSampleDivisor, and the client's by 1/typicalSampleDivisor.
	diskSampleDivisor    = 8
	typicalSampleDivisor = 64
	// Over latencyLifetime without a sample, a disk's latency returns to the typical one. The disk is then tried again.
	latencyLifetime = 4 * time.Second
	// A latency is high if it exceeds the lowest by latencyTolerancePercent and latencyMargin.
	latencyTolerancePercent = 60
	latencyMargin           = time.Millisecond
)

// latencyClock measures the small writes of one client. Concurrent updates of an average may lose a sample.
type latencyClock struct {
	origin  time.Time
	typical atomic.Int64
}

// diskLatency holds durations, and times since latencyClock.origin.
type diskLatency struct {
	average, sampledAt atomic.Int64
	// waitingSince is the time of the last answer or, if that left no write pending, of the next write.
	waitingSince atomic.Int64
	pendingCount atomic.Int32
}

func (c *latencyClock) startWrite(disk *diskLatency, now time.Time) {
	if disk.pendingCount.Add(1) == 1 {
		disk.waitingSince.Store(int64(now.Sub(c.origin)))
	}
}

func (c *latencyClock) finishWrite(disk *diskLatency, startedAt time.Time) {
	now := time.Since(c.origin)
	sample, average := now-startedAt.Sub(c.origin), c.getAverage(disk, now)
	disk.average.Store(int64(average + (sample-average)/diskSampleDivisor))
	disk.sampledAt.Store(int64(now))
	disk.waitingSince.Store(int64(now))
	disk.pendingCount.Add(-1)
	// One stall must not make every unused disk look slow.
	typical := time.Duration(c.typical.Load())
	c.typical.Add(int64(min(sample-typical, typical+latencyMargin) / typicalSampleDivisor))
}

func (c *latencyClock) getAverage(disk *diskLatency, now time.Duration) time.Duration {
	typical, sampledAt := time.Duration(c.typical.Load()), time.Duration(disk.sampledAt.Load())
	if sampledAt == 0 || now-sampledAt >= latencyLifetime {
		return typical
	}
	weight := 1 - float64(now-sampledAt)/float64(latencyLifetime)
	return typical + time.Duration(weight*float64(time.Duration(disk.average.Load())-typical))
}

// estimateLatency is at least the time for which the disk has left writes unanswered, so a stall shows before it ends.
func (c *latencyClock) estimateLatency(disk *diskLatency, now time.Duration) time.Duration {
	latency := c.getAverage(disk, now)
	if disk.pendingCount.Load() > 0 {
		latency = max(latency, now-time.Duration(disk.waitingSince.Load()))
	}
	return latency
}

// estimateVolumeLatency is that of the slowest member, since a write waits for all.
func (c *latencyClock) estimateVolumeLatency(volume *openVolume, now time.Duration) (latency time.Duration) {
	for _, disk := range volume.disks {
		if disk != nil {
			latency = max(latency, c.estimateLatency(&disk.latency, now))
		}
	}
	return latency
}

func isLatencyHigh(latency, lowest time.Duration) bool {
	return latency > lowest+lowest*latencyTolerancePercent/100+latencyMargin
}

// avoidHighLatency returns preferred unless its latency is high, and otherwise the first healthy one of candidates whose latency
// is not. Each gateway has its own order of candidates, so that they do not all move to the fastest volume.
func (c *latencyClock) avoidHighLatency(preferred *openVolume, candidates []*openVolume, at time.Time) *openVolume {
	isImpaired := func(disk *diskHealth) bool {
		return disk.isNodeStalled() || disk.isSlow() || disk.isNodeSuspect() || disk.isNodeRecovering()
	}
	isHealthy := func(volume *openVolume) bool { return !volume.isClosed.Load() && !volume.hasMember(isImpaired) }
	now := at.Sub(c.origin)
	preferredLatency := c.estimateVolumeLatency(preferred, now)
	lowest := preferredLatency
	for _, volume := range candidates {
		if latency := c.estimateVolumeLatency(volume, now); latency < lowest && isHealthy(volume) {
			lowest = latency
		}
	}
	if !isLatencyHigh(preferredLatency, lowest) {
		return preferred
	}
	index := slices.IndexFunc(candidates, func(volume *openVolume) bool {
		return !isLatencyHigh(c.estimateVolumeLatency(volume, now), lowest) && isHealthy(volume)
	})
	if index < 0 {
		return preferred
	}
	return candidates[index]
}

// isDiskLagging reports whether the disk's writes take much longer than is typical.
func (c *latencyClock) isDiskLagging(disk *diskLatency) bool {
	return isLatencyHigh(c.estimateLatency(disk, time.Since(c.origin)), 2*time.Duration(c.typical.Load()))
}
