package health

import (
	"time"

	"github.com/rangestore/rangestore/internal/clusterversion"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	// Samples are whole days apart, because backups run at night.
	growthSampleInterval = 24 * time.Hour
	growthCheckInterval  = time.Minute
	// maxDegradedPercent postpones a sample while the disk reports omit many members, as after a restart or the loss of a node.
	maxDegradedPercent = 1
)

// RunGrowthSampler stores the size of all object shards once a day, until the term ends.
func (e *Evaluator) RunGrowthSampler() {
	for e.term.SleepFor(growthCheckInterval) {
		state := e.term.GetState()
		sample, stored := &pb.GrowthSample{UptimeUs: state.Sample.GetUptimeUs()}, state.GrowthSamples
		isDue := len(stored) == 0 || sample.UptimeUs-stored[len(stored)-1].UptimeUs >= growthSampleInterval.Microseconds()
		if !isDue || e.term.GetClusterVersion() < clusterversion.Version5 {
			continue
		}
		if volumes := e.volumes.GetStatus(); !volumes.IsLoaded || 100*volumes.DegradedCount > maxDegradedPercent*volumes.VolumeCount {
			continue
		}
		for _, node := range e.nodes.ListNodes() {
			for _, disk := range node.Report.Disks {
				if node.IsLive {
					sample.StoredBytes += disk.StoredBytes
				}
			}
		}
		operation := &pb.SystemCommand_AddGrowthSample{AddGrowthSample: sample}
		_, _ = e.term.ProposeCommand(&pb.SystemCommand{RequiredVersion: clusterversion.Version5, Operation: operation}) // The next check repeats it.
	}
}

// computeDailyGrowth returns nil unless there are two samples.
func computeDailyGrowth(samples []*pb.GrowthSample) *int64 {
	if len(samples) < 2 {
		return nil
	}
	first, last := samples[0], samples[len(samples)-1]
	dayCount := float64(last.UptimeUs-first.UptimeUs) / float64(growthSampleInterval.Microseconds())
	return new(int64(float64(last.StoredBytes-first.StoredBytes) / dayCount))
}
