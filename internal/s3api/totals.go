package s3api

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/rangestore/rangestore/internal/pb"
)

// The bounds of a durationHistogram reach from 0.5 ms to 11 minutes, so a percentile in between is within 10%.
const (
	firstDurationBound  = 0.0005
	durationBoundFactor = 1.1
	durationBoundCount  = 149
)

var durationBounds = GetDurationBounds()

// GetDurationBounds returns the upper bounds, in seconds, of all but the last of the counts of a pb.TrafficReport.
func GetDurationBounds() []float64 {
	return prometheus.ExponentialBuckets(firstDurationBound, durationBoundFactor, durationBoundCount)
}

// totals holds what a heartbeat reports. Gathering it from the metrics would wait for other goroutines, and the
// resolution of its durations would multiply their series.
type totals struct {
	requests, transfers      durationHistogram
	receivedBytes, sentBytes atomic.Uint64

	mutex       sync.Mutex
	errorCounts map[string]uint64
}

func (t *totals) countError(code string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.errorCounts[code]++
}

// MakeTrafficReport returns the totals since the start. It returns nil on nil.
func (s *Server) MakeTrafficReport() *pb.TrafficReport {
	if s == nil {
		return nil
	}
	t := &s.metrics.totals
	report := &pb.TrafficReport{
		RequestCounts: t.requests.listCounts(), TransferCounts: t.transfers.listCounts(),
		ReceivedBytes: t.receivedBytes.Load(), SentBytes: t.sentBytes.Load(),
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	report.ErrorCounts = maps.Clone(t.errorCounts)
	return report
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
