package rangeplanner

import (
	"bytes"
	"time"

	"github.com/rangestore/rangestore/internal/pb"
)

const (
	// A leader averages its request rate over about a second, from zero after an election or a split.
	rateWarmupDuration = 2 * time.Second
	maxAverageDuration = time.Minute
	// An average restarts when it and the rate differ by loadStepFactor and minLoadGap.
	loadStepFactor = 4
	// A load is ending once the rates sum to less than this share of their averages.
	minRemainingLoadShare = 0.75
)

// loadEstimate averages a range's request rate since its last step or split, over at most maxAverageDuration. A new load
// thus shows within seconds, and a constant one has ever less noise.
type loadEstimate struct {
	load            float64
	averageDuration time.Duration

	leaderStoreID uint64
	endKey        []byte
	// remainingWarmup is the time for which the leader still reports too low a rate.
	remainingWarmup time.Duration
}

// recordRate takes report as the rate of the last elapsed duration.
func (e *loadEstimate) recordRate(report *pb.RangeReport, elapsed time.Duration) {
	rate, location := float64(report.RequestsPerSecond), report.Location
	e.remainingWarmup = max(0, e.remainingWarmup-elapsed)
	if !bytes.Equal(e.endKey, location.Range.EndKey) {
		e.endKey, e.load, e.averageDuration, e.remainingWarmup = location.Range.EndKey, e.load/2, 0, rateWarmupDuration
	}
	if e.leaderStoreID != location.LeaderStoreId {
		e.leaderStoreID, e.remainingWarmup = location.LeaderStoreId, rateWarmupDuration
	}
	if rate > loadStepFactor*e.load+minLoadGap {
		e.averageDuration, e.remainingWarmup = 0, rateWarmupDuration
	} else if e.remainingWarmup == 0 && e.load > loadStepFactor*rate+minLoadGap {
		e.load, e.averageDuration, e.remainingWarmup = rate, 0, rateWarmupDuration
	}
	switch {
	case e.remainingWarmup > 0 && e.averageDuration == 0:
		e.load = max(e.load, rate)
	case e.remainingWarmup == 0 && elapsed > 0:
		e.averageDuration = min(e.averageDuration, maxAverageDuration) + elapsed
		e.load += (rate - e.load) * float64(elapsed) / float64(e.averageDuration)
	}
}

// computeLoadAge returns the mean averageDuration of the ranges, weighted by their load. It is 0 while the load is ending.
func (p *pass) computeLoadAge() time.Duration {
	var weightedSum, totalLoad, totalRate float64
	for index := range p.placements {
		placed := &p.placements[index]
		weightedSum, totalLoad = weightedSum+placed.load*float64(placed.averageDuration), totalLoad+placed.load
		totalRate += float64(placed.report.RequestsPerSecond)
	}
	if totalRate < minRemainingLoadShare*totalLoad {
		return 0
	}
	return time.Duration(weightedSum / max(totalLoad, 1))
}
