package slownode

import (
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"github.com/rangestore/rangestore/internal/pb"
)

const (
	// A sample spans stolenSampleSeconds. A node reports the highest of its last stolenSampleCount samples, because a machine
	// loses less time once it has less work.
	stolenSampleSeconds = 3
	stolenSampleCount   = 40
	stolenReadInterval  = time.Second
	// A node is throttled from minThrottledPercent and throttledFactor times the median. See journal/decisions/read-tail.md.
	minThrottledPercent = 30
	throttledFactor     = 2
)

// StolenTimeMeter measures the share of the processor time that a hypervisor withholds. Its zero value is ready. It is not safe for
// concurrent use.
type StolenTimeMeter struct {
	readAt time.Time
	// start has the counters from the start of the current sample.
	start    *procfs.CPUStat
	percents []uint32
}

// GetPeakPercent takes a sample if one is due. The result is 0 if the kernel's counters are unavailable.
func (m *StolenTimeMeter) GetPeakPercent() uint32 {
	if time.Since(m.readAt) >= stolenReadInterval {
		m.readAt = time.Now()
		if fs, err := procfs.NewDefaultFS(); err == nil {
			if stat, err := fs.Stat(); err == nil {
				m.recordCounters(stat.CPUTotal, len(stat.CPU))
			}
		}
	}
	return m.getPeak()
}

func (m *StolenTimeMeter) getPeak() (peak uint32) {
	for _, percent := range m.percents {
		peak = max(peak, percent)
	}
	return peak
}

func (m *StolenTimeMeter) recordCounters(counters procfs.CPUStat, cpuCount int) {
	// Some hypervisors reset the stolen time when they migrate a machine.
	if m.start != nil && counters.Steal >= m.start.Steal {
		seconds := sumCPUSeconds(counters) - sumCPUSeconds(*m.start)
		if seconds < float64(stolenSampleSeconds*max(1, cpuCount)) {
			return
		}
		m.percents = append(m.percents, uint32(100*(counters.Steal-m.start.Steal)/seconds))
		m.percents = m.percents[max(0, len(m.percents)-stolenSampleCount):]
	}
	m.start = &counters
}

// sumCPUSeconds omits the guest times, which User and Nice include.
func sumCPUSeconds(c procfs.CPUStat) float64 {
	return c.User + c.Nice + c.System + c.Idle + c.Iowait + c.IRQ + c.SoftIRQ + c.Steal
}

// GetThrottledPercent returns the LatencyReport.StolenPercent from which one of nodes is throttled. Fewer than half of them reach it.
func GetThrottledPercent(nodes []*pb.NodeStatus) uint32 {
	var percents []uint32
	for _, node := range nodes {
		if node.IsLive && node.HasReported {
			percents = append(percents, node.Report.GetLatency().GetStolenPercent())
		}
	}
	if len(percents) == 0 {
		return minThrottledPercent
	}
	slices.Sort(percents)
	return max(minThrottledPercent, throttledFactor*percents[len(percents)/2])
}
