package s3api

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// The bounds of a durationHistogram reach from 0.5 ms to 11 minutes, so a percentile in between is within 10%.
const (
	firstDurationBound  = 0.0005
	durationBoundFactor = 1.1
	durationBoundCount  = 149
)

var durationBounds = GetDurationBounds()

// GetDurationBounds returns the upper bounds, in seconds, of all but the last of the counts of DurationCounts.
func GetDurationBounds() []float64 {
	return prometheus.ExponentialBuckets(firstDurationBound, durationBoundFactor, durationBoundCount)
}

// DurationCounts holds the durations for the console's percentiles. Its resolution would multiply the series of the metrics.
type DurationCounts struct{ requests, transfers durationHistogram }

// ListCounts returns the numbers of all requests, and of the transfers of large bodies, by duration.
func (d *DurationCounts) ListCounts() (requestCounts, transferCounts []uint64) {
	return d.requests.listCounts(), d.transfers.listCounts()
}

type durationHistogram [durationBoundCount + 1]atomic.Uint64

func (h *durationHistogram) addDuration(duration time.Duration) {
	index, _ := slices.BinarySearch(durationBounds, duration.Seconds())
	h[index].Add(1)
}

func (h *durationHistogram) listCounts() []uint64 {
	counts := make([]uint64, len(h))
	for index := range h {
		counts[index] = h[index].Load()
	}
	return counts
}
