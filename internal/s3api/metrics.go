package s3api

import (
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/rangestore/rangestore/internal/object"
)

type metrics struct {
	requests          *prometheus.CounterVec
	durations         *prometheus.HistogramVec
	transferDurations prometheus.Histogram
	totals            totals
}

// GetErrorStatus returns the HTTP status of an error code of a pb.TrafficReport.
func GetErrorStatus(code string) int { return getStatus(object.Code(code)) }

// operationMetrics holds the series of one operation, so that a success needs no label lookup.
type operationMetrics struct {
	successes prometheus.Counter
	durations prometheus.Observer
}

func newMetrics(registerer prometheus.Registerer) (*metrics, error) {
	bounds := []float64{.001, .0025, .005, .01, .025, .05, .1, .25, .5, 1, 2.5, 5, 7.5, 10, 15, 20, 30, 45, 60, 90, 150, 300, 600}
	m := &metrics{
		totals: totals{errorCounts: map[string]uint64{}},
		requests: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "rangestore_s3_requests_total", Help: "S3 requests by operation and result (OK or the S3 error code).",
		}, []string{"operation", "result"}),
		durations: prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name: "rangestore_s3_request_duration_seconds", Buckets: bounds,
			Help: "Time from the request header to the end of the response, without the transfer of an upload or of a large download.",
		}, []string{"operation"}),
		transferDurations: prometheus.NewHistogram(prometheus.HistogramOpts{
			Name: "rangestore_s3_transfer_duration_seconds", Buckets: bounds,
			Help: "Time from the first to the last byte of an object body of 256 KiB or more.",
		}),
	}
	receivedBytes := prometheus.NewCounterFunc(prometheus.CounterOpts{
		Name: "rangestore_s3_received_bytes_total", Help: "Object bytes received in uploads.",
	}, func() float64 { return float64(m.totals.receivedBytes.Load()) })
	sentBytes := prometheus.NewCounterFunc(prometheus.CounterOpts{
		Name: "rangestore_s3_sent_bytes_total", Help: "Object bytes sent in downloads.",
	}, func() float64 { return float64(m.totals.sentBytes.Load()) })
	if registerer == nil {
		return m, nil
	}
	for _, collector := range []prometheus.Collector{m.requests, m.durations, m.transferDurations, receivedBytes, sentBytes} {
		if err := registerer.Register(collector); err != nil {
			return nil, fmt.Errorf("register S3 metrics: %w", err)
		}
	}
	return m, nil
}

func (m *metrics) bindOperation(name string) operationMetrics {
	return operationMetrics{m.requests.WithLabelValues(name, getResultName(nil)), m.durations.WithLabelValues(name)}
}

func (m *metrics) recordTransfer(duration time.Duration) {
	m.transferDurations.Observe(duration.Seconds())
	m.totals.transfers.addDuration(duration)
}

func (m *metrics) recordRequest(selected *operation, err error, duration time.Duration) {
	if err == nil {
		selected.metrics.successes.Inc()
	} else {
		m.requests.WithLabelValues(selected.name, getResultName(err)).Inc()
	}
	if selected.name == peerOperationName {
		return // Its requests wait for changes, or transfer whole parts.
	}
	selected.metrics.durations.Observe(duration.Seconds())
	m.totals.requests.addDuration(duration)
	if err != nil {
		m.totals.countError(getResultName(err))
	}
}
