package admission

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/rangestore/rangestore/internal/object"
)

// Cause names a queue or a bound that can delay or refuse work.
type Cause uint8

// The causes.
const (
	// CauseOverload is a gateway's Limiter.
	CauseOverload Cause = iota
	// CauseBufferMemory and CauseDocumentMemory are a gateway's memory for object bytes and for XML bodies and responses.
	CauseBufferMemory
	CauseDocumentMemory
	// CauseMetadata and CauseStorage are the queues and memory bounds of the nodes of that tier.
	CauseMetadata
	CauseStorage
	causeCount
)

func (c Cause) String() string {
	return [causeCount]string{"admission", "buffer_memory", "document_memory", "metadata", "storage"}[c]
}

// Metrics is a prometheus.Collector. All of its other methods do nothing on nil.
type Metrics struct {
	collectors  []prometheus.Collector
	delayVector *prometheus.HistogramVec
	// delays caches the series of delayVector, which exist only once they are used.
	delays   [causeCount][ClassCount]atomic.Pointer[prometheus.Observer]
	refusals [causeCount]prometheus.Counter
	dropped  *prometheus.CounterVec
	limit    prometheus.Gauge
}

// NewMetrics returns the metrics of one node.
func NewMetrics() *Metrics {
	refusals := prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "rangestore_admission_slowdowns_total", Help: "Calls that ended in SlowDown, by the queue or bound that refused them.",
	}, []string{"cause"})
	m := &Metrics{
		delayVector: prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name: "rangestore_admission_queue_delay_seconds", Help: "Time that work waited, by queue and class.",
			Buckets: []float64{.001, .005, .025, .1, .25, 1, 5},
		}, []string{"queue", "class"}),
		dropped: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "rangestore_admission_dropped_total", Help: "Work that was not done because its request was canceled or its deadline had passed.",
		}, []string{"reason"}),
		limit: prometheus.NewGauge(prometheus.GaugeOpts{
			Name: "rangestore_admission_limit", Help: "Cost that the gateway may have in flight, in metadata commands.",
		}),
	}
	for cause := range causeCount {
		m.refusals[cause] = refusals.WithLabelValues(cause.String())
	}
	m.dropped.WithLabelValues("canceled")
	m.dropped.WithLabelValues("deadline")
	m.collectors = []prometheus.Collector{m.delayVector, refusals, m.dropped, m.limit}
	return m
}

// Describe implements prometheus.Collector.
func (m *Metrics) Describe(descriptions chan<- *prometheus.Desc) {
	for _, collector := range m.collectors {
		collector.Describe(descriptions)
	}
}

// Collect implements prometheus.Collector.
func (m *Metrics) Collect(metrics chan<- prometheus.Metric) {
	for _, collector := range m.collectors {
		collector.Collect(metrics)
	}
}

// RecordRefusal counts a call that ends in object.SlowDown.
func (m *Metrics) RecordRefusal(cause Cause) {
	if m != nil {
		m.refusals[cause].Inc()
	}
}

// RecordDelay records the time that work waited in a queue.
func (m *Metrics) RecordDelay(queue Cause, class Class, delay time.Duration) {
	if m == nil {
		return
	}
	series := m.delays[queue][class].Load()
	if series == nil {
		series = new(m.delayVector.WithLabelValues(queue.String(), class.String()))
		m.delays[queue][class].Store(series)
	}
	(*series).Observe(delay.Seconds())
}

func (m *Metrics) setLimit(limit int64) {
	if m != nil {
		m.limit.Set(float64(limit))
	}
}

// dropWork counts work whose ctx has ended, and returns its error.
func (m *Metrics) dropWork(ctx context.Context) error {
	if m != nil {
		m.dropped.WithLabelValues("canceled").Inc()
	}
	return errors.Join(object.NewError(object.ServiceUnavailable, "the request ended before it was admitted"), context.Cause(ctx))
}

// CheckDeadline returns object.SlowDown, and counts the work as dropped, if the deadline of label has passed.
func (m *Metrics) CheckDeadline(label Label) error {
	if !label.IsExpired() {
		return nil
	}
	if m != nil {
		m.dropped.WithLabelValues("deadline").Inc()
	}
	return object.NewError(object.SlowDown, "the deadline of the request passed %v ago", time.Since(label.Deadline))
}
