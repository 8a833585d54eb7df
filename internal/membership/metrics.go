package membership

import (
	"github.com/prometheus/client_golang/prometheus"
)

type metrics struct {
	roundTripSeconds prometheus.Histogram
	leaseExpirations prometheus.Counter
}

func newMetrics() metrics {
	return metrics{
		roundTripSeconds: prometheus.NewHistogram(prometheus.HistogramOpts{
			Name: "rangestore_heartbeat_round_trip_seconds", Help: "Round trip of heartbeats to the controller, failed ones included.",
			Buckets: []float64{.001, .005, .025, .1, .25, 1, 2},
		}),
		leaseExpirations: prometheus.NewCounter(prometheus.CounterOpts{
			Name: "rangestore_key_lease_expirations_total", Help: "Times that the access keys were renewed only after they had expired.",
		}),
	}
}

// ListCollectors returns the Member's metrics.
func (m *Member) ListCollectors() []prometheus.Collector {
	return []prometheus.Collector{m.metrics.roundTripSeconds, m.metrics.leaseExpirations, prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "rangestore_key_lease_age_seconds", Help: "Time since the controller confirmed the access keys. They expire at 4.5.",
	}, func() float64 { return (m.options.Clock.GetMonotonic() - m.latest.Load().confirmedAt).Seconds() })}
}
