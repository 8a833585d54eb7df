package slownode

import (
	"slices"
	"time"

	"github.com/rangestore/rangestore/internal/backoff"
	"github.com/rangestore/rangestore/internal/clock"
	"github.com/rangestore/rangestore/internal/pb"
)

const (
	// A latency is an outlier from minOutlierLatency and outlierFactor times the baseline. During an
	// exclusion both limits are halved.
	minOutlierLatency = 50 * time.Millisecond
	outlierFactor     = 4
	// maxScore is the excess of outliers over normal samples at which an exclusion is due.
	maxScore = 3
	// The hold time doubles with each exclusion that begins within maxHoldTime of the end of the last.
	minHoldTime = 10 * time.Second
	maxHoldTime = 10 * time.Minute
)

var holdBackoff = backoff.Policy[time.Duration]{Min: minHoldTime, Max: maxHoldTime}

// signal is the history of one measurement: of a disk, of a node's round trips, or of its silence.
type signal struct {
	cause  pb.ExclusionCause
	diskID uint64
	score  int
	// latency and baseline are those of the last outlier.
	latency, baseline time.Duration
	// exclusion is immutable, and nil unless the signal is excluded.
	exclusion *pb.Exclusion
	holdTime  time.Duration
	// abnormalAt is the last time at which several recent samples were outliers.
	abnormalAt, releasedAt time.Duration
}

func isOutlier(latency, baseline time.Duration) bool {
	return latency >= max(minOutlierLatency, outlierFactor*baseline)
}

// addLatency scores one sample. If isOverloaded, no sample counts toward a new exclusion.
func (s *signal) addLatency(latency, baseline time.Duration, isOverloaded bool, now time.Duration) {
	if s.exclusion != nil {
		s.addSample(isOutlier(2*latency, baseline), latency, baseline, now)
	} else {
		s.addSample(isOutlier(latency, baseline) && !isOverloaded, latency, baseline, now)
	}
}

func (s *signal) addSample(isAbnormal bool, latency, baseline, now time.Duration) {
	if !isAbnormal {
		s.score = max(0, s.score-1)
		return
	}
	s.score, s.latency, s.baseline = min(maxScore, s.score+1), latency, baseline
	if s.score > 1 {
		s.abnormalAt = now
	}
}

func (s *signal) isDue() bool { return s.exclusion == nil && s.score == maxScore }

func (s *signal) beginExclusion(node *pb.NodeReport, now time.Duration) {
	if now-s.releasedAt > maxHoldTime {
		s.holdTime = 0
	}
	s.holdTime, s.abnormalAt = holdBackoff.GetNextDelay(s.holdTime), now
	s.exclusion = &pb.Exclusion{Address: node.Address, BootId: node.BootId, Cause: s.cause, DiskId: s.diskID,
		LatencyUs: s.latency.Microseconds(), BaselineUs: s.baseline.Microseconds(), HoldUs: s.holdTime.Microseconds()}
}

func (s *signal) adoptExclusion(exclusion *pb.Exclusion, now time.Duration) {
	s.exclusion, s.holdTime, s.score, s.abnormalAt = exclusion, clock.ConvertMicroseconds(exclusion.HoldUs), maxScore, now
}

func (s *signal) endExclusion(now time.Duration) {
	if s.exclusion != nil {
		s.exclusion, s.releasedAt = nil, now
	}
}

// computeBaseline returns the upper median, so that no latency is an outlier once half of them are high.
// It reorders latencies, and returns 0 if there are none.
func computeBaseline(latencies []time.Duration) time.Duration {
	if len(latencies) == 0 {
		return 0
	}
	slices.Sort(latencies)
	return latencies[len(latencies)/2]
}
