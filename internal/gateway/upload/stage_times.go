package upload

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// writeTimeline holds the starts of the stages of one chunkCommit.
type writeTimeline struct{ queuedAt, takenAt, storedAt time.Time }

// stageTimes sums the nanoseconds that the committed writes of one chunk have spent in each stage.
type stageTimes struct{ writeCount, queue, store, commit atomic.Int64 }

func (s *stageTimes) recordWrite(timeline *writeTimeline) {
	s.writeCount.Add(1)
	s.queue.Add(int64(timeline.takenAt.Sub(timeline.queuedAt)))
	s.store.Add(int64(timeline.storedAt.Sub(timeline.takenAt)))
	s.commit.Add(int64(time.Since(timeline.storedAt)))
}

func (s *stageTimes) listCounters() []prometheus.Collector {
	counters := []prometheus.Collector{prometheus.NewCounterFunc(prometheus.CounterOpts{
		Name: "rangestore_gateway_short_writes_total", Help: "Committed objects and parts of at most 1 MiB.",
	}, func() float64 { return float64(s.writeCount.Load()) })}
	for stage, sum := range map[string]*atomic.Int64{"queue": &s.queue, "store": &s.store, "commit": &s.commit} {
		counters = append(counters, prometheus.NewCounterFunc(prometheus.CounterOpts{
			Name: "rangestore_gateway_short_write_seconds_total", ConstLabels: prometheus.Labels{"stage": stage},
			Help: "Time that those writes have waited for admission and their batch, for the storage nodes, and for their range.",
		}, func() float64 { return time.Duration(sum.Load()).Seconds() }))
	}
	return counters
}
