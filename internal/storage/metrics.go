package storage

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/rangestore/rangestore/internal/volumefile"
)

const directoryLabel = "directory"

// Metrics is the prometheus.Collector of a Service. Every series has a data directory as a label.
type Metrics struct {
	service          *Service
	latency          *prometheus.HistogramVec
	transferredBytes *prometheus.CounterVec
	failureCount     *prometheus.CounterVec
	queueDepth       *prometheus.GaugeVec
}

func newMetrics(service *Service) *Metrics {
	return &Metrics{
		service: service,
		latency: prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name: "rangestore_disk_operation_seconds", Help: "Duration of the reads, writes and syncs of member files.",
			Buckets: prometheus.ExponentialBuckets(0.00025, 4, 9),
		}, []string{directoryLabel, "operation"}),
		transferredBytes: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "rangestore_disk_transferred_bytes_total", Help: "Bytes read from member files, cached or not, and written to them.",
		}, []string{directoryLabel, "operation"}),
		failureCount: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "rangestore_disk_failures_total", Help: "Failures of a disk that was in use.",
		}, []string{directoryLabel}),
		queueDepth: prometheus.NewGaugeVec(prometheus.GaugeOpts{
			Name: "rangestore_disk_queue_depth", Help: "Reads, writes and syncs of member files in progress.",
		}, []string{directoryLabel}),
	}
}

// GetMetrics returns the collector of the service.
func (s *Service) GetMetrics() *Metrics { return s.metrics }

// Describe sends nothing, because a failed disk has fewer series.
func (*Metrics) Describe(chan<- *prometheus.Desc) {}

// Collect does no I/O.
func (m *Metrics) Collect(metrics chan<- prometheus.Metric) {
	for _, collector := range []prometheus.Collector{m.latency, m.transferredBytes, m.failureCount, m.queueDepth} {
		collector.Collect(metrics)
	}
	for _, slot := range m.service.slots {
		addGauge := func(name, help string, value float64) {
			description := prometheus.NewDesc("rangestore_disk_"+name, help, nil, prometheus.Labels{directoryLabel: slot.directory})
			metrics <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, value)
		}
		const failedHelp = "1 if the directory has no working disk."
		d := slot.current.Load()
		if d == nil || d.store.GetFailure() != nil {
			addGauge("failed", failedHelp, 1)
			continue
		}
		capacity, available := d.getSpace()
		summary := d.store.GetSummary()
		addGauge("failed", failedHelp, 0)
		addGauge("capacity_bytes", "Size of the file system.", float64(capacity))
		addGauge("available_bytes", "Free space of the file system.", float64(available))
		addGauge("stored_bytes", "Bytes of the object shards on the disk.", float64(summary.StoredBytes))
		addGauge("archive_bytes", "Bytes of the metadata archive's shards on the disk.", float64(summary.ArchiveBytes))
		addGauge("damaged_members", "Members with damage that awaits repair.", float64(len(summary.DamagedVolumeIDs)))
		addGauge("queued_write_bytes", "Bytes of the writes that are not synced yet.", float64(d.store.GetQueuedBytes()))
		addGauge("scrub_progress_ratio", "Fraction of the members that the running scrub pass has verified; 1 between passes.",
			1-float64(d.unscrubbedCount.Load())/float64(max(1, d.unscrubbedCount.Load(), int64(summary.MemberCount))))
	}
}

// operationMeter measures one kind of operation on one disk.
type operationMeter struct {
	latency    prometheus.Observer
	bytes      prometheus.Counter
	queueDepth prometheus.Gauge
}

func (m *operationMeter) beginOperation() time.Time {
	m.queueDepth.Inc()
	return time.Now()
}

func (m *operationMeter) endOperation(start time.Time, size int) {
	m.queueDepth.Dec()
	m.latency.Observe(time.Since(start).Seconds())
	if size > 0 {
		m.bytes.Add(float64(size))
	}
}

// meteredFS measures the files that it opens.
type meteredFS struct {
	volumefile.FS
	read, write, sync operationMeter
	// reads includes the other calls that read from the device.
	reads *pendingOperations
}

func (m *Metrics) newMeteredFS(base volumefile.FS, directory string, reads *pendingOperations) *meteredFS {
	depth := m.queueDepth.WithLabelValues(directory)
	m.failureCount.WithLabelValues(directory)
	return &meteredFS{
		FS:    base,
		reads: reads,
		read:  operationMeter{m.latency.WithLabelValues(directory, "read"), m.transferredBytes.WithLabelValues(directory, "read"), depth},
		write: operationMeter{m.latency.WithLabelValues(directory, "write"), m.transferredBytes.WithLabelValues(directory, "write"), depth},
		sync:  operationMeter{m.latency.WithLabelValues(directory, "sync"), nil, depth},
	}
}

func (m *meteredFS) CreateFile(path string) (volumefile.File, error) {
	file, err := m.FS.CreateFile(path)
	return meteredFile{file, m}, err
}

func (m *meteredFS) OpenFile(path string) (volumefile.File, error) {
	defer m.reads.beginOperation().Add(-1)
	file, err := m.FS.OpenFile(path)
	return meteredFile{file, m}, err
}

type meteredFile struct {
	volumefile.File
	meters *meteredFS
}

func (f meteredFile) ReadAt(destination []byte, offset int64) (int, error) {
	defer f.meters.reads.beginOperation().Add(-1)
	start := f.meters.read.beginOperation()
	count, err := f.File.ReadAt(destination, offset)
	f.meters.read.endOperation(start, count)
	return count, err
}

func (f meteredFile) ReadDirectAt(destination []byte, offset int64) (int, error) {
	defer f.meters.reads.beginOperation().Add(-1)
	start := f.meters.read.beginOperation()
	count, err := f.File.ReadDirectAt(destination, offset)
	f.meters.read.endOperation(start, count)
	return count, err
}

func (f meteredFile) Prefetch(offset, length int64) {
	defer f.meters.reads.beginOperation().Add(-1)
	f.File.Prefetch(offset, length)
}

func (f meteredFile) WriteAt(segments [][]byte, offset int64) error {
	defer f.meters.write.endOperation(f.meters.write.beginOperation(), volumefile.SumLengths(segments))
	return f.File.WriteAt(segments, offset)
}

func (f meteredFile) Sync() error {
	defer f.meters.sync.endOperation(f.meters.sync.beginOperation(), 0)
	return f.File.Sync()
}
