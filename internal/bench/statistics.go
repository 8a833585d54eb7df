package bench

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

type statistics struct {
	acknowledgedPartCount, committedPartCount atomic.Int64
	committedImageCount, abortedImageCount    atomic.Int64
	manifestUpdateCount, refusedDeleteCount   atomic.Int64

	partLatency, listingLatency, restoreLatency, catalogLag Histogram
	requestErrors, wrongAnswers                             eventCounter
	downloadLatency                                         Histogram
	// Each meter belongs to the worker of one agent.
	uploadMeters, downloadMeters []transferMeter
}

func (w *workload) reportWrongAnswer(kind, format string, arguments ...any) {
	w.statistics.wrongAnswers.addEvent(kind, fmt.Sprintf(format, arguments...))
}

// eventCounter counts events by kind, and keeps the first example of each.
type eventCounter struct {
	mutex      sync.Mutex
	kinds      []EventCount
	totalCount atomic.Int64
}

func (e *eventCounter) addEvent(kind, example string) {
	e.totalCount.Add(1)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	index, found := slices.BinarySearchFunc(e.kinds, kind, func(event EventCount, kind string) int { return cmp.Compare(event.Kind, kind) })
	if !found {
		e.kinds = slices.Insert(e.kinds, index, EventCount{Kind: kind, Example: example})
	}
	e.kinds[index].Count++
}

func (e *eventCounter) listCounts() []EventCount {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return append([]EventCount{}, e.kinds...)
}

func (e *eventCounter) countSlowDowns() int64 {
	return sumCounts(slices.DeleteFunc(e.listCounts(), func(event EventCount) bool { return !strings.HasSuffix(event.Kind, ":SlowDown") }))
}

// bucketsPerDoubling gives each histogram bucket a width of about 2%.
const bucketsPerDoubling = 32

// Histogram counts durations from 1 µs to over an hour in logarithmic buckets.
type Histogram struct {
	counts [32 * bucketsPerDoubling]atomic.Int64
}

// AddSample is safe for concurrent use.
func (h *Histogram) AddSample(duration time.Duration) {
	index := math.Ceil(math.Log2(float64(max(duration.Microseconds(), 1))) * bucketsPerDoubling)
	h.counts[min(int(index), len(h.counts)-1)].Add(1)
}

// SummarizeSamples rounds each quantile up to the end of its bucket.
func (h *Histogram) SummarizeSamples() (summary Latency) {
	for index := range h.counts {
		summary.Count += h.counts[index].Load()
	}
	var lowerCount int64
	for index := range h.counts {
		count := h.counts[index].Load()
		if count == 0 {
			continue
		}
		summary.Max = math.Round(math.Exp2(float64(index)/bucketsPerDoubling)) / 1000
		if lowerCount*2 < summary.Count {
			summary.P50 = summary.Max
		}
		if lowerCount*100 < summary.Count*99 {
			summary.P99 = summary.Max
		}
		lowerCount += count
	}
	return summary
}

func (s *statistics) buildResult(options *Options, partRates []int64, tenant *TenantResult) *Result {
	partsPerSecond := float64(s.committedPartCount.Load()) / options.Duration.Seconds()
	return &Result{
		AgentCount:          options.Agents,
		PartSize:            uint64(options.PartSize),
		DurationSeconds:     options.Duration.Seconds(),
		PartsPerSecond:      partsPerSecond,
		BytesPerSecond:      partsPerSecond * float64(options.PartSize),
		PartsBySecond:       partRates,
		CommittedImageCount: s.committedImageCount.Load(),
		AbortedImageCount:   s.abortedImageCount.Load(),
		ManifestUpdateCount: s.manifestUpdateCount.Load(),
		RefusedDeleteCount:  s.refusedDeleteCount.Load(),
		UploadPart:          s.partLatency.SummarizeSamples(),
		Listing:             s.listingLatency.SummarizeSamples(),
		Restore:             s.restoreLatency.SummarizeSamples(),
		CatalogLag:          s.catalogLag.SummarizeSamples(),
		Uploads:             summarizeTransfers(s.uploadMeters, options.PartSize, options.UploadRate),
		Downloads:           summarizeTransfers(s.downloadMeters, options.DownloadSize, options.DownloadRate),
		Download:            s.downloadLatency.SummarizeSamples(),
		SecondTenant:        tenant,
		SlowDownCount:       s.requestErrors.countSlowDowns(),
		RequestErrors:       s.requestErrors.listCounts(),
		WrongAnswers:        s.wrongAnswers.listCounts(),
	}
}
