package replica

import (
	"fmt"
	"io"
	"log"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/prometheus/client_golang/prometheus"
	"go.etcd.io/raft/v3"
	"golang.org/x/time/rate"
)

// A store logs warningBurst warnings of one kind at once, and then one per warningInterval.
const (
	warningBurst    = 10
	warningInterval = 10 * time.Second
)

// Metrics describe a store's Raft groups and LSM tree.
type Metrics struct {
	elections, leadershipChanges, throttledSeconds prometheus.Counter
	logSyncSeconds, roundTripSeconds               prometheus.Histogram
	snapshots                                      *prometheus.CounterVec
	// lsm is the last result of sampleLSM.
	lsm                            atomic.Pointer[pebble.Metrics]
	raftWarnings, snapshotWarnings *rate.Limiter
}

func newMetrics() *Metrics {
	newCounter := func(name, help string) prometheus.Counter {
		return prometheus.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	newHistogram := func(name, help string) prometheus.Histogram {
		return prometheus.NewHistogram(prometheus.HistogramOpts{Name: name, Help: help, Buckets: []float64{.001, .005, .025, .1, .25, 1, 5}})
	}
	m := &Metrics{
		elections:         newCounter("rangestore_raft_elections_total", "Elections that this node started, without transfers and new ranges."),
		leadershipChanges: newCounter("rangestore_raft_leadership_changes_total", "Times that a replica on this node became the leader."),
		throttledSeconds:  newCounter("rangestore_raft_throttled_seconds_total", "Time for which flow control held bursts, summed over ranges."),
		logSyncSeconds:    newHistogram("rangestore_raft_log_sync_seconds", "Duration of one group commit of the Raft logs."),
		roundTripSeconds:  newHistogram("rangestore_raft_heartbeat_round_trip_seconds", "Round trip of heartbeats to other metadata nodes."),
		snapshots: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "rangestore_raft_snapshots_total", Help: "Outgoing snapshots, by result.",
		}, []string{"result"}),
		raftWarnings:     rate.NewLimiter(rate.Every(warningInterval), warningBurst),
		snapshotWarnings: rate.NewLimiter(rate.Every(warningInterval), warningBurst),
	}
	m.snapshots.WithLabelValues("sent")
	m.snapshots.WithLabelValues("failed")
	return m
}

// ListCollectors returns the store's metrics. Collecting them waits for no replica and no disk.
func (s *Store) ListCollectors() []prometheus.Collector {
	m := s.metrics
	newGauge := func(name, help string, getValue func() float64) prometheus.Collector {
		return prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, getValue)
	}
	return []prometheus.Collector{
		m.elections, m.leadershipChanges, m.throttledSeconds, m.logSyncSeconds, m.roundTripSeconds, m.snapshots,
		newGauge("rangestore_raft_apply_lag_entries", "Most committed entries that one replica has yet to apply.", s.getMaxApplyLag),
		newGauge("rangestore_raft_exempting_ranges", "Ranges that this node leads, and that commit without a slow or absent replica.",
			s.countExemptingRanges),
		newGauge("rangestore_lsm_l0_sublevels", "Sublevels of L0, each of which every read must search.",
			func() float64 { return float64(m.lsm.Load().Levels[0].Sublevels) }),
		newGauge("rangestore_lsm_compaction_debt_bytes", "Bytes that compactions have yet to rewrite.",
			func() float64 { return float64(m.lsm.Load().Compact.EstimatedDebt) }),
		prometheus.NewCounterFunc(prometheus.CounterOpts{
			Name: "rangestore_lsm_write_stalls_total", Help: "Times that all writes waited for a flush or a compaction.",
		}, func() float64 { return float64(s.engine.GetWriteStallCount()) }),
	}
}

func (s *Store) getMaxApplyLag() float64 {
	var lag uint64
	for _, entry := range s.registry.listRoutes() {
		lag = max(lag, entry.replica.getStatus().applyLag)
	}
	return float64(lag)
}

// recordSnapshot counts a snapshot that has ended with err.
func (s *Store) recordSnapshot(rangeID uint64, recipient *peer, isComplete bool, err error) {
	if isComplete {
		s.metrics.snapshots.WithLabelValues("sent").Inc()
	} else if err != nil && !s.isStopped() {
		s.metrics.snapshots.WithLabelValues("failed").Inc()
		if s.metrics.snapshotWarnings.Allow() {
			s.logger.Warn("snapshot failed", "range", rangeID, "peer", recipient.address, "error", err)
		}
	}
}

// raftLogger logs Raft's warnings and errors. The embedded logger discards the lower levels, and panics for the higher.
type raftLogger struct {
	*raft.DefaultLogger
	replica *replica
}

func newRaftLogger(r *replica) raftLogger {
	return raftLogger{&raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}, r}
}

func (l raftLogger) Warningf(format string, arguments ...any) {
	if s := l.replica.store; s.metrics.raftWarnings.Allow() {
		s.logger.Warn("raft warning", "range", l.replica.rangeID, "message", fmt.Sprintf(format, arguments...))
	}
}

func (l raftLogger) Errorf(format string, arguments ...any) { l.Warningf(format, arguments...) }

func (l raftLogger) Warning(arguments ...any) { l.Warningf("%s", fmt.Sprint(arguments...)) }

func (l raftLogger) Error(arguments ...any) { l.Warning(arguments...) }
